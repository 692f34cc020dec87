// Runs the requests of all connections of a port in stages, each of which is one loop: receive,
// parse, prefetch, start the disk reads, and execute what is in memory while the disk works.
//
// A connection has no task here. It is in at most one queue, and in none while it waits for input
// or for its reads, or while one of its requests has suspended. See journal/flat-request-path.md.
//
// Under a standing backlog the port is congested. Its connections then wait for their turn with
// paused sockets, and only a few at a time enter the stages. See journal/paused-input.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "server/connection/recent_request_counter.h"
#include "server/connection/request_prefetcher.h"

namespace pinkv {

class RequestPipeline;

class RequestScheduler {
 public:
  // The queues, by the next step of their connections. Only a congested port uses the first three.
  enum class Step : uint8_t { kResumeLate, kResume, kReadSocket, kReceive, kParse, kExecute };

  // The base class of RequestPipeline.
  class Entry : public boost::intrusive::list_base_hook<> {
    friend class RequestScheduler;

    Step step_ = Step::kReceive;
    uint32_t request_count_ = 0;  // For Step::kExecute.
    uint32_t last_batch_size_ = 1;
    RecentRequestCounter::Ticket ticket_;
    MonotonicTime pause_time_;  // For Step::kResume.
  };

  // `store` is null on the seed port.
  RequestScheduler(Runtime& runtime, Store* store, SchedulingGroup& group);

  // `pipeline` is in no queue.
  void Enqueue(RequestPipeline& pipeline, Step step);
  // Has no effect unless it is in a queue.
  void Dequeue(Entry& entry);

  // A batch counts against the start of others from when it has to wait, or is resumed, to its end.
  void RecordWaitingBatch(RequestPipeline& pipeline);
  void RecordBatchEnd(Entry& entry) { started_requests_.RemoveRequests(entry.ticket_); }

  bool IsCongested() const;
  // True if many pipelines were paused within the last few turns.
  bool WasRecentlyCongested() const;
  // The cumulative count of the admitted requests, and of all batches for their system calls.
  uint64_t admitted_work() const { return admitted_work_; }
  size_t CountPausedPipelines() const {
    return GetQueue(Step::kResume).size() + GetQueue(Step::kResumeLate).size();
  }

 private:
  using Queue = boost::intrusive::list<Entry>;

  Queue& GetQueue(Step step) { return queues_[std::to_underlying(step)]; }
  const Queue& GetQueue(Step step) const { return queues_[std::to_underlying(step)]; }
  size_t CountWaitingPipelines() const {
    return GetQueue(Step::kParse).size() + GetQueue(Step::kExecute).size();
  }
  bool HasMaxStartedRequests() const;
  void DemoteLatePipelines();
  // Null if none may be resumed now.
  RequestPipeline* TakePausedPipeline();
  void AdaptResumedRequestCount(Duration turn_duration);
  size_t CountBacklog() const { return CountPausedPipelines() + CountWaitingPipelines(); }
  void AddToQueue(RequestPipeline& pipeline, Step step);
  // Null if the queue is empty.
  RequestPipeline* TakeFirst(Step step);

  // Runs new work in the turn in which it arrives, as far as the time slice allows.
  Task<> RunNewWork();
  Task<> ResumePausedPipelines();
  // Competes with the group's other tasks that have yielded.
  Task<> RunBacklog();
  size_t ComputeBacklogTaskCount();
  Task<> RunTimeSlice();
  // Returns false if no socket was readable.
  bool ReceiveInput();
  // True if a batch has recently started a disk read.
  bool ExpectsReads() const;
  // Returns whether it has started a disk read.
  bool PrepareBatches();
  // Fills `parsed_pipelines_`, and prefetches their data. Returns the work, counted in requests.
  size_t ParseGroup();
  // Empties `parsed_pipelines_`. Returns whether it has started a disk read.
  bool StartLoads();
  // Overlaps the cache misses of the first executable batches. Returns their number.
  size_t PrefetchExecutableBatches();
  // Returns false if the time slice is over, or no work is left.
  bool ExecuteBatches();

  Runtime& runtime_;
  std::array<Queue, 6> queues_;
  size_t executable_request_count_ = 0;
  bool has_new_work_ = false;
  MonotonicTime last_read_time_ = MonotonicTime::min();
  size_t backlog_task_count_ = 0;
  RecentRequestCounter started_requests_;
  MonotonicTime last_congestion_time_ = MonotonicTime::min();
  uint64_t admitted_work_ = 0;
  uint64_t next_late_turn_work_ = 0;  // The `admitted_work_` at which a late pipeline has its turn.
  size_t max_resumed_request_count_ = 0;  // In the stages at a time. It follows the turns' length.
  MonotonicTime short_backlog_time_;      // When a pipeline last joined a short backlog.
  std::vector<RequestPipeline*> parsed_pipelines_;
  std::optional<RequestPrefetcher> prefetcher_;  // Absent on the seed port.
  Notifier work_added_;
  Notifier pipeline_paused_;
  TaskScope scope_;
};

}  // namespace pinkv

// The requests of one connection, from its socket to its ReplyQueue.
//
// The port's RequestScheduler calls the steps below, which never suspend. Whatever must wait inside
// a step continues as the pipeline's one task, which then returns the pipeline to the scheduler.
// Invariant: at most one of these holds, and one does until the reply queue is closed: the pipeline
// is in a queue of the scheduler, waits for its socket, waits for its loads, or has a suspended
// task.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "server/connection/client_session.h"

namespace pinkv {

// Reading the clock costs a few percent of the cheapest request.
inline constexpr size_t kRequestsPerClockCheck = 4;
// A closing connection discards input for this long at most.
inline constexpr Duration kMaxLingerTime = 2s;

class RequestPipeline final : public RequestScheduler::Entry,
                              private InputListener,
                              private BatchLoader {
 public:
  // Executes requests until the input ends or the reply queue is closed, and then closes the queue.
  explicit RequestPipeline(ClientSession& session);
  ~RequestPipeline();

  // Step::kResume. Returns the next step.
  RequestScheduler::Step ResumeInput();
  // Step::kReceive. Returns true if ParseBatch is next.
  bool TryReceive();
  size_t GetInputSize() const { return socket_.input().size(); }
  // Step::kParse. Returns true if StartLoads is next.
  bool ParseBatch();
  const RequestList& requests() const { return batch_.requests(); }
  // Whether the batch will probably use the data of its keys.
  bool needs_data() const { return needs_data_; }
  // Returns false if ExecuteBatch is next, because the batch needs no disk read.
  bool StartLoads() { return needs_data_ && StartNextLoads(requests()); }
  // Each reads what the previous one has prefetched for ExecuteBatch.
  void PrefetchSession() const;
  void PrefetchBuffers() const;
  // Step::kExecute. Returns false if the batch has to wait.
  bool ExecuteBatch();

 private:
  struct LargeBatch;

  void HandleReadableSocket() override;
  void HandleLoadedBatch() override;
  // Runs `task` until it suspends. Returns true if it has finished. No task of the pipeline calls
  // it.
  bool StartTask(Task<> task);

  void BeginReceive();
  void WaitForInput();
  // Called when input has arrived, which may be long before it is read.
  void EndWaitForInput();
  void EndReceive();
  Task<> ReceiveInTask(Task<Status> receive);
  Task<Status> ReceiveBeforeLoginDeadline();
  // Receives more of a request that is charged to the node's client memory.
  Task<Status> ReceiveLargeRequest();

  void BeginBatch();
  // For a batch that ends with a large request, whose encoded form is `input`.
  Task<> AddLargeRequest(std::string_view input);
  Task<> ReleaseLargeBatch();
  // Executes the batch from `request_index_` on.
  Task<> RunBatch();
  // Answers requests of a refused batch from `index` on, and returns the index of the first one
  // that needs the general path.
  size_t RefuseDataCommands(size_t index);
  Task<> RejectRequest(const RequestBatch::Rejection& rejection);
  void FinishBatch();
  // Cancels the running request, if that is safe, and routes it again.
  void RestartRequest();

  bool MayReadAsReplica() const;
  bool IsOutputFull() const;
  Task<> WaitForOutputCapacity();
  void SampleSlot(const Request& request, const ReplyCondition& condition, uint32_t weight,
                  MonotonicTime start_time, size_t reply_bytes);
  MonotonicTime EstimateArrivalTime();
  void LogSlowRequest(const Request& request, Duration duration);

  ClientSession& session_;
  ClientPort& port_;
  Runtime& runtime_;
  Socket& socket_;
  InputTick* const tick_ = runtime_.FindInputTick();
  bool has_unrecorded_input_ = true;  // See Replicator::RecordInput.
  bool has_unparsed_input_ = false;   // Of a pipeline that waits for Step::kResume.
  bool needs_data_ = false;
  bool is_restricted_ = false;  // The batch was parsed before a login.
  bool is_in_commit_group_ = false;
  std::optional<size_t> request_index_;  // In `batch_`, from BeginBatch until all have executed.
  RequestBatch batch_;
  MemoryReservation input_reservation_{port_.context.counters.client_memory,
                                       MemoryReservation::kSmallStepBytes};
  std::unique_ptr<LargeBatch> large_batch_;  // Null for any other batch.
  std::optional<Task<>> task_;               // It may have finished.
};

}  // namespace pinkv

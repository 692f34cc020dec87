// One thread's share of the requests: it generates, retries, checks and measures them.
//
// A write is sent again only after the server refused it. Reads and the preload are idempotent, and
// are also sent again after a lost connection.
#pragma once

#include <atomic>
#include <queue>

#include "load/router.h"
#include "load/statistics.h"
#include "load/topology_monitor.h"
#include "load/workload.h"

namespace pinkv::bench {

// A scan that all workers take indexes from.
struct SharedScan {
  Scan scan;
  std::atomic<uint64_t> next_index = 0;
  std::atomic<bool> has_failed = false;  // A request got no answer; the scan stops early.
};

// All methods run on the thread of `runtime`.
class Worker final : private RequestObserver {
 public:
  Worker(Runtime& runtime, const Options& options, const Workload& workload,
         TopologyMonitor& monitor, size_t worker_index);

  void ApplyTopology(const Topology& topology);

  // Both require is_idle().
  void StartScan(std::shared_ptr<SharedScan> scan);
  void StartLoad();
  // For an open loop.
  void set_requests_per_second(uint32_t rate) { requests_per_second_ = rate; }
  // Stops generating; outstanding requests go on.
  void StopLoad() { generator_.CancelAll(); }
  bool is_idle() const { return generator_.empty() && outstanding_count_ == 0; }

  // Exchanges the measurements for empty ones, which the caller allocates off this thread.
  void SwapStatistics(Statistics& statistics) { std::swap(statistics_, statistics); }

 private:
  struct DelayedRequest {
    MonotonicTime due_at;
    Request request;

    bool operator<(const DelayedRequest& other) const { return due_at > other.due_at; }
  };

  void FinishAttempt(const AttemptResult& result) override;
  void RetryRequest(Request request) override;
  void AbandonRequest(const Request& request) override;
  void RecordConnectionLoss(const Endpoint& endpoint, const Error& error) override;

  Task<> GenerateScan();
  Task<> GenerateClosedLoop();
  Task<> GenerateOpenLoop();
  Task<> SendDelayedRequests();
  Task<> MonitorServers();

  void BeginRequest(const Command& command, MonotonicTime scheduled_at);
  void FinishRequest(const Request& request, bool is_acknowledged, MonotonicTime now);
  void CheckResponse(const AttemptResult& result);
  void RetryRequestAfter(Request request, Duration min_delay);
  void HandleRefusal(const AttemptResult& result);
  void RecordEvent(Event event, std::string description);

  ClientContext context_;
  const Workload& workload_;
  TopologyMonitor& monitor_;
  Random random_;
  Router router_;
  Statistics statistics_;
  StallTracker stall_tracker_;
  std::shared_ptr<SharedScan> scan_;  // Null during the load.
  uint32_t requests_per_second_ = context_.options.requests_per_second;
  size_t outstanding_count_ = 0;
  Notifier request_finished_;
  std::priority_queue<DelayedRequest> delayed_requests_;
  Notifier request_delayed_;
  TaskScope generator_;
  TaskScope tasks_;
};

}  // namespace pinkv::bench

// Keeps one Topology current for all worker threads.
//
// Queries rotate over the seeds and all known servers and do not wait for each other, so a dead or
// paused server delays a refresh by one polling interval.
#pragma once

#include <atomic>
#include <functional>
#include <set>

#include "load/topology.h"
#include "runtime/async/runtime.h"
#include "runtime/async/task_scope.h"
#include "server/resp/client_login.h"

namespace pinkv::bench {

class TopologyMonitor {
 public:
  // Calls `on_refresh` after each successful query.
  TopologyMonitor(Runtime& runtime, std::vector<Endpoint> seeds, ClientCredentials credentials,
                  std::function<void()> on_refresh);

  const Topology& topology() const { return topology_; }
  // Thread-safe.
  void RequestRefresh() { is_refresh_requested_.store(true, std::memory_order_relaxed); }
  Status CheckSlotsAreAssigned(const SlotSet& slots) const;

 private:
  Task<> PollServers();
  Task<> RefreshFrom(Endpoint endpoint);
  Task<Status> QueryServer(Endpoint endpoint);

  Runtime& runtime_;
  std::vector<Endpoint> seeds_;
  ClientCredentials credentials_;
  std::function<void()> on_refresh_;
  Topology topology_;
  std::atomic<bool> is_refresh_requested_ = true;
  std::set<Endpoint> pending_queries_;
  std::string last_error_ = "none";
  TaskScope tasks_;
};

}  // namespace pinkv::bench

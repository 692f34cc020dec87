// One thread's connections to one server, and the requests that wait for them.
#pragma once

#include "load/connection.h"
#include "runtime/async/synchronization.h"

namespace pinkv::bench {

// Connects and reconnects only while requests are queued.
class ConnectionPool {
 public:
  ConnectionPool(ClientContext& context, Endpoint endpoint);

  void EnqueueRequest(const Request& request) {
    queue_.push_back(request);
    changed_.NotifyAll();
  }

  // The longest current wait for a reply or a first connection. Duration::max() if requests are
  // queued and connecting fails.
  Duration GetSilence() const;
  // Closes connections that have been silent for `timeout`, and returns the requests that were
  // scheduled at least that long ago to the observer. This bounds the queue.
  void ExpireRequests(Duration timeout);

 private:
  Task<> DispatchRequests();
  Task<> MaintainConnections();
  Task<Status> OpenConnection();
  void UpdateAvailability(Connection& connection);

  ClientContext& context_;
  Endpoint endpoint_;
  std::deque<Request> queue_;
  Notifier changed_;
  IntrusiveList<Connection> idle_connections_;
  IntrusiveList<Connection> partly_used_connections_;
  std::vector<std::unique_ptr<Connection>> connections_;
  size_t open_count_ = 0;
  MonotonicTime connecting_since_ = kNoDeadline;
  bool has_connect_failed_ = false;
  TaskScope tasks_;
};

}  // namespace pinkv::bench

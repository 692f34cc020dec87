// Keeps a node that is cut off from etcd from describing an outdated topology to clients. It works
// only while clients ask. See journal/topology-replies.md.
//
// Invariant: what it learns from other nodes reaches only NodeLoop::routing_view, so no election
// or placement depends on it.
#pragma once

#include <optional>
#include <string>

#include "node/loops/node_loop.h"

namespace pinkv {

// Belongs to the control loop.
class ViewConfirmer {
 public:
  explicit ViewConfirmer(NodeLoop& control_loop);

  // Succeeds if, within about a second, this node has reached etcd, or has updated its view from a
  // node that has, or has found that a majority cannot reach etcd either, so that no record
  // changes.
  // Returns the time until which it need not be called again.
  Task<Result<MonotonicTime>> Confirm();

  // The reply to `PINKV VIEW` from a node whose view has `revision`.
  Task<Result<std::string>> ServeView(uint64_t cluster_id, Revision revision);

 private:
  struct Survey;

  // Waits briefly for the answer, unless etcd is known to be slower than that.
  Task<bool> IsEtcdReachable();
  Task<> ProbeEtcd();
  Task<> RunRound();
  Task<bool> AskOtherNodes();
  Task<> AskNode(Endpoint endpoint, Survey& survey);
  bool IsRecent(const std::optional<MonotonicTime>& time, Duration max_age) const;

  NodeLoop& loop_;
  Runtime& runtime_;
  Notifier changed_;
  std::optional<MonotonicTime> probe_start_time_;  // While a probe runs.
  std::optional<MonotonicTime> etcd_reply_time_;   // Unless the last probe failed.
  bool has_probe_failed_ = false;
  std::optional<MonotonicTime> confirmation_time_;  // Unless the last round failed.
  bool has_round_failed_ = false;
  bool is_round_running_ = false;
  TaskScope scope_;
};

// ViewConfirmer::Confirm for any loop.
Task<Status> ConfirmClientView(NodeLoop& loop);

}  // namespace pinkv

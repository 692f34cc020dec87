// Decides where a request for a slot runs: on this port's copy, elsewhere, or not yet.
//
// A copy's own log and replication stream are newer than the cluster view, so they take precedence.
// Where the view contradicts them or names this port, the request waits instead of being
// redirected.
#pragma once

#include <cstdint>
#include <optional>

#include "server/execution/refusal.h"
#include "server/execution/served_copy.h"

namespace pinkv {

// How long a request waits for a route before it gets TRYAGAIN.
inline constexpr Duration kRoutingTimeout = 8s;

struct Route {
  enum Kind { kPrimary, kReplica, kRedirect, kNeedsReadIndex, kSlotInTransit, kNoPrimary };

  Kind kind = kNoPrimary;
  const Member* target = nullptr;  // For kRedirect. Valid until the task suspends.

  bool IsLocal() const { return kind == kPrimary || kind == kReplica; }
  bool IsKnown() const { return IsLocal() || kind == kRedirect; }
};

// Whether a replica may execute a request. Its slot ownership is current only at a read index.
enum class ReplicaRead { kForbidden, kBeforeReadIndex, kAtReadIndex };

// For a request that was not executed, or whose result this copy could not confirm.
Refusal MakeRouteRefusal(const Route& route, SlotId slot);

// The owner according to the log of `copy`, or else according to `view`.
std::optional<ShardId> FindSlotOwner(const ClusterView& view, const ServedCopy& copy, SlotId slot);

class RequestRouter {
 public:
  // `endpoint` is the port's, as advertised. `copy` is null on the seed port.
  RequestRouter(Runtime& runtime, ClusterViewCache& cluster, Endpoint endpoint, ServedCopy* copy);

  // Returns kNeedsReadIndex only for kBeforeReadIndex, and kReplica only for kAtReadIndex.
  Route FindRoute(SlotId slot, ReplicaRead replica_read = ReplicaRead::kForbidden) const;
  // Notified when the result of FindRoute may have changed.
  Notifier& changed() { return changed_; }
  // The number of those notifications. It is never 0.
  uint64_t version() const { return version_; }
  MonotonicTime last_redirect_time() const { return last_redirect_time_; }
  // For a redirect that is sent later than its route was found.
  void RecordRedirect() { last_redirect_time_ = runtime_.Now(); }

 private:
  Route RouteToShard(std::optional<ShardId> shard) const;
  Route RouteToMember(const Member* primary) const;
  Task<> ReleaseWritersWithoutPrimary();
  Task<> ForwardChanges(Notifier& source);

  Runtime& runtime_;
  ClusterViewCache& cluster_;
  const Endpoint endpoint_;
  ServedCopy* const copy_;
  Notifier changed_;
  uint64_t version_ = 1;
  mutable MonotonicTime last_redirect_time_;
  TaskScope scope_;
};

}  // namespace pinkv

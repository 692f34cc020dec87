// Decides where a request for a slot runs: on this port's copy, elsewhere, or not yet.
//
// A copy's own log and replication stream are newer than the cluster view, so they take precedence.
// Where the view contradicts them or names this port, the request waits instead of being
// redirected.
#pragma once

#include <optional>
#include <string>

#include "server/connection/client_context.h"
#include "server/connection/reply_cache.h"
#include "server/connection/topology.h"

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

// The error reply for a request that was not executed.
std::string FormatRouteError(const Route& route, SlotId slot);

class RequestRouter {
 public:
  explicit RequestRouter(ClientContext& context);

  // Returns kNeedsReadIndex only for kBeforeReadIndex, and kReplica only for kAtReadIndex.
  Route FindRoute(SlotId slot, ReplicaRead replica_read = ReplicaRead::kForbidden) const;
  // Notified when the result of FindRoute may have changed.
  Notifier& changed() { return changed_; }
  // Valid until the task suspends.
  const Topology& GetTopology();
  // Invalidated when the topology may have changed.
  ReplyCache& reply_cache() { return reply_cache_; }
  MonotonicTime last_redirect_time() const { return last_redirect_time_; }
  // For a redirect that is sent later than its route was found.
  void RecordRedirect() { last_redirect_time_ = context_.runtime.Now(); }

 private:
  Route RouteToShard(std::optional<ShardId> shard) const;
  Route RouteToMember(const Member* primary) const;
  Task<> ReleaseWritersWithoutPrimary();
  Task<> ForwardChanges(Notifier& source);

  ClientContext& context_;
  Notifier changed_;
  std::optional<Topology> topology_;
  ReplyCache reply_cache_;
  mutable MonotonicTime last_redirect_time_;
  TaskScope scope_;
};

}  // namespace pinkv

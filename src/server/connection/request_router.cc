#include "server/connection/request_router.h"

namespace pinkv {

std::string FormatRouteError(const Route& route, SlotId slot) {
  switch (route.kind) {
    case Route::kRedirect:
      return fmt::format("MOVED {} {}:{}", slot, route.target->host, route.target->client_port);
    case Route::kSlotInTransit:
      return fmt::format("TRYAGAIN Slot {} is being handed to another shard", slot);
    case Route::kNoPrimary:
      // On CLUSTERDOWN, redis-py repeats the parts of a pipeline that other shards have executed.
      return fmt::format("TRYAGAIN Slot {} has no reachable primary", slot);
    case Route::kPrimary:
    case Route::kReplica:
    case Route::kNeedsReadIndex:
      break;
  }
  return fmt::format("TRYAGAIN The primary of slot {} could not confirm the read", slot);
}

RequestRouter::RequestRouter(ClientContext& context)
    : context_(context), changed_(context.runtime), scope_(context.runtime) {
  scope_.Spawn(ForwardChanges(context.cluster.changed()));
  if (context.copy == nullptr) return;
  scope_.Spawn(ForwardChanges(context.copy->store.state_changed()));
  scope_.Spawn(ForwardChanges(context.copy->replicator.role_changed()));
  scope_.Spawn(ReleaseWritersWithoutPrimary());
}

Route RequestRouter::FindRoute(SlotId slot, ReplicaRead replica_read) const {
  const ServedCopy* copy = context_.copy;
  if (copy == nullptr) return RouteToShard(context_.cluster.view()->FindSlotOwner(slot));

  if (copy->is_stopping) replica_read = ReplicaRead::kForbidden;
  const ServingRole role = copy->replicator.role();
  if (role == ServingRole::kReplica && replica_read == ReplicaRead::kBeforeReadIndex) {
    return {Route::kNeedsReadIndex};
  }
  // A request for a lost slot fails when its transaction begins.
  const SlotAccess access = copy->store.GetSlotAccess(slot);
  if (access == SlotAccess::kOwned || access == SlotAccess::kLost) [[likely]] {
    if (role == ServingRole::kPrimary) return {Route::kPrimary};
    if (role == ServingRole::kReplica && replica_read == ReplicaRead::kAtReadIndex) {
      return {Route::kReplica};
    }
  }
  // The source of a prepared import may already redirect to this shard.
  if (!copy->migrator.IsAwaitingActivation(slot)) {
    const std::optional<ShardId> owner = FindSlotOwner(*context_.cluster.view(), *copy, slot);
    if (owner != copy->shard) return RouteToShard(owner);
  }
  if (role == ServingRole::kPrimary) return {Route::kSlotInTransit};
  return RouteToMember(copy->replicator.FindRedirectTarget());
}

const Topology& RequestRouter::GetTopology() {
  if (!topology_) topology_ = BuildTopology(context_);
  return *topology_;
}

Route RequestRouter::RouteToShard(std::optional<ShardId> shard) const {
  const ClusterView& view = *context_.cluster.view();
  const auto entry = shard ? view.shards.find(*shard) : view.shards.end();
  if (entry == view.shards.end()) return {Route::kNoPrimary};
  const ShardRecord& record = entry->second.record;
  return RouteToMember(record.FindMember(record.primary));
}

Route RequestRouter::RouteToMember(const Member* primary) const {
  // A deleted copy's port can be reused while a stale record still names it.
  if (primary == nullptr || primary->GetClientEndpoint() == context_.endpoint) {
    return {Route::kNoPrimary};
  }
  last_redirect_time_ = context_.runtime.Now();
  return {Route::kRedirect, primary};
}

Task<> RequestRouter::ReleaseWritersWithoutPrimary() {
  ServedCopy& copy = *context_.copy;
  while (true) {
    co_await copy.replicator.role_changed().Wait();
    if (copy.replicator.role() != ServingRole::kPrimary) copy.store.throttle().ReleaseWaiters();
  }
}

Task<> RequestRouter::ForwardChanges(Notifier& source) {
  while (true) {
    topology_.reset();
    reply_cache_.Invalidate();
    changed_.NotifyAll();
    co_await source.Wait();
  }
}

}  // namespace pinkv

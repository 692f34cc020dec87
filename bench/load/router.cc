#include "load/router.h"

namespace pinkv::bench {
namespace {

constexpr Duration kRefreshSilence = 50ms;
constexpr Duration kReplicaBackoff = 1s;

}  // namespace

Router::Router(ClientContext& context, const SlotSet& isolated_slots)
    : context_(context), routes_(kSlotCount) {
  for (const SlotId slot : isolated_slots.ToVector()) routes_[slot.value].is_isolated = true;
}

Router::Server& Router::GetOrAddServer(const Endpoint& endpoint) {
  return servers_.try_emplace(endpoint, context_, endpoint).first->second;
}

void Router::ApplyTopology(const Topology& topology) {
  for (auto& [endpoint, server] : servers_) {
    server.is_primary = false;
    server.replicas.clear();
  }
  for (uint32_t index = 0; index < topology.shards().size(); ++index) {
    const ShardTopology& shard = topology.shards()[index];
    if (shard.slots.empty()) continue;
    Server& primary = GetOrAddServer(shard.primary);
    primary.shard_index = index;
    primary.is_primary = true;
    for (const Endpoint& endpoint : shard.replicas) {
      primary.replicas.push_back(&GetOrAddServer(endpoint));
      primary.replicas.back()->shard_index = index;
    }
    for (const SlotId slot : shard.slots.ToVector()) {
      routes_[slot.value].primary = &primary;
      routes_[slot.value].shard_index = index;
    }
  }
}

void Router::MoveSlot(SlotId slot, const Endpoint& endpoint) {
  Route& route = routes_[slot.value];
  route.primary = &GetOrAddServer(endpoint);
  route.primary->is_primary = true;
  route.shard_index = route.primary->shard_index.value_or(route.shard_index);
}

void Router::RouteRequest(const Request& request) {
  const Route& route = routes_[request.slot.value];
  Server* server = route.primary;
  if (context_.uses_replicas && !IsWrite(request.command.action) && request.retry_count == 0 &&
      !server->replicas.empty()) {
    Server* replica = server->replicas[server->replica_read_count++ % server->replicas.size()];
    if (request.scheduled_at >= replica->avoided_until) server = replica;
  }
  server->pools[route.is_isolated].EnqueueRequest(request);
}

void Router::RouteRequestTo(const Endpoint& endpoint, const Request& request) {
  GetOrAddServer(endpoint).pools[routes_[request.slot.value].is_isolated].EnqueueRequest(request);
}

bool Router::InspectServers() {
  bool has_slow_server = false;
  for (auto& [endpoint, server] : servers_) {
    for (ConnectionPool& pool : server.pools) {
      const Duration silence = pool.GetSilence();
      has_slow_server |= silence > kRefreshSilence;
      const bool is_abandoned = !server.is_primary && silence > context_.options.replica_timeout;
      if (is_abandoned) server.avoided_until = context_.runtime.Now() + kReplicaBackoff;
      pool.ExpireRequests(is_abandoned ? 0s : context_.request_timeout);
    }
  }
  return has_slow_server;
}

}  // namespace pinkv::bench

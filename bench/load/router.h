// One thread's map from slots to servers. Each server has its own queues, so a stalled server
// delays no other, and the isolated slots have their own connections to each server.
#pragma once

#include <map>

#include "load/connection_pool.h"
#include "load/topology.h"

namespace pinkv::bench {

class Router {
 public:
  Router(ClientContext& context, const SlotSet& isolated_slots);

  void ApplyTopology(const Topology& topology);
  // Follows a MOVED reply, until the next topology.
  void MoveSlot(SlotId slot, const Endpoint& endpoint);
  size_t GetShardIndex(SlotId slot) const { return routes_[slot.value].shard_index; }

  // Queues `request` for its slot's primary, or a read's first attempt for a replica if that is
  // enabled. Requires that the slot has an owner.
  void RouteRequest(const Request& request);
  void RouteRequestTo(const Endpoint& endpoint, const Request& request);

  // Applies the request timeout, and takes requests back from unresponsive servers that are not
  // primaries. Returns whether a server is slow enough that the topology may have changed.
  bool InspectServers();

 private:
  struct Server {
    Server(ClientContext& context, const Endpoint& endpoint)
        : pools{{{context, endpoint}, {context, endpoint}}} {}

    std::array<ConnectionPool, 2> pools;  // Indexed by Route::is_isolated.
    std::optional<uint32_t> shard_index;
    bool is_primary = false;
    std::vector<Server*> replicas;
    size_t replica_read_count = 0;
    MonotonicTime avoided_until;  // As a replica.
  };

  struct Route {
    Server* primary = nullptr;
    uint32_t shard_index = 0;
    bool is_isolated = false;
  };

  Server& GetOrAddServer(const Endpoint& endpoint);

  ClientContext& context_;
  std::map<Endpoint, Server> servers_;
  std::vector<Route> routes_;
};

}  // namespace pinkv::bench

// The topology of one port, and the long replies that every connecting client asks for, already
// encoded.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <utility>

#include "server/connection/topology.h"
#include "server/execution/request_router.h"

namespace pinkv {

enum class CachedReply : uint8_t { kSlots, kShards, kNodes, kRoutingCommands, kCommands };

class TopologyCache {
 public:
  struct Entry {
    std::string bytes;
    uint64_t version = 0;  // The entry is valid while this is RequestRouter::version.
    MonotonicTime expiry_time;
  };

  TopologyCache(const ClientContext& context, const RequestRouter& router)
      : context_(context), router_(router) {}

  // Valid until the task suspends.
  const Topology& GetTopology() {
    if (std::exchange(topology_version_, router_.version()) != router_.version()) {
      topology_ = BuildTopology(context_);
    }
    return topology_;
  }
  Entry& GetEntry(CachedReply reply, bool is_resp3) {
    return entries_.at(2 * std::to_underlying(reply) + (is_resp3 ? 1 : 0));
  }

 private:
  const ClientContext& context_;
  const RequestRouter& router_;
  Topology topology_;
  uint64_t topology_version_ = 0;
  std::array<Entry, 2 * (size_t{std::to_underlying(CachedReply::kCommands)} + 1)> entries_;
};

}  // namespace pinkv

// A small simulated cluster with keys of every type and layout.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

using FuzzRequest = std::vector<std::string>;

// The slot of every key with the tag "{b}". Shard 0 owns it at first.
inline constexpr SlotId kFuzzSlot{3300};
// The upper-case keys are in the range index.
inline constexpr const char* kFuzzKeys[] = {"{b}string", "{b}counter", "{b}hash",  "{b}set",
                                            "{b}zset",   "{b}HASH",    "{b}SET",   "{b}ZSET",
                                            "{b}list",   "{b}LIST",    "{b}absent"};

class FuzzCluster : public SimulatedCluster {
 public:
  // Returns once the cluster is healthy.
  explicit FuzzCluster(uint32_t shard_count);

  // Pipelines `requests` to the primary of shard 0 on a new connection. Fails if the connection
  // closes, or if a reply is malformed or late.
  Status ExecuteRequests(const std::vector<FuzzRequest>& requests);
  // Creates kFuzzKeys. Another `version` overwrites, adds and removes some of their members.
  Status WriteKeys(int version);
};

}  // namespace pinkv

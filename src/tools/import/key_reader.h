// Sends read commands to the primaries of a cluster, through redirections and failovers.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/redis/redis_topology.h"

namespace pinkv {

class KeyReader {
 public:
  // Element 1 is the key.
  using Request = std::vector<std::string>;

  struct Reply {
    bool is_error = false;
    std::vector<std::string> texts;  // Of its strings and numbers, depth first.
  };

  // `cluster` outlives it.
  explicit KeyReader(RedisCluster& cluster) : cluster_(cluster) {}

  // One call at a time. Fails if a key stays unreachable for kSourceFailoverTimeout.
  Task<Result<std::vector<Reply>>> ExecuteReads(const std::vector<Request>& requests);

 private:
  Task<Status> TryReads(const std::vector<Request>& requests, std::vector<Reply>& replies);
  Task<Status> ReadFromPrimary(Endpoint primary, const std::vector<size_t>& indexes,
                               const std::vector<Request>& requests, std::vector<Reply>& replies);

  RedisCluster& cluster_;
  std::optional<RedisTopology> topology_;
  std::map<Endpoint, RedisConnection> connections_;
};

}  // namespace pinkv

// The connections of one task to the primaries of the Redis or Valkey that an export writes.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "tools/redis/redis_topology.h"

namespace pinkv {

// CheckReply, for which a primary's demotion and a lost script are transient too.
Status CheckTargetReply(ReplyView reply);

class TargetConnections {
 public:
  // Each new connection first sends `greeting`, unless that is empty.
  explicit TargetConnections(RedisCluster& cluster, std::vector<std::string_view> greeting = {})
      : cluster_(cluster), greeting_(std::move(greeting)) {}

  Runtime& runtime() const { return cluster_.runtime(); }
  // Each slot has an owner in it. It and the connections are valid until the next Reset.
  Task<Result<const RedisTopology*>> GetTopology();
  // The next call fetches it again, and keeps the connections.
  void ForgetTopology() { topology_.reset(); }
  // Calls for different endpoints may be concurrent.
  Task<Result<RedisConnection*>> Connect(Endpoint endpoint);
  // One attempt at the owner of `key`. The reply is valid until the next call.
  Task<Result<ReplyView>> Call(std::string_view key,
                               std::initializer_list<std::string_view> arguments);

  // Repeats `attempt`, with a new topology and new connections, until it ends without a transient
  // error, or `deadline` has passed.
  Task<Status> Retry(absl::FunctionRef<Task<Status>()> attempt,
                     MonotonicTime deadline = kNoDeadline);
  // The number of transient errors so far.
  uint64_t failure_count() const { return failure_count_; }

 private:
  void Reset();

  RedisCluster& cluster_;
  const std::vector<std::string_view> greeting_;
  std::optional<RedisTopology> topology_;
  std::map<std::string, RedisConnection> connections_;
  uint64_t failure_count_ = 0;
  MonotonicTime next_warning_time_;
};

}  // namespace pinkv

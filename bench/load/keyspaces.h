// The key families of the workloads.
#pragma once

#include <memory>

#include "load/keyspace.h"

namespace pinkv::bench {

// Strings without a TTL: kSet, kGet and kDel.
std::unique_ptr<Keyspace> CreateStringKeyspace(const DatasetOptions& options);
// Strings with a TTL: kSet, kGet, kDel and kExpire.
std::unique_ptr<Keyspace> CreateSessionKeyspace(const DatasetOptions& options);
// Hashes of up to kCartItemCount items and a quantity: kHset, kHincrby, kHgetall, kHdel, kExpire.
std::unique_ptr<Keyspace> CreateCartKeyspace(const DatasetOptions& options);
// Integer strings: kIncr and kGet.
std::unique_ptr<Keyspace> CreateCounterKeyspace(const DatasetOptions& options);
// The members of one sorted set: kZincrby, kZscore, kZrevrank and kTop100.
std::unique_ptr<Keyspace> CreateLeaderboardKeyspace(const DatasetOptions& options);

}  // namespace pinkv::bench

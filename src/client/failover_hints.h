// Tells stock clients that another shard's primary has failed. A frozen or unreachable primary
// closes no connection, and several clients read the topology again only after a MOVED. So a few
// healthy shards answer one read per connection with the MOVED that the failed primary cannot send.
// See journal/stock-client-outages.md.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "client/request_router.h"

namespace pinkv {

// Of one port. Hints are numbered from 0.
class FailoverHints {
 public:
  FailoverHints(ClientContext& context, RequestRouter& router);

  uint64_t count() const { return count_; }
  bool HasHint(uint64_t next_number) const { return next_number != count_; }
  // The error reply for the next hint that is still of use to a client with `library_name`.
  // Advances `next_number` past it.
  std::optional<std::string> TakeHint(uint64_t& next_number, std::string_view library_name);

 private:
  struct Hint {
    ShardId shard;
    MonotonicTime time;
  };

  Task<> WatchPrimaries();
  void UpdatePrimaries(const ClusterView& view);

  ClientContext& context_;
  RequestRouter& router_;
  std::map<ShardId, CopyId> primaries_;  // Of the shards that this port gives hints for.
  std::deque<Hint> recent_hints_;
  uint64_t count_ = 0;
  TaskScope scope_;
};

}  // namespace pinkv

// Measures what a shard costs its primary, and keeps PlacementRecord::primary_load near that. See
// journal/load-balancing.md.
#pragma once

#include <functional>
#include <optional>

#include "replication/replicator.h"

namespace pinkv {

// Decides when a published load is outdated. A pure state machine.
class LoadFilter {
 public:
  static constexpr Duration kSampleInterval = 2s;

  // `is_inherited`: another primary has published the load, so this one may have a cold cache.
  explicit LoadFilter(bool is_inherited) : is_inherited_(is_inherited) {}

  // Called once per kSampleInterval. Returns the load to publish in place of `published_load`.
  std::optional<uint64_t> AddSample(uint64_t load, uint64_t published_load);

 private:
  bool is_inherited_;
  Duration age_{};
  std::optional<Duration> publication_age_;
  // The latest samples, which all deviate in one direction.
  std::vector<uint64_t> deviations_;
};

// A load is a rate of requests, in which a read from disk counts as ten more, and a KiB of log as
// one. `request_count` outlives the task. Never returns.
Task<> PublishPrimaryLoad(CopyContext& context, Replicator& replicator,
                          const uint64_t& request_count);

}  // namespace pinkv

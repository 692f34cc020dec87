// Measures what a shard costs its primary, and keeps PlacementRecord::primary_load near that. See
// journal/load-balancing.md.
#pragma once

#include <functional>
#include <optional>

#include "cluster/election/replicator.h"

namespace pinkv {

// Decides when a published load is outdated. A pure state machine.
class LoadFilter {
 public:
  static constexpr Duration kSampleInterval = 2s;

  // `inherited_load` is what the previous primary has published.
  explicit LoadFilter(uint64_t inherited_load) : inherited_load_(inherited_load) {}

  // Called once per kSampleInterval. `read_load` is the part of `load` that cold reads cause.
  // Returns the load to publish in place of `published_load`.
  std::optional<uint64_t> AddSample(uint64_t load, uint64_t read_load, uint64_t published_load);

 private:
  uint64_t inherited_load_;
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

// Spreads concurrent transfers over their possible sources. See journal/move-sources.md.
#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

struct UploadCounts {
  size_t GetCount(const std::string& node) const {
    const auto entry = by_node.find(node);
    return entry == by_node.end() ? 0 : entry->second;
  }

  std::map<std::string, size_t> by_node;
};

// True if `record` has fewer working voters than `placement` has nodes. `receiver` does not count.
bool NeedsRepair(const ClusterView& view, const ShardRecord& record,
                 const PlacementRecord& placement, CopyId receiver = {});

// The uploads for shards other than `shard`. The repairs of a lost node all start at once, so this
// includes those of lower shard ids that have no source yet, on the node that they will choose.
UploadCounts CountOtherUploads(const ClusterView& view, ShardId shard);

// The member with the lowest result is the preferred source of a sync.
using SourceRank = std::tuple<bool, size_t, bool, bool, bool, CopyId>;
SourceRank RankSyncSource(const ClusterView& view, const ShardRecord& record,
                          const PlacementRecord& placement, const UploadCounts& upload_counts,
                          const Member& member);

// The members other than `primary`, in the order in which an import's files pass through them. The
// last voter relays nothing, so it is the one with the most uploads. Learners follow the voters.
std::vector<Member> ListRelayChain(const ShardRecord& record, CopyId primary,
                                   const UploadCounts& upload_counts);

}  // namespace pinkv

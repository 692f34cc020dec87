// How `pinkv recover-shard` excludes a primary that it cannot reach, as pure functions. See
// journal/recovery-fence.md.
//
// The recovery is announced first, and a voter that learns of it follows no earlier primary. It
// begins once the other voters cannot commit, not counting those that an operator has declared off.
//
// A primary also commits only while it has a lease. It renews that from all its members, from etcd
// or from most nodes, as long as these know of no recovery. That limits the effect of a wrong
// declaration, and the command of version 0.5 relies on it.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

inline constexpr Duration kServingLeaseDuration = 30s;

// An epoch above every one that a copy may have promised under `record`.
Epoch ChooseRecoveryEpoch(const ShardRecord& record);
// Reserves that epoch for no copy.
ShardRecord AnnounceRecovery(ShardRecord record);
bool IsRecoveryAnnounced(const ShardRecord& record);
// A recovery has ended the epochs below this one, or is about to.
Epoch GetFenceEpoch(const ShardRecord& record);

// The value for ShardRecord::node_count.
uint32_t CountClusterNodes(const ClusterView& view);
// False after a small change, so that one new node makes no shard of a large cluster write etcd.
bool IsNodeCountOutdated(const ShardRecord& record, const ClusterView& view);
bool AreMostNodes(const ShardRecord& record, size_t node_count);

// Whether the copies on `nodes` could commit without any other.
bool CanServeAlone(const ShardRecord& record, const std::set<std::string>& nodes);

}  // namespace pinkv

// How `pinkv recover-shard` stops a primary that it cannot reach, as pure functions. Unlike the
// other rules, this one relies on the rates of clocks. See journal/recovery-fence.md.
//
// A primary commits only while it has a lease. It renews that from all its members, from etcd or
// from most nodes, as long as these know of no recovery. The recovery is therefore announced first,
// and begins once those who have not learned of it are too few, and the last lease has ended.
#pragma once

#include <cstdint>
#include <set>
#include <string>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

inline constexpr Duration kServingLeaseDuration = 30s;
inline constexpr Duration kRecoveryFenceDelay = kServingLeaseDuration + 5s;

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
// Whether they could also renew the lease with `nodes` alone.
bool CanRenewLeaseAlone(const ShardRecord& record, const std::set<std::string>& nodes);

}  // namespace pinkv

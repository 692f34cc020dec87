// Detects that every copy of a shard has lost committed writes, as far as etcd can prove it.
#pragma once

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

// `end_epoch` and `end_address` are the end of the highest log among members that can seal
// `record`. Fails with kDataLoss if that log lacks the record of the active epoch, the state from
// which the shard has published its route, or a handoff that its target has published. All were
// committed before etcd got them.
Status CheckLogIsNotRolledBack(const ClusterView& view, const ShardRecord& record, Epoch end_epoch,
                               LogAddress end_address);

}  // namespace pinkv

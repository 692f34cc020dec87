// Judges operations by their effects on etcd's other records, over the whole history of a run.
#pragma once

#include <span>

#include "cluster/metadata/metadata_store.h"

namespace pinkv {

// Fails if an operation succeeded although its goal never held after its creation, if a finished
// operation changed its state, or if a migration failed although its target exists. The goals are:
//   - migration: each slot is routed to the target;
//   - replace-node and drain-node: no placement and no configuration names the old node;
//   - failover: the primary is on the requested node;
//   - add-shard: the shard has three voters;
//   - remove-shard: the shard is gone, and other shards claim all slots;
//   - rebalance and relieve-shard: each migration of the final plan has succeeded, and each of its
//     copies has been placed on its target;
//   - resize: the same, the added shards have had a primary, and the removed shards and the copies
//     of the drained nodes are gone.
Status CheckOperations(std::span<const MetadataEntry> history);

}  // namespace pinkv

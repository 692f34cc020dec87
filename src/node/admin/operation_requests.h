// Validates an operator's request for a long operation and stores it in etcd.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "node/admin/node_report.h"
#include "node/loops/node_loop.h"

namespace pinkv {

Status CheckNodeExists(const ClusterView& view, const std::string& name);
// Parses "FIRST[-LAST]", or several of those separated by commas.
Result<SlotSet> ParseSlots(std::string_view text);
// Fails unless `text` is the id of a shard in `view`.
Result<ShardId> ParseShardId(const ClusterView& view, std::string_view text);

std::vector<std::string> ListUnreachableNodes(const NodeReports& reports);
// The drain that RequestDrain would check and store.
Task<OperationRecord> PrepareDrain(NodeLoop& loop, std::string node);

// Each returns the stored operation.
Task<Result<OperationRecord>> StoreOperation(NodeLoop& loop, OperationRecord operation);
Task<Result<OperationRecord>> RequestDrain(NodeLoop& loop, std::string node);
Task<Result<OperationRecord>> RequestShardAddition(NodeLoop& loop);
Task<Result<OperationRecord>> RequestMigration(NodeLoop& loop, SlotSet slots, ShardId target);
Task<Result<OperationRecord>> RequestReplacement(NodeLoop& loop, std::string old_node,
                                                 std::string new_node);
// Without `target_node`, it selects the serving replica whose node has the fewest primaries.
Task<Result<OperationRecord>> RequestFailover(NodeLoop& loop, ShardId shard,
                                              std::optional<std::string> target_node);

Task<Status> CancelOperation(NodeLoop& loop, OperationId id);

}  // namespace pinkv

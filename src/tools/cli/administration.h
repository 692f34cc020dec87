// The commands that inspect or change a running cluster. They print to standard output.
#pragma once

#include <string>
#include <vector>

#include "tools/cli/cluster_client.h"

namespace pinkv {

enum class StatusFormat { kText, kFullText, kJson };

Task<Status> PrintStatus(ClusterClient& client, StatusFormat format);

// Sends a command that starts an operation. With `waits`, shows its progress on standard error and
// fails unless it succeeds.
Task<Status> RunOperation(ClusterClient& client, std::vector<std::string> command, bool waits);

// With `is_disk_lost`, first declares that, and succeeds even if no node can take the copies.
Task<Status> RunDrain(ClusterClient& client, std::string node, bool is_disk_lost, bool waits);
// `command` is PLAN-REBALANCE or PLAN-RESIZE.
Task<Status> PrintMovePlan(ClusterClient& client, std::vector<std::string> command);
Task<Status> RunBalancerCommand(ClusterClient& client, bool pauses);
Task<Status> RunCancellation(ClusterClient& client, std::string operation_id);
// An empty `source_node` means any. With `waits`, returns when the shard serves again.
Task<Status> RunShardRecovery(ClusterClient& client, ShardId shard, bool accepts_data_loss,
                              std::string source_node, bool waits);

}  // namespace pinkv

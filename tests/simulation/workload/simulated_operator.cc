#include "simulation/workload/simulated_operator.h"

#include "base/logging.h"
#include "server/admin_client.h"

namespace pinkv {
namespace {

constexpr Duration kRequestTimeout = 10s;

// Always includes a slot that has traffic.
SlotSet DrawSlots(Traffic& traffic) {
  SeededRandom& random = traffic.cluster().random();
  const SlotId first = random.DrawElement(traffic.hash_tags()).slot;
  const SlotId second = random.DrawElement(traffic.hash_tags()).slot;
  const SlotSet range(std::min(first, second), std::max(first, second));
  return random.DrawOneOf({SlotSet(first), SlotSet(traffic.hash_tags().front().slot),
                           SlotSet(first) | SlotSet(second), range, SlotSet(SlotId{0}, first)});
}

// Prefers a node that has copies as the old one, and a node with few copies as the new one.
std::vector<std::string> DrawReplacement(SimulatedCluster& cluster) {
  const auto count_copies = [&](const std::string& node) {
    return std::ranges::count_if(cluster.GetView().placements, [&](const auto& entry) {
      return entry.second.record.HasNode(node);
    });
  };
  const size_t node_count = cluster.nodes().size();
  const size_t index = cluster.random().DrawBelow(node_count);
  std::string old_node = cluster.nodes()[index].name();
  std::string new_node =
      cluster.nodes()[(index + cluster.random().DrawBetween(1, node_count - 1)) % node_count]
          .name();
  if (count_copies(old_node) < count_copies(new_node)) std::swap(old_node, new_node);
  return {"replace-node", old_node, new_node};
}

std::vector<std::string> DrawCommand(Traffic& traffic, OperatorAction action) {
  SimulatedCluster& cluster = traffic.cluster();
  const uint32_t shard_count = cluster.options().shard_count;
  ShardId shard{static_cast<uint32_t>(cluster.random().DrawBelow(shard_count))};
  if (action == OperatorAction::kReplaceNode) return DrawReplacement(cluster);
  if (action != OperatorAction::kMigrate) {
    return {action == OperatorAction::kFailover ? "failover" : "verify",
            std::to_string(shard.value)};
  }
  const SlotSet slots = DrawSlots(traffic);
  if (cluster.GetView().FindSlotOwner(slots.ranges().back().last) == shard) {
    shard.value = (shard.value + 1) % shard_count;
  }
  return {"migrate", slots.ToString(), std::to_string(shard.value)};
}

// The cluster may refuse a request, for example one that overlaps a running operation.
Task<> SendCommand(SimulatedCluster& cluster, std::vector<std::string> arguments) {
  const Endpoint endpoint = cluster.random().DrawElement(cluster.nodes()).GetSeedEndpoint();
  const std::string command = fmt::to_string(fmt::join(arguments, " "));
  LogInfo("operator: {}", command);
  const Result<std::string> reply =
      co_await CallAdminCommand(cluster.client_machine(), endpoint, arguments, kRequestTimeout);
  if (!reply) LogInfo("operator: {} failed: {}", command, reply.error());
  if (reply && arguments.front() == "verify") CheckVerification(*reply);
}

}  // namespace

Task<> RunOperator(Traffic& traffic, OperatorOptions options) {
  SimulatedCluster& cluster = traffic.cluster();
  TaskScope requests(cluster.client_machine());
  while (true) {
    const Duration max_delay = cluster.random().DrawBool(0.2) ? 2ms : options.mean_interval * 5 / 2;
    co_await cluster.client_machine().Sleep(cluster.random().DrawDuration(0s, max_delay));
    const OperatorAction action = cluster.random().DrawElement(options.actions);
    if (action == OperatorAction::kCancelMigration) {
      CancelMigration(cluster);
    } else {
      requests.Spawn(SendCommand(cluster, DrawCommand(traffic, action)));
    }
  }
}

void CancelMigration(SimulatedCluster& cluster) {
  for (const auto& [id, operation] : cluster.GetView().operations) {
    if (operation.record.type != OperationType::kMigration || operation.record.IsFinished()) {
      continue;
    }
    LogInfo("operator: cancel {}", id);
    OperationRecord cancelled = operation.record;
    cancelled.state = OperationState::kCancelled;
    cancelled.finished_at = cluster.client_machine().GetUnixTime();
    MetadataTransaction transaction;
    AddSwap(transaction, cancelled, operation.revision);
    PINKV_CHECK(cluster.metadata().Commit(transaction));
    return;
  }
}

ShardVerification CheckVerification(const std::string& reply) {
  ShardVerification verification = ParseJson<ShardVerification>(reply).value();
  std::set<std::pair<std::string, uint64_t>> contents;
  for (const CopyDigest& copy : verification.copies) {
    if (!copy.digest.empty()) contents.emplace(copy.digest, copy.key_count);
  }
  PINKV_CHECK(contents.size() <= 1, "P2: the copies of a shard differ: {}", reply);
  return verification;
}

}  // namespace pinkv

#include "simulation/workload/simulated_operator.h"

#include "base/logging.h"
#include "node/admin/admin_client.h"

namespace pinkv {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kDeclarationInterval = 20s;
// Bounds the cost of a seed.
constexpr size_t kMaxSimulatedShardCount = 4;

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

ShardId DrawShard(SimulatedCluster& cluster, std::optional<ShardId> avoided_shard = {}) {
  std::vector<ShardId> shards;
  for (const auto& [id, shard] : cluster.GetView().shards) shards.push_back(id);
  if (shards.size() > 1) std::erase(shards, avoided_shard);
  return cluster.random().DrawElement(shards);
}

// An unfinished one if there is any.
OperationId DrawOperation(SimulatedCluster& cluster) {
  std::vector<OperationId> ids;
  for (const auto& [id, operation] : cluster.GetView().operations) {
    if (!operation.record.IsFinished()) ids.push_back(id);
  }
  return ids.empty() ? OperationId{1} : cluster.random().DrawElement(ids);
}

std::vector<std::string> DrawCommand(Traffic& traffic, OperatorAction action) {
  SimulatedCluster& cluster = traffic.cluster();
  const std::string shard = std::to_string(DrawShard(cluster).value);
  switch (action) {
    case OperatorAction::kMigrate: {
      const SlotSet slots = DrawSlots(traffic);
      const auto owner = cluster.GetView().FindSlotOwner(slots.ranges().back().last);
      return {"migrate", slots.ToString(), std::to_string(DrawShard(cluster, owner).value)};
    }
    case OperatorAction::kReplaceNode:
      return DrawReplacement(cluster);
    case OperatorAction::kDrainNode:
      return {"drain-node", cluster.random().DrawElement(cluster.nodes()).name()};
    case OperatorAction::kAddShard:
      if (cluster.GetView().shards.size() < kMaxSimulatedShardCount) return {"add-shard"};
      [[fallthrough]];
    case OperatorAction::kRemoveShard:
      return {"remove-shard", shard};
    case OperatorAction::kRebalance:
      if (cluster.random().DrawBool(0.5)) return {"rebalance"};
      return {"resize", std::to_string(cluster.random().DrawBetween(1, kMaxSimulatedShardCount))};
    case OperatorAction::kCancel:
      return {"cancel", std::to_string(DrawOperation(cluster).value)};
    case OperatorAction::kFailover:
      return {"failover", shard};
    case OperatorAction::kVerify:
      return {"verify", shard};
    case OperatorAction::kRecoverShard:
      return {"recover-shard", shard};
  }
  std::unreachable();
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
  PINKV_CHECK(!reply || arguments.front() != "recover-shard",
              "recover-shard ran without ACCEPT-DATA-LOSS: {}", *reply);
}

// Most operations last milliseconds, so a cancellation at a random time would rarely find one.
Task<> CancelNextOperation(Traffic& traffic) {
  SimulatedCluster& cluster = traffic.cluster();
  const auto is_finished = [](const auto& entry) { return entry.second.record.IsFinished(); };
  while (std::ranges::all_of(cluster.GetView().operations, is_finished)) {
    co_await cluster.client_machine().Sleep(20ms);
  }
  co_await SendCommand(cluster, DrawCommand(traffic, OperatorAction::kCancel));
}

}  // namespace

Task<> RunOperator(Traffic& traffic, OperatorOptions options, TaskScope& requests) {
  SimulatedCluster& cluster = traffic.cluster();
  TaskScope cancellations(cluster.client_machine());
  while (true) {
    const Duration max_delay = cluster.random().DrawBool(0.2) ? 2ms : options.mean_interval * 5 / 2;
    co_await cluster.client_machine().Sleep(cluster.random().DrawDuration(0s, max_delay));
    const OperatorAction action = cluster.random().DrawElement(options.actions);
    if (action == OperatorAction::kCancel) {
      cancellations.Spawn(CancelNextOperation(traffic));
    } else {
      requests.Spawn(SendCommand(cluster, DrawCommand(traffic, action)));
    }
  }
}

// A node that runs refuses the declaration unless it reports a missing copy.
Task<> DeclareMissingDisksLost(SimulatedCluster& cluster) {
  while (true) {
    co_await cluster.client_machine().Sleep(kDeclarationInterval);
    for (const SimulatedNode& node : cluster.nodes()) {
      if (node.disk().damage_count() == 0) continue;
      (void)co_await CallAdminCommand(cluster.client_machine(), node.GetSeedEndpoint(),
                                      {"disk-lost", node.name()}, kRequestTimeout);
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

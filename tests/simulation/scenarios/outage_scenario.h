// A scenario for stops, starts and elections, which follows one key instead of a workload.
#pragma once

#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {

// One shard. `primary`, `first` and `second` have its voters.
class OutageScenario : public Scenario {
 public:
  static constexpr ShardId kShard{0};

  explicit OutageScenario(std::string_view name, uint32_t node_count = 3, uint32_t host_count = 0)
      : Scenario(name, {.node_count = node_count, .shard_count = 1, .host_count = host_count}) {
    std::vector<SimulatedNode*> replicas;
    for (const Member& member : GetShard(kShard).members) {
      if (member.node != primary->name()) replicas.push_back(&GetNode(member.node));
    }
    first = replicas.at(0);
    second = replicas.at(1);
    EXPECT_TRUE(TryWrite("old"));
    RunFor(2s);  // The nodes save the records.
  }

  // The reply of a serving primary, if there is one.
  std::optional<std::string> CallServingPrimary(const std::vector<std::string>& command) {
    for (SimulatedNode& node : nodes()) {
      const ServedCopy* copy = node.FindCopy(kShard);
      if (copy == nullptr || copy->replicator.role() != ServingRole::kPrimary) continue;
      const auto reply = simulation().RunTask(
          client_machine(),
          WithTimeout(client_machine(), 2s,
                      SendCommand(client_machine(),
                                  GetShard(kShard).FindMember(copy->id)->GetClientEndpoint(),
                                  {command.begin(), command.end()})));
      if (reply && reply->starts_with('"')) return *reply;
    }
    return std::nullopt;
  }
  bool TryWrite(const std::string& value) {
    return CallServingPrimary({"SET", "cart", value}).has_value();
  }
  // "unavailable" if no primary answers within `timeout`.
  std::string WaitForValue(Duration timeout) {
    for (const Duration end = GetElapsedTime() + timeout; GetElapsedTime() < end; RunFor(100ms)) {
      if (const auto reply = CallServingPrimary({"GET", "cart"})) {
        return reply->substr(1, reply->size() - 2);
      }
    }
    return "unavailable";
  }

  void WaitUntilCaughtUp(SimulatedNode& node) {
    WaitUntil(
        "the copy has caught up",
        [&] {
          const ServedCopy* copy = node.FindCopy(kShard);
          return copy != nullptr && copy->replicator.role() != ServingRole::kNone;
        },
        10s);
  }

  // As after SIGTERM, without the restart by the service manager.
  void StopInOrder(const std::vector<SimulatedNode*>& stopped_nodes) {
    for (SimulatedNode* node : stopped_nodes) {
      node->set_restarts(false);
      node->RequestShutdown();
    }
    WaitUntil("the nodes have stopped",
              [&] { return std::ranges::none_of(stopped_nodes, &SimulatedNode::is_running); });
  }

  void LoseAllPower() {
    for (SimulatedNode& node : nodes()) node.LosePower();
  }

  // The primary commits a write with `node` alone. Both lose power, and `node` returns with
  // `snapshot` and etcd. The shard must then wait for the primary.
  void ExpectOldDiskIsDistrusted(SimulatedNode& node, const DiskSnapshot& snapshot,
                                 const SimulatedNode& third_voter) {
    const uint64_t proof_count = GetProbeCount("node.orderly_stop_proven");
    simulation().network().BlockLink(primary->name(), third_voter.name());
    ASSERT_TRUE(TryWrite("new"));
    primary->LosePower();
    node.LosePower();
    node.disk().RestoreSnapshot(snapshot);
    metadata().SetAvailable(true);
    metadata().SetReachable(node.machine(), true);
    node.Start();
    EXPECT_EQ(WaitForValue(20s), "unavailable");
    EXPECT_EQ(GetProbeCount("node.orderly_stop_proven"), proof_count);
    simulation().network().HealLinks();
    primary->Start();
    EXPECT_EQ(WaitForValue(20s), "new");
  }

  SimulatedNode* const primary = &GetPrimaryNode(kShard);
  SimulatedNode* first = nullptr;
  SimulatedNode* second = nullptr;
};

}  // namespace pinkv

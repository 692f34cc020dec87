// Starts without etcd (bug 332), orderly stops and declarations of a lost disk (bug 138), and
// faults that must not last.
#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{0};

// One shard. `primary`, `first` and `second` have its voters.
class OutageScenario : public Scenario {
 public:
  explicit OutageScenario(std::string_view name, uint32_t node_count = 3)
      : Scenario(name, {.node_count = node_count, .shard_count = 1}) {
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

  SimulatedNode* const primary = &GetPrimaryNode(kShard);
  SimulatedNode* first = nullptr;
  SimulatedNode* second = nullptr;
};

TEST(OutageScenario, ReplicasRestartInTurnWithoutEtcd) {
  for (const FaultKind kind : {FaultKind::kCrash, FaultKind::kShutdown}) {
    OutageScenario scenario(fmt::format("restarts without etcd, {}", GetName(kind)));
    scenario.StartLoad();
    scenario.metadata().SetAvailable(false);
    for (SimulatedNode* node : {scenario.first, scenario.second}) {
      scenario.InjectFault(kind, *node, 1s);
      scenario.RunFor(10s);
      scenario.WaitUntilCaughtUp(*node);
      EXPECT_THAT(scenario.CallCopy(*node, kShard, {"CLUSTER", "SLOTS"}), HasSubstr("16383"));
      EXPECT_TRUE(scenario.TryWrite(node->name()));
    }
    EXPECT_EQ(scenario.GetProbeCount("node.started_without_etcd"), 2);
    scenario.metadata().SetAvailable(true);
    scenario.HealAndCheckConvergence();
  }
}

TEST(OutageScenario, NodeThatStoppedBeforeEtcdStartsWithoutIt) {
  OutageScenario scenario("stop before etcd");
  scenario.StopInOrder({scenario.first});
  ASSERT_NE(scenario.GetView().nodes.at(scenario.first->name()).record.stop_id, 0);
  scenario.metadata().SetAvailable(false);
  scenario.first->Start();
  scenario.WaitUntilCaughtUp(*scenario.first);
  scenario.second->Crash();
  EXPECT_TRUE(scenario.TryWrite("new"));

  scenario.metadata().SetAvailable(true);
  scenario.second->Start();
  scenario.WaitUntil(
      "the node has registered",
      [&] { return scenario.GetView().nodes.at(scenario.first->name()).record.stop_id == 0; }, 10s);
  scenario.WaitUntilSettled();
}

// A full sync creates a new copy, which must register in etcd.
TEST(OutageScenario, OldDiskCatchesUpWithoutEtcdWhileTheLogContinuesIt) {
  for (const bool is_log_released : {false, true}) {
    OutageScenario scenario(fmt::format("old disk without etcd, log released {}", is_log_released));
    scenario.faults().SaveSnapshot(*scenario.first);
    ASSERT_TRUE(scenario.TryWrite("new"));
    if (is_log_released) {
      scenario.StartLoad();
      scenario.RunFor(5s);
    }
    scenario.metadata().SetAvailable(false);
    scenario.InjectFault(FaultKind::kRolledBackDisk, *scenario.first, 1s);
    scenario.RunFor(20s);
    const ServedCopy* copy = scenario.first->FindCopy(kShard);
    EXPECT_EQ(copy != nullptr && copy->replicator.role() == ServingRole::kReplica,
              !is_log_released);
    EXPECT_EQ(scenario.WaitForValue(1s), "new");
    scenario.metadata().SetAvailable(true);
    if (!is_log_released) scenario.StartLoad();
    scenario.HealAndCheckConvergence();
  }
}

TEST(OutageScenario, NodeWithoutEtcdTakesTheNewerRecordsOfOtherNodes) {
  OutageScenario scenario("borrowed records", /*node_count=*/5);
  scenario.first->Crash();
  scenario.RunAdminCommand({"drain-node", scenario.first->name()});
  scenario.WaitUntil("the copy is replaced", [&] {
    return std::ranges::count(scenario.GetShard(kShard).members, scenario.first->name(),
                              &Member::node) == 0;
  });
  const Revision revision = scenario.GetView().shards.at(kShard).revision;
  scenario.RunFor(1s);
  scenario.metadata().SetAvailable(false);
  scenario.first->Start();
  scenario.RunFor(10s);
  EXPECT_GE(scenario.first->GetViewRevision(), revision);
  EXPECT_EQ(scenario.first->FindCopy(kShard)->replicator.role(), ServingRole::kNone);
}

TEST(OutageScenario, NodeOpensNoCopyWithoutEtcdUnlessMostNodesExpectItsDisk) {
  for (const bool is_disk_lost : {false, true}) {
    OutageScenario scenario(fmt::format("refused start, disk lost {}", is_disk_lost));
    scenario.first->Crash();
    if (is_disk_lost) {
      scenario.RunAdminCommand({"disk-lost", scenario.first->name()});
      scenario.RunFor(1s);
    } else {
      scenario.LoseAllPower();
    }
    scenario.metadata().SetAvailable(false);
    scenario.first->Start();
    scenario.RunFor(30s);
    EXPECT_EQ(scenario.first->FindCopy(kShard), nullptr);

    scenario.metadata().SetAvailable(true);
    for (SimulatedNode& node : scenario.nodes()) node.Start();
    scenario.WaitUntilSettled();
    EXPECT_EQ(scenario.WaitForValue(1s), "old");
  }
}

TEST(OutageScenario, NodeThatStartedWithoutEtcdWritesNothingToARolledBackOne) {
  OutageScenario scenario("rollback after the start");
  const MetadataSnapshot snapshot = scenario.metadata().List("");
  scenario.second->Crash();
  scenario.RunFor(10s);
  scenario.metadata().SetAvailable(false);
  scenario.RollBackEtcd(snapshot);
  scenario.second->Start();
  scenario.RunFor(10s);
  ASSERT_NE(scenario.second->FindCopy(kShard), nullptr);
  // Only the borrowed records reveal the rollback.
  scenario.primary->Crash();
  scenario.first->Crash();
  const Revision revision = scenario.GetView().shards.at(kShard).revision;
  scenario.metadata().SetAvailable(true);
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.GetView().rollback_report);
  EXPECT_EQ(scenario.GetView().shards.at(kShard).revision, revision);
}

TEST(OutageScenario, DeclarationOfALostDiskResumesTheShardAfterAPowerLoss) {
  for (const bool is_primary_lost : {false, true}) {
    OutageScenario scenario(fmt::format("disk lost, primary {}", is_primary_lost),
                            /*node_count=*/4);
    SimulatedNode& lost = is_primary_lost ? *scenario.primary : *scenario.second;
    ASSERT_TRUE(scenario.TryWrite("new"));
    scenario.LoseAllPower();
    for (SimulatedNode& node : scenario.nodes()) {
      if (&node != &lost) node.Start();
    }
    // Longer than `repair-delay`.
    EXPECT_EQ(scenario.WaitForValue(scenario.options().node.repair_delay + 30s), "unavailable");
    EXPECT_THAT(scenario.RunAdminCommand({"status"}),
                HasSubstr(fmt::format("pinkv drain-node {} --disk-lost", lost.name())));
    scenario.RunAdminCommand({"disk-lost", lost.name()});
    EXPECT_EQ(scenario.WaitForValue(5s), "new");
    // The declaration was wrong.
    lost.Start();
    scenario.WaitUntilSettled();
    EXPECT_EQ(scenario.WaitForValue(1s), "new");
  }
}

TEST(OutageScenario, DeclarationOfALostDiskIsRefusedBesideARolledBackPrimary) {
  OutageScenario scenario("disk lost and rolled back");
  const auto snapshot = scenario.primary->disk().TakeSnapshot();
  ASSERT_TRUE(scenario.TryWrite("newer"));
  scenario.RunAdminCommand({"verify", "0"});
  scenario.first->Crash();
  ASSERT_TRUE(scenario.TryWrite("new"));
  scenario.LoseAllPower();
  scenario.primary->disk().RestoreSnapshot(snapshot);
  scenario.primary->Start();
  scenario.first->Start();
  scenario.RunFor(2s);
  scenario.RunAdminCommand({"disk-lost", scenario.second->name()});
  EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), HasSubstr("is rolled back"));
  scenario.second->Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "new");
}

TEST(OutageScenario, TwoCopiesThatStoppedInOrderNeedNoThird) {
  for (int absent_index = 0; absent_index < 3; ++absent_index) {
    OutageScenario scenario(fmt::format("orderly stop without copy {}", absent_index));
    std::vector<SimulatedNode*> nodes = {scenario.primary, scenario.first, scenario.second};
    ASSERT_TRUE(scenario.TryWrite("new"));
    nodes[absent_index]->LosePower();
    nodes.erase(nodes.begin() + absent_index);
    // Neither an election nor a demotion is possible until they have stopped.
    scenario.metadata().SetWritable(false);
    scenario.faults().RunAtProbe("node.recording_stop", [&](SimulatedNode& /*node*/) {
      scenario.metadata().SetWritable(true);
    });
    scenario.StopInOrder(nodes);
    ASSERT_EQ(std::ranges::count_if(scenario.GetShard(kShard).members, &Member::is_voter), 3);
    for (SimulatedNode* node : nodes) node->Start();
    EXPECT_EQ(scenario.WaitForValue(10s), "new");
  }
}

// The disk of the orderly stop returns after the copy has acknowledged a write.
TEST(OutageScenario, DiskOfAnOrderlyStopIsTrustedOnlyOnce) {
  for (const bool has_etcd : {false, true}) {
    OutageScenario scenario(fmt::format("reused stop, etcd {}", has_etcd));
    SimulatedNode& node = *scenario.first;
    scenario.StopInOrder({&node});
    const auto snapshot = node.disk().TakeSnapshot();
    scenario.metadata().SetAvailable(has_etcd);
    node.Start();
    scenario.WaitUntilCaughtUp(node);
    scenario.second->Crash();
    ASSERT_TRUE(scenario.TryWrite("new"));
    scenario.LoseAllPower();
    node.disk().RestoreSnapshot(snapshot);
    scenario.metadata().SetAvailable(true);
    const uint64_t proof_count = scenario.GetProbeCount("node.orderly_stop_proven");
    node.Start();
    scenario.second->Start();
    EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
    EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), proof_count);
    scenario.primary->Start();
    EXPECT_EQ(scenario.WaitForValue(20s), "new");
  }
}

// Bug 373: the claim of the earlier stop replaced that of the last one.
TEST(OutageScenario, StartFromAnEarlierStopLeavesTheLastStopClaimed) {
  OutageScenario scenario("two snapshots of one disk");
  SimulatedNode& node = *scenario.first;
  scenario.StopInOrder({&node});
  const auto earlier_snapshot = node.disk().TakeSnapshot();
  node.Start();
  scenario.WaitUntilSettled();
  scenario.StopInOrder({&node});
  const auto last_snapshot = node.disk().TakeSnapshot();
  scenario.metadata().SetAvailable(false);
  node.Start();
  scenario.WaitUntilCaughtUp(node);
  scenario.second->Crash();
  ASSERT_TRUE(scenario.TryWrite("new"));
  scenario.LoseAllPower();

  node.disk().RestoreSnapshot(earlier_snapshot);
  node.Start();
  scenario.second->Start();
  scenario.RunFor(10s);
  node.LosePower();

  node.disk().RestoreSnapshot(last_snapshot);
  scenario.metadata().SetAvailable(true);
  const uint64_t proof_count = scenario.GetProbeCount("node.orderly_stop_proven");
  node.Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
  EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), proof_count);
  scenario.primary->Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "new");
}

// Bug 373: such a start claims nothing, so the disk of that stop would still be trusted.
TEST(OutageScenario, DiskFromBeforeTheRecordedStopWaitsForEtcd) {
  OutageScenario scenario("snapshot before the stop");
  SimulatedNode& node = *scenario.first;
  node.LosePower();
  const auto earlier_snapshot = node.disk().TakeSnapshot();
  node.Start();
  scenario.WaitUntilSettled();
  scenario.StopInOrder({&node});
  const auto last_snapshot = node.disk().TakeSnapshot();
  scenario.RunFor(100ms);
  scenario.metadata().SetAvailable(false);
  node.disk().RestoreSnapshot(earlier_snapshot);
  node.Start();
  scenario.RunFor(10s);
  EXPECT_EQ(scenario.GetProbeCount("node.started_without_etcd"), 0);
  scenario.simulation().network().BlockLink(scenario.primary->name(), scenario.second->name());
  const bool is_acknowledged = scenario.TryWrite("new");
  scenario.primary->LosePower();
  node.LosePower();

  node.disk().RestoreSnapshot(last_snapshot);
  scenario.metadata().SetAvailable(true);
  node.Start();
  EXPECT_EQ(scenario.WaitForValue(20s), is_acknowledged ? "new" : "old");
}

// Bug 373: no other node knows of the stop, so the earlier disk starts, and cannot name that stop.
TEST(OutageScenario, StartFromAnEarlierDiskClaimsAStopThatOnlyEtcdHas) {
  for (const bool does_peer_reach_etcd_first : {false, true}) {
    OutageScenario scenario(fmt::format("unseen stop, peer first {}", does_peer_reach_etcd_first));
    SimulatedNode& node = *scenario.first;
    node.LosePower();
    const auto earlier_snapshot = node.disk().TakeSnapshot();
    node.Start();
    scenario.RunFor(3s);
    scenario.WaitUntilSettled();
    scenario.faults().RunAtProbe("node.recording_stop", [&](SimulatedNode& /*node*/) {
      scenario.metadata().SetReachable(scenario.primary->machine(), false);
      scenario.metadata().SetReachable(scenario.second->machine(), false);
    });
    scenario.StopInOrder({&node});
    const auto last_snapshot = node.disk().TakeSnapshot();
    scenario.metadata().SetAvailable(false);
    node.disk().RestoreSnapshot(earlier_snapshot);
    node.Start();
    scenario.WaitUntilCaughtUp(node);
    scenario.second->Crash();
    ASSERT_TRUE(scenario.TryWrite("new"));
    scenario.LoseAllPower();

    node.disk().RestoreSnapshot(last_snapshot);
    scenario.metadata().SetAvailable(true);
    scenario.metadata().SetReachable(scenario.primary->machine(), true);
    scenario.metadata().SetReachable(scenario.second->machine(), true);
    const uint64_t proof_count = scenario.GetProbeCount("node.orderly_stop_proven");
    (does_peer_reach_etcd_first ? *scenario.second : node).Start();
    scenario.RunFor(2s);
    (does_peer_reach_etcd_first ? node : *scenario.second).Start();
    EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
    EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), proof_count);
    scenario.primary->Start();
    EXPECT_EQ(scenario.WaitForValue(20s), "new");
  }
}

TEST(OutageScenario, ClaimOfAStartWithoutEtcdCoversNoLaterStop) {
  OutageScenario scenario("stop after a claim");
  SimulatedNode& node = *scenario.first;
  scenario.metadata().SetAvailable(false);
  node.Crash();
  node.Start();
  scenario.WaitUntilCaughtUp(node);
  node.Crash();
  scenario.metadata().SetAvailable(true);
  node.Start();
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  ASSERT_TRUE(scenario.TryWrite("new"));

  scenario.primary->LosePower();
  scenario.StopInOrder({&node, scenario.second});
  const uint64_t proof_count = scenario.GetProbeCount("node.orderly_stop_proven");
  node.Start();
  scenario.second->Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "new");
  EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), proof_count + 2);
}

// Bug 389: every copy sends its node's claim, and repeats it after a timeout.
TEST(OutageScenario, NodeWithManyCopiesStartsWithoutEtcdBesideSlowDisks) {
  Scenario scenario("many claims", {.node_count = 3, .shard_count = 48});
  scenario.RunFor(2s);  // The nodes save the records.
  scenario.metadata().SetAvailable(false);
  SimulatedNode& restarted = scenario.nodes().front();
  restarted.Crash();
  scenario.RunFor(3s);
  for (SimulatedNode& node : scenario.nodes()) {
    if (&node == &restarted) continue;
    node.disk().options().min_latency = node.disk().options().max_latency = 30ms;
  }
  restarted.Start();
  scenario.RunFor(10s);
  std::vector<uint32_t> waiting_shards;
  for (uint32_t shard = 0; shard < scenario.options().shard_count; ++shard) {
    const ServedCopy* copy = restarted.FindCopy(ShardId(shard));
    if (copy == nullptr || copy->replicator.role() == ServingRole::kNone) {
      waiting_shards.push_back(shard);
    }
  }
  EXPECT_THAT(waiting_shards, testing::IsEmpty());
}

TEST(OutageScenario, StaleListingIsNoRollback) {
  OutageScenario scenario("stale listing");
  const MetadataSnapshot snapshot = scenario.metadata().List("");
  scenario.RunAdminCommand({"failover", "0"});
  scenario.RunFor(2s);
  scenario.WaitUntilSettled();
  scenario.metadata().SetStaleSnapshot(snapshot);
  scenario.RunFor(3s);
  scenario.metadata().SetStaleSnapshot(std::nullopt);
  scenario.RunFor(3s);
  EXPECT_THAT(scenario.RunAdminCommand({"status"}), testing::Not(HasSubstr("etcd_mismatch")));
  scenario.RunAdminCommand({"failover", "0"});
  scenario.WaitUntilSettled();
}

TEST(OutageScenario, CopyThatBreaksAnInvariantAtEachOpeningIsRebuiltOnceDemoted) {
  for (const bool is_every_copy : {false, true}) {
    OutageScenario scenario(fmt::format("broken invariant, every copy {}", is_every_copy));
    std::set<CopyId> failing_copies;
    for (const Member& member : scenario.GetShard(kShard).members) {
      if (is_every_copy || member.node == scenario.first->name())
        failing_copies.insert(member.copy);
    }
    for (const Duration end = scenario.GetElapsedTime() + 3min; scenario.GetElapsedTime() < end;) {
      for (SimulatedNode& node : scenario.nodes()) {
        const ServedCopy* copy = node.FindCopy(kShard);
        if (copy == nullptr || !failing_copies.contains(copy->id)) continue;
        copy->store.context().report_failure({ErrorCode::kInternal, "a key of weight 2"});
      }
      scenario.RunFor(1ms);
    }
    EXPECT_EQ(scenario.GetProbeCount("node.copy_inconsistent"), is_every_copy ? 0 : 1);
    EXPECT_EQ(scenario.IsHealthy(), !is_every_copy);
    scenario.WaitUntilSettled();
    EXPECT_EQ(scenario.WaitForValue(1s), "old");
  }
}

}  // namespace
}  // namespace pinkv

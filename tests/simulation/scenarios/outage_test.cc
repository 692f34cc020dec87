// Starts without etcd (bug 332), orderly stops and declarations of a lost disk (bug 138), and
// faults that must not last.
#include <gmock/gmock.h>

#include "simulation/scenarios/outage_scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard = OutageScenario::kShard;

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
  ASSERT_EQ(scenario.GetProbeCount("node.recording_stop"), 1);
  const uint64_t start_id = scenario.GetView().nodes.at(scenario.first->name()).record.start_id;
  scenario.metadata().SetAvailable(false);
  scenario.first->Start();
  scenario.WaitUntilCaughtUp(*scenario.first);
  scenario.second->Crash();
  EXPECT_TRUE(scenario.TryWrite("new"));

  scenario.metadata().SetAvailable(true);
  scenario.second->Start();
  scenario.WaitUntil(
      "the node has registered",
      [&] {
        return scenario.GetView().nodes.at(scenario.first->name()).record.start_id != start_id;
      },
      10s);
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

// Bug 373: that disk cannot name the stop, whose own disk must not be trusted afterwards.
TEST(OutageScenario, StartFromBeforeTheRecordedStopOutdatesItsDisk) {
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
  scenario.WaitUntilCaughtUp(node);
  scenario.simulation().network().BlockLink(scenario.primary->name(), scenario.second->name());
  ASSERT_TRUE(scenario.TryWrite("new"));
  scenario.primary->LosePower();
  node.LosePower();

  node.disk().RestoreSnapshot(last_snapshot);
  scenario.metadata().SetAvailable(true);
  node.Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
  scenario.simulation().network().HealLinks();
  scenario.primary->Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "new");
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

// Bug 399: a write of the stopping process reaches etcd after the next start.
TEST(OutageScenario, LateWriteOfAStopHidesNoStartWithoutEtcd) {
  OutageScenario scenario("late write of a stop");
  SimulatedNode& node = *scenario.first;
  scenario.metadata().faults().late_write_probability = 1;
  scenario.metadata().faults().max_late_write_delay = 8s;
  scenario.StopInOrder({&node});
  scenario.metadata().faults() = scenario.options().metadata;
  const auto snapshot = node.disk().TakeSnapshot();
  scenario.metadata().SetReachable(node.machine(), false);
  node.Start();
  scenario.WaitUntilCaughtUp(node);
  scenario.RunFor(10s);
  scenario.ExpectOldDiskIsDistrusted(node, snapshot, *scenario.second);
}

// Bug 400: the stopping node still takes `second` for a member, and so does `second` itself.
TEST(OutageScenario, FormerMemberConfirmsNoStop) {
  OutageScenario scenario("former member", /*node_count=*/4);
  SimulatedNode& node = *scenario.first;
  SimulatedNode& successor = scenario.FindSpareNode();
  scenario.SubmitAdminCommand({"replace-node", scenario.second->name(), successor.name()});
  scenario.metadata().SetReachable(node.machine(), false);
  scenario.metadata().SetReachable(scenario.second->machine(), false);
  scenario.WaitUntil("the copy is replaced", [&] {
    return std::ranges::count(scenario.GetShard(kShard).members, scenario.second->name(),
                              &Member::node) == 0;
  });
  scenario.RunFor(1s);
  scenario.metadata().SetAvailable(false);
  scenario.StopInOrder({&node});
  const auto snapshot = node.disk().TakeSnapshot();
  node.Start();
  scenario.WaitUntilCaughtUp(node);
  ASSERT_NE(scenario.second->FindCopy(kShard), nullptr);
  // Only the former member could answer in time.
  scenario.simulation().network().SetLinkDelay(node.name(), successor.name(), 400ms);
  scenario.ExpectOldDiskIsDistrusted(node, snapshot, successor);
}

// Bug 445: the process in between has no peer, and so cannot finish its proof.
TEST(OutageScenario, OrderlyStopsInARowKeepTheTrust) {
  for (const bool has_etcd : {false, true}) {
    OutageScenario scenario(fmt::format("stops in a row, etcd {}", has_etcd));
    ASSERT_TRUE(scenario.TryWrite("new"));
    scenario.metadata().SetAvailable(false);
    scenario.second->LosePower();
    scenario.StopInOrder({scenario.primary, scenario.first});
    scenario.metadata().SetAvailable(has_etcd);
    for (const Duration run_time : {3s, 0s, 3s}) {
      scenario.first->Start();
      scenario.RunFor(run_time);
      scenario.StopInOrder({scenario.first});
    }
    scenario.metadata().SetAvailable(true);
    scenario.first->Start();
    scenario.primary->Start();
    EXPECT_EQ(scenario.WaitForValue(10s), "new");
    EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), 2);
  }
}

TEST(OutageScenario, SecondOrderlyStopHidesNoStartWithoutEtcd) {
  OutageScenario scenario("second stop of an old disk");
  SimulatedNode& node = *scenario.first;
  scenario.StopInOrder({&node});
  const auto snapshot = node.disk().TakeSnapshot();
  scenario.metadata().SetAvailable(false);
  node.Start();
  scenario.WaitUntilCaughtUp(node);
  scenario.second->Crash();
  ASSERT_TRUE(scenario.TryWrite("new"));
  scenario.LoseAllPower();
  node.disk().RestoreSnapshot(snapshot);
  scenario.metadata().SetAvailable(true);
  node.Start();
  scenario.RunFor(3s);
  scenario.StopInOrder({&node});
  node.Start();
  scenario.second->Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
  EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), 0);
  scenario.primary->Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "new");
}

// Bug 502.
TEST(OutageScenario, OrderlyStopNeedsNoEtcd) {
  OutageScenario scenario("stop without etcd");
  scenario.metadata().SetAvailable(false);
  scenario.StopInOrder({scenario.first});
  scenario.second->LosePower();
  scenario.metadata().SetAvailable(true);
  scenario.first->Start();
  EXPECT_EQ(scenario.WaitForValue(10s), "old");
  EXPECT_TRUE(scenario.TryWrite("new"));
}

TEST(OutageScenario, MemberWithDamagedIncarnationsConfirmsNoStop) {
  OutageScenario scenario("damaged incarnations");
  SimulatedNode& node = *scenario.first;
  scenario.StopInOrder({&node});
  const auto snapshot = node.disk().TakeSnapshot();
  scenario.metadata().SetAvailable(false);
  node.Start();
  scenario.WaitUntilCaughtUp(node);
  const std::string directory =
      scenario.second->FindCopy(kShard)->store.context().files.directory();
  scenario.second->Crash();
  ASSERT_TRUE(scenario.TryWrite("new"));
  scenario.LoseAllPower();
  scenario.second->FlipBit(directory + "/incarnations", /*offset=*/30, /*bit_index=*/0);
  node.disk().RestoreSnapshot(snapshot);
  scenario.metadata().SetAvailable(true);
  // The first start rewrites the file.
  scenario.second->Start();
  scenario.RunFor(1s);
  scenario.second->Crash();
  scenario.second->Start();
  node.Start();
  EXPECT_EQ(scenario.WaitForValue(20s), "unavailable");
  EXPECT_EQ(scenario.GetProbeCount("node.orderly_stop_proven"), 0);
}

// Bug 389: every copy asks its members to store its start, and repeats that after a timeout.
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

// Shards with two copies in one zone.
#include <gmock/gmock.h>

#include "cluster/metadata/json.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

constexpr ShardId kShard{0};

Json GetStatus(Scenario& scenario) { return Json::parse(scenario.RunAdminCommand({"status"})); }

size_t CountZones(Scenario& scenario, const ShardRecord& shard) {
  std::set<std::string> zones;
  for (const Member& member : shard.members) {
    if (member.is_voter) zones.insert(scenario.GetNode(member.node).options().zone);
  }
  return zones.size();
}

// The primary on n0 and a replica on n2 are in one zone, and the replica on n1 is in the other.
class TwoZoneScenario : public Scenario {
 public:
  explicit TwoZoneScenario(std::string_view name)
      : Scenario(name, {.node_count = 3, .shard_count = 1, .zone_count = 2}) {
    if (GetPrimaryNode(kShard).name() != "n0") RunAdminCommand({"failover", "0", "n0"});
    WaitUntilSettled();
    RunFor(1s);
  }

  Duration MeasureCommand(const std::vector<std::string>& command, std::string_view expected) {
    const Duration start_time = GetElapsedTime();
    EXPECT_EQ(CallPrimary(command), expected);
    return GetElapsedTime() - start_time;
  }
  Duration MeasureWrite() { return MeasureCommand({"SET", "key", "value"}, R"("OK")"); }
};

TEST(ZoneScenario, CopiesReturnToAThirdZoneByThemselves) {
  ClusterOptions options{.node_count = 6, .shard_count = 6, .zone_count = 3};
  options.node.repair_delay = 2s;
  options.node.max_transfer_bytes_per_second = 200 * kKiB;
  Scenario scenario("return of a zone", options);
  scenario.StartLoad();
  for (const char* node : {"n2", "n5"}) {
    scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetNode(node), 1h);
  }
  scenario.RunFor(10s);
  scenario.WaitUntil("the copies are rebuilt in two zones", [&] { return scenario.IsHealthy(); });
  scenario.RunFor(2s);
  Json status = GetStatus(scenario);
  EXPECT_EQ(status["healthy"], true);
  EXPECT_THAT(status["placement_detail"].get<std::string>(),
              AllOf(HasSubstr("6 of 6 shards"), HasSubstr("add a node in another zone")));
  ASSERT_EQ(status["conditions"].size(), 1);
  EXPECT_EQ(status["conditions"][0]["name"], "copies_share_zone");

  scenario.faults().HealPermanently();
  scenario.RunUntilProbe("sync.downloading", [](auto&) {});
  status = GetStatus(scenario);
  EXPECT_EQ(status["healthy"], false);
  EXPECT_THAT(status["shards"].dump(), HasSubstr("share the zone"));
  scenario.HealAndCheckConvergence();
  for (const auto& [id, shard] : scenario.GetView().shards) {
    EXPECT_EQ(CountZones(scenario, shard.record), 3) << id.value;
  }
  scenario.RunFor(2s);
  EXPECT_THAT(GetStatus(scenario)["conditions"], testing::IsEmpty());
}

TEST(ZoneScenario, RebalanceSucceedsAlthoughCopiesAreSeparatedDuringItsSample) {
  Scenario scenario("rebalance beside separations",
                    {.node_count = 6, .shard_count = 16, .zone_count = 3});
  const auto has_finished = [](const auto& entry) { return entry.second.record.IsFinished(); };
  for (const char* node : {"n2", "n5"}) {
    scenario.RunAdminCommand({"drain-node", node});
    scenario.WaitUntilSettled();
  }
  const auto etcd = scenario.metadata().CreateClient(scenario.client_machine());
  auto [record, revision] = scenario.GetView().nodes.at("n2");
  record.is_retired = false;
  ASSERT_TRUE(scenario.simulation().RunTask(scenario.client_machine(),
                                            SwapRecord(*etcd, record, revision)));
  scenario.RunUntilProbe("sync.downloading", [](auto&) {});
  scenario.RunAdminCommand({"rebalance"});
  scenario.WaitUntil("the operations have finished", [&] {
    return std::ranges::all_of(scenario.GetView().operations, has_finished);
  });
  for (const auto& [id, operation] : scenario.GetView().operations) {
    EXPECT_EQ(operation.record.state, OperationState::kSucceeded) << operation.record.detail;
  }
}

TEST(ZoneScenario, ReplacementByANodeOfAnotherZoneKeepsThreeZones) {
  Scenario scenario("replacement across zones",
                    {.node_count = 6, .shard_count = 4, .zone_count = 3});
  scenario.RunAdminCommand({"replace-node", "n0", "n4"});
  scenario.WaitUntilSettled();
  for (const MetadataEntry& entry : scenario.metadata().history()) {
    if (!entry.key.starts_with(kKeyPrefix<PlacementRecord>)) continue;
    const auto placement = DecodeRecord<PlacementRecord>(entry.key, entry.value.value());
    EXPECT_FALSE(placement->HasNode("n1") && placement->HasNode("n4")) << *entry.value;
  }
}

TEST(ZoneScenario, WriteWaitsForAVoterInAnotherZoneButReadDoesNot) {
  TwoZoneScenario scenario("slow voter in the other zone");
  scenario.InjectFault(FaultKind::kDiskStall, scenario.GetNode("n1"), 400ms);
  EXPECT_GE(scenario.MeasureWrite(), 400ms);
  scenario.InjectFault(FaultKind::kIsolation, scenario.GetNode("n1"), 300ms);
  EXPECT_LT(scenario.MeasureCommand({"STRLEN", "key"}, "5"), 100ms);
}

TEST(ZoneScenario, ShardServesInOneZoneWithoutEtcd) {
  for (const auto& [kind, max_stall] : {std::pair(FaultKind::kCrash, 100ms),
                                        {FaultKind::kPowerLoss, 1200ms},
                                        {FaultKind::kDiskStall, 1200ms}}) {
    TwoZoneScenario scenario(fmt::format("{} of the only voter in the other zone", GetName(kind)));
    scenario.StartLoad();
    scenario.InjectFault(FaultKind::kEtcdOutage, scenario.GetNode("n0"), 10s);
    scenario.InjectFault(kind, scenario.GetNode("n1"), 10s);
    EXPECT_LT(scenario.MeasureWrite(), max_stall);
    EXPECT_LT(scenario.MeasureWrite(), 100ms);
    scenario.HealAndCheckConvergence();
  }
}

TEST(ZoneScenario, WritesWaitForTheOtherZoneAgainOnceItHasCaughtUp) {
  TwoZoneScenario scenario("return of the voter in the other zone");
  scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetNode("n1"), 5s);
  scenario.MeasureWrite();
  scenario.RunFor(5s);
  scenario.WaitUntilSettled();
  scenario.InjectFault(FaultKind::kDiskStall, scenario.GetNode("n1"), 400ms);
  EXPECT_GE(scenario.MeasureWrite(), 400ms);
}

TEST(ZoneScenario, NewEpochStartsInTwoZones) {
  TwoZoneScenario scenario("handover within a zone");
  scenario.StartLoad();
  scenario.SubmitAdminCommand({"failover", "0", "n2"});
  scenario.RunUntilProbe("failover.reserved", [&](auto&) {
    scenario.InjectFault(FaultKind::kDiskStall, scenario.GetNode("n1"), 600ms);
  });
  const Duration start_time = scenario.GetElapsedTime();
  scenario.RunUntilProbe("failover.activating", [](auto&) {});
  EXPECT_GE(scenario.GetElapsedTime() - start_time, 600ms);
  scenario.HealAndCheckConvergence();
}

TEST(ZoneScenario, FailoverDoesNotWaitForTheZoneOfTheLostPrimary) {
  TwoZoneScenario scenario("loss of the primary's zone");
  scenario.RunAdminCommand({"failover", "0", "n1"});
  scenario.WaitUntilSettled();
  scenario.RunFor(1s);
  scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetNode("n1"), 1h);
  scenario.RunUntilProbe("failover.sealed", [](auto&) {});
  const Duration start_time = scenario.GetElapsedTime();
  scenario.RunUntilProbe("failover.activated", [](auto&) {});
  scenario.MeasureWrite();
  EXPECT_LT(scenario.GetElapsedTime() - start_time, 200ms);
}

}  // namespace
}  // namespace pinkv

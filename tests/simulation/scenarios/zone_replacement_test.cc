// Replacements within a zone. Node i is in zone i modulo 3.
#include <gtest/gtest.h>

#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};

int GetNodeIndex(const std::string& node) { return std::stoi(node.substr(1)); }
int GetZoneIndex(const Member& member) { return GetNodeIndex(member.node) % 3; }
std::string GetZonePeer(const std::string& node) {
  return fmt::format("n{}", (GetNodeIndex(node) + 3) % 6);
}

// Every record after `revision` must have voters in three zones, and none in its primary's zone.
void CheckVoterZones(Scenario& scenario, Revision revision) {
  for (const MetadataEntry& entry : scenario.metadata().history()) {
    if (entry.revision <= revision || entry.key != MakeRecordKey<ShardRecord>(kShard)) continue;
    const auto record = DecodeRecord<ShardRecord>(entry.key, entry.value.value()).value();
    std::map<int, int> voter_counts;
    for (const Member& member : record.members) {
      if (member.is_voter) ++voter_counts[GetZoneIndex(member)];
    }
    EXPECT_EQ(voter_counts.size(), 3) << entry.value.value();
    EXPECT_EQ(voter_counts[GetZoneIndex(*record.FindMember(record.primary))], 1)
        << entry.value.value();
  }
}

TEST(ZoneReplacementScenario, PrimaryNeverSharesItsZoneWithAVoter) {
  Scenario scenario("replacement of a primary",
                    {.node_count = 6, .shard_count = 1, .zone_count = 3});
  scenario.StartLoad();
  const Revision revision = scenario.GetView().revision;
  const std::string primary = scenario.GetPrimaryNode(kShard).name();
  scenario.SubmitAdminCommand({"replace-node", primary, GetZonePeer(primary)});
  scenario.HealAndCheckConvergence();
  CheckVoterZones(scenario, revision);
}

TEST(ZoneReplacementScenario, ConcurrentReplacementsKeepThreeZones) {
  Scenario scenario("two replacements", {.node_count = 6, .shard_count = 1, .zone_count = 3});
  scenario.StartLoad();
  const Revision revision = scenario.GetView().revision;
  std::vector<std::string> replicas;
  for (const Member& member : scenario.GetShard(kShard).members) {
    if (member.copy != scenario.GetShard(kShard).primary) replicas.push_back(member.node);
  }
  scenario.SubmitAdminCommand({"replace-node", replicas[0], GetZonePeer(replicas[0])});
  scenario.InjectFault(FaultKind::kDiskStall, scenario.GetNode(GetZonePeer(replicas[0])), 8s);
  scenario.SubmitAdminCommand({"replace-node", replicas[1], GetZonePeer(replicas[1])});
  scenario.RunFor(8s);
  scenario.HealAndCheckConvergence();
  CheckVoterZones(scenario, revision);
}

TEST(ZoneReplacementScenario, ReplacingEveryCopyAtOnceKeepsThreeZones) {
  for (int variant = 0; variant < 8; ++variant) {
    Scenario scenario(fmt::format("three replacements, variant {}", variant),
                      {.node_count = 6, .shard_count = 1, .zone_count = 3});
    scenario.StartLoad();
    const Revision revision = scenario.GetView().revision;
    for (const Member& member : std::vector(scenario.GetShard(kShard).members)) {
      scenario.SubmitAdminCommand({"replace-node", member.node, GetZonePeer(member.node)});
    }
    scenario.HealAndCheckConvergence();
    CheckVoterZones(scenario, revision);
  }
}

}  // namespace
}  // namespace pinkv

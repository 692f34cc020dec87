// Nodes that reach etcd, but not all of their peers.
#include <gmock/gmock.h>

#include "admin/node_report.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using NodeNames = std::set<std::string>;

constexpr Duration kRepairDelay = 10s;

enum class LinkFault { kDropAll, kDropSent, kDropReceived, kRejectOutgoing, kRejectIncoming };

class LivenessScenario : public Scenario {
 public:
  LivenessScenario(std::string_view name, uint32_t node_count)
      : Scenario(name, MakeOptions(node_count)) {}

  // Applies `fault` to the links between `inside` and every other node.
  void Separate(const NodeNames& inside, LinkFault fault) {
    for (const std::string& name : inside) {
      for (const SimulatedNode& other : nodes()) {
        if (!inside.contains(other.name())) BreakLink(name, other.name(), fault);
      }
    }
  }

  void BreakLink(const std::string& name, const std::string& other, LinkFault fault) {
    using enum LinkFault;
    SimulatedNetwork& network = simulation().network();
    if (fault == kDropAll || fault == kDropSent) network.BlockLink(name, other);
    if (fault == kDropAll || fault == kDropReceived) network.BlockLink(other, name);
    if (fault == kRejectOutgoing) network.RejectConnections(name, other);
    if (fault == kRejectIncoming) network.RejectConnections(other, name);
    network.ResetConnections(name, other);
  }

  // Each change of a node's flags in etcd, as "NAME down", "NAME lost" or "NAME up".
  std::vector<std::string> ListFlagChanges() {
    std::vector<std::string> changes;
    std::map<std::string, std::string> states;
    for (const MetadataEntry& entry : metadata().history()) {
      if (!entry.key.starts_with(kKeyPrefix<NodeRecord>)) continue;
      const NodeRecord node = DecodeRecord<NodeRecord>(entry.key, entry.value.value()).value();
      const std::string state = node.is_lost ? "lost" : (node.is_down ? "down" : "up");
      if (std::exchange(states.try_emplace(node.name, "up").first->second, state) != state) {
        changes.push_back(node.name + " " + state);
      }
    }
    return changes;
  }

  void WaitUntilRepaired(const NodeNames& lost_nodes) {
    const auto is_repaired = [&](const auto& entry) {
      return std::ranges::count_if(entry.second.record.members, [&](const Member& member) {
               return member.is_voter && !lost_nodes.contains(member.node);
             }) == kCopiesPerShard;
    };
    WaitUntil(
        "each shard has three voters on the other nodes",
        [&] { return std::ranges::all_of(GetView().shards, is_repaired); }, 6 * kRepairDelay);
  }

  void HealLinksAndCheckConvergence() {
    simulation().network().HealLinks();
    HealAndCheckConvergence();
  }

 private:
  static ClusterOptions MakeOptions(uint32_t node_count) {
    ClusterOptions options{.node_count = node_count, .shard_count = 3};
    options.node.repair_delay = kRepairDelay;
    options.node.checkpoint_interval = 10s;
    return options;
  }
};

TEST(IsolationScenario, NodeThatReachesOnlyEtcdIsRepairedAndMarksNobody) {
  using enum LinkFault;
  for (const LinkFault fault :
       {kDropAll, kDropSent, kDropReceived, kRejectOutgoing, kRejectIncoming}) {
    LivenessScenario scenario(fmt::format("link fault {}", std::to_underlying(fault)), 4);
    scenario.StartLoad();
    scenario.StopClients();
    scenario.Separate({"n1"}, fault);
    scenario.WaitUntilRepaired({"n1"});
    scenario.InjectFault(FaultKind::kCrash, scenario.GetNode("n1"), 1s);
    scenario.RunFor(4 * kRepairDelay);
    EXPECT_THAT(scenario.ListFlagChanges(), ElementsAre("n1 down", "n1 lost"));
    const auto report = scenario.simulation().RunTask(
        scenario.client_machine(),
        FetchNodeReport(scenario.client_machine(), scenario.GetView().nodes.at("n1").record, {}));
    EXPECT_THAT(report.value().conditions,
                testing::Contains(testing::Field(&ConditionReport::name, "node_isolated")));
    scenario.HealLinksAndCheckConvergence();
    EXPECT_THAT(scenario.ListFlagChanges(), ElementsAre("n1 down", "n1 lost", "n1 up"));
  }
}

TEST(IsolationScenario, MinorityThatReachesEtcdMarksNobody) {
  for (const NodeNames& minority : {NodeNames{"n0", "n1"}, NodeNames{"n1", "n3"}}) {
    LivenessScenario scenario(fmt::format("isolation of {}", fmt::join(minority, " ")), 5);
    scenario.Separate(minority, LinkFault::kDropAll);
    scenario.RunFor(8 * kRepairDelay);
    std::vector<std::string> expected;
    for (const std::string& name : minority) {
      expected.insert(expected.end(), {name + " down", name + " lost"});
    }
    EXPECT_THAT(scenario.ListFlagChanges(), testing::UnorderedElementsAreArray(expected));
    scenario.HealLinksAndCheckConvergence();
  }
}

TEST(IsolationScenario, NodeThatReachesOnlyItsMonitorMarksItself) {
  LivenessScenario scenario("n1 reaches only n0", 5);
  for (const char* other : {"n2", "n3", "n4"}) scenario.BreakLink("n1", other, LinkFault::kDropAll);
  scenario.RunFor(4 * kRepairDelay);
  EXPECT_THAT(scenario.ListFlagChanges(), ElementsAre("n1 down", "n1 lost"));
  scenario.HealLinksAndCheckConvergence();
}

TEST(IsolationScenario, OneBrokenLinkMarksNobody) {
  LivenessScenario scenario("no link between n0 and n1", 4);
  scenario.BreakLink("n0", "n1", LinkFault::kDropAll);
  scenario.RunFor(4 * kRepairDelay);
  EXPECT_THAT(scenario.ListFlagChanges(), IsEmpty());
  scenario.HealLinksAndCheckConvergence();
}

TEST(IsolationScenario, SurvivorsMarkADeadMajority) {
  LivenessScenario scenario("loss of three of five nodes", 5);
  for (const char* name : {"n0", "n2", "n3"}) {
    scenario.InjectFault(FaultKind::kPowerLoss, scenario.GetNode(name), 1h);
  }
  scenario.RunFor(6 * kRepairDelay);
  EXPECT_THAT(scenario.ListFlagChanges(),
              testing::UnorderedElementsAre("n0 down", "n0 lost", "n2 down", "n2 lost", "n3 down",
                                            "n3 lost"));
  scenario.HealAndCheckConvergence();
}

TEST(IsolationScenario, NodesThatReturnTogetherKeepTheirCopies) {
  LivenessScenario scenario("end of a partition that suspended repair", 9);
  // Each of them has a copy of another shard.
  scenario.Separate({"n2", "n5", "n8"}, LinkFault::kRejectIncoming);
  scenario.RunFor(3 * kRepairDelay);
  ASSERT_THAT(scenario.ListFlagChanges(), testing::IsSupersetOf({"n2 lost", "n5 lost", "n8 lost"}));
  scenario.simulation().network().HealLinks();
  // The others cannot clear their flags when the first one ends the suspension.
  for (const char* name : {"n5", "n8"}) {
    scenario.InjectFault(FaultKind::kEtcdUnreachable, scenario.GetNode(name), 5500ms);
  }
  scenario.RunFor(2 * kRepairDelay);
  scenario.HealAndCheckConvergence();
  EXPECT_THAT(scenario.GetView().operations, IsEmpty());
}

}  // namespace
}  // namespace pinkv

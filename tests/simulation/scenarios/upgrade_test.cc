// A node of an older release that holds back the cluster's format level is reported.
#include <gmock/gmock.h>

#include "admin/admin_client.h"
#include "metadata/json.h"
#include "metadata/record_access.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

TEST(UpgradeScenario, DeadNodeOfAnOlderReleaseIsNamedUntilItIsDrained) {
  Scenario scenario("dead older node", {.node_count = 3, .shard_count = 1});
  const auto fetch_status = [&] {
    const Endpoint seed = scenario.GetPrimaryNode(ShardId{0}).GetSeedEndpoint();
    auto call = CallAdminCommand(scenario.client_machine(), seed, {"status"}, 5s);
    return Json::parse(
        scenario.simulation().RunTask(scenario.client_machine(), std::move(call)).value());
  };
  const NodeRecord dead_node{.name = "dead",
                             .seed_endpoint = {"127.0.0.99", 7000},
                             .is_down = true,
                             .is_lost = true,
                             .format_level = kFormatLevel - 1};
  const auto client = scenario.metadata().CreateClient(scenario.client_machine());
  ASSERT_TRUE(
      scenario.simulation().RunTask(scenario.client_machine(), SwapRecord(*client, dead_node, 0)));
  scenario.RunFor(3s);
  const Json status = fetch_status();
  EXPECT_EQ(status.at("healthy"), true);
  ASSERT_FALSE(status.at("conditions").empty());
  for (const Json& condition : status.at("conditions")) {
    EXPECT_EQ(condition.at("name"), "upgrade_incomplete");
    EXPECT_THAT(condition.at("detail").get<std::string>(),
                testing::AllOf(HasSubstr("dead (down)"), HasSubstr("drain-node")));
  }

  scenario.SubmitAdminCommand({"drain-node", "dead"});
  scenario.RunFor(10s);
  EXPECT_TRUE(scenario.GetView().SupportsFormatLevel(kFormatLevel));
  EXPECT_EQ(fetch_status().at("conditions"), Json::array());
}

}  // namespace
}  // namespace pinkv

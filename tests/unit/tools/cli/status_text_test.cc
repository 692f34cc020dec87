#include "tools/cli/status_text.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "node/admin/cluster_status.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

TEST(StatusTextTest, ALargeClusterInAnOutageFitsOnOneScreen) {
  ClusterView view{.cluster = ClusterRecord{}};
  NodeReports reports = {{"n0", NodeReport{.lease_bytes = 3 * kGiB}}};
  for (uint32_t index = 0; index < 240; ++index) {
    const std::string node = fmt::format("n{}", index % 180);
    view.nodes[node].record = {.name = node, .is_down = node != "n0"};
    view.shards[{index}].record = {.id = {index}};
    view.placements[{index}].record = {.id = {index}, .nodes = {node}};
    view.operations[{index}].record = {
        .id = {index}, .target_node = node, .bytes_done = kGiB, .bytes_total = 4 * kGiB};
    reports["n0"]->copies.push_back({.shard = {index}, .leases = {{.pinned_bytes = index * kMiB}}});
  }
  Json status = BuildClusterStatus(view, reports);
  status.update({{"etcd_reachable", true}, {"time", 10'000}});
  const std::string text = FormatClusterStatus(status, /*lists_all=*/false);
  EXPECT_LE(std::ranges::count(text, '\n'), 40) << text;
  EXPECT_THAT(text, HasSubstr("repair is suspended: 179 nodes"));
  EXPECT_THAT(text, HasSubstr("240 operations in progress, about 30.0 s left. Leases pin 3.0 GiB"));
  EXPECT_THAT(text, HasSubstr("239.0 MiB"));
  EXPECT_GT(std::ranges::count(FormatClusterStatus(status, /*lists_all=*/true), '\n'), 900);

  for (Json& operation : status["operations"]) operation["elapsed_ms"] = 2000;
  EXPECT_THAT(FormatClusterStatus(status, /*lists_all=*/false), HasSubstr("about 6.0 s left"));
}

// Operation 1 moves the copy of shard 0 from n1 to n2.
class OperationDetailTest : public testing::TestWithParam<OperationType> {
 protected:
  OperationDetailTest() {
    for (const char* node : {"n1", "n2"}) {
      view_.nodes[node].record = {.name = node};
      reports_.emplace(node, NodeReport{});
    }
    view_.shards[{0}].record = {.members = {{.copy = {1}, .node = "n1", .is_voter = true}}};
    view_.placements[{0}].record = {.nodes = {"n2"}};
    OperationRecord& operation = view_.operations[{1}].record;
    operation = {.id = {1}, .type = GetParam(), .state = OperationState::kRunning};
    if (GetParam() == OperationType::kRebalance) {
      operation.copy_moves = {{.source_node = "n1", .target_node = "n2", .is_started = true}};
    } else {
      operation.source_node = "n1";
      operation.moved_shards = {ShardId{0}};
    }
  }

  void AddSync(std::string detail) {
    view_.operations[{2}].record = {.id = {2},
                                    .state = OperationState::kRunning,
                                    .target_node = "n2",
                                    .detail = std::move(detail)};
  }

  std::string GetDetail(size_t operation_index = 0) const {
    return BuildClusterStatus(view_, reports_)["operations"].at(operation_index).at("detail");
  }

  ClusterView view_{.cluster = ClusterRecord{}};
  NodeReports reports_;
};

TEST_P(OperationDetailTest, RepeatsTheDelayOfItsSync) {
  AddSync("");
  EXPECT_THAT(GetDetail(), Not(HasSubstr("waits for its copy")));
  AddSync("the download needs space");
  EXPECT_THAT(GetDetail(), HasSubstr("n2: the download needs space"));
}

TEST_P(OperationDetailTest, NamesAReceiverThatIsDown) {
  reports_.at("n2") = MakeError(ErrorCode::kTimeout, "no reply");
  EXPECT_THAT(GetDetail(), HasSubstr("shard 0 waits for its copy on n2, which is down"));
}

TEST_P(OperationDetailTest, NamesAFullReceiverWithOrWithoutASync) {
  const std::string reason = "shard 0 waits for its copy on n2, whose disk is full";
  view_.nodes.at("n2").record.is_disk_full = true;
  EXPECT_THAT(GetDetail(), HasSubstr(reason));
  AddSync("");
  EXPECT_THAT(GetDetail(), HasSubstr(reason));
  EXPECT_THAT(GetDetail(/*operation_index=*/1), HasSubstr(reason));
}

TEST_P(OperationDetailTest, NamesTheErrorOfACopyThatIsNotOpen) {
  reports_.at("n2")->copies = {{.detail = "no inodes"}};
  EXPECT_THAT(GetDetail(), HasSubstr("shard 0 waits for its copy on n2: no inodes"));
}

INSTANTIATE_TEST_SUITE_P(Types, OperationDetailTest,
                         testing::Values(OperationType::kDrainNode, OperationType::kReplaceNode,
                                         OperationType::kRebalance));

TEST(StatusTextTest, OnlyAnUnhealthyConditionDegradesTheCluster) {
  const ShardId shard{0};
  ClusterView view{.cluster = ClusterRecord{}};
  view.shards[shard].record = {.id = shard, .primary = {1}};
  view.placements[shard].record = {.id = shard};
  NodeReports reports;
  for (const CopyId copy : {CopyId{1}, CopyId{2}, CopyId{3}}) {
    const std::string node = fmt::format("n{}", copy);
    view.nodes[node].record = {.name = node};
    view.shards[shard].record.members.push_back({.copy = copy, .node = node, .is_voter = true});
    reports.emplace(
        node,
        NodeReport{.copies = {{.id = copy, .is_primary = copy.value == 1, .is_serving = true}},
                   .conditions = {{"low", {}, Severity::kWarning, "3 left"}}});
    reports.at("n1")->copies[0].followers.push_back({.copy = copy, .is_caught_up = true});
  }
  EXPECT_EQ(BuildClusterStatus(view, reports)["shards"][0]["healthy"], true);

  reports.at("n2")->conditions.push_back({"stuck", shard, Severity::kUnhealthy, "for 9 s"});
  reports.at("n2") = Json(*reports.at("n2")).get<NodeReport>();
  Json status = BuildClusterStatus(view, reports);
  EXPECT_EQ(status["shards"][0]["healthy"], false);
  status["etcd_reachable"] = true;
  const std::string text = FormatClusterStatus(status, /*lists_all=*/false);
  EXPECT_THAT(text, HasSubstr("Cluster degraded: 3 of 3 nodes up; 1 of 1 shards serving, 1 with"));
  EXPECT_THAT(text, testing::ContainsRegex("stuck +unhealthy +n2 shard 0 +for 9 s\n"
                                           "low +warning +n1 and 2 more +3 left\n"));
}

}  // namespace
}  // namespace pinkv

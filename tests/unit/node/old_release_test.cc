// The first start of a node in a cluster whose records a release before 0.4 wrote.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <optional>

#include "base/logging.h"
#include "cluster/metadata/json.h"
#include "cluster/metadata/record_access.h"
#include "node/supervision/node.h"
#include "simulation/environment/simulated_metadata.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

using testing::AllOf;
using testing::HasSubstr;

// Node "old" has registered with format level 3. The test starts node "new".
class OldReleaseTest : public testing::Test {
 protected:
  void SetUp() override {
    SetLogLevel(LogLevel::kOff);
    const ClusterRecord cluster{.cluster_id = 1, .hash_seed = std::string(32, '0')};
    const NodeRecord node{.name = "old", .seed_endpoint = {"old", 7000}, .format_level = 3};
    ASSERT_TRUE(simulation_.RunTask(old_machine_, SwapRecord(*metadata_, cluster, 0)));
    ASSERT_TRUE(simulation_.RunTask(old_machine_, SwapRecord(*metadata_, node, 0)));
  }

  // Answers `PINKV NODE-STATUS` on the seed port of "old". Without a `version` it stays silent.
  Task<> ServeReports(std::optional<std::string> version) {
    const auto listener = old_machine_.network().Listen({"old", 7000}).value();
    std::vector<std::unique_ptr<Socket>> sockets;
    while (true) {
      sockets.push_back((co_await listener->Accept()).value());
      if (!version) continue;
      const std::string report = FormatJson({{"name", "old"}, {"version", *version}});
      sockets.back()->Send(fmt::format("${}\r\n{}\r\n", report.size(), report));
    }
  }

  void RunNewNode() {
    node_.emplace(NodeOptions{.name = "new",
                              .data_directory = "/data",
                              .bind_address = "new",
                              .advertised_host = "new",
                              .memory_bytes = 32 * kMiB},
                  std::array<Runtime*, 1>{&new_machine_},
                  [&](Runtime& loop) { return etcd_.CreateClient(loop); });
    process_.emplace(new_machine_, node_->Run());
    simulation_.RunFor(30s);
  }

  MetadataEntry GetEntry(const std::string& key) {
    return simulation_.RunTask(old_machine_, metadata_->Get(key)).value();
  }
  int GetClusterRecordVersion() {
    return Json::parse(GetEntry(GetRecordKey(ClusterRecord{})).value.value()).at("version");
  }
  bool IsNewNodeRegistered() {
    return GetEntry(GetRecordKey(NodeRecord{.name = "new"})).value.has_value();
  }

  Simulation simulation_{1};
  SimulatedMachine& old_machine_ = simulation_.AddMachine("old");
  SimulatedMachine& new_machine_ = simulation_.AddMachine("new");
  SimulatedMetadata etcd_{simulation_.AddMachine("etcd"), 1};
  std::unique_ptr<MetadataStore> metadata_ = etcd_.CreateClient(old_machine_);
  std::optional<Node> node_;
  std::optional<SpawnedTask<Status>> process_;
};

TEST_F(OldReleaseTest, NodeExitsBesideARunningOldNodeAndChangesNothing) {
  const SpawnedTask server(old_machine_, ServeReports("0.3.0"));
  RunNewNode();
  ASSERT_TRUE(process_->is_finished());
  const Error error = process_->TakeResult().error();
  EXPECT_EQ(error.code, ErrorCode::kUnsupportedVersion);
  EXPECT_THAT(error.message, AllOf(HasSubstr("old:7000"), HasSubstr("0.3.0")));
  EXPECT_EQ(GetClusterRecordVersion(), 1);
  EXPECT_FALSE(IsNewNodeRegistered());
}

TEST_F(OldReleaseTest, NodeWaitsForAPausedOldNodeToStop) {
  {
    const SpawnedTask server(old_machine_, ServeReports(std::nullopt));
    RunNewNode();
    EXPECT_EQ(GetClusterRecordVersion(), 1);
    EXPECT_FALSE(IsNewNodeRegistered());
  }
  simulation_.RunFor(10s);
  EXPECT_TRUE(IsNewNodeRegistered());
}

TEST_F(OldReleaseTest, StoppedOldNodeCannotStartAgain) {
  RunNewNode();
  EXPECT_TRUE(IsNewNodeRegistered());
  EXPECT_EQ(GetClusterRecordVersion(), 2);
}

TEST_F(OldReleaseTest, UpgradedNodeThatHasNotRegisteredDelaysNothing) {
  const SpawnedTask server(old_machine_, ServeReports("0.4.0"));
  RunNewNode();
  EXPECT_TRUE(IsNewNodeRegistered());
}

}  // namespace
}  // namespace pinkv

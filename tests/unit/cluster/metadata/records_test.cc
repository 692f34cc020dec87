#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/logging.h"
#include "cluster/metadata/cluster_view.h"
#include "simulation/environment/simulated_metadata.h"
#include "simulation/environment/simulation.h"

namespace pinkv {
namespace {

// The binary encoding covers every field, so it detects one that the JSON codec omits.
template <typename Record>
void ExpectRoundTrip(const Record& record) {
  const auto decoded = DecodeRecord<Record>(GetRecordKey(record), EncodeRecord(record));
  ASSERT_TRUE(decoded) << decoded.error().message;
  EXPECT_EQ(Encode(*decoded), Encode(record)) << EncodeRecord(record);
}

template <typename Record>
MetadataEntry MakeEntry(const Record& record, Revision revision) {
  return {GetRecordKey(record), EncodeRecord(record), revision};
}

TEST(RecordCodecTest, PreservesEveryField) {
  const SlotSet slots = SlotSet({0}, {9}) | SlotSet(SlotId{16383});
  ExpectRoundTrip(
      ClusterRecord{UINT64_MAX, "seed", 3, 2, 4, {{5}}, 6, 7, {8, 9, {"n1"}}, {{{5}, {10}}}});
  ExpectRoundTrip(NodeRecord{"n1",
                             {"host", 7000},
                             "zone",
                             true,
                             true,
                             true,
                             7,
                             true,
                             true,
                             true,
                             "proof",
                             true,
                             true,
                             true,
                             {{3}},
                             "host id",
                             "boot id"});
  ExpectRoundTrip(PortRecord{"host/7000", {{7010, {1}, 7000}, {7012, {1'000'001}, 7000}}});
  ExpectRoundTrip(ShardRecord{
      {1}, slots, {2}, {UINT64_MAX - 1}, {{{7}, "n1", "host", 10, 11, true}}, {3}, {4}, {2}, {1}});
  ExpectRoundTrip(PlacementRecord{{1}, {"a", "b"}, PrimaryRequest{"b", {5}}, 7, {3}});
  ExpectRoundTrip(PlacementRecord{.id = {1}, .nodes = {"a"}});
  ExpectRoundTrip(RoutingRecord{{1}, {{slots, 2}}, {99}, {{slots, 1}}});
  ExpectRoundTrip(OperationRecord{{1},
                                  OperationType::kFailover,
                                  OperationState::kCancelled,
                                  {2},
                                  slots,
                                  "a",
                                  "b",
                                  3,
                                  4,
                                  5,
                                  "detail",
                                  6,
                                  7,
                                  {8},
                                  {{9}},
                                  {"c"},
                                  {{{10}, {11}, slots, 12, {13}}},
                                  {{{14}, "d", "e", 15, true}},
                                  {16}});
}

TEST(FormatLevelTest, RequiresEveryNodeThatMayHoldACopy) {
  ClusterView view;
  EXPECT_FALSE(view.CheckFormatLevel(2));
  view.nodes["new"].record.format_level = 2;
  EXPECT_TRUE(view.CheckFormatLevel(2));
  view.nodes["old"].record =
      DecodeRecord<NodeRecord>("/pinkv/nodes/old", R"({"version":1,"name":"old"})").value();
  EXPECT_FALSE(view.CheckFormatLevel(2));
  view.nodes["old"].record.is_retired = true;
  EXPECT_TRUE(view.CheckFormatLevel(2));
  view.shards[ShardId{0}].record.members.push_back({.node = "old"});
  EXPECT_FALSE(view.CheckFormatLevel(2));
}

TEST(RecordCodecTest, ChecksTheVersionTheKeyAndTheContent) {
  const auto decode = [](std::string_view value) {
    return DecodeRecord<RoutingRecord>("/pinkv/routes/1", value);
  };
  EXPECT_TRUE(decode(R"({"version":1,"id":1,"address":0,"claims":[],"later_field":true})"));
  EXPECT_EQ(decode(R"({"version":2})").error().code, ErrorCode::kUnsupportedVersion);
  for (const char* value :
       {"", "{", "[]", R"({"version":1,"id":1})", R"({"version":1,"id":2,"address":0,"claims":[]})",
        R"({"version":1,"id":1,"address":0,"claims":[{"generation":0,"slots":[[0,16384]]}]})"}) {
    EXPECT_EQ(decode(value).error().code, ErrorCode::kMalformed) << value;
    EXPECT_THAT(decode(value).error().message, testing::HasSubstr("/pinkv/routes/1"));
  }
}

TEST(ClusterViewTest, RoutesASlotToTheHighestGeneration) {
  ClusterView view;
  EXPECT_EQ(view.FindSlotOwner({0}), std::nullopt);
  const RoutingRecord second{{1}, {{SlotSet({10}, {19}), 0}, {SlotSet(SlotId{5}), 1}}, {}, {}};
  view.ApplyChanges(std::array{
      MakeEntry(RoutingRecord{{0}, {{SlotSet({0}, {9}), 0}, {SlotSet(SlotId{15}), 1}}, {}, {}}, 2),
      MakeEntry(second, 3)});
  EXPECT_EQ(view.revision, 3);
  EXPECT_EQ(view.FindSlotOwner({4}), ShardId{0});
  EXPECT_EQ(view.FindSlotOwner({5}), ShardId{1});
  EXPECT_EQ(view.FindSlotOwner({15}), ShardId{0});
  EXPECT_EQ(view.FindSlotOwner({20}), std::nullopt);

  view.ApplyChanges(std::array{MetadataEntry{GetRecordKey(second), std::nullopt, 4}});
  EXPECT_EQ(view.FindSlotOwner({10}), std::nullopt);
}

TEST(RecordAccessTest, AFinishedOperationNeverChanges) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("node");
  SimulatedMetadata etcd(machine, 1);
  const auto metadata = etcd.CreateClient(machine);
  const OperationId id = simulation.RunTask(machine, CreateOperation(*metadata, {})).value();
  const auto increment = [&](size_t /*index*/) {
    return UpdateOperation(*metadata, id, [](OperationRecord& operation) {
      if (++operation.attempt == 10) operation.state = OperationState::kFailed;
    });
  };
  EXPECT_TRUE(simulation.RunTask(machine, RunConcurrently(machine, 10, 10, increment)));
  EXPECT_EQ(simulation.RunTask(machine, increment(0)).error().code, ErrorCode::kAborted);
  EXPECT_EQ(
      simulation.RunTask(machine, FetchRecord<OperationRecord>(*metadata, id))->record.attempt, 10);
}

TEST(WatchClusterTest, CombinesABurstOfChangesInALargeCluster) {
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("node");
  SimulatedMetadata etcd(simulation.AddMachine("etcd"), 1);
  const auto metadata = etcd.CreateClient(machine);
  const auto create_shards = [&](uint32_t first, uint32_t end) {
    for (uint32_t id = first; id < end; ++id) {
      ASSERT_TRUE(simulation.RunTask(machine, SwapRecord(*metadata, ShardRecord{.id = {id}}, 0)));
    }
  };
  create_shards(0, 1000);
  std::vector<size_t> shard_counts;
  const auto record_view = [&](const auto& view) { shard_counts.push_back(view->shards.size()); };
  const SpawnedTask<void> watch(machine, WatchCluster(machine, *metadata, record_view));
  create_shards(1000, 1100);
  simulation.RunFor(40ms);
  EXPECT_LT(shard_counts.size(), 15);
  EXPECT_EQ(shard_counts.back(), 1100);
}

TEST(WatchClusterTest, NeverGoesBackwardAndConvergesUnderFaults) {
  SetLogLevel(LogLevel::kError);
  Simulation simulation(1);
  SimulatedMachine& machine = simulation.AddMachine("node");
  SimulatedMetadata etcd(simulation.AddMachine("etcd"), 1);
  etcd.faults() = {.lost_message_probability = 0.2,
                   .late_write_probability = 0.2,
                   .broken_watch_probability = 0.2};
  const auto metadata = etcd.CreateClient(machine);
  auto view = std::make_shared<const ClusterView>();
  const SpawnedTask<void> watch(machine, WatchCluster(machine, *metadata, [&](auto next) {
                                  EXPECT_GE(next->revision, view->revision);
                                  view = std::move(next);
                                }));

  size_t confirmed_count = 0;
  for (uint32_t id = 0; id < 100; ++id) {
    etcd.SetReachable(machine, id / 10 != 5);
    confirmed_count +=
        simulation.RunTask(machine, SwapRecord(*metadata, ShardRecord{.id = {id}}, 0)) ? 1 : 0;
  }
  simulation.RunFor(60s);
  const MetadataSnapshot snapshot = etcd.List("/");
  EXPECT_GT(snapshot.entries.size(), confirmed_count);
  EXPECT_LE(snapshot.entries.size(), 90);
  EXPECT_EQ(view->shards.size(), snapshot.entries.size());
  EXPECT_EQ(view->revision, snapshot.revision);
}

}  // namespace
}  // namespace pinkv

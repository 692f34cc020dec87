// Which primaries move, and who succeeds a failed node, on views that the tests build directly.
#include "cluster/placement/primary_spread.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <ctime>
#include <random>

#include "cluster/election/load_publisher.h"
#include "cluster/election/primary_load_graph.h"

namespace pinkv {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kLoad = 20'000;

class PrimarySpreadTest : public testing::Test {
 protected:
  // Each string has a letter for each node of one shard. The first is that of its primary.
  void CreateShards(const std::vector<std::string>& layout, uint64_t load = kLoad) {
    for (const std::string& letters : layout) {
      const ShardId id{static_cast<uint32_t>(view_.shards.size())};
      ShardRecord shard{.id = id, .epoch = {1}, .primary = {1}};
      PlacementRecord placement{.id = id, .primary_load = load};
      for (const char letter : letters) {
        const std::string name(1, letter);
        view_.nodes[name] = {{.name = name, .format_level = kFormatLevel}};
        shard.members.push_back(
            {.copy = {shard.members.size() + 1}, .node = name, .is_voter = true});
        placement.nodes.push_back(name);
      }
      view_.shards[id] = {shard};
      view_.placements[id] = {placement};
    }
    AdvanceTime(2min);
  }

  void AdvanceTime(Duration duration) {
    ++view_.revision;
    history_.Observe(view_, now_);
    now_ += duration;
    history_.Observe(view_, now_);
  }

  // Plans one step and completes its handovers. Returns them as "SHARD>NODE".
  std::vector<std::string> MovePrimaries() {
    const auto step = PlanPrimarySpread({.view = view_, .history = &history_});
    std::vector<std::string> moves;
    for (const auto& [key, value] : step.value_or(PlanStep{}).transaction.writes) {
      const auto placement = DecodeRecord<PlacementRecord>(key, value.value()).value();
      view_.placements[placement.id] = {placement};
      ShardRecord& shard = view_.shards[placement.id].record;
      const std::string& node = placement.primary_request.value().node;
      shard.primary = std::ranges::find(shard.members, node, &Member::node)->copy;
      ++shard.epoch.value;
      moves.push_back(fmt::format("{}>{}", placement.id, node));
    }
    return moves;
  }

  NodeRecord& GetNode(const std::string& name) { return view_.nodes.at(name).record; }
  PlacementRecord& GetPlacement(uint32_t shard) { return view_.placements.at({shard}).record; }

  ClusterView view_;
  PrimaryHistory history_;
  MonotonicTime now_;
};

TEST_F(PrimarySpreadTest, LoadPassesThroughANeighbourThatHasNoRoom) {
  CreateShards({"ab", "ab", "ab", "bc", "ba", "cb"});
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>b", "3>c"));
  AdvanceTime(2min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
}

TEST_F(PrimarySpreadTest, LightShardsWaitForThePrimarySpreadDelay) {
  CreateShards({"abc", "abc", "abc"}, 2000);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
}

TEST_F(PrimarySpreadTest, TargetMustBeHealthyAndSettled) {
  CreateShards({"ab", "ab", "cb"});
  for (const auto flag : {&NodeRecord::is_overloaded, &NodeRecord::is_disk_full,
                          &NodeRecord::is_stopping, &NodeRecord::is_down}) {
    GetNode("b").*flag = true;
    EXPECT_THAT(MovePrimaries(), IsEmpty());
    GetNode("b").*flag = false;
  }
  Member& other_copy = view_.shards.at({2}).record.members.back();
  other_copy.is_voter = false;
  AdvanceTime(1min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  other_copy.is_voter = true;
  AdvanceTime(4s);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  AdvanceTime(1s);
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>b"));
}

TEST_F(PrimarySpreadTest, LoadsThatChangeOneAfterAnotherMoveNothing) {
  CreateShards({"abc", "abc", "bac", "cab"}, 0);
  for (uint32_t shard = 0; shard < 4; ++shard) {
    GetPlacement(shard).primary_load = kLoad;
    AdvanceTime(2s);
    EXPECT_THAT(MovePrimaries(), IsEmpty());
  }
  AdvanceTime(1min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  for (const uint32_t shard : {3, 2, 1, 0}) {
    GetPlacement(shard).primary_load = 0;
    AdvanceTime(2s);
    EXPECT_THAT(MovePrimaries(), IsEmpty());
  }
}

TEST_F(PrimarySpreadTest, OverloadedNodeShedsAPrimaryOnlyIfOthersCarryAsMuch) {
  CreateShards({"acd", "acd", "bcd", "bcd", "cab", "dab"});
  GetNode("a").is_overloaded = GetNode("b").is_overloaded = true;
  AdvanceTime(5min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  GetNode("b").is_overloaded = false;
  AdvanceTime(50s);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  AdvanceTime(10s);
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>c"));
  for (const bool is_overloaded : {true, false}) {
    GetNode("a").is_overloaded = is_overloaded;
    AdvanceTime(5min);
    EXPECT_THAT(MovePrimaries(), IsEmpty());
  }
}

TEST_F(PrimarySpreadTest, StarvedNodeLosesEveryPrimaryAndGetsNoneBack) {
  CreateShards({"abc", "abd", "bac", "cad", "dab", "eab", "eab"});
  GetNode("a").is_cpu_starved = true;
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>b"));
  AdvanceTime(10s);
  EXPECT_THAT(MovePrimaries(), ElementsAre("1>d"));
  AdvanceTime(10min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
}

TEST_F(PrimarySpreadTest, StarvedNodeKeepsAPrimaryThatWouldOverloadItsTarget) {
  CreateShards({"abc", "bac", "bac", "cab", "cab"});
  GetNode("a").is_cpu_starved = true;
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  GetNode("b").is_cpu_starved = GetNode("c").is_cpu_starved = true;
  EXPECT_THAT(MovePrimaries(), IsEmpty());
}

TEST_F(PrimarySpreadTest, StarvedNodeIsUsedWhileManyOthersAreOverloaded) {
  CreateShards({"abc", "bac", "cab", "cab", "dab", "dab", "eab", "fab"});
  GetNode("a").is_cpu_starved = GetNode("c").is_overloaded = true;
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  GetNode("c").is_overloaded = false;
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>b"));
  GetNode("c").is_overloaded = true;
  AdvanceTime(1min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  GetNode("d").is_overloaded = true;
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>a"));
}

TEST_F(PrimarySpreadTest, StarvedNodeKeepsItsPrimaryLongAfterTheOthersWereOverloaded) {
  CreateShards({"abc", "bac", "cab", "cab", "dab", "dab", "eab", "fab"});
  GetNode("a").is_cpu_starved = GetNode("c").is_overloaded = true;
  AdvanceTime(1min);
  GetNode("c").is_overloaded = false;
  AdvanceTime(25min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  AdvanceTime(10min);
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>b"));
}

TEST_F(PrimarySpreadTest, SaturatedPrimaryLeavesAStarvedNodeAndNoneReturnsSoon) {
  CreateShards({"abc", "bac", "cab", "cab", "dab", "dab", "eab", "fab"});
  GetNode("a").is_cpu_starved = GetNode("c").is_overloaded = GetNode("d").is_overloaded = true;
  AdvanceTime(1min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  GetPlacement(0).saturated_epoch = {1};
  AdvanceTime(1s);
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>b"));
  AdvanceTime(25min);
  EXPECT_THAT(MovePrimaries(), IsEmpty());
  AdvanceTime(10min);
  EXPECT_THAT(MovePrimaries(), ElementsAre("0>a"));
}

TEST_F(PrimarySpreadTest, NoiseInTheLoadsMovesNothing) {
  CreateShards({"abc", "edf", "cae", "bdf", "fab", "dce", "afe", "bdc"});
  std::mt19937 random(1);
  for (int round = 0; round < 1000; ++round) {
    for (auto& [id, placement] : view_.placements) {
      placement.record.primary_load = kLoad * (80 + random() % 41) / 100;
    }
    AdvanceTime(1min);
    ASSERT_THAT(MovePrimaries(), IsEmpty());
  }
}

TEST_F(PrimarySpreadTest, SuccessorsOfOneNodeAreChosenTogether) {
  CreateShards({"abc", "abd", "bcd", "cbd", "dbc", "dbc"});
  EXPECT_EQ(FindPreferredSuccessor(view_, {0}), "c");
  EXPECT_EQ(FindPreferredSuccessor(view_, {1}), "b");
  GetNode("b").is_overloaded = true;
  EXPECT_EQ(FindPreferredSuccessor(view_, {1}), "d");
  GetPlacement(1).nodes = {"a"};
  EXPECT_EQ(FindPreferredSuccessor(view_, {1}), "");
}

// Bug 514.
TEST_F(PrimarySpreadTest, OnlyNodeThatIsNotOverloadedDoesNotGetEveryPrimary) {
  CreateShards({"abc", "abd", "abd", "bcd", "cbd", "dbc"});
  GetNode("c").is_overloaded = GetNode("d").is_overloaded = true;
  EXPECT_EQ(FindPreferredSuccessor(view_, {0}), "b");
  EXPECT_EQ(FindPreferredSuccessor(view_, {1}), "b");
  EXPECT_EQ(FindPreferredSuccessor(view_, {2}), "d");
}

TEST_F(PrimarySpreadTest, NodeThatIsOverloadedWithoutAPrimarySucceedsLast) {
  CreateShards({"abc", "bac", "bac", "bac"});
  GetNode("c").is_overloaded = true;
  EXPECT_EQ(FindPreferredSuccessor(view_, {0}), "b");
}

// Heartbeats wait meanwhile.
TEST_F(PrimarySpreadTest, SuccessorsOfAThousandPrimariesTakeLittleCpuTime) {
  std::vector<std::string> layout;
  layout.reserve(4096);
  for (size_t index = 0; index < 4096; ++index)
    layout.emplace_back(std::string("abcdabc"), index % 4, 3);
  CreateShards(layout);
  const auto view = std::make_shared<const ClusterView>(view_);
  std::map<std::string, int> counts;
  const std::clock_t start_time = std::clock();
  for (uint32_t index = 0; index < layout.size(); index += 4) {
    ++counts[FindPreferredSuccessor(view, {index})];
    ASSERT_LT(std::clock() - start_time, CLOCKS_PER_SEC) << index;
  }
  EXPECT_THAT(counts, ElementsAre(testing::Pair("b", 512), testing::Pair("c", 512)));
}

// Returns the loads that it publishes. Three quarters of each sample are cold reads.
std::vector<uint64_t> FilterLoads(LoadFilter filter, uint64_t published_load,
                                  const std::vector<uint64_t>& pattern, Duration duration) {
  std::vector<uint64_t> loads;
  for (int64_t index = 0; index < duration / LoadFilter::kSampleInterval; ++index) {
    const uint64_t sample = pattern[index % pattern.size()];
    if (const auto load = filter.AddSample(sample, sample / 4 * 3, published_load)) {
      published_load = loads.emplace_back(*load);
    }
  }
  return loads;
}

TEST(LoadFilterTest, PublishesLastingChangesOnly) {
  const LoadFilter filter(/*inherited_load=*/0);
  EXPECT_THAT(FilterLoads(filter, 0, {3000, kLoad, kLoad}, 6s), ElementsAre(kLoad));
  EXPECT_THAT(FilterLoads(filter, kLoad, {0}, 10min), ElementsAre(0));
  EXPECT_THAT(FilterLoads(filter, kLoad, {0}, 28s), IsEmpty());
  EXPECT_THAT(FilterLoads(filter, 0, {400}, 10min), IsEmpty());
  EXPECT_THAT(FilterLoads(filter, kLoad, {17'000, 17'000, 17'000, 23'000}, 10min), IsEmpty());
  EXPECT_THAT(FilterLoads(filter, kLoad, {kLoad, 5 * kLoad, 5 * kLoad, 0, 0}, 10min), IsEmpty());
}

TEST(LoadFilterTest, IgnoresTheColdCacheOfANewPrimary) {
  const LoadFilter filter(/*inherited_load=*/kLoad);
  EXPECT_THAT(FilterLoads(filter, kLoad, {3 * kLoad}, 4min), IsEmpty());
  EXPECT_THAT(FilterLoads(filter, 0, {3 * kLoad}, 4min), ElementsAre(kLoad));
  EXPECT_THAT(FilterLoads(filter, kLoad, {8 * kLoad}, 4min), ElementsAre(2 * kLoad));
  EXPECT_THAT(FilterLoads(filter, kLoad, {3 * kLoad}, 5min), ElementsAre(3 * kLoad));
}

}  // namespace
}  // namespace pinkv

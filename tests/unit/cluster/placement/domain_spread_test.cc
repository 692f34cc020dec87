#include "cluster/placement/domain_spread.h"

#include <gmock/gmock.h>

#include <random>

#include "cluster/placement/copy_balance.h"
#include "cluster/placement/copy_moves.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

class DomainSpreadTest : public testing::Test {
 protected:
  static std::string MakeName(size_t index) { return fmt::format("n{:03}", index); }

  // Consecutive nodes share a host, and a shard, as release 0.2.0 placed them.
  void CreateCluster(size_t node_count, size_t nodes_per_host, uint32_t shard_count) {
    for (size_t index = 0; index < node_count; ++index) {
      view_.nodes[MakeName(index)].record = {
          .name = MakeName(index), .seed_endpoint = {fmt::format("h{}", index / nodes_per_host)}};
    }
    for (uint32_t id = 0; id < shard_count; ++id) {
      PlacementRecord& placement = view_.placements[{id}].record = {.id = {id}};
      for (size_t index = 0; index < kCopiesPerShard; ++index) {
        placement.nodes.push_back(MakeName((id * kCopiesPerShard + index) % node_count));
      }
    }
    CompleteMoves();
  }

  void CompleteMoves() {
    for (const auto& [id, placement] : view_.placements) {
      ShardRecord& shard = view_.shards[id].record = {.id = id, .primary = {1}};
      for (const std::string& node : placement.record.nodes) {
        shard.members.push_back({.copy = {shard.members.size() + 1},
                                 .node = node,
                                 .host = view_.nodes.at(node).record.seed_endpoint.host,
                                 .is_voter = true});
      }
    }
  }

  // Returns the number of moves.
  size_t RunPlannerUntilIdle() {
    size_t move_count = 0;
    while (const std::optional<PlanStep> step = PlanCopyMoves(view_)) {
      for (const auto& [key, value] : step->transaction.writes) {
        view_.ApplyChanges(std::array{MetadataEntry{key, value, 1}});
        ++move_count;
      }
      CompleteMoves();
    }
    return move_count;
  }

  std::string DescribeSharing(FailureDomain domain) const {
    return DomainSpread(view_).Summarize(domain).description;
  }

  ClusterView view_;
};

TEST_F(DomainSpreadTest, ConvergesWithTheFewestMovesAtProductionScale) {
  CreateCluster(/*node_count=*/180, /*nodes_per_host=*/3, /*shard_count=*/240);
  EXPECT_THAT(DescribeSharing(FailureDomain::kHost), HasSubstr("240 of 240 shards"));
  EXPECT_EQ(RunPlannerUntilIdle(), 2 * 240);
  EXPECT_EQ(DescribeSharing(FailureDomain::kHost), "");

  for (const CopyMove& move : BalanceCopies(view_, {})) {
    std::ranges::replace(view_.placements.at(move.shard).record.nodes, move.source_node,
                         move.target_node);
  }
  CompleteMoves();
  EXPECT_EQ(DescribeSharing(FailureDomain::kHost), "");
}

TEST_F(DomainSpreadTest, DoesNotFillALowDisk) {
  CreateCluster(/*node_count=*/5, /*nodes_per_host=*/2, /*shard_count=*/1);
  view_.nodes.at("n004").record.is_disk_low = true;
  EXPECT_EQ(RunPlannerUntilIdle(), 0);
  EXPECT_THAT(DescribeSharing(FailureDomain::kHost), HasSubstr("cannot be spread"));
  view_.nodes.at("n004").record.is_disk_low = false;
  EXPECT_EQ(RunPlannerUntilIdle(), 1);
}

TEST_F(DomainSpreadTest, PlannedMoveOntoAUsedHostCannotStart) {
  CreateCluster(/*node_count=*/6, /*nodes_per_host=*/2, /*shard_count=*/1);
  view_.placements.at({0}).record.nodes = {"n000", "n002", "n004"};
  EXPECT_TRUE(AreCopyMovesPossible(view_, {.copy_moves = {{{0}, "n000", "n001"}}}));
  EXPECT_FALSE(AreCopyMovesPossible(view_, {.copy_moves = {{{0}, "n000", "n003"}}}));
}

TEST_F(DomainSpreadTest, SpreadsOverZonesWithTheFewestMovesAtProductionScale) {
  CreateCluster(/*node_count=*/180, /*nodes_per_host=*/1, /*shard_count=*/240);
  for (size_t index = 0; index < 180; ++index) {
    view_.nodes.at(MakeName(index)).record.zone = fmt::format("z{}", index / 60);
  }
  EXPECT_THAT(DescribeSharing(FailureDomain::kZone),
              HasSubstr("240 of 240 shards have several copies in one zone"));
  EXPECT_EQ(RunPlannerUntilIdle(), 2 * 240);
  EXPECT_EQ(DescribeSharing(FailureDomain::kZone), "");
}

TEST_F(DomainSpreadTest, GivesUpNoHostForAZone) {
  CreateCluster(/*node_count=*/6, /*nodes_per_host=*/2, /*shard_count=*/1);
  view_.placements.at({0}).record.nodes = {"n000", "n002", "n004"};
  CompleteMoves();
  for (auto& [name, node] : view_.nodes) node.record.zone = "a";
  view_.nodes.at("n004").record.zone = "b";
  view_.nodes.at("n005").record.zone = "c";
  EXPECT_EQ(RunPlannerUntilIdle(), 0);
  EXPECT_THAT(DescribeSharing(FailureDomain::kZone), HasSubstr("cannot be spread"));
  view_.nodes.at("n003").record.zone = "c";
  EXPECT_EQ(RunPlannerUntilIdle(), 1);
  EXPECT_THAT(view_.placements.at({0}).record.nodes, testing::ElementsAre("n000", "n003", "n004"));
}

// Otherwise a shard would stay unhealthy forever, or be healthy while a better node is idle.
TEST_F(DomainSpreadTest, PlannerEndsExactlyWhenNoExchangeOfANodeIsBetter) {
  std::mt19937 random(314);
  for (int iteration = 0; iteration < 500; ++iteration) {
    SCOPED_TRACE(iteration);
    view_ = {};
    CreateCluster(/*node_count=*/3 + random() % 30, /*nodes_per_host=*/1, /*shard_count=*/3);
    const size_t host_count = 1 + random() % 8;
    const size_t zone_count = 1 + random() % 3;
    for (auto& [name, node] : view_.nodes) {
      node.record.seed_endpoint.host = fmt::format("h{}", random() % host_count);
      if (random() % 20 != 0) node.record.zone = fmt::format("z{}", random() % zone_count);
      node.record.is_disk_low = random() % 4 == 0;
    }
    CompleteMoves();
    ASSERT_LE(RunPlannerUntilIdle(), 3 * 8);
    const auto count_domains = [&](const std::vector<std::string>& nodes) {
      const std::vector<NodeLocation> locations = ListLocations(view_, nodes);
      return std::pair(CountDomains(FailureDomain::kHost, locations),
                       CountDomains(FailureDomain::kZone, locations));
    };
    for (const auto& [id, placement] : view_.placements) {
      for (const FailureDomain domain : kFailureDomains) {
        const auto shared =
            DomainSpread(view_).FindSharedDomain(view_.shards.at(id).record, domain);
        EXPECT_FALSE(shared && shared->IsAvoidable());
      }
      for (const auto& [name, node] : view_.nodes) {
        if (node.record.is_disk_low || placement.record.HasNode(name)) continue;
        for (size_t index = 0; index < kCopiesPerShard; ++index) {
          std::vector<std::string> nodes = placement.record.nodes;
          nodes[index] = name;
          EXPECT_LE(count_domains(nodes), count_domains(placement.record.nodes));
        }
      }
    }
  }
}

}  // namespace
}  // namespace pinkv

#include "cli/status_text.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "admin/cluster_status.h"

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
}

}  // namespace
}  // namespace pinkv

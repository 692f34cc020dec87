#include "cluster/metadata/failure_domains.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

bool ShareHost(const NodeLocation& left, const NodeLocation& right) {
  const bool is_shared = ShareDomain(FailureDomain::kHost, left, right);
  EXPECT_EQ(ShareDomain(FailureDomain::kHost, right, left), is_shared);
  return is_shared;
}

TEST(FailureDomainsTest, AddressOrBootIdMakesOneHost) {
  EXPECT_FALSE(ShareHost({.address = "a"}, {.address = "b"}));
  EXPECT_FALSE(ShareHost({.address = "a", .boot_id = "1"}, {.address = "b", .boot_id = "2"}));
  EXPECT_TRUE(ShareHost({.address = "a", .boot_id = "1"}, {.address = "b", .boot_id = "1"}));
  // One has restarted since a reboot, and one runs version 0.4.
  EXPECT_TRUE(ShareHost({.address = "a", .boot_id = "1"}, {.address = "a", .boot_id = "2"}));
  EXPECT_TRUE(ShareHost({.address = "a", .boot_id = "1"}, {.address = "a"}));
}

TEST(FailureDomainsTest, HostIdsDecideOnlyIfBothNodesHaveOne) {
  const NodeLocation node{.address = "a", .host_id = "x", .boot_id = "1"};
  EXPECT_FALSE(ShareHost(node, {.address = "a", .host_id = "y", .boot_id = "1"}));
  EXPECT_TRUE(ShareHost(node, {.address = "b", .host_id = "x", .boot_id = "2"}));
  EXPECT_TRUE(ShareHost(node, {.address = "b", .boot_id = "1"}));
  EXPECT_FALSE(ShareHost(node, {.address = "x", .boot_id = "2"}));
}

TEST(FailureDomainsTest, NodeWithoutAZoneHasOneOfItsOwn) {
  const std::vector<NodeLocation> locations = {{.node = "a"},
                                               {.node = "b"},
                                               {.node = "a"},
                                               {.node = "c", .zone = "a"},
                                               {.node = "d", .zone = "a"}};
  EXPECT_EQ(CountDomains(FailureDomain::kZone, locations), 3);
}

}  // namespace
}  // namespace pinkv

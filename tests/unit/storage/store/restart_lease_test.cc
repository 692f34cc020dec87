// The lease cap of a node while one of its copies opens.
#include <gtest/gtest.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class RestartLeaseTest : public testing::Test, public StoreFixture {};

TEST_F(RestartLeaseTest, OpeningCopyLeavesRoomForTheLeasesOfOthers) {
  constexpr uint64_t kValueBytes = 16 * kKiB;
  constexpr uint64_t kKeyCount = 256;
  constexpr uint64_t kCapBytes = kKeyCount * kValueBytes / 2;
  for (uint64_t index = 0; index < kKeyCount; ++index) {
    RunOrDie(SetString(store(), std::to_string(index), std::string(kValueBytes, 'x')));
  }
  TakeCheckpoint();
  simulation().RunFor(5s);
  Close();
  lease_budget().SetCapBytes(kCapBytes);
  lease_budget().ExpectCopy(options().directory);
  LeaseBudget::Account other(lease_budget(), [] {});
  std::optional<Status> status;
  const auto open_store = [&]() -> Task<> { status = co_await Open(); };
  const SpawnedTask opening(machine(), open_store());
  while (!other.TryCharge({.disk_bytes = kCapBytes / 2})) simulation().RunFor(10us);
  // The copy has not read its leases yet, so its log still takes a part of the cap.
  EXPECT_FALSE(other.TryCharge({.disk_bytes = kCapBytes}));
  EXPECT_FALSE(status);
  while (!status) simulation().RunFor(1ms);
  EXPECT_TRUE(*status);
}

}  // namespace
}  // namespace pinkv

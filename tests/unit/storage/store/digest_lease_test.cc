// The lease under which a copy keeps a checkpoint for a digest.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class DigestLeaseTest : public testing::Test, public StoreFixture {
 protected:
  DigestLeaseTest() {
    OverwriteValues();
    address_ = RunOrDie(store().OrderDigest());
    TakeCheckpoint();
  }

  void OverwriteValues() {
    for (int index = 0; index < 32; ++index) {
      RunOrDie(SetString(store(), std::to_string(index), std::string(8 * kKiB, 'x')));
    }
  }

  void ReplaceAllFiles() {
    for (int round = 0; round < 6; ++round) {
      OverwriteValues();
      TakeCheckpoint();
      simulation().RunFor(300ms);
    }
  }

  LogAddress address_;
};

TEST_F(DigestLeaseTest, ObsoleteFilesAreChargedUntilTheDigestIsComputed) {
  ReplaceAllFiles();
  EXPECT_GE(lease_budget().GetPinnedBytes(), 256 * kKiB);
  EXPECT_EQ(RunOrDie(store().GetDigest(address_)).key_count, 32);
  simulation().RunFor(1s);
  EXPECT_EQ(lease_budget().GetPinnedBytes(), 0);
}

TEST_F(DigestLeaseTest, DigestFailsInsteadOfExceedingTheCap) {
  lease_budget().SetCapBytes(64 * kKiB);
  ReplaceAllFiles();
  const Result<ContentDigest> digest = StoreFixture::Run(store().GetDigest(address_));
  ASSERT_FALSE(digest);
  EXPECT_THAT(digest.error().message, testing::HasSubstr("needs a lease cap of at least"));
}

TEST_F(DigestLeaseTest, LaterRequestsEvictOnlyARequestThatIsNoLongerPolled) {
  const auto order_digests = [&] {
    for (int index = 0; index < 10; ++index) {
      RunOrDie(store().OrderDigest());
      TakeCheckpoint();
    }
  };
  RunOrDie(store().GetDigest(address_));
  order_digests();
  EXPECT_TRUE(StoreFixture::Run(store().GetDigest(address_)));
  simulation().RunFor(6s);
  order_digests();
  EXPECT_FALSE(StoreFixture::Run(store().GetDigest(address_)));
}

TEST_F(DigestLeaseTest, TransferIsNotQueuedBehindIt) {
  ReplaceAllFiles();
  lease_budget().SetCapBytes(lease_budget().GetPinnedBytes());
  RunOrDie(store().leases().AcquireCheckpointLease(
      {.id = LeaseId{1}, .holder = "receiver", .slots = SlotSet::All(), .pins_log = true}));
  EXPECT_EQ(store().leases().GetStatus().size(), 2);
}

}  // namespace
}  // namespace pinkv

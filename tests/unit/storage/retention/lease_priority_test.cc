// The rank of repairs, and of a migration's later attempts.
#include "unit/storage/retention/lease_fixture.h"

namespace pinkv {
namespace {

class LeasePriorityTest : public LeaseFixture {
 protected:
  Result<CheckpointLease> AcquireForRepair(uint64_t id, size_t copy_index) {
    simulation_.RunFor(1ms);
    return RunTask(leases(copy_index).AcquireCheckpointLease(MakeRequest(id), /*is_repair=*/true));
  }
};

TEST_F(LeasePriorityTest, RepairIsQueuedOnlyBehindRepairs) {
  ReplaceFiles(4, 0);
  ReplaceFiles(4, 1);
  const CheckpointLease migration = Unwrap(Acquire(MakeRequest(1, /*pins_log=*/true), 0));
  EXPECT_FALSE(Acquire(MakeRequest(2), 1));
  EXPECT_TRUE(AcquireForRepair(3, 1));
  EXPECT_FALSE(AcquireForRepair(4, 0));
}

TEST_F(LeasePriorityTest, OlderMigrationIsRevokedBeforeARepair) {
  const CheckpointLease migration = Unwrap(Acquire(MakeRequest(1, /*pins_log=*/true), 0));
  const CheckpointLease repair = Unwrap(AcquireForRepair(2, 1));
  ReplaceFiles(4, 0);
  ReplaceFiles(4, 1);
  EXPECT_FALSE(migration.CheckValid());
  EXPECT_TRUE(repair.CheckValid());
}

TEST_F(LeasePriorityTest, LeaseThatIsOnlyRenewedDelaysNoAdmission) {
  ReplaceFiles(kFileCount, 0);  // The projection exceeds the cap.
  ReplaceFiles(1, 1);
  CheckpointLease migration = Unwrap(Acquire(MakeRequest(1, /*pins_log=*/true), 0));
  EXPECT_FALSE(Acquire(MakeRequest(2), 1));
  for (int second = 0; second < 7; ++second) {
    Unwrap(migration.AdvanceLog(LogAddress{}));
    simulation_.RunFor(1s);
  }
  EXPECT_TRUE(Acquire(MakeRequest(2), 1));
  EXPECT_TRUE(migration.CheckValid());
}

TEST_F(LeasePriorityTest, NextAttemptOfARevokedMigrationKeepsItsAge) {
  CheckpointLease oldest = Unwrap(Acquire(MakeRequest(1), 0));
  const CheckpointLease first_attempt = Unwrap(Acquire(MakeRequest(2, /*pins_log=*/true), 1));
  ReplaceFiles(4, 0);
  ReplaceFiles(4, 1);
  ASSERT_FALSE(first_attempt.CheckValid());
  ASSERT_FALSE(Acquire(MakeRequest(3), 0));
  ASSERT_FALSE(Acquire(MakeRequest(5, /*pins_log=*/true), 1));

  oldest.Release();
  EXPECT_FALSE(Acquire(MakeRequest(3), 0));
  EXPECT_TRUE(Acquire(MakeRequest(5, /*pins_log=*/true), 1));
}

}  // namespace
}  // namespace pinkv

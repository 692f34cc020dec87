// The lease table on a disk that another writer keeps full.
#include "unit/storage/retention/lease_fixture.h"

namespace pinkv {
namespace {

class FullDiskTableTest : public LeaseFixture {
 protected:
  FullDiskTableTest() {
    Unwrap(Acquire(MakeRequest(1)));
    disk_.options().capacity_bytes = 0;
  }

  size_t CountLeasesAfterPowerLoss() {
    LosePowerAndRestart();
    return leases().GetStatus().size();
  }
};

TEST_F(FullDiskTableTest, GrantsAndReleasesSurviveAPowerLoss) {
  for (uint64_t id = 2; id <= 4; ++id) {
    Unwrap(Acquire(MakeRequest(id)));
    EXPECT_EQ(CountLeasesAfterPowerLoss(), id);
  }
  leases().ReleaseLease(LeaseId{1});
  simulation_.RunFor(2s);
  EXPECT_EQ(CountLeasesAfterPowerLoss(), 3);
}

TEST_F(FullDiskTableTest, CrashAtAnyStepKeepsTheEarlierLeases) {
  for (Duration delay{}; delay < 5ms; delay += 100us) {
    {
      const SpawnedTask request(machine_, leases().AcquireCheckpointLease(MakeRequest(2)));
      simulation_.RunFor(delay);
    }
    ASSERT_GE(CountLeasesAfterPowerLoss(), 1) << delay / 1us;
    leases().ReleaseLease(LeaseId{2});
    simulation_.RunFor(2s);
  }
}

TEST_F(FullDiskTableTest, NewReserveSurvivesAPowerLoss) {
  // Each power loss drops an unsynced directory entry with a probability of about a half.
  for (uint64_t id = 2; id < 20; ++id) {
    disk_.options() = {};
    Unwrap(RunTask(disk_.Remove("/copy0/leases.reserve")));
    LosePowerAndRestart();
    Unwrap(Acquire(MakeRequest(id)));
    disk_.options().capacity_bytes = 0;
    LosePowerAndRestart();
    ASSERT_TRUE(disk_.Exists("/copy0/leases.reserve"));
  }
}

TEST_F(FullDiskTableTest, TableIsRemovedIfItsReserveIsMissing) {
  Unwrap(RunTask(disk_.Remove("/copy0/leases.reserve")));
  leases().ReleaseLease(LeaseId{1});
  simulation_.RunFor(2s);
  EXPECT_EQ(CountLeasesAfterPowerLoss(), 0);
}

}  // namespace
}  // namespace pinkv

// The write rate limit of a transfer that the cap revokes repeatedly.
#include "unit/storage/retention/lease_fixture.h"

namespace pinkv {
namespace {

class LeasePacingTest : public LeaseFixture {
 protected:
  static constexpr uint64_t kTransferBytesPerSecond = kMiB;

  // Sends for 2 s, and then pins every file.
  void RunRevokedAttempt() {
    CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
    for (int step = 0; step < 32; ++step) {
      simulation_.RunFor(62'500us);
      lease.RecordSentBytes(kTransferBytesPerSecond / 16);
    }
    ReplaceFiles(kFileCount);
    ASSERT_FALSE(lease.CheckValid());
  }

  void ExpectFirstPacingStep() {
    EXPECT_NEAR(static_cast<double>(leases().GetWriteRateLimit().value_or(0)),
                0.5 * kTransferBytesPerSecond, 0.1 * kTransferBytesPerSecond);
  }
};

TEST_F(LeasePacingTest, TransferToANonMemberPacesNoWriter) {
  leases().SetLogLeases({{.member = {2}, .holder = "holder"}});
  for (int attempt = 0; attempt < 4; ++attempt) {
    RunRevokedAttempt();
    EXPECT_EQ(leases().GetWriteRateLimit(), std::nullopt);
  }
}

TEST_F(LeasePacingTest, RaisedCapEndsPacingUntilItIsExceededToo) {
  leases().SetLogLeases({{.member = {1}, .holder = "holder"}});
  for (int attempt = 0; attempt < 3; ++attempt) RunRevokedAttempt();
  ExpectFirstPacingStep();
  budget_.SetCapBytes(kCapBytes);
  ExpectFirstPacingStep();

  budget_.SetCapBytes(kCapBytes + kTestFileBytes);
  EXPECT_EQ(leases().GetWriteRateLimit(), std::nullopt);
  RunRevokedAttempt();
  ExpectFirstPacingStep();
}

}  // namespace
}  // namespace pinkv

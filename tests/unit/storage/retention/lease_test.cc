// What leases pin, and for how long (P4).
#include "unit/storage/retention/lease_fixture.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

using LeaseTest = LeaseFixture;

TEST_F(LeaseTest, PinsOnlyItsOwnFilesAcrossCheckpointsAndRestarts) {
  const uint64_t digest = RunTask(ComputeContentDigest(copy().checkpoint()));
  const CheckpointLease first = Unwrap(Acquire(MakeRequest(1)));
  for (int index = 0; index < 3; ++index) ReplaceFiles(1);
  EXPECT_EQ(first.published_checkpoint_count(), 3);

  LosePowerAndRestart();
  EXPECT_EQ(GetErrorCode(first.CheckValid()), ErrorCode::kAborted);
  EXPECT_EQ(budget_.GetPinnedBytes(), 3 * kTestFileBytes);
  EXPECT_EQ(CountExtraFilesAfterCollection(), 3);
  const CheckpointLease resumed = Unwrap(Acquire(MakeRequest(1)));
  EXPECT_EQ(RunTask(ComputeContentDigest(resumed.checkpoint())), digest);
}

TEST_F(LeaseTest, SharedFileCountsOnceAndOutlivesTheOlderCheckpoint) {
  CheckpointLease older = Unwrap(Acquire(MakeRequest(1, /*pins_log=*/true)));
  ReplaceFiles(1);
  const uint64_t digest = RunTask(ComputeContentDigest(copy().checkpoint()));
  CheckpointLease newer = Unwrap(Acquire(MakeRequest(2, /*pins_log=*/true)));
  ReplaceFiles(2);
  EXPECT_EQ(budget_.GetPinnedBytes(), (3 + 2) * kTestFileBytes);

  older.Release();
  EXPECT_EQ(CountExtraFilesAfterCollection(), 2);
  EXPECT_EQ(copy().log().GetFirstAddress(), newer.checkpoint().cut_address);
  EXPECT_EQ(RunTask(ComputeContentDigest(newer.checkpoint())), digest);

  newer.Release();
  EXPECT_EQ(CountExtraFilesAfterCollection(), 0);
  EXPECT_EQ(copy().log().GetFirstAddress(), copy().checkpoint().cut_address);
  EXPECT_EQ(budget_.GetPinnedBytes(), 0);
}

TEST_F(LeaseTest, HasAllFilesAndItsTailAtEveryInterleavingWithPublication) {
  std::map<LogAddress, int> lease_count_by_cut;
  for (Duration delay = 0s; delay < 6ms; delay += 50us) {
    CreateCopies();
    const auto publish = [&](Checkpoint next) -> Task<> {
      co_await machine_.Sleep(2ms);
      Unwrap(co_await copy().Publish(std::move(next)));
    };
    const SpawnedTask publication(machine_, publish(RunTask(copy().BuildCheckpoint(4, 4))));
    simulation_.RunFor(delay);
    const CheckpointLease lease =
        Unwrap(RunTask(leases().AcquireCheckpointLease(MakeRequest(1, /*pins_log=*/true))));
    simulation_.RunFor(2s);

    ASSERT_EQ(lease.checkpoint().files.size(), kFileCount);
    for (const FileSetEntry& entry : lease.checkpoint().files) {
      EXPECT_TRUE(disk_.Exists(entry.file->data_file()->path()));
    }
    EXPECT_EQ(copy().log().GetFirstAddress(), lease.checkpoint().cut_address);
    ++lease_count_by_cut[lease.checkpoint().cut_address];
  }
  EXPECT_EQ(lease_count_by_cut.size(), 2);
}

TEST_F(LeaseTest, StoredLeaseNamesNothingDeletedAfterCrashAtAnyStep) {
  std::map<size_t, int> run_count_by_lease_count;
  for (Duration delay = 0s; delay < 5ms; delay += 25us) {
    CreateCopies();
    CheckpointLease shrinking = Unwrap(Acquire(MakeRequest(1, /*pins_log=*/true)));
    CheckpointLease ending = Unwrap(Acquire(MakeRequest(2, /*pins_log=*/true)));
    ReplaceFiles(2);
    ReplaceFiles(1);
    Unwrap(shrinking.ReleaseFile(0));
    Unwrap(shrinking.ReleaseFile(1));
    Unwrap(shrinking.AdvanceLog(shrinking.checkpoint().cut_address + kTestFileBytes));
    ending.Release();
    simulation_.RunFor(delay);

    LosePowerAndRestart();  // Fails if a stored lease names a missing file.
    for (const LeaseStatus& status : leases().GetStatus()) {
      EXPECT_LE(copy().log().GetFirstAddress(), status.address);
    }
    const size_t lease_count = leases().GetStatus().size();
    EXPECT_EQ(CountExtraFilesAfterCollection(), lease_count == 2 ? 3 : 1);
    ++run_count_by_lease_count[lease_count];
  }
  EXPECT_THAT(run_count_by_lease_count, testing::ElementsAre(testing::Key(1), testing::Key(2)));
}

TEST_F(LeaseTest, ExpiresWithoutProgressButNotWithAge) {
  CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  ReplaceFiles(2);
  for (int index = 0; index < 100; ++index) {
    Unwrap(lease.RecordProgress());
    simulation_.RunFor(50s);
  }
  ASSERT_EQ(leases().GetStatus().size(), 1);
  EXPECT_EQ(leases().GetStatus()[0].idle_time, 50s);
  EXPECT_EQ(leases().GetStatus()[0].pinned_bytes, 2 * kTestFileBytes);

  EXPECT_THAT(RunTask(lease.WaitUntilInvalid()).error().message, HasSubstr("expired after 60 s"));
  EXPECT_EQ(CountExtraFilesAfterCollection(), 0);
  EXPECT_EQ(budget_.GetRevokedCount(), 1);
}

TEST_F(LeaseTest, NewerAttemptFencesOlderHandleAndLateRequest) {
  CheckpointLeaseRequest request = MakeRequest(1);
  request.attempt = 2;
  CheckpointLease older = Unwrap(Acquire(request));
  request.attempt = 3;
  CheckpointLease newer = Unwrap(Acquire(request));
  EXPECT_EQ(GetErrorCode(older.ReleaseFile(0)), ErrorCode::kAborted);
  older.Release();
  request.attempt = 1;
  EXPECT_EQ(GetErrorCode(Acquire(request)), ErrorCode::kConflict);
  EXPECT_NE(newer.checkpoint().files[0].file, nullptr);
  EXPECT_EQ(GetErrorCode(newer.ReleaseFile(kFileCount)), ErrorCode::kInvalidArgument);
}

TEST_F(LeaseTest, IsReplacedWhenItsCutIsTooOld) {
  CheckpointLeaseRequest request = MakeRequest(1);
  request.minimum_cut = Unwrap(Acquire(request)).checkpoint().cut_address + 1;
  EXPECT_EQ(GetErrorCode(Acquire(request)), ErrorCode::kUnavailable);
  ReplaceFiles(2);
  EXPECT_EQ(Unwrap(Acquire(request)).checkpoint().cut_address, copy().checkpoint().cut_address);
  EXPECT_EQ(CountExtraFilesAfterCollection(), 0);
}

TEST_F(LeaseTest, LogPartIsAdvancedAndReleasedById) {
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1, /*pins_log=*/true)));
  const LogAddress address = lease.checkpoint().cut_address + kTestFileBytes;
  for (int index = 0; index < 3; ++index) ReplaceFiles(0);
  Unwrap(leases().AdvanceLeasedLog(LeaseId{1}, address));
  simulation_.RunFor(2s);
  EXPECT_TRUE(lease.CheckValid());
  EXPECT_EQ(copy().log().GetFirstAddress(), address);

  leases().ReleaseLease(LeaseId{1});
  EXPECT_THAT(leases().AdvanceLeasedLog(LeaseId{1}, address).error().message,
              HasSubstr("released"));
  simulation_.RunFor(2s);
  EXPECT_EQ(copy().log().GetFirstAddress(), copy().log().end());
}

TEST_F(LeaseTest, LogLeaseIsDurableButAdvancesWithoutDiskWrites) {
  const LogAddress start = copy().log().end();
  leases().SetLogLeases({{CopyId{1}, "member", start, true}});
  ReplaceFiles(0);
  simulation_.RunFor(2s);
  const uint64_t write_count = disk_.counters().write_count;
  for (uint64_t offset = 0; offset < 1000; ++offset) {
    leases().SetLogLeases({{CopyId{1}, "member", start + offset, true}});
    simulation_.RunFor(100ms);
  }
  EXPECT_EQ(disk_.counters().write_count, write_count);

  LosePowerAndRestart();
  ReplaceFiles(0);
  EXPECT_EQ(copy().log().GetFirstAddress(), start);
  EXPECT_THAT(leases().GetLogLeases(),
              testing::ElementsAre(LogLease{CopyId{1}, "member", start, true}));
}

TEST_F(LeaseTest, LogLeaseEndsBySpaceAndNotByTime) {
  const LogAddress start = copy().log().end();
  leases().SetLogLeases({{CopyId{1}, "member", start, true}, {CopyId{2}, "outdated", {}, false}});
  simulation_.RunFor(1h);
  ReplaceFiles(0);
  simulation_.RunFor(2h);
  EXPECT_EQ(copy().log().GetFirstAddress(), start);
  budget_.SetDiskLimitBytes(0);
  simulation_.RunFor(1s);
  EXPECT_EQ(copy().log().GetFirstAddress(), copy().log().end());
  EXPECT_EQ(budget_.GetRevokedCount(), 1);
}

TEST_F(LeaseTest, GarbageInALeasedFileEndsTheLeaseAtOnceOnAFullDisk) {
  for (const bool is_full_first : {false, true}) {
    budget_.SetDiskLimitBytes(is_full_first ? 0 : kGiB);
    const CheckpointLease lease = leases().AcquireLocalLease("verify");
    simulation_.RunFor(1100ms);
    // A revocation ends the deferral of its file for good.
    const FileRef file = lease.checkpoint().files.at(is_full_first ? 1 : 0).file->data_file();
    file->set_deferred_bytes(2220);
    // As the measurements of a copy on a full disk do.
    for (int index = 0; index < 3; ++index) {
      budget_.SetDiskLimitBytes(0);
      simulation_.RunFor(100ms);
    }
    EXPECT_FALSE(lease.CheckValid()) << "is_full_first=" << is_full_first;
    file->set_deferred_bytes(0);
  }
}

// Compaction skips `byte_count` of garbage in each of the oldest `file_count` files.
void DeferGarbage(TestCopy& copy, size_t file_count, uint64_t byte_count) {
  for (size_t index = 0; index < file_count; ++index) {
    copy.checkpoint().files.at(index).file->data_file()->set_deferred_bytes(byte_count);
  }
  copy.files().ChargeDeferredBytes();
}

TEST_F(LeaseTest, GarbageOfARevokedLeaseStaysChargedUntilItsFileIsReplaced) {
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  DeferGarbage(copy(), 6, kTestFileBytes / 2);
  ASSERT_TRUE(lease.CheckValid());
  EXPECT_EQ(budget_.GetPinnedBytes(), 3 * kTestFileBytes);
  DeferGarbage(copy(), kFileCount, kTestFileBytes);
  EXPECT_FALSE(lease.CheckValid());
  simulation_.RunFor(2s);
  EXPECT_EQ(budget_.GetPinnedBytes(), 3 * kTestFileBytes);

  const CheckpointLease other = Unwrap(Acquire(MakeRequest(2), /*copy_index=*/1));
  ReplaceFiles(3, /*copy_index=*/1);
  EXPECT_TRUE(other.CheckValid());
  ReplaceFiles(1, /*copy_index=*/1);
  EXPECT_FALSE(other.CheckValid());
  ReplaceFiles(6);
  simulation_.RunFor(2s);
  EXPECT_EQ(budget_.GetPinnedBytes(), 0);
}

TEST_F(LeaseTest, DeferredGarbageLeavesRoomForAVotersLog) {
  ReplaceFiles(0);
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  for (size_t file_count = 1; lease.CheckValid(); ++file_count) {
    DeferGarbage(copy(), file_count, kTestFileBytes);
  }
  const LogAddress start = copy().log().end();
  leases().SetLogLeases({{CopyId{1}, "member", start, true}});
  ReplaceFiles(0);
  ReplaceFiles(0);
  simulation_.RunFor(2s);
  EXPECT_EQ(copy().log().GetFirstAddress(), start);
  EXPECT_EQ(budget_.GetPinnedBytes(), kCapBytes);
}
TEST_F(LeaseTest, RevokeAllIsDurable) {
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  leases().SetLogLeases({{CopyId{1}, "member", copy().log().end(), true}});
  ReplaceFiles(1);
  Unwrap(RunTask(leases().RevokeAll()));
  EXPECT_FALSE(lease.CheckValid());
  LosePowerAndRestart();
  EXPECT_TRUE(leases().GetStatus().empty());
}

TEST_F(LeaseTest, FailedTableWriteStopsDeletion) {
  CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  ReplaceFiles(2);
  disk_.options().write_error_probability = 1;
  lease.Release();
  EXPECT_EQ(CountExtraFilesAfterCollection(), 2);
  EXPECT_EQ(budget_.GetPinnedBytes(), 2 * kTestFileBytes);
  disk_.options().write_error_probability = 0;
  EXPECT_EQ(GetErrorCode(RunTask(copy().Publish(copy().checkpoint()))), ErrorCode::kIo);
}

TEST_F(LeaseTest, DamagedTableRevokesTheLeasesAndKeepsTheCopy) {
  Unwrap(Acquire(MakeRequest(1)));
  copies_ = {};
  disk_.FlipBit("/copy0/leases", 30);
  const auto reopened = Unwrap(RunTask(TestCopy::Open(machine_, scheduler_, budget_, "/copy0")));
  EXPECT_TRUE(reopened->leases().GetStatus().empty());
  EXPECT_FALSE(reopened->checkpoint().files.empty());
}

}  // namespace
}  // namespace pinkv

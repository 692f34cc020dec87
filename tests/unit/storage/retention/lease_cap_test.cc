// The node-wide cap: revocation and admission (P5).
#include <thread>

#include "unit/storage/retention/lease_fixture.h"

namespace pinkv {
namespace {

using testing::HasSubstr;

using LeaseCapTest = LeaseFixture;

TEST_F(LeaseCapTest, YoungestLeaseIsOffTheDiskBeforeAnotherCopyPublishes) {
  const CheckpointLease older = Unwrap(Acquire(MakeRequest(1), 0));
  const CheckpointLease younger = Unwrap(Acquire(MakeRequest(2), 1));
  SectionFileRef file_being_read = younger.checkpoint().files[0].file;
  ReplaceFiles(4, 1);

  const auto write_manifest = [&]() -> Task<Status> {
    EXPECT_EQ(CountExtraFiles(), 6);  // The replacements that this publication adds.
    co_return {};
  };
  SpawnedTask publication(machine_,
                          leases().Publish(RunTask(copy().BuildCheckpoint(6, 6)), write_manifest));
  simulation_.RunFor(100ms);
  EXPECT_THAT(younger.CheckValid().error().message, HasSubstr("cap of at least 262144 bytes"));
  EXPECT_FALSE(publication.is_finished());

  file_being_read.reset();
  ASSERT_TRUE(simulation_.RunUntil([&] { return publication.is_finished(); }, 20ms));
  EXPECT_TRUE(publication.TakeResult());
  EXPECT_TRUE(older.CheckValid());
  EXPECT_EQ(budget_.GetPinnedBytes(), kCapBytes);
}

TEST_F(LeaseCapTest, StatusOmitsAPublicationUntilTheCapAdmitsIt) {
  const CheckpointLease older = Unwrap(Acquire(MakeRequest(1, /*pins_log=*/true), 0));
  const CheckpointLease younger = Unwrap(Acquire(MakeRequest(2), 1));
  SectionFileRef file_being_read = younger.checkpoint().files[0].file;
  ReplaceFiles(4, 1);
  const auto get_pinned_bytes = [&] { return leases().GetStatus().at(0).pinned_bytes; };

  const auto write_manifest = [&]() -> Task<Status> {
    EXPECT_EQ(get_pinned_bytes(), kCapBytes);  // Five files and a log segment.
    co_return {};
  };
  SpawnedTask publication(machine_,
                          leases().Publish(RunTask(copy().BuildCheckpoint(5, 5)), write_manifest));
  simulation_.RunFor(100ms);
  ASSERT_FALSE(publication.is_finished());
  EXPECT_EQ(get_pinned_bytes(), 0);

  file_being_read.reset();
  ASSERT_TRUE(simulation_.RunUntil([&] { return publication.is_finished(); }, 20ms));
  EXPECT_EQ(get_pinned_bytes(), kCapBytes);
}

TEST_F(LeaseCapTest, LowerCapRevokesOnlyWhatDoesNotFitAndHigherCapAdmitsMore) {
  const CheckpointLease older = Unwrap(Acquire(MakeRequest(1), 0));
  const CheckpointLease younger = Unwrap(Acquire(MakeRequest(2), 1));
  ReplaceFiles(3, 0);
  ReplaceFiles(3, 1);
  budget_.SetCapBytes(4 * kTestFileBytes);
  simulation_.RunFor(100ms);
  EXPECT_TRUE(older.CheckValid());
  EXPECT_FALSE(younger.CheckValid());
  EXPECT_EQ(CountExtraFiles(), 3);

  budget_.SetCapBytes(kFileCount * kTestFileBytes);
  ReplaceFiles(kFileCount, 0);
  EXPECT_TRUE(older.CheckValid());
  EXPECT_EQ(CountExtraFilesAfterCollection(), kFileCount);
}

TEST_F(LeaseCapTest, LowerCapCountsTheLeasesOfAClosedCopy) {
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  ReplaceFiles(3);
  LeaseBudget::Account(budget_, [] {}).Restore("/closed", 3 * kTestFileBytes);
  budget_.SetCapBytes(4 * kTestFileBytes);
  EXPECT_EQ(CountExtraFilesAfterCollection(), 0);
  EXPECT_EQ(budget_.GetPinnedBytes(), 3 * kTestFileBytes);
}

TEST_F(LeaseCapTest, StalledLeaseIsRevokedBeforeYoungerOne) {
  const CheckpointLease stalled = Unwrap(Acquire(MakeRequest(1), 1));
  CheckpointLease younger = Unwrap(Acquire(MakeRequest(2), 0));
  ReplaceFiles(4, 1);
  simulation_.RunFor(10s);
  Unwrap(younger.RecordProgress());
  ReplaceFiles(4, 0);
  EXPECT_FALSE(stalled.CheckValid());
  EXPECT_TRUE(younger.CheckValid());
}

TEST_F(LeaseCapTest, VoterIsRevokedLastAndPinsAgainAfterCatchingUp) {
  CheckpointLease older = Unwrap(Acquire(MakeRequest(1), 1));
  ReplaceFiles(1, 1);
  LogLease voter{CopyId{1}, "voter", copy().log().end(), true};
  leases().SetLogLeases({voter});
  for (int index = 0; index < 6; ++index) ReplaceFiles(0);
  EXPECT_FALSE(older.CheckValid());
  EXPECT_EQ(copy().log().GetFirstAddress(), voter.address);

  ReplaceFiles(0);
  EXPECT_EQ(copy().log().GetFirstAddress(), copy().log().end());

  voter.address = copy().log().end();
  leases().SetLogLeases({voter});
  ReplaceFiles(0);
  EXPECT_EQ(copy().log().GetFirstAddress(), voter.address);
}

TEST_F(LeaseCapTest, ReleasedFilesAreFreedInsteadOfRevoking) {
  const CheckpointLease older = Unwrap(Acquire(MakeRequest(1), 0));
  CheckpointLease younger = Unwrap(Acquire(MakeRequest(2), 1));
  ReplaceFiles(4, 1);
  simulation_.RunFor(10ms);
  Unwrap(younger.ReleaseFile(0));
  Unwrap(younger.ReleaseFile(1));
  simulation_.RunTask(machine_, copy().ReplaceFiles(4, 4), /*timeout=*/100ms);
  EXPECT_EQ(budget_.GetRevokedCount(), 0);
  EXPECT_EQ(CountExtraFiles(), 6);
}

TEST_F(LeaseCapTest, LogLeaseThatAppearsDuringPublicationIsCharged) {
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1), 1));
  ReplaceFiles(6, 1);
  const LogAddress address = copy().log().end();
  const auto write_manifest = [&]() -> Task<Status> {
    leases().SetLogLeases({{CopyId{1}, "voter", address, true}});
    co_return {};
  };
  Unwrap(RunTask(leases().Publish(RunTask(copy().BuildCheckpoint(0, 0)), write_manifest)));
  EXPECT_EQ(copy().log().GetFirstAddress(), address);
  EXPECT_EQ(CountExtraFiles(), 0);
}

TEST_F(LeaseCapTest, FailedPublicationStaysChargedBecauseItsManifestMayBeOnDisk) {
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  const auto write_manifest = [&]() -> Task<Status> {
    copy().files().StopCollecting();
    co_return MakeError(ErrorCode::kIo, "the directory sync failed after the rename");
  };
  EXPECT_FALSE(RunTask(leases().Publish(RunTask(copy().BuildCheckpoint(4, 4)), write_manifest)));
  simulation_.RunFor(2s);
  EXPECT_EQ(budget_.GetPinnedBytes(), 4 * kTestFileBytes);
}

TEST_F(LeaseCapTest, LeasedFileIsChargedOnceAllItsSlotsAreDropped) {
  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1)));
  const auto drop_slots = [&](size_t file_count) {
    Checkpoint next = RunTask(copy().BuildCheckpoint(0, 0));
    for (FileSetEntry& entry : std::span(next.files).first(file_count)) {
      entry.dropped_slots = SlotSet::All();
    }
    Unwrap(RunTask(copy().Publish(std::move(next))));
  };
  drop_slots(6);
  EXPECT_TRUE(lease.CheckValid());
  EXPECT_EQ(budget_.GetPinnedBytes(), kCapBytes);

  drop_slots(copy().checkpoint().files.size());
  EXPECT_FALSE(lease.CheckValid());
}

TEST_F(LeaseCapTest, ExtraSpareSegmentsUseHalfOfTheCapUntilALeaseNeedsIt) {
  const auto count_extra_segments = [&] {
    return std::ranges::count_if(disk_.ListFiles(),
                                 [](const auto& file) {
                                   return file.first.starts_with("/copy1") &&
                                          file.first.ends_with(".log");
                                 }) -
           FileRegistry::kMaxRecycledSegments;
  };
  leases(1).SetSpareSegmentDemand(10 * kTestFileBytes);
  simulation_.RunFor(2s);
  for (int index = 0; index < 10; ++index) RunTask(copy(1).log().AppendSegment(copy(1).files()));
  ReplaceFiles(0, 1);
  simulation_.RunFor(2s);
  EXPECT_EQ(count_extra_segments(), 3);

  const CheckpointLease lease = Unwrap(Acquire(MakeRequest(1), 0));
  const auto write_manifest = [&]() -> Task<Status> {
    EXPECT_EQ(count_extra_segments(), 0);
    co_return {};
  };
  Unwrap(simulation_.RunTask(
      machine_, leases().Publish(RunTask(copy().BuildCheckpoint(6, 6)), write_manifest), 100ms));
  EXPECT_TRUE(lease.CheckValid());
  EXPECT_EQ(budget_.GetPinnedBytes(), kCapBytes);
}

TEST_F(LeaseCapTest, LeaseIsGrantedPromptlyWhileSpareSegmentsAreDeleted) {
  leases().SetSpareSegmentDemand(10 * kTestFileBytes);
  simulation_.RunFor(2s);
  for (int index = 0; index < 10; ++index) RunTask(copy().log().AppendSegment(copy().files()));
  ReplaceFiles(0);
  simulation_.RunFor(2s);
  const size_t file_count = disk_.ListFiles().size();
  leases().SetSpareSegmentDemand(0);
  ASSERT_TRUE(simulation_.RunUntil([&] { return disk_.ListFiles().size() < file_count; }, 2s));
  const MonotonicTime start_time = machine_.Now();
  Unwrap(RunTask(leases().AcquireCheckpointLease(MakeRequest(1))));
  EXPECT_LT(machine_.Now() - start_time, 100ms);
}

TEST_F(LeaseCapTest, RevokesAndGrantsOnFullDisk) {
  const CheckpointLease revoked = Unwrap(Acquire(MakeRequest(1)));
  ReplaceFiles(6);
  Checkpoint next = RunTask(copy().BuildCheckpoint(1, 1));
  disk_.options().capacity_bytes = 0;
  EXPECT_EQ(GetErrorCode(RunTask(copy().Publish(std::move(next)))), ErrorCode::kNoSpace);
  EXPECT_FALSE(revoked.CheckValid());
  EXPECT_EQ(CountExtraFilesAfterCollection(), 0);
  LosePowerAndRestart();

  Unwrap(Acquire(MakeRequest(2)));
  disk_.options().capacity_bytes = kGiB;
  simulation_.RunFor(2s);
  LosePowerAndRestart();
  EXPECT_EQ(leases().GetStatus().size(), 1);
}

TEST_F(LeaseCapTest, PublicationDoesNotWaitForeverForBlockedEventLoop) {
  const CheckpointLease own = Unwrap(Acquire(MakeRequest(1)));
  SimulatedMachine& other_loop = simulation_.AddMachine("other_loop");
  const auto other_copy = Unwrap(
      simulation_.RunTask(other_loop, TestCopy::Open(other_loop, scheduler_, budget_, "/copy")));
  simulation_.RunTask(other_loop, other_copy->ReplaceFiles(0, 4));
  Unwrap(
      simulation_.RunTask(other_loop, other_copy->leases().AcquireCheckpointLease(MakeRequest(2))));
  simulation_.RunTask(other_loop, other_copy->ReplaceFiles(4, 4));

  other_loop.Pause();
  simulation_.RunTask(machine_, copy().ReplaceFiles(4, 4), /*timeout=*/3s);
  EXPECT_FALSE(own.CheckValid());
  EXPECT_EQ(budget_.GetPinnedBytes(), 4 * kTestFileBytes);
}

TEST_F(LeaseCapTest, AdmitsQueuedRequestsOldestFirst) {
  ReplaceFiles(4, 0);
  ReplaceFiles(4, 1);
  CheckpointLease running = Unwrap(Acquire(MakeRequest(1), 0));
  const auto queued = Acquire(MakeRequest(3), 1);
  ASSERT_EQ(GetErrorCode(queued), ErrorCode::kLimitExceeded);
  EXPECT_THAT(queued.error().message, HasSubstr("lease cap of 524288 bytes"));
  EXPECT_FALSE(Acquire(MakeRequest(2), 0));

  running.Release();
  EXPECT_FALSE(Acquire(MakeRequest(2), 0));
  Unwrap(Acquire(MakeRequest(3), 1)).Release();
  EXPECT_TRUE(Acquire(MakeRequest(2), 0));
}

TEST_F(LeaseCapTest, StalledLeaseAndAbandonedRequestDoNotBlockAdmission) {
  ReplaceFiles(kFileCount);  // The projection exceeds the cap.
  Unwrap(Acquire(MakeRequest(1)));
  EXPECT_FALSE(Acquire(MakeRequest(2)));
  simulation_.RunFor(7s);
  EXPECT_TRUE(Acquire(MakeRequest(3)));
}

TEST(LeaseBudgetTest, ConcurrentChargesNeverExceedTheCap) {
  LeaseBudget budget(100);
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      LeaseBudget::Account account(budget, [] {});
      for (uint64_t index = 0; index < 10'000; ++index) {
        if (!account.TryCharge({.disk_bytes = index % 70})) budget.RequestSpace();
        EXPECT_LE(budget.GetPinnedBytes(), 100);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(budget.GetPinnedBytes(), 0);
}

}  // namespace
}  // namespace pinkv

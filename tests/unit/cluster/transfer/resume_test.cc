// What a later attempt reuses.
#include "unit/cluster/transfer/transfer_fixture.h"

namespace pinkv {
namespace {

// Whether the source or the receiver restarts, whether it loses power, and the seed.
using RestartParameters = std::tuple<bool, bool, uint64_t>;

class RestartTest : public testing::WithParamInterface<RestartParameters>, public TransferFixture {
 protected:
  RestartTest() : TransferFixture(std::get<uint64_t>(GetParam())) {}
};

TEST_P(RestartTest, SendsUnderFivePercentAgain) {
  const auto [restarts_source, loses_power, seed] = GetParam();
  source_.LimitTransferRate(150'000'000);
  ReplaceSourceFiles(0, 2, {.section_count = 30, .section_bytes = 1'000'003});
  const uint64_t digest = ComputeSourceDigest();
  receiver_.StartDownload(request_);
  receiver_.RunDownloadUntil(89 + seed);
  (restarts_source ? source_ : receiver_).Restart(loses_power);
  if (restarts_source) EXPECT_FALSE(receiver_.FinishDownload());
  ReplaceSourceFiles(2, 1);

  EXPECT_EQ(receiver_.ComputeDigest(receiver_.Download(request_)), digest);
  EXPECT_LT(source_.machine.sent_bytes(), receiver_.progress.bytes_total * 105 / 100);
  RecordProperty("sent_bytes", std::to_string(source_.machine.sent_bytes()));
}

INSTANTIATE_TEST_SUITE_P(, RestartTest,
                         testing::Combine(testing::Bool(), testing::Bool(),
                                          testing::Values<uint64_t>(1, 2, 3)));

class ResumeTest : public TransferFixture {
 protected:
  // Leaves confirmed files at the receiver and their lease at the source.
  void InterruptDownload() {
    source_.LimitTransferRate(10'000'000);
    ReplaceSourceFiles(0, 5);
    receiver_.StartDownload(request_);
    receiver_.RunDownloadUntil(70);
    simulation_.RunFor(5ms);
    receiver_.Restart();
    receiver_.progress = {};
  }

  std::string GetStagedPath(size_t index) {
    const StagedFile file =
        receiver_.copy().leases().staging().ListFiles(request_.lease.id).at(index);
    return Unwrap(receiver_.copy().files().Find(file.id))->path();
  }
};

TEST_F(ResumeTest, ReusesFilesOfAnotherCheckpointEvenIfSectionsWereDropped) {
  ReplaceSourceFiles(0, 4);
  Unwrap(receiver_.Download(request_));
  Checkpoint next = source_.RunTask(source_.copy().BuildCheckpoint(1, 1, kShape));
  next.files[0].dropped_slots = SlotSet(SlotId{3});
  Unwrap(source_.RunTask(source_.copy().Publish(std::move(next))));

  ExpectDownloadMatchesSource();
  EXPECT_EQ(receiver_.progress.bytes_received, 5 * kFileBytes);
  simulation_.RunFor(10s);
  EXPECT_LT(receiver_.machine.disk().GetUsedBytes(), 5 * kFileBytes);
}

TEST_F(ResumeTest, MigrationDoesNotReuseADamagedFile) {
  ReplaceSourceFiles(0, 3);
  request_.lease.pins_log = true;
  Unwrap(receiver_.Download(request_));
  receiver_.machine.disk().FlipBit(GetStagedPath(0), 1000);
  receiver_.machine.disk().FailReads(GetStagedPath(1), 1000, 1001);
  ExpectDownloadMatchesSource();
  EXPECT_EQ(receiver_.progress.bytes_received, 5 * kFileBytes);
}

TEST_F(ResumeTest, SyncDoesNotReuseAFileThatWasDamagedAcrossARestart) {
  InterruptDownload();
  receiver_.machine.disk().FlipBit(GetStagedPath(0), 0);
  EXPECT_EQ(receiver_.ComputeDigest(receiver_.Download(request_)), ComputeSourceDigest());
}

TEST_F(ResumeTest, SyncDoesNotReuseAFileThatWasDamagedAfterAFailedAttempt) {
  source_.LimitTransferRate(10'000'000);
  ReplaceSourceFiles(0, 5);
  receiver_.StartDownload(request_);
  receiver_.RunDownloadUntil(70);
  source_.Restart();
  ASSERT_FALSE(receiver_.FinishDownload());
  receiver_.machine.disk().FlipBit(GetStagedPath(0), 0);
  EXPECT_EQ(receiver_.ComputeDigest(receiver_.Download(request_)), ComputeSourceDigest());
}

TEST_F(ResumeTest, MissingFilesArriveDuringTheVerificationAndDamagedOnesAfterIt) {
  ReplaceSourceFiles(0, 20);
  request_.lease.pins_log = true;
  Unwrap(receiver_.Download(request_));
  receiver_.machine.disk().FlipBit(GetStagedPath(0), 1000);
  ReplaceSourceFiles(0, 1);
  request_.lease.replaces_existing = true;
  receiver_.machine.disk().options().bytes_per_second = 10 * kFileBytes;
  receiver_.progress = {};
  receiver_.StartDownload(request_);
  ASSERT_TRUE(simulation_.RunUntil([&] { return receiver_.progress.bytes_received > 0; }, 1min));
  EXPECT_GT(receiver_.progress.unverified_bytes, 10 * kFileBytes);
  EXPECT_EQ(receiver_.ComputeDigest(receiver_.FinishDownload()), ComputeSourceDigest());
  EXPECT_EQ(receiver_.progress.bytes_received, 2 * kFileBytes);
  EXPECT_EQ(receiver_.progress.bytes_done, receiver_.progress.bytes_total);
}

TEST_F(ResumeTest, RewriteOfAPartialFileIsNotPacedAsADownload) {
  ReplaceSourceFiles(0, 1, {.section_count = 10, .section_bytes = 2'000'000});
  receiver_.LimitTransferRate(2'000'000);
  receiver_.StartDownload(request_);
  receiver_.RunDownloadUntil(90);
  receiver_.download.reset();
  const MonotonicTime start_time = receiver_.machine.Now();
  ExpectDownloadMatchesSource();
  EXPECT_TRUE(simulation_.probe_counts().contains("transfer.file_resumed"));
  EXPECT_LT(receiver_.machine.Now() - start_time, 4s);
}

TEST_F(ResumeTest, DoesNotReuseFileThatLacksSections) {
  ReplaceSourceFiles(0, 2);
  request_.lease.slots = SlotSet(SlotId{1});
  Unwrap(receiver_.Download(request_));
  request_.lease.slots = SlotSet(SlotId{2});
  ExpectDownloadMatchesSource();
}

TEST_F(ResumeTest, DoesNotReuseFilesWithSameNameAndSizeButOtherContent) {
  InterruptDownload();
  StoredCheckpoint manifest = DescribeCheckpoint(source_.copy().checkpoint());
  Unwrap(source_.RunTask(source_.copy().leases().RevokeAll()));
  FileRegistry& files = source_.copy().files();
  for (StoredCheckpoint::Entry& entry : manifest.files) {
    const auto other = Unwrap(source_.RunTask(WriteRandomFile(files, kShape, entry.checksum)));
    Unwrap(source_.RunTask(source_.machine.disk().Rename(other->data_file()->path(),
                                                         Unwrap(files.Find(entry.id))->path())));
    entry.checksum = other->checksum();
  }
  Unwrap(
      source_.RunTask(StateFile(source_.machine, "/copy", "manifest", 1).Write(Encode(manifest))));
  source_.Restart();

  ExpectDownloadMatchesSource();
  EXPECT_EQ(receiver_.progress.bytes_received, 5 * kFileBytes);
}

TEST_F(ResumeTest, FilesWithEqualContentStayDistinct) {
  Checkpoint next = source_.RunTask(source_.copy().BuildCheckpoint(0, 0));
  for (int index = 0; index < 2; ++index) {
    next.files.push_back(
        {.file = Unwrap(source_.RunTask(WriteRandomFile(source_.copy().files(), kShape, 5)))});
  }
  Unwrap(source_.RunTask(source_.copy().Publish(std::move(next))));
  Unwrap(receiver_.Download(request_));
  const Checkpoint reused = Unwrap(receiver_.Download(request_));
  EXPECT_NE(reused.files.at(0).file->data_file(), reused.files.at(1).file->data_file());
  EXPECT_EQ(receiver_.progress.bytes_received, 2 * kFileBytes);
}

TEST_F(ResumeTest, ReplacesLeaseAfterLosingConfirmedFile) {
  InterruptDownload();
  Unwrap(receiver_.RunTask(receiver_.machine.disk().Remove(GetStagedPath(0))));
  receiver_.Restart();
  ExpectDownloadMatchesSource();
  EXPECT_TRUE(simulation_.probe_counts().contains("transfer.released_file_lost"));
  EXPECT_LT(receiver_.progress.bytes_received, 3 * kFileBytes);
}

TEST_F(ResumeTest, DownloadsDamagedChunkOfPartialFileAgain) {
  InterruptDownload();
  receiver_.machine.disk().FlipBit(GetStagedPath(3), 150'000);
  ExpectDownloadMatchesSource();
  EXPECT_EQ(receiver_.progress.bytes_received, 2 * kFileBytes - kShape.section_bytes);
}

TEST_F(ResumeTest, PartialFileBecomesDurableAlthoughAnEarlierSyncFailed) {
  InterruptDownload();
  // The file reads back intact, but the failed sync has dropped its blocks' writes for good.
  SimulatedDisk& disk = receiver_.machine.disk();
  const std::string bytes = disk.ReadFile(GetStagedPath(3)).value();
  Inode& file = *disk.FindInode(GetStagedPath(3));
  file.Write(0, std::string(bytes.size(), '\0'), /*is_durable=*/true);
  file.Write(0, bytes, /*is_durable=*/false);
  file.FailSync(simulation_.random());

  const StoredCheckpoint stored = DescribeCheckpoint(Unwrap(receiver_.Download(request_)));
  receiver_.Restart(/*loses_power=*/true);
  EXPECT_EQ(
      receiver_.ComputeDigest(receiver_.RunTask(OpenCheckpoint(receiver_.copy().files(), stored))),
      ComputeSourceDigest());
}

constexpr int kMaxReadCount = 24;

// The parameter is the index of the resumed download's read that returns a wrong byte.
class CorruptReadTest : public testing::WithParamInterface<int>, public ResumeTest {};

TEST_P(CorruptReadTest, IsNotWrittenBackToThePartialFile) {
  InterruptDownload();
  SimulatedDisk& disk = receiver_.machine.disk();
  const uint64_t first_read_index = disk.counters().read_count;
  disk.options().corrupt_read_index = first_read_index + GetParam();
  const Checkpoint checkpoint = Unwrap(receiver_.Download(request_));
  ASSERT_LE(disk.counters().read_count - first_read_index, kMaxReadCount);
  disk.options().corrupt_read_index.reset();
  EXPECT_EQ(receiver_.ComputeDigest(checkpoint), ComputeSourceDigest());
}

INSTANTIATE_TEST_SUITE_P(, CorruptReadTest, testing::Range(0, kMaxReadCount));

TEST_F(ResumeTest, DownloadsFilesWithDamagedDirectoryAgain) {
  InterruptDownload();
  for (const size_t index : {0, 3}) {
    receiver_.machine.disk().FlipBit(GetStagedPath(index), AlignUp(kFileBytes, kBlockSize));
  }
  ExpectDownloadMatchesSource();
  EXPECT_EQ(receiver_.progress.bytes_received, 3 * kFileBytes);
  EXPECT_FALSE(receiver_.node->store->failure());
}

TEST_F(ResumeTest, StartsOverAfterDamageToDownloadTable) {
  InterruptDownload();
  receiver_.machine.disk().FlipBit("/copy/staging", 30);
  receiver_.Restart();
  ExpectDownloadMatchesSource();
  EXPECT_LT(receiver_.machine.disk().GetUsedBytes(), 6 * kFileBytes);
}

TEST_F(ResumeTest, ConvergesUnderRandomFaultsAndCheckpoints) {
  SeededRandom& random = simulation_.random();
  constexpr FileShape kSmallShape{.section_count = 7, .section_bytes = 70'001};
  ReplaceSourceFiles(0, 8, kSmallShape);
  std::map<LogAddress, uint64_t> digests;
  for (int finished_count = 0; finished_count < 40;) {
    if (digests.empty() || random.DrawBool(0.3)) {
      ReplaceSourceFiles(1, 1, kSmallShape);
      digests[source_.copy().checkpoint().cut_address] = ComputeSourceDigest();
    }
    receiver_.StartDownload(request_);
    simulation_.RunFor(random.DrawDuration(0ms, random.DrawBool(0.8) ? 20ms : 500ms));
    if (receiver_.download->is_finished()) {
      const Checkpoint checkpoint = Unwrap(receiver_.download->TakeResult());
      ASSERT_EQ(receiver_.ComputeDigest(checkpoint), digests.at(checkpoint.cut_address));
      Unwrap(receiver_.RunTask(receiver_.node->transfers->DiscardStagedFiles(request_.lease.id)));
      ++finished_count;
    } else {
      receiver_.download.reset();
      if (random.DrawBool(0.7)) {
        (random.DrawBool(0.3) ? source_ : receiver_).Restart(random.DrawBool(0.6));
      }
    }
  }
  EXPECT_GT(simulation_.probe_counts().at("transfer.file_resumed"), 5);
}

}  // namespace
}  // namespace pinkv

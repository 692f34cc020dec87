// Fetching an import from another copy of the same shard.
#include "base/memory_quota.h"
#include "storage/keys/key_loader.h"
#include "unit/cluster/transfer/transfer_fixture.h"

namespace pinkv {
namespace {

// The receiver is the target shard's primary.
class ImportTest : public TransferFixture {
 protected:
  ImportTest() {
    source_.LimitTransferRate(1'000'000);
    ReplaceSourceFiles(0, 10);
    request_.lease.slots = SlotSet(SlotId{2}, SlotId{4});
  }

  Task<Status> FetchImport() {
    return replica_.node->transfers->FetchImport(receiver_.node->address, id_);
  }

  void AddImport(Result<Checkpoint> checkpoint) {
    Unwrap(receiver_.RunTask(receiver_.node->store->AddImport(id_, Unwrap(std::move(checkpoint)))));
  }

  void ExpectFetchMatchesSource(SpawnedTask<Status>& fetch) {
    ASSERT_TRUE(simulation_.RunUntil([&] { return fetch.is_finished(); }, 1s));
    Unwrap(fetch.TakeResult());
    EXPECT_EQ(replica_.ComputeDigest(*replica_.node->store->FindImport(id_)),
              ComputeSourceDigest());
    EXPECT_TRUE(replica_.node->transfers->ListStagedDownloads().empty());
  }

  static constexpr uint64_t kImportBytes = 30 * kShape.section_bytes;
  TestHost replica_{simulation_, "replica"};
  ImportId id_{request_.lease.id.value};
};

TEST_F(ImportTest, ConcurrentFetchesShareOneTransfer) {
  AddImport(receiver_.Download(request_));
  SpawnedTask first(replica_.machine, FetchImport());
  SpawnedTask second(replica_.machine, FetchImport());
  ExpectFetchMatchesSource(first);
  ExpectFetchMatchesSource(second);
  EXPECT_LT(receiver_.machine.sent_bytes(), kImportBytes * 101 / 100);
}

TEST_F(ImportTest, RangeRunsAreCompressedOnlyIfTheReceiverAsks) {
  FileShape shape = kShape;
  shape.zero_suffix_bytes = shape.section_bytes - kChunkBytes;
  shape.kind = FileKind::kRangeRun;
  ReplaceSourceFiles(10, 5, shape);
  shape.kind = FileKind::kValueSegment;
  ReplaceSourceFiles(0, 5, shape);
  AddImport(receiver_.Download(request_));
  EXPECT_GT(source_.machine.sent_bytes(), kImportBytes);
  SpawnedTask fetch(replica_.machine, FetchImport());
  ExpectFetchMatchesSource(fetch);
  EXPECT_LT(receiver_.machine.sent_bytes(), kImportBytes * 95 / 100);
}

TEST_F(ImportTest, SecondFetchContinuesCancelledOne) {
  AddImport(receiver_.Download(request_));
  auto first = std::make_unique<SpawnedTask<Status>>(replica_.machine, FetchImport());
  SpawnedTask second(replica_.machine, FetchImport());
  simulation_.RunFor(5ms);
  ASSERT_FALSE(first->is_finished());
  first.reset();
  ExpectFetchMatchesSource(second);
}

TEST_F(ImportTest, EstimateJustAboveTheMemoryHeadroomIsRefused) {
  const Checkpoint checkpoint = Unwrap(receiver_.Download(request_));
  StorageContext& context = receiver_.node->store->context();
  const uint64_t needed_bytes =
      receiver_.RunTask(EstimateIndexMemoryBytes(context, checkpoint.files, 0));
  ASSERT_NE(needed_bytes % MemoryReservation::kStepBytes, 0);
  context.import_memory = std::make_shared<MemoryQuota>(needed_bytes - 1);
  EXPECT_EQ(GetErrorCode(receiver_.RunTask(receiver_.node->transfers->AddImport(id_, checkpoint))),
            ErrorCode::kLimitExceeded);
}

TEST_F(ImportTest, DamagedStagedFileIsDownloadedAgain) {
  TransferService& transfers = *receiver_.node->transfers;
  const Checkpoint damaged = Unwrap(receiver_.Download(request_));
  receiver_.machine.disk().FlipBit(damaged.files[0].file->data_file()->path(), 0);
  EXPECT_EQ(GetErrorCode(receiver_.RunTask(transfers.AddImport(id_, damaged))),
            ErrorCode::kCorruption);
  EXPECT_TRUE(receiver_.RunTask(transfers.AddImport(id_, Unwrap(receiver_.Download(request_)))));
}

TEST_F(ImportTest, SourceDropsADamagedImportOnlyWhileItRetainsIt) {
  for (const bool is_retained : {false, true}) {
    receiver_.LimitTransferRate(1'000'000);
    const Checkpoint files = Unwrap(receiver_.Download(request_));
    AddImport(files);
    receiver_.machine.disk().FlipBit(files.files.back().file->data_file()->path(), 0);
    SpawnedTask fetch(replica_.machine, FetchImport());
    simulation_.RunFor(100ms);
    if (!is_retained) receiver_.node->store->RemoveImport(id_);
    ASSERT_TRUE(simulation_.RunUntil([&] { return fetch.is_finished(); }, 1min));
    EXPECT_EQ(GetErrorCode(fetch.TakeResult()),
              is_retained ? ErrorCode::kAborted : ErrorCode::kUnavailable);
    EXPECT_EQ(receiver_.node->store->dropped_import_count(), is_retained ? 1 : 0);
    EXPECT_FALSE(receiver_.node->store->failure());
    id_.value = ++request_.lease.id.value;
  }
}

TEST_F(ImportTest, RelaysFilesWhileTheyArrive) {
  SpawnedTask fetch(replica_.machine, FetchImport());
  receiver_.StartDownload(request_);
  receiver_.RunDownloadUntil(80);
  EXPECT_GT(replica_.machine.disk().GetUsedBytes(), kImportBytes / 2);
  AddImport(receiver_.FinishDownload());
  ExpectFetchMatchesSource(fetch);
  EXPECT_LT(receiver_.machine.sent_bytes(), kImportBytes * 101 / 100);
}

TEST_F(ImportTest, RelayEndsWithTheCheckpointThatTheSourceImported) {
  SpawnedTask fetch(replica_.machine, FetchImport());
  Unwrap(receiver_.Download(request_));
  simulation_.RunFor(500ms);
  ASSERT_TRUE(simulation_.probe_counts().contains("transfer.import_relayed"));
  ReplaceSourceFiles(2, 2);
  AddImport(receiver_.Download(request_));
  ExpectFetchMatchesSource(fetch);
}

TEST_F(ImportTest, FailsIfRelayedDownloadIsCancelled) {
  SpawnedTask fetch(replica_.machine, FetchImport());
  receiver_.StartDownload(request_);
  receiver_.RunDownloadUntil(50);
  receiver_.download.reset();
  ASSERT_TRUE(simulation_.RunUntil([&] { return fetch.is_finished(); }, 1s));
  EXPECT_EQ(GetErrorCode(fetch.TakeResult()), ErrorCode::kUnavailable);
  EXPECT_EQ(GetErrorCode(replica_.RunTask(FetchImport())), ErrorCode::kNotFound);
  EXPECT_EQ(replica_.node->store->FindImport(id_), nullptr);
}

// The download is a migration's, whose frames are relayed from memory.
class RelayTest : public ImportTest {
 protected:
  static constexpr uint64_t kRate = 20'000'000;
  static constexpr uint64_t kTotalBytes = 60'000'000;

  RelayTest() {
    source_.LimitTransferRate(kRate);
    FileShape shape{.section_count = 5,
                    .section_bytes = 1'000'000,
                    .zero_suffix_bytes = 500'000,
                    .kind = FileKind::kValueSegment};
    ReplaceSourceFiles(10, 3, shape);
    // Only these are compressed, so their number must not be random.
    shape.kind = FileKind::kRangeRun;
    ReplaceSourceFiles(0, 9, shape);
    request_.lease.slots = SlotSet::All();
    request_.lease.pins_log = true;
  }

  void ExpectReplicaFinishes(SpawnedTask<Status>& fetch) {
    AddImport(receiver_.FinishDownload());
    ASSERT_TRUE(simulation_.RunUntil([&] { return fetch.is_finished(); }, 1min));
    ExpectFetchMatchesSource(fetch);
  }

  const DiskCounters& GetRelayCounters() { return receiver_.machine.disk().counters(); }
};

TEST_F(RelayTest, ForwardsFramesAtTheCeilingWithoutReadingOrCompressingThem) {
  receiver_.LimitTransferRate(kRate);
  const MonotonicTime start_time = receiver_.machine.Now();
  receiver_.StartDownload(request_);
  SpawnedTask fetch(replica_.machine, FetchImport());
  ASSERT_TRUE(simulation_.RunUntil(
      [&] { return simulation_.probe_counts().contains("transfer.import_relayed"); }, 1min));
  EXPECT_LT(receiver_.machine.Now() - start_time, 3300ms);
  EXPECT_LT(GetRelayCounters().read_bytes, kTotalBytes / 100);
  EXPECT_LT(source_.machine.sent_bytes(), kTotalBytes * 9 / 10);
  EXPECT_NEAR(receiver_.machine.sent_bytes(), source_.machine.sent_bytes(), kTotalBytes / 100.0);
  ExpectReplicaFinishes(fetch);
}

TEST_F(RelayTest, LateReaderGetsTheFirstFilesFromDiskAndTheRestFromMemory) {
  receiver_.LimitTransferRate(kRate);
  receiver_.StartDownload(request_);
  receiver_.RunDownloadUntil(12);
  SpawnedTask fetch(replica_.machine, FetchImport());
  receiver_.RunDownloadUntil(95);
  EXPECT_THAT(GetRelayCounters().read_bytes,
              testing::AllOf(testing::Gt(kTotalBytes / 20), testing::Lt(kTotalBytes / 4)));
  ExpectReplicaFinishes(fetch);
}

TEST_F(RelayTest, SlowReaderDelaysTheDownloadOnlyBriefly) {
  replica_.LimitTransferRate(kRate / 10);
  const MonotonicTime start_time = receiver_.machine.Now();
  receiver_.StartDownload(request_);
  SpawnedTask fetch(replica_.machine, FetchImport());
  receiver_.RunDownloadUntil(99);
  EXPECT_LT(receiver_.machine.Now() - start_time, 6s);
  EXPECT_TRUE(simulation_.probe_counts().contains("transfer.relayed_frame_missed"));
  ExpectReplicaFinishes(fetch);
}

TEST_F(RelayTest, ResumedDownloadRelaysNoFileBeforeItsVerification) {
  const Checkpoint staged = Unwrap(receiver_.Download(request_));
  request_.lease.replaces_existing = true;
  receiver_.machine.disk().FlipBit(staged.files[0].file->data_file()->path(), 0);
  receiver_.machine.disk().options().bytes_per_second = kRate;
  receiver_.StartDownload(request_);
  SpawnedTask fetch(replica_.machine, FetchImport());
  const uint64_t sent_bytes = receiver_.machine.sent_bytes();
  simulation_.RunFor(1s);
  EXPECT_GT(receiver_.progress.unverified_bytes, 0);
  EXPECT_EQ(simulation_.probe_counts().at("transfer.offered"), 3);
  EXPECT_LT(receiver_.machine.sent_bytes() - sent_bytes, kChunkBytes);
  ExpectReplicaFinishes(fetch);
  EXPECT_EQ(receiver_.progress.unverified_bytes, 0);
}

TEST_F(RelayTest, RelayFailsIfItsOfferHasADamagedFileThatTheSourceHasReleased) {
  const Checkpoint staged = Unwrap(receiver_.Download(request_));
  receiver_.machine.disk().FlipBit(staged.files[0].file->data_file()->path(), 0);
  receiver_.machine.disk().options().bytes_per_second = kRate;
  receiver_.StartDownload(request_);
  SpawnedTask failed_fetch(replica_.machine, FetchImport());
  ASSERT_TRUE(simulation_.RunUntil([&] { return failed_fetch.is_finished(); }, 1min));
  EXPECT_EQ(GetErrorCode(failed_fetch.TakeResult()), ErrorCode::kUnavailable);
  EXPECT_TRUE(simulation_.probe_counts().contains("transfer.released_file_lost"));
  SpawnedTask fetch(replica_.machine, FetchImport());
  ExpectReplicaFinishes(fetch);
}

TEST_F(RelayTest, CopiesAddTheImportAtTheSameTime) {
  receiver_.node->store->set_import_duration(10s);
  replica_.node->store->set_import_duration(10s);
  receiver_.StartDownload(request_);
  SpawnedTask fetch(replica_.machine, FetchImport());
  const Checkpoint files = Unwrap(receiver_.FinishDownload());
  ASSERT_TRUE(receiver_.RunTask(receiver_.node->transfers->AddImport(id_, files)));
  ExpectFetchMatchesSource(fetch);
}

}  // namespace
}  // namespace pinkv

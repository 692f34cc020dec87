#include <set>

#include "base/serialization.h"
#include "storage/keys/index_verification.h"
#include "storage/log/repair_source.h"
#include "unit/storage/keys/index_fixture.h"

namespace pinkv {
namespace {

struct KeyIndexTest : testing::Test, IndexFixture {
  void PutRange(uint64_t begin, uint64_t end, size_t value_size = 256) {
    for (uint64_t number = begin; number < end; ++number) Put(number, value_size);
  }

  void CheckpointAndCompact() {
    TakeCheckpoint();
    simulation.RunFor(10s);
  }

  uint64_t CountDiskReads(uint64_t number) {
    const uint64_t read_count = disk.counters().read_count;
    CheckKey(GetKeyId(number));
    return disk.counters().read_count - read_count;
  }

  uint64_t MeasureSnapshot() const {
    uint64_t size = 0;
    for (const FileSetEntry& entry : snapshot.files) size += entry.file->data_file()->file().size();
    return size;
  }

  void DamageFirstFile(uint64_t offset) {
    disk.FlipBit(snapshot.files[0].file->data_file()->path(), offset);
  }

  ErrorCode TakeFailureCode() {
    return std::exchange(failure, std::nullopt).value_or(Error{}).code;
  }
};

TEST_F(KeyIndexTest, ColdValueTakesOneDiskRead) {
  index->SetCacheCapacity(0);
  log->SetCacheCapacity(0);
  for (uint64_t begin = 0; begin < 3000; begin += 1000) {
    PutRange(begin, begin + 1000);
    Commit();
  }
  EXPECT_EQ(CountDiskReads(5), 1U);
  CheckpointAndCompact();
  index->SetCacheCapacity(kMiB);
  EXPECT_EQ(CountDiskReads(5), 1U);
  EXPECT_EQ(CountDiskReads(5), 0U);
}

TEST_F(KeyIndexTest, HotKeyStaysCachedAcrossFlushesAndCompactions) {
  index->SetCacheCapacity(256 * kKiB);
  Put(0, 256);
  Put(1, 256);
  for (uint64_t round = 0; round < 50; ++round) {
    PutRange(2 + round % 20 * 100, 102 + round % 20 * 100);
    CheckpointAndCompact();
    ASSERT_EQ(CountDiskReads(0), 0U) << "round " << round;
  }
  EXPECT_GT(CountProbes("key_index.compacted"), 0U);
  EXPECT_EQ(CountDiskReads(1), 1U);
}

TEST_F(KeyIndexTest, ReadThatOverlapsAWriteDoesNotCacheTheOldValue) {
  Put(0, 256);
  TakeCheckpoint();
  Unwrap(Restart());
  Put(0, 256);
  AppendOpenBatch();
  WaitUntilDurable();

  const KeyId id = GetKeyId(0);
  Buffer storage;
  disk.Stall(1s);
  SpawnedTask<Result<PutRecord>> read(machine, index->Read(id.first, id.second, storage));
  simulation.RunFor(1ms);
  ApplyNextBatch();
  simulation.RunFor(2s);
  EXPECT_EQ(Unwrap(read.TakeResult()).value, published.keys[id].value);
  CheckKey(id);
}

TEST_F(KeyIndexTest, RecordsAppliedInEveryTurnDoNotDisturbFlushOrCompaction) {
  constexpr uint64_t kKeyCount = 5000;
  context->segment_size_bytes = kMiB;
  const auto apply_in_every_turn = [&]() -> Task<> {
    while (applied.origin.position != log->end()) {
      ApplyNextBatch();
      co_await machine.Yield();
    }
  };
  disk.options().min_latency = disk.options().max_latency = 0us;
  // Without latency reports the flush is not paced, so all of it runs between these turns.
  context->is_seeding = true;
  simulation.RunFor(1s);
  for (int round = 0; round < 8; ++round) {
    PutRange(round % 2 * 2000, round % 2 * 2000 + 3000, 20);
    Commit();
    for (UnixMillis batch = 0; batch < 300; ++batch) {
      Put(random.DrawBelow(kKeyCount), 20);
      Delete(random.DrawBelow(kKeyCount));
      Expire(random.DrawBelow(kKeyCount), batch);
      AppendOpenBatch();
    }
    WaitUntilDurable();
    BeginCheckpoint();
    RunTask(apply_in_every_turn());
    ASSERT_TRUE(flush->is_finished());
    Unwrap(FinishCheckpoint());
  }
  EXPECT_GT(CountProbes("key_index.compacted"), 0U);
  index->SetCacheCapacity(0);
  CheckAllKeys();
}

TEST_F(KeyIndexTest, FlushOmitsWhatIsSupersededBeforeTheCut) {
  for (UnixMillis round = 1; round < 1000; ++round) {
    Put(0, 256);
    Expire(0, round);
    Put(round, 256);
    Delete(round);
  }
  TakeCheckpoint();
  ASSERT_EQ(snapshot.files.size(), 1U);
  EXPECT_LT(CountLiveBytes(snapshot.files[0]), 320U);
}

TEST_F(KeyIndexTest, OverwritesKeepDiskUseAndWriteAmplificationBounded) {
  constexpr uint64_t kKeyCount = 50'000;
  constexpr uint64_t kRecordBytes = 268;
  context->segment_size_bytes = 512 * kKiB;
  verifies_checkpoints = false;
  PutRange(0, kKeyCount);
  CheckpointAndCompact();
  const uint64_t initial_written_bytes = disk.counters().written_bytes;
  uint64_t peak_bytes = 0;
  for (uint64_t count = 1; count <= 5 * kKeyCount; ++count) {
    Put(random.DrawBelow(kKeyCount), 256);
    if (count % 1500 != 0) continue;
    CheckpointAndCompact();
    peak_bytes = std::max(peak_bytes, disk.GetUsedBytes());
  }
  const uint64_t written_bytes = disk.counters().written_bytes - initial_written_bytes;
  const uint64_t disk_percent = 100 * peak_bytes / (kKeyCount * kRecordBytes);
  const uint64_t written_percent = 100 * written_bytes / (5 * kKeyCount * kRecordBytes);
  RecordProperty("disk_percent", std::to_string(disk_percent));
  RecordProperty("written_percent", std::to_string(written_percent));
  EXPECT_LE(disk_percent, 200U);
  EXPECT_LE(written_percent, 300U);
  CheckAllKeys();
}

TEST_F(KeyIndexTest, SeveralWorkersCatchUpWithABurstOfGarbage) {
  constexpr uint64_t kKeyCount = 60'000;
  context->segment_size_bytes = 64 * kKiB;
  PutRange(0, kKeyCount);
  CheckpointAndCompact();
  for (uint64_t number = 0; number < kKeyCount; number += 4) {
    Put(number, 256);
    Delete(number + 1);
    Expire(number + 2, 1000);
  }
  CheckpointAndCompact();
  TakeCheckpoint();
  EXPECT_GT(CountProbes("key_index.compacted_in_parallel"), 0U);
  Unwrap(Restart());
  CheckAllKeys();
}

TEST_F(KeyIndexTest, MarkersDoNotAccumulateBehindColdSegments) {
  PutRange(0, 2000);
  CheckpointAndCompact();
  const uint64_t live_bytes = MeasureSnapshot();
  Delete(0);  // The oldest segment now holds garbage, so no tombstone can skip it.
  for (uint64_t round = 1; round <= 100; ++round) {
    PutRange(round * 2000, round * 2000 + 500, 0);
    TakeCheckpoint();
    for (uint64_t number = 0; number < 500; ++number) {
      Delete(round * 2000 + number);
      Expire(number, 1000);
    }
    CheckpointAndCompact();
    ASSERT_LE(MeasureSnapshot(), 2 * live_bytes) << "round " << round;
  }
}

TEST_F(KeyIndexTest, FrequentCheckpointsKeepTheFileCountBounded) {
  for (uint64_t number = 0; number < 1000; ++number) {
    Put(number, 10);
    CheckpointAndCompact();
    ASSERT_LE(snapshot.files.size(), 64U);
  }
  Unwrap(Restart());
  CheckAllKeys();
}

TEST_F(KeyIndexTest, InsertionsIntoAllSlotsKeepSectionMemoryBounded) {
  constexpr uint64_t kLimitBytes = 1536 * kKiB;
  constexpr uint64_t kCheckpointCount = 64;
  slot_count = kSlotCount;
  context->segment_size_bytes = 2 * kMiB;
  verifies_checkpoints = false;
  const auto measure_section_memory = [&] {
    uint64_t byte_count = 0;
    for (const FileSetEntry& entry : snapshot.files) {
      byte_count += entry.file->sections().GetMemoryBytes();
    }
    return byte_count;
  };
  for (uint64_t number = 0; number < kCheckpointCount * kSlotCount; number += kSlotCount) {
    if (number == kCheckpointCount / 2 * kSlotCount) {
      RecordProperty("unlimited_bytes", std::to_string(measure_section_memory()));
      ASSERT_GT(measure_section_memory(), kLimitBytes);
      index->SetSectionMemoryLimit(kLimitBytes);
    }
    PutRange(number, number + kSlotCount, 0);
    CheckpointAndCompact();
  }
  TakeCheckpoint();
  RecordProperty("limited_bytes", std::to_string(measure_section_memory()));
  EXPECT_LE(measure_section_memory(), kLimitBytes);
  EXPECT_LE(CountProbes("key_index.compacted"), kCheckpointCount);
  for (uint64_t number = 0; number < kCheckpointCount * kSlotCount; number += 101) {
    CheckKey(GetKeyId(number));
  }
}

TEST_F(KeyIndexTest, DroppedSlotsFreeTheirDiskSpace) {
  PutRange(0, 4000);
  CheckpointAndCompact();
  const uint64_t initial_bytes = MeasureSnapshot();
  DropSlots(~SlotSet(SlotId{0}));
  simulation.RunFor(10s);
  EXPECT_GT(index->GetObsoleteBytes(), initial_bytes / 2);
  TakeCheckpoint();
  EXPECT_EQ(index->GetObsoleteBytes(), 0U);
  EXPECT_LT(MeasureSnapshot(), initial_bytes / 4);
  CheckAllKeys();
}

TEST_F(KeyIndexTest, CollectionIsLiveWhileAKeyRefersToIt) {
  const KeyInfo info{.type = ValueType::kHash, .collection = {42}};
  Put(0, 0, info);
  Put(slot_count, 0, info);
  Delete(0);
  TakeCheckpoint();
  EXPECT_TRUE(index->IsCollectionLive({0}, info.collection));
  Unwrap(Restart());
  EXPECT_TRUE(index->IsCollectionLive({0}, info.collection));
  Put(slot_count, 5);
  Commit();
  EXPECT_FALSE(index->IsCollectionLive({0}, info.collection));
}

TEST_F(KeyIndexTest, ScanExpiredFindsExactlyTheDueKeys) {
  for (UnixMillis number = 0; number < 20'000; ++number) Put(number, 0, {.expiry = number});
  Commit();
  const auto delete_due_keys = [&](UnixMillis now) {
    const auto log_deletion = [&](SlotId slot, const KeyDigest& digest, const KeyInfo&) {
      AppendRecord(open_batch, DeleteRecord{slot, digest});
    };
    for (int step = 0; index->ScanExpired(now, log_deletion); ++step) {
      ASSERT_LT(step, 1000);
      Commit();
    }
  };
  delete_due_keys(5000);
  EXPECT_EQ(applied.keys.size(), 15'000U);
  Expire(19'000, 10);
  Commit();
  delete_due_keys(5000);
  EXPECT_EQ(applied.keys.size(), 14'999U);
  delete_due_keys(20'000);
  EXPECT_EQ(applied.keys.size(), 1U);
}

class UnreachableRepairSource : public RepairSource {
 public:
  explicit UnreachableRepairSource(Runtime& runtime) : RepairSource(runtime) {}

  Task<Result<std::string>> FetchRecord(SlotId, KeyDigest) override { co_return error_; }
  Task<Result<MemberPage>> FetchMembers(MemberInterval) override { co_return error_; }
  Task<Result<Buffer>> FetchBatches(LogAddress, uint64_t) override { co_return error_; }
  Task<Status> CheckLossesAreConfirmed(SlotSet) override { co_return error_; }

 private:
  bool CanMarkLoss() const override { return false; }

  std::unexpected<Error> error_ = MakeError(ErrorCode::kUnavailable, "no other copy");
};

TEST_F(KeyIndexTest, IndexOfOtherKeysIsRejectedWithoutIndexChecksum) {
  slot_count = 1;
  for (const uint64_t first : {100, 200}) {
    PutRange(first, first + 10);
    TakeCheckpoint();
  }
  ASSERT_EQ(snapshot.files.size(), 2U);
  const SectionFileRef file = snapshot.files[1].file;
  const std::string& path = file->data_file()->path();
  const std::string old_content =
      disk.ReadFile(snapshot.files[0].file->data_file()->path()).value();
  const std::string content = disk.ReadFile(path).value();
  const Section section = *file->sections().begin();
  ASSERT_EQ(section.size, snapshot.files[0].file->sections().begin()->size);
  for (uint64_t offset = section.tag; offset < section.size; ++offset) {
    for (int bit = 0; bit < 8; ++bit) {
      if ((content[offset] ^ old_content[offset]) >> bit & 1) disk.FlipBit(path, offset, bit);
    }
  }
  const FileSet files = {
      {.file = Unwrap(RunTask(SectionFile::Open(file->data_file(), file->checksum())))}};
  UnreachableRepairSource repair(context->runtime);
  context->repair = &repair;
  EXPECT_FALSE(RunTask(VerifyIndexes(*context, files, std::nullopt)));
  context->repair = nullptr;
}

struct TinySectionTest : KeyIndexTest {
  TinySectionTest() {
    context->segment_size_bytes = 8 * kMiB;
    slot_count = kSlotCount;
    PutRange(0, kSlotCount);
    TakeCheckpoint();
  }

  // Returns the bytes that were read.
  uint64_t ReopenIndex() {
    const auto initial_counters = disk.counters();
    index = Unwrap(RunTask(KeyIndex::Open(*context, *log, snapshot, manifest.cut_address)));
    EXPECT_LE(disk.counters().read_count - initial_counters.read_count, 32U);
    return disk.counters().read_bytes - initial_counters.read_bytes;
  }
};

TEST_F(TinySectionTest, RestartReadsOnlyTheIndexCopy) {
  EXPECT_LT(ReopenIndex(), MeasureSnapshot() / 12);
  CheckAllKeys();
}

TEST_F(TinySectionTest, RestartReadsTheSectionsIfTheIndexCopyIsDamaged) {
  DamageFirstFile(snapshot.files[0].file->index_copy_offset().value() + 100'000);
  EXPECT_GT(ReopenIndex(), MeasureSnapshot() / 2);
  CheckAllKeys();
}

TEST_F(TinySectionTest, RestartWithoutIndexChecksumReplacesADamagedIndexByItsCopy) {
  FileSetEntry& entry = snapshot.files[0];
  const Section section = *entry.file->sections().begin();
  DamageFirstFile(section.offset + section.tag + 8);
  // As in a checkpoint of version 0.3.
  entry.file = Unwrap(RunTask(SectionFile::Open(entry.file->data_file(), entry.file->checksum())));
  entry.tag = 0;
  index = Unwrap(RunTask(KeyIndex::Open(*context, *log, snapshot, manifest.cut_address)));
  EXPECT_TRUE(entry.file->index_copy_offset());
  EXPECT_TRUE(entry.file->index_checksum());
}

TEST_F(TinySectionTest, RestartReadsAFileOfVersionOne) {
  const SectionFileRef source = snapshot.files[0].file;
  const std::string content = disk.ReadFile(source->data_file()->path()).value();
  const auto writer = Unwrap(RunTask(
      SectionFileWriter::Create(context->files, FileKind::kValueSegment, WorkClass::kFlush)));
  for (const Section& section : source->sections()) {
    writer->BeginSection(section.slot);
    writer->Append(content.substr(section.offset, section.size));
    writer->EndSection(section.tag);
  }
  const FileRef file = Unwrap(RunTask(writer->Finish()))->data_file();
  ASSERT_TRUE(disk.ReadFile(file->path())->ends_with(std::string_view("\1\0\0\0PINKVSEC", 12)));
  snapshot.files[0].file = Unwrap(RunTask(SectionFile::Open(file, source->checksum())));
  EXPECT_GT(ReopenIndex(), MeasureSnapshot() / 2);
  CheckAllKeys();
}

TEST_F(KeyIndexTest, RestartLoadsASlotThatExceedsOneBatch) {
  context->segment_size_bytes = kMiB;
  slot_count = 1;
  for (uint64_t first = 0; first < 200'000; first += 10'000) {
    PutRange(first, first + 11'000, 1);
    for (uint64_t number = first / 2; number < first / 2 + 500; ++number) Delete(number);
    verifies_checkpoints = first == 190'000;
    TakeCheckpoint();
  }
  Unwrap(Restart());
  CheckAllKeys();
}

// Each kind of entry follows each other kind, both within a batch and in a later one.
TEST_F(KeyIndexTest, RestartResolvesEveryEntryKindAcrossBatches) {
  constexpr uint64_t kChangedKeyCount = 2000;
  constexpr UnixMillis kFarExpiry = UnixMillis{1} << 50;
  constexpr std::array kExpiries = {kNoExpiry, UnixMillis{5000}, kFarExpiry};
  context->segment_size_bytes = kMiB;
  slot_count = 1;
  for (uint64_t round = 1; round <= 12; ++round) {
    PutRange(round * 20'000, (round + 1) * 20'000, 1);
    for (uint64_t number = 0; number < kChangedKeyCount; ++number) {
      const UnixMillis expiry = kExpiries.at(random.DrawBelow(kExpiries.size()));
      const uint64_t choice = random.DrawBelow(12);
      if (choice == 0) Put(number, 1, {.expiry = expiry});
      if (choice == 1) Put(number, 0, {ValueType::kSet, expiry, CollectionId{number + 1}});
      if (choice == 2) Delete(number);
      if (choice == 3 || choice == 4) Expire(number, expiry);
    }
    verifies_checkpoints = round == 12;
    TakeCheckpoint();
  }
  Unwrap(Restart());
  CheckAllKeys();
  for (uint64_t number = 0; number < kChangedKeyCount; ++number) {
    const auto key = applied.keys.find(GetKeyId(number));
    EXPECT_EQ(index->IsCollectionLive(SlotId{0}, CollectionId{number + 1}),
              key != applied.keys.end() && key->second.collection != CollectionId{});
  }
  const auto is_due = [](const auto& key) { return key.second.expiry == 5000; };
  std::set<KeyDigest> due_keys;
  for (int step = 0; step < 100; ++step) {
    index->ScanExpired(
        5000, [&](SlotId, const KeyDigest& digest, const KeyInfo&) { due_keys.insert(digest); });
  }
  EXPECT_EQ(due_keys.size(), std::ranges::count_if(applied.keys, is_due));
}

TEST_F(KeyIndexTest, RestartSkipsTheValuesOfLargeSections) {
  context->segment_size_bytes = 4 * kMiB;
  PutRange(0, 3000, 1000);
  TakeCheckpoint();
  const uint64_t read_bytes = disk.counters().read_bytes;
  Unwrap(RunTask(KeyIndex::Open(*context, *log, snapshot, manifest.cut_address)));
  EXPECT_LT(disk.counters().read_bytes - read_bytes, MeasureSnapshot() / 20);
}

TEST_F(KeyIndexTest, DamagedRecordFailsTheRead) {
  index->SetCacheCapacity(0);
  Put(0, 256);
  TakeCheckpoint();
  DamageFirstFile(100);
  EXPECT_EQ(GetErrorCode(ReadKey(GetKeyId(0))), ErrorCode::kCorruption);
  EXPECT_EQ(TakeFailureCode(), ErrorCode::kCorruption);
}

TEST_F(KeyIndexTest, DamagedRecordStopsCompaction) {
  PutRange(0, 10);
  TakeCheckpoint();
  DamageFirstFile(100);
  DropSlots(~SlotSet(SlotId{0}));
  simulation.RunFor(10s);
  EXPECT_EQ(TakeFailureCode(), ErrorCode::kCorruption);
}

TEST_F(KeyIndexTest, DamagedIndexFailsImportAndRestart) {
  PutRange(0, 100);
  TakeCheckpoint();
  const SectionList& sections = snapshot.files[0].file->sections();
  const Section section = std::vector(sections.begin(), sections.end()).back();
  DamageFirstFile(section.offset + section.tag + 20);
  EXPECT_EQ(GetErrorCode(RunTask(index->PrepareImport({1}, snapshot))), ErrorCode::kCorruption);
  EXPECT_FALSE(index->IsImportPrepared({1}));
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST_F(KeyIndexTest, SeedingCopyLoadsALaterGroupInLargerRanges) {
  slot_count = 64;
  verifies_checkpoints = false;
  const SlotSet group(SlotId{0}, SlotId{7});
  // Their indexes take 48 MiB, and a range has at least 1 MiB.
  for (uint64_t number = 1; number <= 2 * kMiB; ++number) {
    Put(number, 1, {.expiry = 1'000'000});
    if (number % (64 * kKiB) != 0) continue;
    TakeCheckpoint();
    applied.keys.clear();
  }
  const KeyIndexSnapshot files = ExportSlots(group);
  context->flush_buffer_bytes = 0;  // No index stays in memory after its verification.
  const auto count_reads = [&](bool is_seeding) {
    context->is_seeding = is_seeding;
    const uint64_t earlier_count = disk.counters().read_count;
    Unwrap(RunTask(index->PrepareImport({1}, files)));
    index->DiscardImport({1});
    return disk.counters().read_count - earlier_count;
  };
  EXPECT_LT(count_reads(true), count_reads(false) / 10 * 9);
}

TEST_F(KeyIndexTest, SectionWithoutAnIndexFailsTheRestart) {
  TakeCheckpoint();
  const auto writer = Unwrap(RunTask(
      SectionFileWriter::Create(context->files, FileKind::kValueSegment, WorkClass::kFlush)));
  writer->BeginSection(SlotId{7});
  writer->Append("record");
  writer->EndSection(writer->section_size());
  snapshot.files.push_back({.file = Unwrap(RunTask(writer->Finish()))});
  EXPECT_EQ(GetErrorCode(RunTask(KeyIndex::Open(*context, *log, snapshot, manifest.cut_address))),
            ErrorCode::kCorruption);
}

TEST_F(KeyIndexTest, UnknownFormatVersionIsRejected) {
  Put(0, 1);
  TakeCheckpoint();
  manifest.metadata = Encode(2);
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace pinkv

#include <algorithm>
#include "unit/storage/log/storage_fixture.h"

namespace pinkv {
namespace {

// Keeps the expected bytes and batch boundaries beside the log.
struct LogModel : StorageFixture {
  explicit LogModel(uint64_t seed = 1) : StorageFixture(seed) { Unwrap(Open()); }

  Status Open() {
    RETURN_IF_ERROR(OpenLog(boundaries[cut_index]));
    log->SetCacheCapacity(0);
    files->StartCollecting();
    return {};
  }

  Status Restart(bool loses_power = false) {
    CloseLog(loses_power);
    return Open();
  }

  // The content depends only on the arguments, so identical batches recur after a truncation.
  void Append(size_t size, Epoch epoch = {1}) {
    const std::string records(size, static_cast<char>(size));
    LogOrigin end = boundaries.back();
    epoch = std::max(epoch, end.position.epoch);
    const size_t offset = bytes.size();
    AdvanceOrigin(end, AppendBatch(bytes, end.position, epoch, 0, false, records));
    boundaries.push_back(end);
    if (random.DrawBool(0.5)) {
      log->AppendRecords(epoch, 0, false, records);
    } else {
      Unwrap(log->AppendBatches(std::string_view(bytes).substr(offset)));
    }
  }

  // Each batch takes one write and one block. A 64 KiB segment holds 14.
  void AppendDurableBatches(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      Append(100);
      WaitUntilDurable();
    }
    simulation.RunFor(1s);
  }

  size_t FindBoundary(LogAddress address) const {
    const auto get_address = [](const LogOrigin& origin) { return origin.position.address; };
    return std::ranges::lower_bound(boundaries, address, {}, get_address) - boundaries.begin();
  }

  size_t DrawBoundary(LogAddress first, LogAddress last) {
    return FindBoundary(first) + random.DrawBelow(FindBoundary(last) - FindBoundary(first) + 1);
  }

  LogAddress GetCut() const { return boundaries[cut_index].position.address; }

  // Checks that the log is a prefix of the model, and shortens the model to it.
  void AdoptEnd() {
    ASSERT_LE(log->end().address.value, bytes.size());
    boundaries.resize(FindBoundary(log->end().address) + 1);
    bytes.resize(log->end().address.value);
    ASSERT_EQ(log->end(), boundaries.back().position);
    ASSERT_EQ(log->history(), boundaries.back().history);
  }

  void CheckContent() {
    ASSERT_LE(log->first_address(), GetCut());
    for (LogAddress address = log->first_address(); address.value < bytes.size();) {
      const size_t max_bytes = random.DrawBelow(100'000);
      const Buffer batches = Unwrap(RunTask(log->ReadBatches(address, max_bytes)));
      ASSERT_TRUE(batches.view() == std::string_view(bytes).substr(address.value, batches.size()));
      ASSERT_LE(batches.size(), std::max(max_bytes, PeekBatchSize(batches.view())));
      address = address + batches.size();
      ASSERT_EQ(boundaries[FindBoundary(address)].position.address, address);
    }
  }

  void CrashAndCheck(LogAddress durable_address) {
    Unwrap(Restart(random.DrawBool(0.7)));
    ASSERT_GE(log->end().address, durable_address);
    AdoptEnd();
    CheckContent();
  }

  void TruncateAtRandom() {
    const LogAddress address =
        boundaries[DrawBoundary(GetCut(), log->end().address)].position.address;
    const LogAddress durable_address = std::min(address, log->durable_address());
    if (random.DrawBool(0.7)) {
      Unwrap(RunTask(log->TruncateTail(address)));
      ASSERT_EQ(log->end().address, address);
      return AdoptEnd();
    }
    {
      const SpawnedTask<Status> truncation(machine, log->TruncateTail(address));
      simulation.RunFor(random.DrawDuration(0us, 1ms));
    }
    CrashAndCheck(durable_address);
  }

  std::string GetSegmentPath(size_t index) const {
    return files->List(FileKind::kLogSegment).at(index)->path();
  }

  std::string bytes;
  std::vector<LogOrigin> boundaries = {LogOrigin{}};
  size_t cut_index = 0;
};

TEST(RecordLogModelTest, RecoversADurablePrefixAfterAnyCrash) {
  uint64_t recycled_count = 0;
  for (uint64_t seed = 0; seed < 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LogModel model(seed);
    SeededRandom& random = model.random;
    for (uint64_t step = 0; step < 400 && !HasFailure(); ++step) {
      const uint64_t choice = random.DrawBelow(100);
      if (choice < 85) {
        const size_t random_size = random.DrawBelow(choice < 2 ? 300'000 : 6000);
        model.Append(seed % 3 == 0 ? 3000 : random_size, Epoch{1 + step / 100});
      } else if (choice < 90) {
        model.cut_index = model.DrawBoundary(model.GetCut(), model.log->durable_address());
        model.log->ReleaseBefore(model.GetCut());
      } else if (choice < 95) {
        model.TruncateAtRandom();
      } else if (choice < 98) {
        model.CrashAndCheck(model.log->durable_address());
      } else {
        model.CheckContent();
      }
      model.simulation.RunFor(random.DrawDuration(0us, random.DrawBool(0.9) ? 300us : 20ms));
    }
    recycled_count += model.simulation.probe_counts().count("collector.segment_recycled");
  }
  EXPECT_GT(recycled_count, 100U);
}

struct RecordLogTest : testing::Test, LogModel {
  void DamageBlock(size_t segment_index, uint64_t block_index) {
    disk.FlipBit(GetSegmentPath(segment_index), block_index * kBlockSize + 13);
  }
  void RemoveSegment(size_t index) {
    Unwrap(RunTask(disk.Remove(GetSegmentPath(index))));
    Unwrap(RunTask(files->SyncDirectory()));
  }
};

TEST_F(RecordLogTest, WritesOneTurnsBatchesOnce) {
  AppendDurableBatches(1);
  const DiskCounters before = disk.counters();
  for (int index = 0; index < 50; ++index) Append(200);
  WaitUntilDurable();
  EXPECT_EQ(disk.counters().write_count, before.write_count + 1);
  EXPECT_EQ(disk.counters().sync_count, before.sync_count);
}

TEST_F(RecordLogTest, IdleLogUsesLittleDisk) {
  segment_size_bytes = 64 * kMiB;
  Unwrap(Restart());
  AppendDurableBatches(3);
  EXPECT_LE(disk.GetUsedBytes(), 4 * kMiB);
}

TEST_F(RecordLogTest, NewLogIdYieldsAnEmptyLog) {
  AppendDurableBatches(20);
  CloseLog();
  Unwrap(OpenLog({}, kLogId + 1));
  EXPECT_EQ(log->end(), LogPosition{});
}

TEST_F(RecordLogTest, CreatedLogReplacesARunningOne) {
  AppendDurableBatches(20);
  const LogOrigin origin = boundaries[3];
  log = RecordLog::Create(*context, kLogId + 1, origin, log_changed);
  EXPECT_EQ(log->first_address(), origin.position.address);
  AdoptEnd();
  AppendDurableBatches(2);
  CloseLog(/*loses_power=*/true);
  Unwrap(OpenLog(origin, kLogId + 1));
  EXPECT_EQ(log->end(), boundaries[5].position);
}

TEST_F(RecordLogTest, ReleasesWholeSegments) {
  AppendDurableBatches(40);
  const LogAddress address = boundaries[30].position.address;
  EXPECT_EQ(log->CountBytesBefore(address), 2 * segment_size_bytes);
  log->ReleaseBefore(address);
  EXPECT_EQ(log->first_address(), boundaries[28].position.address);
  EXPECT_EQ(GetErrorCode(RunTask(log->ReadBatches({}, kKiB))), ErrorCode::kNotFound);
}

TEST_F(RecordLogTest, NewSegmentDoesNotChangeWhatAnAddressReleases) {
  for (int batch_count = 1; batch_count <= 30; ++batch_count) {
    const LogAddress address = log->end().address;
    const uint64_t releasable_bytes = log->CountBytesBefore(address);
    AppendDurableBatches(1);
    EXPECT_EQ(log->CountBytesBefore(address), releasable_bytes) << batch_count;
  }
}

TEST_F(RecordLogTest, ResumesAfterSpaceIsFreed) {
  AppendDurableBatches(1);
  disk.options().capacity_bytes = disk.GetUsedBytes();
  Append(300'000);
  simulation.RunFor(5s);
  EXPECT_TRUE(log->is_out_of_space());
  EXPECT_EQ(log->durable_address(), boundaries[1].position.address);
  disk.options().capacity_bytes = kGiB;
  WaitUntilDurable();
  EXPECT_FALSE(log->is_out_of_space());
  CrashAndCheck(log->end().address);
}

TEST_F(RecordLogTest, StopsAfterAWriteError) {
  AppendDurableBatches(1);
  disk.options().write_error_probability = 1;
  Append(100);
  simulation.RunFor(1s);
  disk.options().write_error_probability = 0;
  Append(100);
  simulation.RunFor(1s);
  EXPECT_EQ(log->durable_address(), boundaries[1].position.address);
  EXPECT_EQ(std::exchange(failure, std::nullopt).value_or(Error{}).code, ErrorCode::kIo);
}

TEST_F(RecordLogTest, DamageInTheLastWriteIsATornTail) {
  AppendDurableBatches(5);
  Append(10'000);
  WaitUntilDurable();
  DamageBlock(0, 6);
  Unwrap(Restart());
  EXPECT_EQ(log->end(), boundaries[5].position);
}

TEST_F(RecordLogTest, DamageBeforeTheLastWriteIsCorruption) {
  AppendDurableBatches(5);
  DamageBlock(0, 4);
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST_F(RecordLogTest, DamageAtTheEndOfAnOlderSegmentIsCorruption) {
  AppendDurableBatches(15);
  DamageBlock(0, 14);
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST_F(RecordLogTest, OneWrongByteOfAHeaderIsCorrected) {
  AppendDurableBatches(2);
  for (uint64_t offset = 0; offset < 20; ++offset) {
    const auto flip_bits = [&] {
      for (const int bit_index : {0, 5}) disk.FlipBit(GetSegmentPath(0), offset, bit_index);
    };
    flip_bits();
    Unwrap(Restart());
    EXPECT_EQ(log->end(), boundaries.back().position);
    flip_bits();
  }
}

TEST_F(RecordLogTest, DamagedHeaderIsCorruption) {
  AppendDurableBatches(2);
  DamageBlock(0, 0);
  disk.FlipBit(GetSegmentPath(0), 1);
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST_F(RecordLogTest, MissingMiddleSegmentIsCorruption) {
  AppendDurableBatches(40);
  RemoveSegment(1);
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST_F(RecordLogTest, MissingNewestSegmentIsCorruption) {
  AppendDurableBatches(40);
  RemoveSegment(2);
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST_F(RecordLogTest, TruncatedFileIsCorruption) {
  AppendDurableBatches(10);
  Unwrap(RunTask(files->List(FileKind::kLogSegment)[0]->file().Truncate(5 * kBlockSize)));
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST_F(RecordLogTest, LogThatEndsBeforeTheCutIsCorruption) {
  AppendDurableBatches(5);
  cut_index = 5;
  DamageBlock(0, 5);
  disk.FlipBit(GetSegmentPath(0), 5 * kBlockSize + 8);  // The size field.
  EXPECT_EQ(GetErrorCode(Restart()), ErrorCode::kCorruption);
}

TEST(RecordLogRecoveryTest, SkipsADamagedLastBlockOnlyIfItEndsAtTheCut) {
  for (const size_t cut_index : {1, 2}) {
    // The checksum, the size field and the payload.
    for (const uint64_t offset : {1, 8, 13}) {
      LogModel model;
      model.Append(100);
      model.Append(100);
      model.WaitUntilDurable();
      model.cut_index = cut_index;
      model.machine.disk().FlipBit(model.GetSegmentPath(0), kBlockSize + offset);
      ASSERT_EQ(model.Restart().has_value(), cut_index == 2) << offset;
      if (cut_index == 1) continue;
      model.AppendDurableBatches(2);
      Unwrap(model.Restart());
      EXPECT_EQ(model.log->end(), model.boundaries.back().position);
    }
  }
}

TEST_F(RecordLogTest, GapBeforeTheCutLeavesTheContiguousSuffix) {
  AppendDurableBatches(50);
  cut_index = 45;
  RemoveSegment(1);
  CrashAndCheck(log->end().address);
  EXPECT_EQ(log->first_address(), boundaries[28].position.address);
}

TEST_F(RecordLogTest, ReadDetectsLaterDamage) {
  AppendDurableBatches(5);
  Unwrap(Restart());
  DamageBlock(0, 1);
  EXPECT_EQ(GetErrorCode(RunTask(log->ReadBatches({}, kKiB))), ErrorCode::kCorruption);
  EXPECT_EQ(GetErrorCode(RunTask(log->ReadBytes({60}, 10))), ErrorCode::kCorruption);
}

TEST(RecordLogRecoveryTest, SkipsExactlyTheDamagedBlocksBeforeTheCut) {
  constexpr size_t kBatchCount = 6;
  for (size_t cut_index = 0; cut_index <= kBatchCount; ++cut_index) {
    // Damage in the last block is a torn tail.
    for (size_t block = 1; block < kBatchCount; ++block) {
      LogModel model;
      model.AppendDurableBatches(kBatchCount);
      model.cut_index = cut_index;
      model.machine.disk().FlipBit(model.GetSegmentPath(0), block * kBlockSize + 100);
      const Status status = model.Restart();
      ASSERT_EQ(status.has_value(), block <= cut_index) << cut_index << " " << block;
      if (status) EXPECT_EQ(model.log->end(), model.boundaries.back().position);
    }
  }
}

TEST(RecordLogRecoveryTest, SkipsADamagedBlockInsideAWrite) {
  LogModel model;
  model.Append(10'000);
  model.Append(10'000);
  model.WaitUntilDurable();
  model.cut_index = 1;
  model.machine.disk().FlipBit(model.GetSegmentPath(0), kBlockSize + 8);
  Unwrap(model.Restart());
  EXPECT_EQ(model.log->end(), model.boundaries.back().position);
  EXPECT_TRUE(model.RunTask(model.log->ReadBatches(model.GetCut(), 0)));
  EXPECT_EQ(GetErrorCode(model.RunTask(model.log->ReadBatches({}, 0))), ErrorCode::kCorruption);
}

TEST(RecordLogPacingTest, PeriodicStallsDelaySmallWritesOnly) {
  LogModel model;
  model.segment_size_bytes = 16 * kMiB;
  Unwrap(model.Restart());
  const auto count_serial_writes = [&](Duration duration) {
    int write_count = 0;
    for (const auto end = model.machine.Now() + duration; model.machine.Now() < end;
         ++write_count) {
      model.Append(100);
      model.WaitUntilDurable();
    }
    return write_count;
  };
  for (Duration delay = 100ms; delay < 1s; delay += 100ms) {
    model.simulation.clock().ScheduleAfter(delay, [&] { model.disk.Stall(80ms); });
  }
  count_serial_writes(1s);
  const double limit = model.scheduler.GetLogWriteLimit().value_or(0);
  ASSERT_GT(limit, 0);
  EXPECT_NEAR(count_serial_writes(1s), limit, limit / 20);

  while (model.scheduler.ReserveLogWrite(model.machine) < 1s) {
  }
  model.Append(kBackgroundStepBytes);
  model.simulation.RunFor(100ms);
  EXPECT_EQ(model.log->durable_address(), model.log->end().address);
}

TEST(RecordLogRecoveryTest, FailedWriteThatIsRecoveredAfterAFailedSyncIsDurable) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    LogModel model(seed);
    DiskOptions& disk = model.machine.disk().options();
    model.AppendDurableBatches(2);
    disk.write_error_probability = 1;
    model.Append(100);
    model.simulation.RunFor(10ms);
    ASSERT_TRUE(std::exchange(model.failure, std::nullopt));
    disk.write_error_probability = 0.5;
    disk.sync_error_probability = 1;
    ASSERT_FALSE(model.RunTask(RecoverLog(*model.files, LogModel::kLogId, model.boundaries[0])));
    disk.write_error_probability = disk.sync_error_probability = 0;
    Unwrap(model.Restart());
    const LogAddress durable_address = model.log->durable_address();
    Unwrap(model.Restart(/*loses_power=*/true));
    ASSERT_EQ(model.log->durable_address(), durable_address) << seed;
  }
}

TEST(RecordLogRecoveryTest, WrongReadWhileASegmentIsReplacedDoesNotDamageIt) {
  for (uint64_t read_index = 0; read_index < 8; ++read_index) {
    LogModel model(read_index);
    model.AppendDurableBatches(2);
    const LogAddress durable_address = model.log->durable_address();
    SimulatedDisk& disk = model.machine.disk();
    disk.options().sync_error_probability = 1;
    disk.options().corrupt_read_index = disk.counters().read_count + read_index;
    ASSERT_FALSE(model.RunTask(RecoverLog(*model.files, LogModel::kLogId, model.boundaries[0])));
    disk.options() = {};
    Unwrap(model.Restart());
    ASSERT_EQ(model.log->durable_address(), durable_address) << read_index;
  }
}

TEST(RecordLogRecoveryTest, UnfinishedReplacementIsRepeatedBeforeTheLogOpens) {
  LogModel model(1);
  model.AppendDurableBatches(2);
  DiskOptions& disk = model.machine.disk().options();
  disk.write_error_probability = disk.sync_error_probability = 1;
  ASSERT_FALSE(model.RunTask(RecoverLog(*model.files, LogModel::kLogId, model.boundaries[0])));
  disk = {};
  EXPECT_EQ(GetErrorCode(model.Restart()), ErrorCode::kIo);
  Unwrap(model.Restart());
}

TEST(RecordLogRecoveryTest, PowerLossAfterAFailedSyncKeepsTheLastDurableWrite) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    LogModel model(seed);
    model.AppendDurableBatches(2);
    const LogAddress durable_address = model.log->durable_address();
    DiskOptions& disk = model.machine.disk().options();
    disk.write_error_probability = seed % 2 == 0 ? 1 : 0.5;
    disk.sync_error_probability = 1;
    {
      const SpawnedTask recovery(model.machine,
                                 RecoverLog(*model.files, LogModel::kLogId, model.boundaries[0]));
      model.simulation.RunFor(seed * 5ms);
    }
    disk.write_error_probability = disk.sync_error_probability = 0;
    // The first recovery fails if it has to finish the replacement.
    if (const Status status = model.Restart(/*loses_power=*/true); !status) {
      ASSERT_EQ(status.error().code, ErrorCode::kIo) << seed;
      Unwrap(model.Restart());
    }
    ASSERT_EQ(model.log->durable_address(), durable_address) << seed;
    EXPECT_FALSE(model.machine.disk().Exists(model.files->directory() + "/log.tmp"));
  }
}

}  // namespace
}  // namespace pinkv

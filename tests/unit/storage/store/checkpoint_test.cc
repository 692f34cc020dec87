// Checkpoint scheduling, recovery, damage and a full disk.
#include <gtest/gtest.h>

#include "unit/storage/store/store_test_support.h"

namespace pinkv {
namespace {

class CheckpointTest : public testing::Test, public StoreFixture {
 protected:
  using StoreFixture::Run;

  uint64_t GetCheckpointCount() { return store().GetStatistics().checkpoint_count; }
  LogAddress GetCut() { return store().leases().current_checkpoint().cut_address; }
  std::string GetManifestPath() { return options().directory + "/manifest"; }

  std::string FindCheckpointFile(FileKind kind) {
    for (const FileSetEntry& entry : store().leases().current_checkpoint().files) {
      if (entry.file->data_file()->kind() == kind) return entry.file->data_file()->path();
    }
    ADD_FAILURE() << "the checkpoint has no file of kind " << static_cast<int>(kind);
    return {};
  }

  // Increments a counter and a score, and adds a key, once in each round.
  Task<Status> RunRounds(int first_round, int end_round) {
    for (int round = first_round; round < end_round; ++round) {
      CO_RETURN_IF_ERROR(co_await IncrementCounter(store(), "counter"));
      CO_RETURN_IF_ERROR(co_await IncrementScore(store(), "board", std::to_string(round % 10)));
      CO_RETURN_IF_ERROR(co_await SetString(store(), fmt::format("{{tag}}{}", round), "value"));
      if (round % 10 == 9) CO_RETURN_IF_ERROR(co_await WaitUntilApplied(store().GetPendingEnd()));
    }
    co_return Status{};
  }

  void ExpectRounds(int round_count) {
    EXPECT_EQ(GetString(*this, "counter"), std::to_string(round_count));
    std::map<std::string, double> expected_scores;
    for (int round = 0; round < round_count; ++round) ++expected_scores[std::to_string(round % 10)];
    EXPECT_EQ(RunOrDie(ReadKey(store(), "board"))->scores, expected_scores);
    EXPECT_EQ(store().CountKeys(ComputeSlot("tag")), round_count);
  }
};

TEST_F(CheckpointTest, IntervalIsSkippedWhenNothingChanged) {
  WriteKeys(*this, "key", 3, "value");
  simulation().RunFor(100s);
  EXPECT_EQ(GetCheckpointCount(), 0);
  simulation().RunFor(30s);
  EXPECT_EQ(GetCut(), store().applied().address);
  simulation().RunFor(10min);
  const uint64_t write_count = machine().disk().counters().write_count;
  simulation().RunFor(10min);
  EXPECT_EQ(machine().disk().counters().write_count, write_count);
}

TEST(CheckpointTriggerTest, TinyRecordsTriggerACheckpointBeforeTheirBytesDo) {
  constexpr int kRecordsPerBatch = 1 << 16;
  StoreOptions options = MakeTestStoreOptions();
  options.segment_size_bytes = 16 * kMiB;
  Simulation simulation(1);
  SimulatedStore copy(simulation, "copy", options);
  Store& store = copy.store();
  copy.RunOrDie(store.Initialize(SlotSet(SlotId{1})));
  copy.BecomeSolePrimary();
  std::string records;
  for (int count = 0; count < kRecordsPerBatch; ++count)
    AppendRecord(records, PutRecord{.key = "k"});
  for (int batch = 0; batch < 16; ++batch) {
    ASSERT_EQ(store.GetStatistics().checkpoint_count, 0);
    copy.RunOrDie(copy.WaitUntilApplied(Unwrap(store.AppendImportedRecords(records, 0))));
    simulation.RunFor(2s);
  }
  EXPECT_EQ(store.GetStatistics().checkpoint_count, 1);
}

TEST_F(CheckpointTest, TotalsAreExactWhenCheckpointsRunDuringIncrements) {
  RunOrDie(RunRounds(0, 6000));
  EXPECT_GE(GetCheckpointCount(), 3);
  Restart();
  ExpectRounds(6000);
}

TEST_F(CheckpointTest, UntouchedRangeIndexKeepsItsFiles) {
  RunOrDie(RunRounds(0, 100));
  TakeCheckpoint();
  Restart();
  for (int count = 0; count < 2; ++count) {
    WriteKeys(*this, "{other}", 1, "value");
    TakeCheckpoint();
    simulation().RunFor(5s);
  }
  Restart();
  ExpectRounds(100);
}

TEST_F(CheckpointTest, InterruptedCheckpointHasNoEffect) {
  machine().disk().options().max_latency = 1ms;
  for (int attempt = 0; attempt < 80; ++attempt) {
    RunOrDie(RunRounds(10 * attempt, 10 * attempt + 10));
    {
      const SpawnedTask checkpoint(machine(), store().WaitForCheckpoint(store().applied().address));
      simulation().RunFor(attempt * 150us);
    }
    // Without a power loss, the abandoned checkpoint's pending operations complete later.
    attempt % 2 == 0 ? LosePower() : Close();
    RunOrDie(Open());
    BecomeSolePrimary();
    ExpectRounds(10 * attempt + 10);
  }
}

TEST_F(CheckpointTest, DiskUseFollowsLiveData) {
  constexpr int kKeyCount = 8000;
  const std::string value(kKiB, 'v');
  WriteKeys(*this, "{0}", kKeyCount, value);
  for (int pass = 0; pass < 10; ++pass) WriteKeys(*this, "{0}", kKeyCount / (1 + pass % 3), value);
  EXPECT_LT(machine().disk().GetUsedBytes(), 2 * kKeyCount * value.size());
  RunOrDie(store().DeleteAllKeys());
  simulation().RunFor(10s);
  EXPECT_LT(machine().disk().GetUsedBytes(), kMiB);
}

TEST_F(CheckpointTest, DamagedOrMissingFileIsCorruption) {
  RunOrDie(RunRounds(0, 10));
  TakeCheckpoint();
  const std::vector<std::string> paths = {GetManifestPath(),
                                          FindCheckpointFile(FileKind::kValueSegment),
                                          FindCheckpointFile(FileKind::kRangeRun)};
  LosePower();
  SimulatedDisk& disk = machine().disk();
  const DiskSnapshot intact = disk.TakeSnapshot();
  const std::map<std::string, std::function<void(const std::string&)>> damages = {
      {"removed", [&](const std::string& path) { RunOrDie(disk.Remove(path)); }},
      {"flipped bits",
       [&](const std::string& path) {
         disk.FlipBit(path, disk.GetUsedBytes(path) - 1);
         // Its checksum would identify the duplicate.
         if (path == GetManifestPath()) disk.FlipBit(path, 8);
       }},
      {"short write", [&](const std::string& path) {
         RunOrDie(RunOrDie(disk.OpenFile(path, OpenMode::kExisting))->Truncate(0));
       }}};
  for (const std::string& path : paths) {
    for (const auto& [description, damage] : damages) {
      damage(path);
      EXPECT_EQ(GetErrorCode(Run(Open())), ErrorCode::kCorruption) << path << ": " << description;
      LosePower();
      disk.RestoreSnapshot(intact);
    }
  }
  Restart();
  ExpectRounds(10);
}

TEST_F(CheckpointTest, OtherHashSeedIsRejected) {
  LosePower();
  options().hash_seed = "another seed";
  EXPECT_EQ(GetErrorCode(Run(Open())), ErrorCode::kInvalidArgument);
}

TEST_F(CheckpointTest, CorruptValueStopsTheStore) {
  const std::string value(1000, 'v');
  WriteKeys(*this, "key", 1, value);
  TakeCheckpoint();
  Restart();
  const std::string path = FindCheckpointFile(FileKind::kValueSegment);
  machine().disk().FlipBit(path, machine().disk().ReadFile(path)->find(value));
  EXPECT_EQ(GetErrorCode(Run(ReadKey(store(), "key0"))), ErrorCode::kCorruption);
  EXPECT_TRUE(store().failure());
  EXPECT_EQ(GetErrorCode(Run(ReadKey(store(), "other"))), ErrorCode::kUnavailable);
}

TEST_F(CheckpointTest, FailedManifestSyncStopsWritesAndDeletions) {
  RunOrDie(RunRounds(0, 300));
  SimulatedDisk& disk = machine().disk();
  simulation().SetProbeObserver([&](SimulatedMachine& /*machine*/, std::string_view name) {
    if (name == "store.writing_manifest") disk.options().sync_error_probability = 1;
  });
  {
    KeyTransaction suspended(store(), "key");
    ASSERT_TRUE(suspended->TryBegin());
    EXPECT_EQ(GetErrorCode(Run(store().WaitForCheckpoint(store().applied().address))),
              ErrorCode::kIo);
    EXPECT_EQ(GetErrorCode(suspended->Commit()), ErrorCode::kUnavailable);
  }
  simulation().SetProbeObserver({});
  disk.options().sync_error_probability = 0;
  EXPECT_FALSE(store().is_writing());
  simulation().RunFor(10ms);
  const auto files = disk.ListFiles();
  simulation().RunFor(10s);
  for (const auto& [path, size] : files) EXPECT_TRUE(disk.Exists(path)) << path;
  Restart();
  ExpectRounds(300);
}

TEST_F(CheckpointTest, NearlyFullDiskRefusesNewDataButNotDeletions) {
  machine().disk().options().capacity_bytes = 4 * kMiB;
  const std::string value(8 * kKiB, 'v');
  int key_count = 0;
  Result<TransactionOutcome> outcome;
  while ((outcome = Run(SetString(store(), std::to_string(key_count), value)))) {
    RunOrDie(WaitUntilApplied(outcome->required_address));
    ++key_count;
  }
  EXPECT_EQ(outcome.error().code, ErrorCode::kNoSpace);
  EXPECT_GT(key_count, 100);
  for (int index = 0; index < key_count; ++index) {
    ASSERT_EQ(GetString(*this, std::to_string(index)), value);
  }
  for (int index = 0; index < key_count; ++index)
    RunOrDie(DeleteKey(store(), std::to_string(index)));
  simulation().RunFor(10s);
  WriteKeys(*this, "new", key_count / 2, value);
  EXPECT_FALSE(store().failure());
}

TEST_F(CheckpointTest, RecoversFromNoSpaceAtSegmentRollover) {
  SimulatedDisk& disk = machine().disk();
  disk.options().capacity_bytes = disk.GetUsedBytes();
  const std::string value(500 * kKiB, 'v');
  const LogAddress address = RunOrDie(SetString(store(), "large", value)).required_address;
  simulation().RunFor(1s);
  EXPECT_LT(store().applied().address, address);
  EXPECT_FALSE(store().IsOverloaded());
  EXPECT_EQ(GetErrorCode(Run(SetString(store(), "refused", "1"))), ErrorCode::kNoSpace);

  disk.options().capacity_bytes = kGiB;
  simulation().RunFor(2s);
  WriteKeys(*this, "accepted", 1, "1");
  Restart();
  EXPECT_EQ(GetString(*this, "large"), value);
  EXPECT_EQ(store().GetStatistics().key_count, 2);
}

TEST_F(CheckpointTest, CheckpointIsRetriedAfterNoSpace) {
  SimulatedDisk& disk = machine().disk();
  for (int attempt = 0; attempt < 4; ++attempt) {
    RunOrDie(RunRounds(10 * attempt, 10 * attempt + 10));
    simulation().RunFor(2s);
    disk.options().capacity_bytes = disk.GetUsedBytes() + attempt * kBlockSize;
    SpawnedTask checkpoint(machine(), store().WaitForCheckpoint(store().applied().address));
    simulation().RunFor(1s);
    EXPECT_TRUE(attempt > 0 || !checkpoint.is_finished());
    disk.options().capacity_bytes = kGiB;
    simulation().RunFor(2s);
    ASSERT_TRUE(checkpoint.is_finished() && checkpoint.TakeResult());
  }
  Restart();
  ExpectRounds(40);
}

TEST_F(CheckpointTest, ExhaustedIndexMemoryRefusesNewDataButNotDeletions) {
  WriteKeys(*this, "key", 1, "value");
  store().SetIndexMemoryExhausted(true);
  EXPECT_EQ(GetErrorCode(Run(SetString(store(), "new", "1"))), ErrorCode::kLimitExceeded);
  EXPECT_TRUE(RunOrDie(DeleteKey(store(), "key0")).has_writes);
}

}  // namespace
}  // namespace pinkv

#include <gtest/gtest.h>

#include "storage/range/key_encoding.h"
#include "storage/range/run_loader.h"
#include "unit/storage/range/range_harness.h"

namespace pinkv {
namespace {

constexpr CollectionKey kCollection{SlotId{1}, CollectionId{7}};

// A load only reports damage.
class DisconnectedRepairSource : public RepairSource {
 public:
  using RepairSource::RepairSource;

  Task<Result<std::string>> FetchRecord(SlotId /*slot*/, KeyDigest /*digest*/) override {
    co_return MakeFetchError();
  }
  Task<Result<MemberPage>> FetchMembers(MemberInterval /*interval*/) override {
    co_return MakeFetchError();
  }
  Task<Result<Buffer>> FetchBatches(LogAddress /*address*/, uint64_t /*max_bytes*/) override {
    co_return MakeFetchError();
  }
  Task<Status> CheckLossesAreConfirmed(SlotSet /*slots*/) override { co_return MakeFetchError(); }

 protected:
  bool CanMarkLoss() const override { return false; }

 private:
  static std::unexpected<Error> MakeFetchError() {
    return MakeError(ErrorCode::kUnavailable, "the shard has no other copy");
  }
};

// Answers with the members of another copy.
class IntactRepairSource : public DisconnectedRepairSource {
 public:
  IntactRepairSource(Runtime& runtime, std::vector<std::string> members)
      : DisconnectedRepairSource(runtime), members_(std::move(members)) {}

  Task<Result<MemberCandidates>> FetchCandidates(MemberInterval interval) override {
    MemberCandidates page{.interval = std::move(interval)};
    for (double score = 0; const std::string& member : members_) {
      if (page.interval.space_id == KeySpaceId::kByScore) {
        page.AddVersion(std::string(range::ScoreKey(score, member).view()), "");
      } else {
        page.AddVersion(std::string(range::FieldKey(member).view()),
                        std::string(range::ViewScoreBytes(score)));
      }
      ++score;
    }
    co_return page;
  }

 private:
  std::vector<std::string> members_;  // The score of each is its index.
};

std::vector<std::string> MakeMembers(std::string_view prefix) {
  std::vector<std::string> members(50);
  for (int index = 0; std::string& member : members)
    member = fmt::format("{}{:02}", prefix, index++);
  return members;
}

// From `offset` to the end of its data, `file` gets the content of `older_file`.
void LoseWrite(RangeHarness& harness, const SectionFile& file, RangeHarness& older,
               const SectionFile& older_file, uint64_t offset) {
  ASSERT_EQ(file.sections().data_end(), older_file.sections().data_end());
  SimulatedDisk& disk = harness.machine.disk();
  const std::string& path = file.data_file()->path();
  const std::string content = disk.ReadFile(path).value();
  const std::string older_content =
      older.machine.disk().ReadFile(older_file.data_file()->path()).value();
  for (; offset < file.sections().data_end(); ++offset) {
    for (int bit = 0; bit < 8; ++bit) {
      if ((content[offset] ^ older_content[offset]) >> bit & 1) disk.FlipBit(path, offset, bit);
    }
  }
}

FileSet WriteRun(RangeHarness& harness, std::string_view prefix) {
  harness.live_collections.insert(kCollection);
  for (int score = 0; const std::string& member : MakeMembers(prefix)) {
    harness.ApplyScore(kCollection, member, std::nullopt, score++);
  }
  return harness.TakeCheckpoint();
}

// Both runs have the same layout, so only the filter of the outdated index is wrong.
TEST(OutdatedIndexTest, DamagedBlockDoesNotMakeItAcceptable) {
  Simulation simulation(1);
  RangeHarness older(simulation, "older", kMiB);
  RangeHarness current(simulation, "current", kMiB);
  const FileSet older_files = WriteRun(older, "old");
  const FileSet files = WriteRun(current, "new");
  const SectionFile& file = *files.at(0).file;
  LoseWrite(current, file, older, *older_files.at(0).file, file.sections().begin()->tag);
  current.machine.disk().FlipBit(file.data_file()->path(), 10, 0);

  const auto runs = current.Run(range::LoadRuns(current.machine, files));
  ASSERT_FALSE(runs);
  EXPECT_EQ(runs.error().code, ErrorCode::kCorruption);
}

TEST(OutdatedIndexTest, AnotherCopyProvesOnlyACurrentIndexWithoutATag) {
  Simulation simulation(1);
  RangeHarness older(simulation, "older", kMiB);
  RangeHarness current(simulation, "current", kMiB);
  // The last block then crosses the start of the index's 4 KiB.
  const std::string old_prefix(50, 'o');
  const std::string new_prefix(50, 'n');
  const FileSet older_files = WriteRun(older, old_prefix);
  FileSet files = WriteRun(current, new_prefix);
  files.at(0).tag = 0;  // As in a checkpoint of version 0.3.
  const SectionFile& file = *files[0].file;
  const uint64_t index_offset = file.sections().begin()->tag;
  const auto flip_bits = [&](uint64_t offset) {
    for (const uint64_t distance : {0, 1}) {
      current.machine.disk().FlipBit(file.data_file()->path(), offset + distance);
    }
  };
  const auto is_loaded = [&](std::string_view prefix) {
    IntactRepairSource repair(current.machine, MakeMembers(prefix));
    return current.Run(range::LoadRuns(current.machine, files, &repair)).has_value();
  };
  for (const uint64_t offset : {uint64_t{10}, index_offset - 1000}) {
    flip_bits(offset);
    EXPECT_TRUE(is_loaded(new_prefix)) << offset;
    flip_bits(offset);
  }
  LoseWrite(current, file, older, *older_files.at(0).file, kBlockSize);
  EXPECT_FALSE(is_loaded(new_prefix));
  EXPECT_FALSE(is_loaded(old_prefix));
}

// The lost write took only the index, and the blocks beside it are intact.
TEST(OutdatedIndexTest, DistantDamageDoesNotMakeItAcceptableWithoutATag) {
  Simulation simulation(1);
  RangeHarness older(simulation, "older", kMiB);
  RangeHarness current(simulation, "current", kMiB);
  const FileSet older_files = WriteRun(older, std::string(200, 'o'));
  FileSet files = WriteRun(current, std::string(200, 'n'));
  files.at(0).tag = 0;  // As in a checkpoint of version 0.3.
  const SectionFile& file = *files[0].file;
  LoseWrite(current, file, older, *older_files.at(0).file, file.sections().begin()->tag);
  current.machine.disk().FlipBit(file.data_file()->path(), 10, 0);

  DisconnectedRepairSource repair(current.machine);
  const auto runs = current.Run(range::LoadRuns(current.machine, files, &repair));
  ASSERT_FALSE(runs);
  EXPECT_EQ(runs.error().code, ErrorCode::kCorruption);
}

// The blocks just before the index are outdated too, so they match it.
TEST(OutdatedIndexTest, LongLostWriteIsRejectedWithoutATag) {
  Simulation simulation(1);
  RangeHarness older(simulation, "older", kMiB);
  RangeHarness current(simulation, "current", kMiB);
  const auto write_run = [](RangeHarness& harness, CollectionKey collection) {
    harness.live_collections.insert(collection);
    for (int index = 0; index < 1000; ++index) {
      harness.ApplyScore(collection, std::to_string(index), std::nullopt, index);
    }
    return harness.TakeCheckpoint();
  };
  const FileSet older_files = write_run(older, kCollection);
  FileSet files = write_run(current, {kCollection.slot, CollectionId{8}});
  ASSERT_EQ(files.size(), 1);
  files[0].tag = 0;  // As in a checkpoint of version 0.3.
  LoseWrite(current, *files[0].file, older, *older_files.at(0).file, 3 * kBlockSize);

  DisconnectedRepairSource repair(current.machine);
  const auto runs = current.Run(range::LoadRuns(current.machine, files, &repair));
  ASSERT_FALSE(runs);
  EXPECT_EQ(runs.error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace pinkv

// A key index that has far more files than compaction leaves, as those of release 0.2.0 can.
#include "unit/storage/keys/index_fixture.h"

namespace pinkv {
namespace {

struct ManyFilesTest : testing::Test, IndexFixture {
  // Adds a file with one key to the published checkpoint.
  Task<Status> AppendFile(uint64_t number) {
    const auto [slot, digest] = GetKeyId(number);
    const std::string key = std::to_string(number);
    std::string record;
    AppendRecord(record, PutRecord{.slot = slot, .key = key, .value = key});
    std::string stored_record(kRecordChecksumBytes + record.size(), '\0');
    EncodeStoredRecord(record, stored_record.data());
    CO_ASSIGN_OR_RETURN(auto file, co_await SectionFileWriter::Create(
                                       *files, FileKind::kValueSegment, WorkClass::kFlush));
    ValueSegmentWriter writer(std::move(file));
    writer.Add(slot, {.digest = digest, .record_size = static_cast<uint32_t>(record.size())},
               stored_record);
    CO_ASSIGN_OR_RETURN(snapshot.files.emplace_back().file, co_await writer.Finish());
    published.keys[{slot, digest}] = {.key = key, .value = key};
    co_return {};
  }
};

TEST_F(ManyFilesTest, OpensWithFewDescriptorsAndShrinks) {
  constexpr uint64_t kFileCount = 70'000;
  constexpr size_t kDescriptorLimit = 100;
  DescriptorBudget& budget = *disk.descriptor_budget();
  budget.limit = kDescriptorLimit;
  disk.options().capacity_bytes = UINT64_MAX;
  slot_count = 68;
  TakeCheckpoint();
  for (uint64_t number = 0; number < kFileCount; ++number) Unwrap(RunTask(AppendFile(number)));
  Unwrap(RunTask(files->SyncDirectory()));
  manifest = DescribeCheckpoint({manifest.cut_address, snapshot.metadata, snapshot.files});
  Unwrap(Restart());
  EXPECT_LE(budget.open_count, kDescriptorLimit);

  // This checkpoint copies its file list while compaction replaces the files.
  simulation.RunFor(1s);
  Put(0, 10);
  TakeCheckpoint();
  EXPECT_GT(snapshot.files.size(), kFileCount / 2);
  simulation.RunFor(1h);
  TakeCheckpoint();
  EXPECT_LE(snapshot.files.size(), 150U);
  EXPECT_LE(budget.open_count, kDescriptorLimit);
  CheckAllKeys();
}

}  // namespace
}  // namespace pinkv

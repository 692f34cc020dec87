#include "runtime/async/combinators.h"
#include "unit/storage/retention/file_registry_fixture.h"

namespace pinkv {
namespace {

constexpr size_t kDescriptorLimit = 8;

class DescriptorCacheTest : public FileRegistryFixture {
 protected:
  DescriptorCacheTest() { budget_.limit = kDescriptorLimit; }

  FileRef WriteFile(size_t number, bool is_synced = true) {
    FileRef file = Unwrap(RunTask(files_->Create(FileKind::kRangeRun)));
    const Buffer content = Buffer::CopyPadded(fmt::format("{:08}", number));
    Unwrap(RunTask(file->file().Write(0, content, WriteMode::kUnsynced)));
    if (is_synced) Unwrap(RunTask(file->file().Sync()));
    return file;
  }

  DescriptorBudget& budget_ = *disk_.descriptor_budget();
};

TEST_F(DescriptorCacheTest, ReadsMoreFilesThanItMayKeepOpen) {
  constexpr size_t kFileCount = 200;
  for (size_t number = 0; number < kFileCount; ++number) WriteFile(number);
  EXPECT_EQ(budget_.open_count, kDescriptorLimit);
  OpenFiles();
  EXPECT_EQ(budget_.open_count, 0U);
  EXPECT_EQ(files_->GetDiskBytes(), kFileCount * kBlockSize);

  const std::vector<FileRef> files = files_->List(FileKind::kRangeRun);
  const auto read_file = [&](size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await files[index / 3]->file().Read(0, 8));
    EXPECT_EQ(bytes.view(), fmt::format("{:08}", index / 3));
    EXPECT_LE(budget_.open_count, kDescriptorLimit);
    co_return {};
  };
  Unwrap(RunTask(RunConcurrently(machine_, 3 * kFileCount, 100, read_file)));
}

TEST_F(DescriptorCacheTest, LogMayHaveMoreSegmentsThanTheProcessHasDescriptors) {
  constexpr size_t kProcessLimit = 64;
  constexpr size_t kSegmentCount = 3 * kProcessLimit;
  budget_.SetProcessLimit(kProcessLimit);
  std::vector<FileRef> segments;
  const auto write_segments = [&] {
    for (size_t index = 0; index < kSegmentCount; ++index) {
      segments.push_back(Unwrap(RunTask(files_->AcquireLogSegment(kBlockSize))));
      const Buffer content = Buffer::CopyPadded(fmt::format("{:08}", index));
      Unwrap(RunTask(segments.back()->file().Write(0, content, WriteMode::kDurable)));
    }
  };
  const auto check_and_release_segments = [&] {
    ASSERT_EQ(segments.size(), kSegmentCount);
    for (size_t index = 0; index < kSegmentCount; ++index) {
      EXPECT_EQ(Unwrap(RunTask(segments[index]->file().Read(0, 8))).view(),
                fmt::format("{:08}", index));
    }
    EXPECT_TRUE(budget_.CanAdmitClient());
    EXPECT_EQ(files_->GetDiskBytes(), kSegmentCount * kBlockSize);
    segments.clear();
  };
  write_segments();
  check_and_release_segments();
  OpenFiles();
  segments = files_->List(FileKind::kLogSegment);
  check_and_release_segments();

  // The second repetition starts with recycled segments.
  files_->StartCollecting();
  for (int repetition = 0; repetition < 2; ++repetition) {
    simulation_.RunFor(10s);
    write_segments();
    check_and_release_segments();
  }
  files_.reset();
  EXPECT_EQ(budget_.open_count, 0U);
  EXPECT_EQ(budget_.segment_count, 0U);
}

TEST_F(DescriptorCacheTest, FileStaysOpenUntilItIsSynced) {
  const FileRef unsynced = WriteFile(0, /*is_synced=*/false);
  const FileRef synced = WriteFile(1);
  for (size_t number = 0; number < kDescriptorLimit; ++number) WriteFile(number);
  for (const FileRef& file : {unsynced, synced}) Unwrap(RunTask(disk_.Remove(file->path())));
  EXPECT_TRUE(RunTask(unsynced->file().Read(0, 8)));
  EXPECT_EQ(GetErrorCode(RunTask(synced->file().Read(0, 8))), ErrorCode::kCorruption);
}

TEST_F(DescriptorCacheTest, CollectionReleasesDescriptorsAndBytes) {
  for (size_t number = 0; number < 3 * kDescriptorLimit; ++number) WriteFile(number);
  files_->StartCollecting();
  simulation_.RunFor(10s);
  EXPECT_EQ(budget_.open_count, 0U);
  EXPECT_EQ(files_->GetDiskBytes(), 0U);
  EXPECT_EQ(disk_.GetUsedBytes(), 0U);
}

}  // namespace
}  // namespace pinkv

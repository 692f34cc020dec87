#include "unit/storage/retention/file_registry_fixture.h"

namespace pinkv {
namespace {

class FileRegistryTest : public FileRegistryFixture {
 protected:
  FileRef CreateFile() { return Unwrap(RunTask(files_->Create(FileKind::kValueSegment))); }
  FileRef AcquireSegment(uint64_t size = kTestFileBytes) {
    return Unwrap(RunTask(files_->AcquireLogSegment(size)));
  }
};

TEST_F(FileRegistryTest, DeletesOnlyUnreferencedFilesAndOnlyWhileCollecting) {
  const std::string unreferenced_path = CreateFile()->path();
  FileRef referenced = CreateFile();
  const std::string referenced_path = referenced->path();
  simulation_.RunFor(10s);
  EXPECT_TRUE(disk_.Exists(unreferenced_path));

  files_->StartCollecting();
  simulation_.RunFor(10s);
  EXPECT_FALSE(disk_.Exists(unreferenced_path));

  referenced.reset();
  files_->StopCollecting();
  simulation_.RunFor(10s);
  EXPECT_TRUE(disk_.Exists(referenced_path));
}

TEST_F(FileRegistryTest, RecoveryCollectsLeftoversAndIgnoresOtherFiles) {
  const FileId kept_id = CreateFile()->id();
  const FileId leftover_id = CreateFile()->id();
  for (const std::string name : {"manifest", "12.log", "0000000000000001.log.tmp"}) {
    Unwrap(RunTask(disk_.OpenFile("/data/copy/" + name, OpenMode::kCreateNew)));
  }
  OpenFiles();
  ASSERT_EQ(files_->List(FileKind::kValueSegment).size(), 2);
  EXPECT_EQ(files_->List(FileKind::kValueSegment).front()->id(), kept_id);
  const FileRef kept = Unwrap(files_->Find(kept_id));
  files_->StartCollecting();
  simulation_.RunFor(1s);
  EXPECT_EQ(disk_.ListFiles("/data/copy").size(), 4);

  OpenFiles();
  const FileRef created = CreateFile();
  EXPECT_GT(created->id(), kept_id);
  EXPECT_EQ(GetErrorCode(files_->Find(leftover_id)), ErrorCode::kCorruption);
}

TEST_F(FileRegistryTest, RecyclesBoundedNumberOfSegmentsWithoutWritingThem) {
  files_->StartCollecting();
  std::vector<FileRef> segments(5);
  for (FileRef& segment : segments) segment = AcquireSegment();
  const FileId last_id = segments.back()->id();
  segments.clear();
  simulation_.RunFor(10s);
  EXPECT_EQ(disk_.GetUsedBytes(), FileRegistry::kMaxRecycledSegments * kTestFileBytes);
  EXPECT_EQ(files_->GetDiskBytes(), disk_.GetUsedBytes());

  const uint64_t written_bytes = disk_.counters().written_bytes;
  const FileRef recycled = AcquireSegment();
  EXPECT_GT(recycled->id(), last_id);
  EXPECT_EQ(disk_.counters().written_bytes, written_bytes);

  const FileRef larger = AcquireSegment(2 * kTestFileBytes);
  simulation_.RunFor(10s);
  EXPECT_EQ(disk_.GetUsedBytes(), 3 * kTestFileBytes);
}

TEST_F(FileRegistryTest, CancelledWriteCompletesBeforeItsSegmentIsReused) {
  files_->StartCollecting();
  FileRef segment = AcquireSegment();
  const DiskOptions options =
      std::exchange(disk_.options(), {.min_latency = 5s, .max_latency = 5s});
  {
    const SpawnedTask cancelled(
        machine_, segment->file().Write(0, Buffer::CopyPadded("old"), WriteMode::kDurable));
    simulation_.RunFor(1ms);
  }
  disk_.options() = options;
  segment.reset();
  simulation_.RunFor(1ms);

  segment = AcquireSegment();
  Unwrap(RunTask(segment->file().Write(0, Buffer::CopyPadded("new"), WriteMode::kDurable)));
  simulation_.RunFor(10s);
  EXPECT_TRUE(simulation_.probe_counts().contains("collector.segment_recycled"));
  EXPECT_TRUE(disk_.ReadFile(segment->path())->starts_with("new"));
}

TEST_F(FileRegistryTest, SegmentIsNotListedWhileItIsRenamed) {
  files_->StartCollecting();
  AcquireSegment();
  simulation_.RunFor(1s);
  disk_.Stall(1s);
  const SpawnedTask acquisition(machine_, files_->AcquireLogSegment(kTestFileBytes));
  simulation_.RunFor(1ms);
  ASSERT_TRUE(simulation_.probe_counts().contains("collector.segment_recycled"));
  EXPECT_TRUE(files_->List(FileKind::kLogSegment).empty());
}

TEST_F(FileRegistryTest, CancelledAcquisitionLeavesNoUnregisteredFile) {
  files_->StartCollecting();
  for (Duration delay = 0s; delay < 2ms; delay += 20us) {
    {
      const SpawnedTask cancelled(machine_, files_->AcquireLogSegment(kTestFileBytes));
      simulation_.RunFor(delay);
    }
    simulation_.RunFor(10s);
    ASSERT_EQ(disk_.ListFiles().size() * kTestFileBytes, files_->GetDiskBytes());
  }
}

TEST_F(FileRegistryTest, AcquiredSegmentSurvivesPowerLoss) {
  const std::string path = AcquireSegment()->path();
  files_.reset();
  machine_.LosePower();
  EXPECT_EQ(disk_.ReadFile(path), std::string(kTestFileBytes, '\0'));
}

TEST_F(FileRegistryTest, FailedAllocationLeavesNoFile) {
  files_->StartCollecting();
  disk_.options().capacity_bytes = kTestFileBytes / 2;
  EXPECT_EQ(GetErrorCode(RunTask(files_->AcquireLogSegment(kTestFileBytes))), ErrorCode::kNoSpace);
  simulation_.RunFor(10s);
  EXPECT_TRUE(disk_.ListFiles().empty());
}

}  // namespace
}  // namespace pinkv

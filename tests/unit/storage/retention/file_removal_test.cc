#include "storage/files/file_removal.h"

#include "unit/storage/retention/file_registry_fixture.h"

namespace pinkv {
namespace {

class FileRemovalTest : public FileRegistryFixture {
 protected:
  std::unique_ptr<File> CreateLargeFile() {
    auto file = Unwrap(RunTask(disk_.OpenFile("/large", OpenMode::kCreateNew)));
    Unwrap(RunTask(file->Allocate(8 * kMiB)));
    return file;
  }
};

TEST_F(FileRemovalTest, TruncatesTheRemovedFile) {
  const auto file = CreateLargeFile();
  Unwrap(RunTask(disk_.Remove("/large")));
  Unwrap(RunTask(ShrinkRemovedFile(machine_, "/", *file)));
  EXPECT_EQ(file->size(), kMiB);
}

TEST_F(FileRemovalTest, KeepsTheContentForAnotherReader) {
  const auto file = CreateLargeFile();
  const auto reader = Unwrap(RunTask(disk_.OpenFile("/large", OpenMode::kReadOnly)));
  Unwrap(RunTask(disk_.Remove("/large")));
  Unwrap(RunTask(ShrinkRemovedFile(machine_, "/", *file)));
  EXPECT_TRUE(RunTask(reader->Read(8 * kMiB - 1, 1)));
}

TEST_F(FileRemovalTest, InterruptedRemovalNeverLeavesPartialCopy) {
  for (Duration delay = 0s; delay < 4ms; delay += 100us) {
    OpenFiles();
    for (int index = 0; index < 5; ++index)
      Unwrap(RunTask(files_->Create(FileKind::kValueSegment)));
    Unwrap(RunTask(files_->SyncDirectory()));
    files_.reset();
    {
      const SpawnedTask removal(machine_, RemoveCopyDirectory(machine_, scheduler_, "/data/copy"));
      simulation_.RunFor(delay);
    }
    machine_.LosePower();
    EXPECT_EQ(disk_.ListFiles("/data/copy").size(), disk_.Exists("/data/copy") ? 5 : 0);
    for (const char* directory : {"/data/copy", "/data/copy.removed"}) {
      Unwrap(RunTask(RemoveCopyDirectory(machine_, scheduler_, directory)));
      EXPECT_FALSE(disk_.Exists(directory));
    }
  }
}

}  // namespace
}  // namespace pinkv

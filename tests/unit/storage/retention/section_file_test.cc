#include <gmock/gmock.h>

#include "unit/storage/retention/file_registry_fixture.h"

namespace pinkv {
namespace {

class SectionFileTest : public FileRegistryFixture {
 protected:
  void FlipBit(uint64_t offset) { disk_.FlipBit(data_file_->path(), offset); }

  void ExpectCorruption() {
    const auto opened = RunTask(SectionFile::Open(data_file_, file_->checksum()));
    ASSERT_EQ(GetErrorCode(opened), ErrorCode::kCorruption);
    EXPECT_THAT(opened.error().message, testing::HasSubstr(data_file_->path()));
  }

  static constexpr FileShape kShape{.section_count = 1000, .section_bytes = 100};
  static constexpr uint64_t kDirectoryOffset = AlignUp(100'000, kBlockSize);
  static constexpr uint64_t kFooterBytes = 24;
  SectionFileRef file_ = Unwrap(RunTask(WriteRandomFile(*files_, kShape, /*seed=*/1)));
  FileRef data_file_ = file_->data_file();
  uint64_t file_size_ = data_file_->file().size();
};

TEST_F(SectionFileTest, PreservesSectionsOfEverySizeAcrossPowerLoss) {
  const std::vector<uint64_t> sizes = {
      0, 1, kChunkBytes - 1, kChunkBytes, kChunkBytes + 1, 0, 3 * kMiB + 5};
  const auto writer =
      Unwrap(RunTask(SectionFileWriter::Create(*files_, FileKind::kRangeRun, WorkClass::kFlush)));
  for (SlotId slot; const uint64_t size : sizes) {
    writer->BeginSection(slot);
    const std::string bytes = MakeRandomBytes(slot.value, size);
    while (writer->section_size() < size) {
      writer->Append(bytes.substr(writer->section_size(), simulation_.random().DrawBelow(700'000)));
      if (writer->NeedsFlush()) Unwrap(RunTask(writer->Flush()));
    }
    writer->EndSection(UINT64_MAX - size);
    slot.value += 2;
  }
  const StoredCheckpoint stored =
      DescribeCheckpoint({.files = {{.file = Unwrap(RunTask(writer->Finish()))}}});
  Unwrap(RunTask(files_->SyncDirectory()));
  files_.reset();
  machine_.LosePower();
  OpenFiles();

  const SectionFileRef file = Unwrap(RunTask(OpenCheckpoint(*files_, stored))).files.at(0).file;
  const std::string content = *disk_.ReadFile(file->data_file()->path());
  EXPECT_FALSE(file->sections().FindSection(SlotId{1}));
  for (SlotId slot; const uint64_t size : sizes) {
    const Section section = *file->sections().FindSection(slot);
    EXPECT_EQ(section.tag, UINT64_MAX - size);
    EXPECT_TRUE(content.substr(section.offset, section.size) == MakeRandomBytes(slot.value, size));
    slot.value += 2;
  }
}

TEST_F(SectionFileTest, SelectsSlotsAndOmitsFilesWithoutLiveSection) {
  const FileSet files = {{file_, SlotSet(SlotId{0}, SlotId{9})}};
  EXPECT_EQ(CountLiveBytes(SelectSlots(files, SlotSet(SlotId{5}, SlotId{12})).at(0)), 300);
  EXPECT_TRUE(SelectSlots(files, SlotSet(SlotId{5}) | SlotSet(SlotId{1000})).empty());
  EXPECT_TRUE(
      DescribeCheckpoint({.files = {{file_, SlotSet(SlotId{0}, SlotId{999})}}}).files.empty());
}

TEST_F(SectionFileTest, DetectsFlippedBitInDirectory) {
  FlipBit(kDirectoryOffset + 5000);
  ExpectCorruption();
}

TEST_F(SectionFileTest, DetectsFlippedBitInEachFooterByte) {
  for (uint64_t offset = file_size_ - kFooterBytes; offset < file_size_; ++offset) {
    FlipBit(offset);
    ExpectCorruption();
    FlipBit(offset);
  }
}

TEST_F(SectionFileTest, DetectsTruncation) {
  for (const uint64_t size : {file_size_ - 1, file_size_ - kBlockSize, uint64_t{0}}) {
    Unwrap(RunTask(data_file_->file().Truncate(size)));
    ExpectCorruption();
  }
}

TEST_F(SectionFileTest, DetectsAppendedZeros) {
  Unwrap(RunTask(data_file_->file().Allocate(file_size_ + kBlockSize)));
  ExpectCorruption();
}

TEST_F(SectionFileTest, DetectsTrailerAtWrongOffset) {
  const Buffer trailer =
      Buffer::CopyPadded(disk_.ReadFile(data_file_->path())->substr(kDirectoryOffset));
  Unwrap(RunTask(data_file_->file().Write(file_size_, trailer, WriteMode::kDurable)));
  ExpectCorruption();
}

TEST_F(SectionFileTest, DetectsValidFileWithOtherContent) {
  data_file_ = Unwrap(RunTask(WriteRandomFile(*files_, kShape, /*seed=*/3)))->data_file();
  ExpectCorruption();
}

TEST_F(SectionFileTest, DetectsMissingFile) {
  const StoredCheckpoint stored = DescribeCheckpoint({.files = {{.file = file_}}});
  Unwrap(RunTask(disk_.Remove(data_file_->path())));
  OpenFiles();
  EXPECT_EQ(GetErrorCode(RunTask(OpenCheckpoint(*files_, stored))), ErrorCode::kCorruption);
}

TEST(SectionDirectoryTest, RejectsMalformedEncodings) {
  const std::string valid = SectionDirectory{{{SlotId{1}, 0, 10, 0}}, {42}}.Encode();
  ASSERT_TRUE(SectionDirectory::Decode(valid));
  for (size_t size = 0; size < valid.size(); ++size) {
    EXPECT_FALSE(SectionDirectory::Decode(valid.substr(0, size)));
  }
  EXPECT_FALSE(SectionDirectory::Decode(valid + "x"));
  EXPECT_FALSE(
      SectionDirectory::Decode(SectionDirectory{.sections = {{SlotId{2}}, {SlotId{2}}}}.Encode()));
  EXPECT_FALSE(
      SectionDirectory::Decode(SectionDirectory{.sections = {{SlotId{kSlotCount}}}}.Encode()));

  std::string oversized = valid.substr(0, 3);
  AppendVarint(oversized, UINT64_MAX);
  AppendVarint(oversized, 0);
  EXPECT_FALSE(SectionDirectory::Decode(oversized));
}

}  // namespace
}  // namespace pinkv

#include "retention/section_file.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/checksum.h"
#include "retention/section_indexes.h"

namespace pinkv {

Task<Result<SectionFileRef>> SectionFile::Open(FileRef file, uint64_t expected_checksum) {
  CO_ASSIGN_OR_RETURN(const auto directory,
                      co_await SectionDirectory::Read(file, expected_checksum));
  co_return std::make_shared<const SectionFile>(std::move(file), expected_checksum, directory);
}

SectionFile::SectionFile(FileRef file, uint64_t checksum, const SectionDirectory& directory)
    : file_(std::move(file)), checksum_(checksum), sections_(directory.sections) {
  if (directory.has_index_copy) index_copy_offset_ = directory.GetIndexCopyOffset();
}

Task<Result<std::unique_ptr<SectionFileWriter>>> SectionFileWriter::Create(FileRegistry& files,
                                                                           FileKind kind,
                                                                           WorkClass work_class) {
  CO_ASSIGN_OR_RETURN(FileRef file, co_await files.Create(kind));
  co_return std::unique_ptr<SectionFileWriter>(
      new SectionFileWriter(files, std::move(file), work_class));
}

void SectionFileWriter::BeginSection(SlotId slot) {
  PINKV_CHECK(!open_slot_ && slot.value < kSlotCount, "slot={}", slot);
  PINKV_CHECK(directory_.sections.empty() || directory_.sections.back().slot < slot, "slot={}",
              slot);
  open_slot_ = slot;
}

void SectionFileWriter::Append(std::string_view bytes) {
  PINKV_CHECK(open_slot_);
  CopyToBuffer(bytes);
  while (size_ - chunk_offset_ >= kChunkBytes) EndChunk(kChunkBytes);
}

void SectionFileWriter::EndSection(uint64_t tag) {
  PINKV_CHECK(open_slot_);
  if (size_ > chunk_offset_) EndChunk(size_ - chunk_offset_);
  directory_.sections.push_back({*open_slot_, directory_.GetDataEnd(), section_size(), tag});
  open_slot_.reset();
}

Task<Status> SectionFileWriter::Flush() {
  return WriteBuffer(AlignDown(chunk_offset_ - buffer_offset_, kBackgroundStepBytes));
}

Task<Result<SectionFileRef>> SectionFileWriter::Finish(std::string_view indexes) {
  PINKV_CHECK(!open_slot_);
  const std::string encoded_directory = directory_.Encode();
  directory_.has_index_copy = !indexes.empty() && NeedsIndexCopy(directory_.sections);
  CopyToBuffer(std::string(directory_.GetIndexCopyOffset() - size_, '\0'));
  for (size_t offset = 0; directory_.has_index_copy && offset < indexes.size();
       offset += kBackgroundStepBytes) {
    CopyToBuffer(indexes.substr(offset, kBackgroundStepBytes));
    CO_RETURN_IF_ERROR(
        co_await WriteBuffer(AlignDown(size_ - buffer_offset_, kBackgroundStepBytes)));
  }
  CopyToBuffer(std::string(directory_.ComputeTrailerOffset() - size_, '\0'));
  CopyToBuffer(BuildSectionFileTrailer(encoded_directory, directory_.has_index_copy).view());
  CO_RETURN_IF_ERROR(co_await WriteBuffer(size_ - buffer_offset_));
  CO_RETURN_IF_ERROR(co_await file_->file().Sync());
  co_return std::make_shared<const SectionFile>(std::move(file_),
                                                ComputeChecksum(encoded_directory), directory_);
}

void SectionFileWriter::CopyToBuffer(std::string_view bytes) {
  const uint64_t buffered_bytes = size_ - buffer_offset_;
  const uint64_t required_bytes = buffered_bytes + bytes.size();
  if (required_bytes > buffer_.size()) [[unlikely]] {
    Buffer grown =
        Buffer::Allocate(AlignUp(std::max(required_bytes, 2 * buffer_.size()), kChunkBytes));
    std::copy_n(buffer_.data(), buffered_bytes, grown.data());
    buffer_ = std::move(grown);
  }
  std::ranges::copy(bytes, buffer_.data() + buffered_bytes);
  size_ += bytes.size();
}

void SectionFileWriter::EndChunk(uint64_t chunk_size) {
  directory_.chunk_checksums.push_back(
      ComputeChecksum(buffer_.view().substr(chunk_offset_ - buffer_offset_, chunk_size)));
  chunk_offset_ += chunk_size;
}

Task<Status> SectionFileWriter::WriteBuffer(uint64_t byte_count) {
  if (byte_count == 0) co_return {};
  for (uint64_t offset = 0; offset < byte_count; offset += kBackgroundStepBytes) {
    const uint64_t step_bytes = std::min(kBackgroundStepBytes, byte_count - offset);
    co_await files_.scheduler().Acquire(files_.runtime(), work_class_, step_bytes);
    CO_RETURN_IF_ERROR(co_await file_->file().Write(
        buffer_offset_ + offset, buffer_.Slice(offset, step_bytes), WriteMode::kUnsynced));
  }
  buffer_offset_ += byte_count;
  std::memmove(buffer_.data(), buffer_.data() + byte_count, size_ - buffer_offset_);
  co_return {};
}

}  // namespace pinkv

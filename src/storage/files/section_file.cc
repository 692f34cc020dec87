#include "storage/files/section_file.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/files/file_salt.h"
#include "storage/files/section_indexes.h"

namespace pinkv {
namespace {

// A write buffer holds one step, and the chunk that overlaps its end. Larger ones are not pooled.
constexpr uint64_t kMaxWriteBufferBytes = kMiB;
// A larger directory takes too long a step on the event loop.
constexpr size_t kMaxSectionsPerStep = 4096;

uint64_t GetStepBytes(const Buffer& buffer) { return buffer.size() - kChunkBytes; }

uint64_t ChooseBufferBytes(FileRegistry& files) {
  return std::min(files.scheduler().ChooseStepBytes(files.runtime()) + kChunkBytes,
                  kMaxWriteBufferBytes);
}

}  // namespace

Task<Result<SectionFileRef>> SectionFile::Open(FileRef file, uint64_t expected_checksum) {
  CO_ASSIGN_OR_RETURN(const auto directory,
                      co_await SectionDirectory::Read(file, expected_checksum));
  co_return std::make_shared<const SectionFile>(std::move(file), expected_checksum, directory);
}

SectionFile::SectionFile(FileRef file, uint64_t checksum, const SectionDirectory& directory)
    : file_(std::move(file)),
      checksum_(checksum),
      salt_(directory.salt),
      sections_(directory.sections),
      chunk_checksums_(directory.chunk_checksums.begin(), directory.chunk_checksums.end()) {
  if (directory.has_index_copy) index_copy_offset_ = directory.GetIndexCopyOffset();
}

uint64_t SectionFile::GetMemoryBytes() const {
  return sections_.GetMemoryBytes() + chunk_checksums_.size() * sizeof(uint32_t);
}

FileRange SectionFile::FindChunk(uint64_t offset) const {
  const Section section = *sections_.FindSectionAt(offset);
  const uint64_t begin = section.offset + AlignDown(offset - section.offset, kChunkBytes);
  return {begin, std::min(begin + kChunkBytes, section.offset + section.size)};
}

uint64_t SectionFile::CountIntactBytes(uint64_t offset, std::string_view bytes) const {
  uint64_t byte_count = 0;
  for (auto section = sections_.FindSectionAt(offset); section != sections_.end(); ++section) {
    for (uint64_t position = offset + byte_count - section->offset; position < section->size;
         position += kChunkBytes) {
      const uint64_t size = std::min(kChunkBytes, section->size - position);
      if (size > bytes.size() - byte_count ||
          ComputeShortChecksum(bytes.substr(byte_count, size)) !=
              chunk_checksums_[section.chunk_index() + position / kChunkBytes]) {
        return byte_count;
      }
      byte_count += size;
    }
  }
  return byte_count;
}

Task<Result<Buffer>> SectionFile::ReadVerified(FileRange range, uint64_t read_ahead_end,
                                               std::optional<uint64_t> min_size) const {
  if (range.begin >= range.end || range.end > sections_.data_end()) {
    co_return MakeError(ErrorCode::kCorruption, "{} has no data at the offsets {} to {}",
                        file_->path(), range.begin, range.end);
  }
  FileRange chunks = FindChunk(range.begin);
  if (range.end > chunks.end) chunks.end = FindChunk(range.end - 1).end;
  if (read_ahead_end > chunks.end) {
    chunks.end = read_ahead_end < sections_.data_end() ? FindChunk(read_ahead_end).begin
                                                       : sections_.data_end();
  }
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await file_->file().Read(chunks.begin, chunks.size()));
  const uint64_t intact_end = chunks.begin + CountIntactBytes(chunks.begin, bytes.view());
  if (intact_end < range.begin + min_size.value_or(range.size())) {
    co_return MakeError(ErrorCode::kCorruption, "the chunk at offset {} of {} is damaged",
                        intact_end, file_->path());
  }
  co_return bytes.Slice(range.begin - chunks.begin, intact_end - range.begin);
}

Task<Result<Buffer>> SectionFile::ReadCopiedIndex(FileRange range) const {
  const uint64_t copy_offset = AlignUp(sections_.data_end(), kBlockSize);
  const SectionIterator section = sections_.FindSectionAt(range.begin);
  if (range.begin == section->offset + section->tag) {
    co_return co_await file_->file().Read(copy_offset + section.index_offset(), range.size());
  }
  CO_ASSIGN_OR_RETURN(const SectionDirectory directory, co_await ReadDirectory());
  uint64_t offset = copy_offset + sections_.end().index_offset();
  for (const InnerIndex& index : directory.inner_indexes) {
    if (directory.FindFileOffset(index) == range.begin) {
      co_return co_await file_->file().Read(offset, index.size);
    }
    offset += index.size;
  }
  co_return MakeError(ErrorCode::kCorruption, "{} has no index at offset {}", file_->path(),
                      range.begin);
}

Task<Status> SectionFile::VerifyRedundantParts(FileRegistry& files) const {
  if (salt_ == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const SectionDirectory directory, co_await ReadDirectory());
  const uint64_t offset = directory.GetIndexCopyOffset();
  const uint64_t size = file_->file().size() - offset;
  std::string stored;
  stored.reserve(size);
  while (stored.size() < size) {
    const uint64_t step_bytes = std::min(kBackgroundStepBytes, size - stored.size());
    co_await files.scheduler().Acquire(files.runtime(), WorkClass::kMaintenance, step_bytes);
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await file_->file().Read(offset + stored.size(), step_bytes));
    stored.append(bytes.view());
  }
  const std::string encoded = directory.Encode();
  std::string indexes =
      stored.substr(0, directory.ComputeIndexCopySize() - kIndexCopyChecksumBytes);
  if (!stored.starts_with(BuildSaltedIndexCopy(directory, encoded, std::move(indexes), {})) ||
      !stored.ends_with(BuildSectionFileTrailer(directory, encoded).view())) {
    co_return MakeError(ErrorCode::kCorruption, "the index copy or a directory of {} is damaged",
                        file_->path());
  }
  co_return {};
}

SectionFileWriter::SectionFileWriter(FileRegistry& files, FileRef file, WorkClass work_class,
                                     bool omits_salt)
    : files_(files), file_(std::move(file)), work_class_(work_class) {
  if (files.writes_salted_files() && !omits_salt) directory_.salt = ComputeFileSalt(*file_);
}

Task<Result<std::unique_ptr<SectionFileWriter>>> SectionFileWriter::Create(FileRegistry& files,
                                                                           FileKind kind,
                                                                           WorkClass work_class,
                                                                           bool omits_salt) {
  CO_ASSIGN_OR_RETURN(FileRef file, co_await files.Create(kind));
  co_return std::unique_ptr<SectionFileWriter>(
      new SectionFileWriter(files, std::move(file), work_class, omits_salt));
}

void SectionFileWriter::BeginSection(SlotId slot) {
  PINKV_CHECK(!open_slot_ && slot.value < kSlotCount, "slot={}", slot);
  PINKV_CHECK(directory_.sections.empty() || directory_.sections.back().slot < slot, "slot={}",
              slot);
  open_slot_ = slot;
}

void SectionFileWriter::ReserveBuffers(uint64_t byte_count) {
  const uint64_t size =
      std::min(ChooseBufferBytes(files_),
               AlignUp(std::max(byte_count, kBackgroundStepBytes), kChunkBytes) + kChunkBytes);
  std::erase_if(spare_buffers_, [&](const Buffer& buffer) { return buffer.size() != size; });
  while (spare_buffers_.size() * (size - kChunkBytes) <= byte_count) {
    spare_buffers_.push_back(Buffer::Allocate(size));
  }
}

void SectionFileWriter::Append(std::string_view bytes) {
  PINKV_CHECK(open_slot_);
  while (!bytes.empty()) {
    const std::string_view piece = bytes.substr(0, kChunkBytes - (size_ - chunk_offset_));
    CopyToBuffer(piece);
    bytes.remove_prefix(piece.size());
    if (size_ - chunk_offset_ == kChunkBytes) EndChunk();
  }
}

void SectionFileWriter::AppendIndex(std::string_view bytes) {
  PINKV_CHECK(open_slot_);
  if (open_index_) {
    const size_t offset = last_indexes_.size() - open_index_->size;
    if (salt() != 0) {
      directory_.inner_indexes.push_back(*open_index_);
      inner_indexes_.append(last_indexes_, offset);
    }
    last_indexes_.resize(offset);
  }
  open_index_ = InnerIndex{*open_slot_, section_size(), bytes.size()};
  last_indexes_.append(bytes);
  Append(bytes);
}

void SectionFileWriter::EndSection(uint64_t tag) {
  PINKV_CHECK(open_slot_);
  PINKV_CHECK(open_index_ ? open_index_->offset == tag : salt() == 0, "tag={}", tag);
  open_index_.reset();
  if (size_ > chunk_offset_) EndChunk();
  directory_.sections.push_back({*open_slot_, directory_.GetDataEnd(), section_size(), tag});
  open_slot_.reset();
}

Task<Status> SectionFileWriter::Flush() {
  for (; !full_buffers_.empty(); full_buffers_.pop_front()) {
    const uint64_t step_bytes =
        std::min(GetStepBytes(full_buffers_.front()), size_ - written_bytes_);
    co_await files_.scheduler().Acquire(files_.runtime(), work_class_, step_bytes);
    CO_RETURN_IF_ERROR(co_await file_->file().Write(
        written_bytes_, full_buffers_.front().Slice(0, step_bytes), WriteMode::kUnsynced));
    written_bytes_ += step_bytes;
    spare_buffers_.push_back(std::move(full_buffers_.front()));
  }
  co_return {};
}

Task<Result<SectionFileRef>> SectionFileWriter::Finish() {
  PINKV_CHECK(!open_slot_);
  std::string indexes = std::move(last_indexes_);
  const bool has_value_indexes = !indexes.empty() && file_->kind() == FileKind::kValueSegment;
  directory_.has_index_copy =
      salt() != 0 || (has_value_indexes && NeedsIndexCopy(directory_.sections));
  Buffer trailer;
  SectionFileRef finished;
  const auto encode_directory = [&](const std::stop_token& /*stop*/) {
    const std::string encoded = directory_.Encode();
    trailer = BuildSectionFileTrailer(directory_, encoded);
    finished = std::make_shared<const SectionFile>(file_, ComputeChecksum(encoded), directory_);
    if (has_value_indexes) finished->set_index_checksum(ComputeShortChecksum(indexes));
    if (salt() != 0)
      indexes = BuildSaltedIndexCopy(directory_, encoded, std::move(indexes), inner_indexes_);
  };
  if (directory_.sections.size() > kMaxSectionsPerStep ||
      indexes.size() + inner_indexes_.size() > kBackgroundStepBytes) {
    co_await files_.runtime().RunOnWorker(encode_directory);
  } else {
    encode_directory({});
  }
  const auto get_padding = [&] { return std::string(AlignUp(size_, kBlockSize) - size_, '\0'); };
  CO_RETURN_IF_ERROR(co_await WriteTrailerBytes(get_padding()));
  if (directory_.has_index_copy) {
    CO_RETURN_IF_ERROR(co_await WriteTrailerBytes(indexes));
    CO_RETURN_IF_ERROR(co_await WriteTrailerBytes(get_padding()));
  }
  CO_RETURN_IF_ERROR(co_await WriteTrailerBytes(trailer.view()));
  if (size_ > buffer_offset_) full_buffers_.push_back(std::move(buffer_));
  CO_RETURN_IF_ERROR(co_await Flush());
  spare_buffers_.clear();
  CO_RETURN_IF_ERROR(co_await file_->file().Sync());
  file_.reset();
  co_return finished;
}

void SectionFileWriter::CopyToBuffer(std::string_view bytes) {
  if (buffer_.empty()) [[unlikely]] {
    if (spare_buffers_.empty()) {
      spare_buffers_.push_back(Buffer::Allocate(kBackgroundStepBytes + kChunkBytes));
    }
    buffer_ = std::move(spare_buffers_.back());
    spare_buffers_.pop_back();
  }
  std::ranges::copy(bytes, buffer_.data() + (size_ - buffer_offset_));
  size_ += bytes.size();
}

void SectionFileWriter::EndChunk() {
  directory_.chunk_checksums.push_back(ComputeChecksum(
      buffer_.view().substr(chunk_offset_ - buffer_offset_, size_ - chunk_offset_)));
  chunk_offset_ = size_;
  QueueFullBuffer();
}

Task<Status> SectionFileWriter::WriteTrailerBytes(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kChunkBytes) {
    CopyToBuffer(bytes.substr(offset, kChunkBytes));
    QueueFullBuffer();
    CO_RETURN_IF_ERROR(co_await Flush());
  }
  co_return {};
}

void SectionFileWriter::QueueFullBuffer() {
  const uint64_t step_bytes = GetStepBytes(buffer_);
  if (size_ - buffer_offset_ < step_bytes) return;
  const Buffer& full = full_buffers_.emplace_back(std::exchange(buffer_, {}));
  const std::string_view excess = full.view().substr(0, size_ - buffer_offset_).substr(step_bytes);
  size_ = buffer_offset_ += step_bytes;
  CopyToBuffer(excess);
}

}  // namespace pinkv

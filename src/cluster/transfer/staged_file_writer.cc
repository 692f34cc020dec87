#include "cluster/transfer/staged_file_writer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "storage/files/section_indexes.h"

namespace pinkv::transfer {

StagedFileWriter::StagedFileWriter(WritePipeline& pipeline, FileRef file, uint64_t checksum,
                                   SectionDirectory directory)
    : pipeline_(pipeline),
      file_(std::move(file)),
      checksum_(checksum),
      chunks_(ListChunks(directory)),
      directory_(std::move(directory)),
      write_finished_(pipeline.files.runtime()),
      writes_(pipeline.files.runtime()) {
  // The sizes come from the network, and only this much is worth reserving before bytes arrive.
  if (HasIndexes()) indexes_.reserve(std::min(CountIndexBytes(directory_.sections), 8 * kMiB));
}

Task<Result<std::unique_ptr<StagedFileWriter>>> StagedFileWriter::Create(
    WritePipeline& pipeline, FileKind kind, uint64_t data_bytes, std::string encoded_directory) {
  Result<SectionDirectory> directory = SectionDirectory::Decode(encoded_directory);
  if (!directory || directory->GetDataEnd() != data_bytes) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the received section directory does not describe {} bytes", data_bytes);
  }
  directory->has_index_copy |=
      kind == FileKind::kValueSegment && NeedsIndexCopy(directory->sections);
  CO_ASSIGN_OR_RETURN(FileRef file, co_await pipeline.files.Create(kind));
  std::unique_ptr<StagedFileWriter> writer(new StagedFileWriter(
      pipeline, std::move(file), ComputeChecksum(encoded_directory), std::move(*directory)));
  CO_RETURN_IF_ERROR(co_await writer->WriteTrailer(std::move(encoded_directory)));
  co_return writer;
}

Task<Result<std::unique_ptr<StagedFileWriter>>> StagedFileWriter::Resume(WritePipeline& pipeline,
                                                                         FileRef file,
                                                                         uint64_t checksum) {
  CO_ASSIGN_OR_RETURN(auto directory, co_await SectionDirectory::Read(file, checksum));
  std::unique_ptr<StagedFileWriter> writer(
      new StagedFileWriter(pipeline, std::move(file), checksum, std::move(directory)));
  CO_RETURN_IF_ERROR(co_await writer->WriteTrailer(writer->directory_.Encode()));
  writer->is_rewriting_ = true;
  CO_RETURN_IF_ERROR(co_await writer->RewriteValidChunks());
  writer->is_rewriting_ = false;
  co_return writer;
}

Task<Status> StagedFileWriter::AppendChunks(std::string_view bytes) {
  const std::span<const Chunk> verified = VerifyChunks(GetMissingChunks(), bytes);
  if (bytes.empty() || CountBytes(verified) != bytes.size()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the chunk received for offset {} of {} has a wrong checksum",
                        size_ + CountBytes(verified), file_->path());
  }
  co_return co_await AppendVerifiedChunks(verified.size(), bytes);
}

Task<Status> StagedFileWriter::AppendVerifiedChunks(size_t chunk_count, std::string_view bytes) {
  verified_chunk_count_ += chunk_count;
  if (HasIndexes()) AppendIndexBytes(directory_.sections, size_, bytes, indexes_);
  AppendInnerIndexBytes(directory_, size_, bytes, inner_indexes_);
  const Buffer space = ReserveBytes(bytes.size());
  if (space.data() != bytes.data()) bytes.copy(space.data(), space.size());
  size_ += bytes.size();
  const uint64_t block_bytes = AlignDown(size_ - buffer_offset_, kBlockSize);
  // Finish writes the end of the data.
  if (block_bytes < kBackgroundStepBytes || GetMissingChunks().empty()) co_return {};
  co_return co_await SubmitBuffer(block_bytes);
}

Buffer StagedFileWriter::ReserveBytes(size_t size) {
  const uint64_t buffered_bytes = size_ - buffer_offset_;
  if (buffered_bytes + size > buffer_.size()) {
    // Small frames share a write.
    const uint64_t capacity =
        size < kBackgroundStepBytes ? 2 * kBackgroundStepBytes : buffered_bytes + size;
    const Buffer replacement = Buffer::Allocate(AlignUp(capacity, kBlockSize));
    buffer_.view().copy(replacement.data(), buffered_bytes);
    buffer_ = replacement;
  }
  return buffer_.Slice(buffered_bytes, size);
}

Task<Result<SectionFileRef>> StagedFileWriter::Finish() {
  PINKV_CHECK(GetMissingChunks().empty());
  if (size_ > buffer_offset_) CO_RETURN_IF_ERROR(co_await SubmitBuffer(size_ - buffer_offset_));
  buffer_ = {};
  const uint32_t index_checksum = ComputeShortChecksum(indexes_);
  if (directory_.salt != 0) {
    indexes_ =
        BuildSaltedIndexCopy(directory_, directory_.Encode(), std::move(indexes_), inner_indexes_);
  }
  const size_t index_copy_size = directory_.has_index_copy ? indexes_.size() : 0;
  for (size_t offset = 0; offset < index_copy_size; offset += kBackgroundStepBytes) {
    const std::string_view step = std::string_view(indexes_).substr(offset, kBackgroundStepBytes);
    CO_RETURN_IF_ERROR(
        co_await SubmitWrite(directory_.GetIndexCopyOffset() + offset, Buffer::CopyPadded(step)));
  }
  while (!writes_.empty()) co_await write_finished_.Wait();
  CO_RETURN_IF_ERROR(write_status_);
  CO_RETURN_IF_ERROR(co_await file_->file().Sync());
  auto finished = std::make_shared<const SectionFile>(file_, checksum_, directory_);
  if (IsValueSegment()) finished->set_index_checksum(index_checksum);
  co_return finished;
}

Task<Status> StagedFileWriter::WriteTrailer(std::string encoded_directory) {
  const uint64_t offset = directory_.ComputeTrailerOffset();
  Buffer trailer = BuildSectionFileTrailer(directory_, encoded_directory);
  CO_RETURN_IF_ERROR(co_await file_->file().Allocate(offset + trailer.size()));
  co_return co_await SubmitWrite(offset, std::move(trailer));
}

Task<Status> StagedFileWriter::RewriteValidChunks() {
  while (!GetMissingChunks().empty()) {
    std::span<const Chunk> missing = GetMissingChunks();
    const std::span<const Chunk> selected = TakeContiguousChunks(missing, kBackgroundStepBytes);
    co_await pipeline_.files.scheduler().AcquireForVerification(
        pipeline_.files.runtime(), pipeline_.work_class, CountBytes(selected));
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await file_->file().Read(size_, CountBytes(selected)));
    const std::span<const Chunk> verified = VerifyChunks(selected, bytes.view());
    CO_RETURN_IF_ERROR(co_await AppendVerifiedChunks(verified.size(),
                                                     bytes.view().substr(0, CountBytes(verified))));
    ++pipeline_.completed_io_count;
    if (verified.size() < selected.size()) break;
  }
  co_return {};
}

Task<Status> StagedFileWriter::SubmitBuffer(uint64_t size) {
  Buffer bytes = buffer_.Slice(0, AlignUp(size, kBlockSize));
  std::fill(bytes.data() + size, bytes.data() + bytes.size(), 0);
  buffer_ = buffer_.Slice(bytes.size(), buffer_.size() - bytes.size());
  return SubmitWrite(std::exchange(buffer_offset_, buffer_offset_ + size), std::move(bytes));
}

Task<Status> StagedFileWriter::SubmitWrite(uint64_t offset, Buffer bytes) {
  Semaphore::Permit permit = co_await pipeline_.permits.Acquire();
  if (write_status_) writes_.Spawn(RunWrite(offset, std::move(bytes), std::move(permit)));
  co_return write_status_;
}

Task<> StagedFileWriter::RunWrite(uint64_t offset, Buffer bytes, Semaphore::Permit /*permit*/) {
  const uint64_t byte_count = bytes.size();
  BackgroundScheduler& scheduler = pipeline_.files.scheduler();
  Runtime& runtime = pipeline_.files.runtime();
  co_await (is_rewriting_
                ? scheduler.AcquireForVerification(runtime, pipeline_.work_class, byte_count)
                : scheduler.Acquire(runtime, pipeline_.work_class, byte_count));
  Status status = co_await file_->file().Write(offset, std::move(bytes), WriteMode::kUnsynced);
  unsynced_bytes_ += byte_count;
  if (status && unsynced_bytes_ >= pipeline_.sync_interval_bytes) {
    unsynced_bytes_ = 0;
    status = co_await file_->file().Sync();
  }
  if (write_status_) write_status_ = std::move(status);
  ++pipeline_.completed_io_count;
  write_finished_.NotifyAll();
}

}  // namespace pinkv::transfer

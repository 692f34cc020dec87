#include "transfer/staged_file_writer.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "base/checksum.h"
#include "retention/section_indexes.h"

namespace pinkv::transfer {

StagedFileWriter::StagedFileWriter(WritePipeline& pipeline, FileRef file, uint64_t checksum,
                                   SectionDirectory directory)
    : pipeline_(pipeline),
      file_(std::move(file)),
      checksum_(checksum),
      chunks_(ListChunks(directory)),
      directory_(std::move(directory)),
      write_finished_(pipeline.files.runtime()),
      writes_(pipeline.files.runtime()) {}

Task<Result<std::unique_ptr<StagedFileWriter>>> StagedFileWriter::Create(
    WritePipeline& pipeline, FileKind kind, uint64_t data_bytes, std::string encoded_directory) {
  Result<SectionDirectory> directory = SectionDirectory::Decode(encoded_directory);
  if (!directory || directory->GetDataEnd() != data_bytes) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the received section directory does not describe {} bytes", data_bytes);
  }
  directory->has_index_copy =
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
  CO_RETURN_IF_ERROR(co_await writer->RewriteValidChunks());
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
  if (directory_.has_index_copy) AppendIndexBytes(directory_.sections, size_, bytes, indexes_);
  // Large frames show that the disk and the link are fast.
  const uint64_t write_bytes =
      std::clamp(std::bit_ceil(bytes.size()), kBackgroundStepBytes, kMaxFrameBytes);
  while (!bytes.empty()) {
    if (buffer_.empty()) buffer_ = Buffer::Allocate(write_bytes);
    const uint64_t buffered_bytes = size_ - buffer_offset_;
    const size_t copied_bytes =
        bytes.copy(buffer_.data() + buffered_bytes, buffer_.size() - buffered_bytes);
    bytes.remove_prefix(copied_bytes);
    size_ += copied_bytes;
    if (size_ - buffer_offset_ == buffer_.size()) CO_RETURN_IF_ERROR(co_await SubmitBuffer());
  }
  co_return {};
}

Task<Result<SectionFileRef>> StagedFileWriter::Finish() {
  PINKV_CHECK(GetMissingChunks().empty());
  if (size_ > buffer_offset_) CO_RETURN_IF_ERROR(co_await SubmitBuffer());
  for (size_t offset = 0; offset < indexes_.size(); offset += kBackgroundStepBytes) {
    const std::string_view step = std::string_view(indexes_).substr(offset, kBackgroundStepBytes);
    CO_RETURN_IF_ERROR(
        co_await SubmitWrite(directory_.GetIndexCopyOffset() + offset, Buffer::CopyPadded(step)));
  }
  while (!writes_.empty()) co_await write_finished_.Wait();
  CO_RETURN_IF_ERROR(write_status_);
  CO_RETURN_IF_ERROR(co_await file_->file().Sync());
  co_return std::make_shared<const SectionFile>(file_, checksum_, directory_);
}

Task<Status> StagedFileWriter::WriteTrailer(std::string encoded_directory) {
  const uint64_t offset = directory_.ComputeTrailerOffset();
  Buffer trailer = BuildSectionFileTrailer(encoded_directory, directory_.has_index_copy);
  CO_RETURN_IF_ERROR(co_await file_->file().Allocate(offset + trailer.size()));
  co_return co_await SubmitWrite(offset, std::move(trailer));
}

Task<Status> StagedFileWriter::RewriteValidChunks() {
  while (!GetMissingChunks().empty()) {
    const std::span<const Chunk> selected =
        SelectContiguousChunks(GetMissingChunks(), kBackgroundStepBytes);
    co_await pipeline_.files.scheduler().Acquire(pipeline_.files.runtime(), WorkClass::kMaintenance,
                                                 CountBytes(selected));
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

Task<Status> StagedFileWriter::SubmitBuffer() {
  const uint64_t buffered_bytes = size_ - buffer_offset_;
  Buffer bytes = std::exchange(buffer_, {}).Slice(0, AlignUp(buffered_bytes, kBlockSize));
  std::fill(bytes.data() + buffered_bytes, bytes.data() + bytes.size(), 0);
  return SubmitWrite(std::exchange(buffer_offset_, size_), std::move(bytes));
}

Task<Status> StagedFileWriter::SubmitWrite(uint64_t offset, Buffer bytes) {
  Semaphore::Permit permit = co_await pipeline_.permits.Acquire();
  if (write_status_) writes_.Spawn(RunWrite(offset, std::move(bytes), std::move(permit)));
  co_return write_status_;
}

Task<> StagedFileWriter::RunWrite(uint64_t offset, Buffer bytes, Semaphore::Permit /*permit*/) {
  const uint64_t byte_count = bytes.size();
  co_await pipeline_.files.scheduler().Acquire(pipeline_.files.runtime(), pipeline_.work_class,
                                               byte_count);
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

// Assembles one received section file.
//
// The trailer is written first, so after a crash the file itself has the checksums that show which
// of its chunks arrived. A file's bytes depend only on its directory, so a late write of a
// cancelled attempt changes nothing.
#pragma once

#include <memory>
#include <vector>

#include "cluster/transfer/chunks.h"
#include "storage/files/section_file.h"

namespace pinkv::transfer {

// What the files of one download share.
struct WritePipeline {
  FileRegistry& files;
  WorkClass work_class;
  Semaphore permits;                 // One per write in flight.
  uint64_t sync_interval_bytes = 0;  // Bounds what a power loss takes from one file.
  uint64_t completed_io_count = 0;
};

class StagedFileWriter {
 public:
  // Allocates the whole file. Fails with kInvalidArgument unless `encoded_directory` is
  // well-formed and describes `data_bytes` bytes.
  static Task<Result<std::unique_ptr<StagedFileWriter>>> Create(WritePipeline& pipeline,
                                                                FileKind kind, uint64_t data_bytes,
                                                                std::string encoded_directory);
  // Keeps the longest prefix of valid chunks. Fails with kCorruption if the trailer is damaged.
  // It writes the kept bytes again: if an earlier sync failed, no later one covers them.
  static Task<Result<std::unique_ptr<StagedFileWriter>>> Resume(WritePipeline& pipeline,
                                                                FileRef file, uint64_t checksum);

  FileId file_id() const { return file_->id(); }
  uint64_t checksum() const { return checksum_; }
  uint64_t data_bytes() const { return CountBytes(chunks_); }
  uint64_t verified_bytes() const { return size_; }
  size_t verified_chunk_count() const { return verified_chunk_count_; }

  // Memory for the file's next `size` bytes. AppendChunks does not copy bytes that are there.
  Buffer ReserveBytes(size_t size);
  // Fails with kInvalidArgument unless `bytes` is exactly the next one or more chunks.
  Task<Status> AppendChunks(std::string_view bytes);
  // Requires every chunk. Syncs the file, but not its name.
  Task<Result<SectionFileRef>> Finish();

 private:
  StagedFileWriter(WritePipeline& pipeline, FileRef file, uint64_t checksum,
                   SectionDirectory directory);

  std::span<const Chunk> GetMissingChunks() const {
    return std::span(chunks_).subspan(verified_chunk_count_);
  }
  bool IsValueSegment() const { return file_->kind() == FileKind::kValueSegment; }
  bool HasIndexes() const { return IsValueSegment() || directory_.salt != 0; }
  Task<Status> WriteTrailer(std::string encoded_directory);
  // `bytes` are the next `chunk_count` chunks. No other data is ever written.
  Task<Status> AppendVerifiedChunks(size_t chunk_count, std::string_view bytes);
  Task<Status> RewriteValidChunks();
  // Writes the first `size` buffered bytes, and keeps the rest.
  Task<Status> SubmitBuffer(uint64_t size);
  Task<Status> SubmitWrite(uint64_t offset, Buffer bytes);
  Task<> RunWrite(uint64_t offset, Buffer bytes, Semaphore::Permit permit);

  WritePipeline& pipeline_;
  FileRef file_;
  uint64_t checksum_;
  std::vector<Chunk> chunks_;
  SectionDirectory directory_;
  // Of a value segment or a salted file, as far as its chunks are verified.
  std::string indexes_;
  std::string inner_indexes_;
  size_t verified_chunk_count_ = 0;
  // Holds the file's bytes from buffer_offset_ to size_.
  Buffer buffer_;
  uint64_t buffer_offset_ = 0;
  uint64_t size_ = 0;
  uint64_t unsynced_bytes_ = 0;
  bool is_rewriting_ = false;  // Its writes then have bytes that did not cross the link.
  Status write_status_;
  Notifier write_finished_;
  TaskScope writes_;
};

}  // namespace pinkv::transfer

// One file of the record log: a header block, data blocks and a seal block.
// See docs/formats/record-log.md.
//
// Invariants:
//   - Each block is written at most once under one (log id, file id), which seeds its checksum. No
//     earlier content of a recycled file is therefore valid.
//   - A write starts only after the previous one is durable, so only the last one can be torn.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "storage/files/file_registry.h"

namespace pinkv {

class LogSegment;
using LogSegmentRef = std::shared_ptr<LogSegment>;

struct LogSegmentHeader {
  FileId predecessor;  // Zero if there is none. Its content from `begin` on is void.
  LogAddress begin;
  LogAddress first_boundary;  // The first batch boundary at or after `begin`.
};

class LogSegment {
 public:
  using PayloadVisitor = std::function<Status(LogAddress address, std::string_view payload)>;

  // The most blocks in one write.
  static constexpr size_t kMaxWriteBlocks = 256;

  // An empty segment in `file`, which comes from AcquireLogSegment. Writes nothing.
  LogSegment(FileRef file, uint64_t log_id, const LogSegmentHeader& header);
  // Returns null if `file` has no valid header under `log_id`, even after the correction of one
  // byte. The caller then calls Scan or
  // SetEnd.
  static Task<Result<LogSegmentRef>> Open(FileRef file, uint64_t log_id);
  // For a file that has no valid header: fails with kCorruption if it once had a durable one.
  static Task<Status> CheckUnused(FileRef file, uint64_t log_id);

  const FileRef& data_file() const { return file_; }
  const LogSegmentHeader& header() const { return header_; }
  LogAddress begin() const { return header_.begin; }
  LogAddress end() const { return end_; }
  // Declares where the successor begins. Nothing is appended afterwards.
  void SetEnd(LogAddress end) { end_ = end; }

  // The most bytes that the next Append accepts; 0 if the segment is full.
  size_t GetAppendCapacity() const;
  bool IsQuarterFull() const { return 4 * block_ends_.size() >= GetSealIndex(); }
  // Appends the concatenation of `pieces` in one durable write. The first call writes the header
  // too. `scratch` is grown as needed. After an error, only the same call may be repeated.
  Task<Status> Append(std::span<const std::string_view> pieces, Buffer& scratch);

  // Durably records that a newer segment of this log exists.
  Task<Status> Seal();
  Task<Result<bool>> IsSealed() const;

  // Visits the content in order. Unless SetEnd was called, also finds end(): the first invalid
  // block, which must belong to the last write. Skips damaged blocks that provably end at or before
  // `first_required`.
  Task<Status> Scan(LogAddress first_required, PayloadVisitor visit);
  // Checks the header and the written blocks on disk, at the lowest priority.
  Task<Status> Verify(FileRegistry& files) const;
  // Copies verified content to `output`. After Append or Scan this takes one disk read.
  Task<Status> Read(LogAddress address, size_t size, char* output);

  struct IntactBlocks {
    Status status;            // An error if a block before an intact one is damaged.
    uint64_t end_offset = 0;  // Of the last intact block in the file. 0 if there is none.
    bool is_sealed = false;   // Also true for a file that is truncated within its content.
    // Where in the output the last damaged block belongs that a later write proves to be durable.
    std::optional<size_t> gap_offset;
  };
  // For a salvage: appends the payload of each intact data block in `content`, which is the whole
  // file.
  IntactBlocks AppendIntactPayloads(std::string_view content, std::string& output) const;

 private:
  static constexpr LogAddress kUnknownEnd{UINT64_MAX};

  struct BlockPosition {
    uint64_t index = 0;
    LogAddress address;  // Of the block's first byte.
  };

  // The first position after the block `damaged` whose address is certain, or nullopt. The write of
  // the preceding block began at `write_begin_index`.
  Task<Result<std::optional<BlockPosition>>> FindPositionAfterDamage(
      BlockPosition damaged, uint64_t write_begin_index) const;
  uint64_t GetSealIndex() const { return file_->file().size() / kBlockSize - 1; }
  // Fails if one of the blocks before `end_index` was written after block `invalid_index`.
  Task<Status> CheckTornWrite(uint64_t invalid_index, uint64_t end_index) const;
  Task<Result<Buffer>> ReadBlocks(uint64_t begin_index, uint64_t end_index) const;
  std::unexpected<Error> MakeDamageError(uint64_t block_index) const;

  FileRef file_;
  uint64_t seed_;
  LogSegmentHeader header_;
  LogAddress end_;
  bool is_header_durable_ = false;
  // Element i is the offset from begin() at which block i ends; block 0 is the header. Empty until
  // an opened segment is scanned.
  std::vector<uint32_t> block_ends_{0};
};

}  // namespace pinkv

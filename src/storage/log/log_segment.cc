#include "storage/log/log_segment.h"

#include <algorithm>
#include <map>
#include <optional>

#include "base/check.h"
#include "base/checksum.h"
#include "base/serialization.h"
#include "storage/log/batch.h"

namespace pinkv {
namespace {

constexpr uint64_t kLogFormatVersion = 1;
constexpr std::string_view kSealPayload = "sealed";
constexpr uint64_t kScanStepBlocks = kMiB / kBlockSize;

struct [[gnu::packed]] BlockHeader {
  uint64_t checksum;  // Of the other fields and the payload.
  uint16_t payload_size;
  uint16_t index_in_write;
};

constexpr size_t kBlockPayloadBytes = kBlockSize - sizeof(BlockHeader);
// The version, the field count and three varints.
constexpr size_t kMaxHeaderPayloadBytes = 32;

struct Block {
  std::string_view payload;
  uint64_t write_begin_index = 0;
};

uint64_t ComputeBlockChecksum(const char* block, size_t payload_size, uint64_t seed) {
  const std::string_view used(block, sizeof(BlockHeader) + payload_size);
  return ComputeChecksum(used.substr(sizeof(BlockHeader::checksum)), seed);
}

// Completes a block whose payload is already in it.
void FinishBlock(char* block, uint64_t seed, uint64_t block_index, size_t payload_size,
                 size_t index_in_write) {
  StoreFixed(block, BlockHeader{.payload_size = static_cast<uint16_t>(payload_size),
                                .index_in_write = static_cast<uint16_t>(index_in_write)});
  std::fill(block + sizeof(BlockHeader) + payload_size, block + kBlockSize, 0);
  StoreFixed(block, ComputeBlockChecksum(block, payload_size, seed + block_index));
}

std::optional<Block> ParseBlock(const char* block, uint64_t seed, uint64_t block_index) {
  const auto header = LoadFixed<BlockHeader>(block);
  if (header.payload_size == 0 || header.payload_size > kBlockPayloadBytes ||
      header.checksum != ComputeBlockChecksum(block, header.payload_size, seed + block_index)) {
    return std::nullopt;
  }
  return Block{{block + sizeof(BlockHeader), header.payload_size},
               block_index - header.index_in_write};
}

// Changes one byte of a segment's first block if that restores its checksum.
std::optional<Block> CorrectHeaderBlock(char* block, uint64_t seed) {
  for (char& byte : std::span(block, sizeof(BlockHeader) + kMaxHeaderPayloadBytes)) {
    const char stored = byte;
    for (int mask = 1; mask <= UINT8_MAX; ++mask) {
      byte = static_cast<char>(stored ^ mask);
      if (LoadFixed<BlockHeader>(block).payload_size > kMaxHeaderPayloadBytes) continue;
      if (const std::optional<Block> corrected = ParseBlock(block, seed, 0)) return corrected;
    }
    byte = stored;
  }
  return std::nullopt;
}

// Whether an invalid block has `payload_size` bytes. Its padding must confirm its size field, or
// its checksum if that field is the damaged part.
bool HasPayloadSize(const char* block, uint64_t seed, uint64_t block_index, uint64_t payload_size) {
  if (payload_size > kBlockPayloadBytes || std::any_of(block + sizeof(BlockHeader) + payload_size,
                                                       block + kBlockSize, std::identity())) {
    return false;
  }
  auto header = LoadFixed<BlockHeader>(block);
  if (header.payload_size == payload_size) return true;
  std::string corrected(block, kBlockSize);
  header.payload_size = payload_size;
  StoreFixed(corrected.data(), header);
  return ParseBlock(corrected.data(), seed, block_index).has_value();
}

void EncodeSingleBlock(char* block, uint64_t seed, uint64_t block_index, std::string_view payload) {
  std::ranges::copy(payload, block + sizeof(BlockHeader));
  FinishBlock(block, seed, block_index, payload.size(), /*index_in_write=*/0);
}

}  // namespace

LogSegment::LogSegment(FileRef file, uint64_t log_id, const LogSegmentHeader& header)
    : file_(std::move(file)),
      seed_(ComputeChecksum(Encode(std::pair(log_id, file_->id())))),
      header_(header),
      end_(header.begin) {}

Task<Result<LogSegmentRef>> LogSegment::Open(FileRef file, uint64_t log_id) {
  auto segment = std::make_shared<LogSegment>(std::move(file), log_id, LogSegmentHeader{});
  CO_ASSIGN_OR_RETURN(const Buffer buffer, co_await segment->ReadBlocks(0, 1));
  std::optional<Block> block = ParseBlock(buffer.data(), segment->seed_, 0);
  if (!block) block = CorrectHeaderBlock(buffer.data(), segment->seed_);
  if (!block) co_return nullptr;

  ByteReader reader(block->payload);
  if (const uint64_t version = reader.ReadVarint(); version != kLogFormatVersion) {
    co_return MakeError(ErrorCode::kUnsupportedVersion, "{} has format version {}, expected {}",
                        segment->file_->path(), version, kLogFormatVersion);
  }
  CO_ASSIGN_OR_RETURN(segment->header_, Decode<LogSegmentHeader>(reader.remaining()));
  segment->end_ = kUnknownEnd;
  segment->is_header_durable_ = true;
  segment->block_ends_.clear();
  co_return segment;
}

Task<Status> LogSegment::CheckUnused(FileRef file, uint64_t log_id) {
  const LogSegment segment(std::move(file), log_id, {});
  // The second write, if there was one, begins at or before block kMaxWriteBlocks.
  co_return co_await segment.CheckTornWrite(0,
                                            std::min(segment.GetSealIndex(), kMaxWriteBlocks + 1));
}

size_t LogSegment::GetAppendCapacity() const {
  return std::min(GetSealIndex() - block_ends_.size(), kMaxWriteBlocks - 1) * kBlockPayloadBytes;
}

Task<Status> LogSegment::Append(std::span<const std::string_view> pieces, Buffer& scratch) {
  size_t size = 0;
  for (const std::string_view piece : pieces) size += piece.size();
  PINKV_CHECK(size <= GetAppendCapacity());
  const uint64_t begin_index = is_header_durable_ ? block_ends_.size() : 0;
  const uint64_t end_index =
      block_ends_.size() + AlignUp(size, kBlockPayloadBytes) / kBlockPayloadBytes;
  const size_t write_size = (end_index - begin_index) * kBlockSize;
  if (scratch.size() < write_size) scratch = Buffer::Allocate(std::bit_ceil(write_size));

  if (!is_header_durable_) {
    EncodeSingleBlock(scratch.data(), seed_, 0, Encode(std::pair(kLogFormatVersion, header_)));
  }
  std::string_view piece;
  auto next_piece = pieces.begin();
  for (uint64_t index = block_ends_.size(), remaining = size; index < end_index; ++index) {
    char* block = scratch.data() + (index - begin_index) * kBlockSize;
    const size_t payload_size = std::min(remaining, kBlockPayloadBytes);
    for (size_t copied = 0; copied < payload_size;) {
      if (piece.empty()) piece = *next_piece++;
      const size_t count = piece.copy(block + sizeof(BlockHeader) + copied, payload_size - copied);
      piece.remove_prefix(count);
      copied += count;
    }
    FinishBlock(block, seed_, index, payload_size, index - begin_index);
    remaining -= payload_size;
  }
  CO_RETURN_IF_ERROR(co_await file_->file().Write(
      begin_index * kBlockSize, scratch.Slice(0, write_size), WriteMode::kDurable));

  is_header_durable_ = true;
  end_ = end_ + size;
  while (block_ends_.size() < end_index) {
    block_ends_.push_back(std::min(block_ends_.back() + kBlockPayloadBytes, end_ - begin()));
  }
  co_return Status{};
}

Task<Status> LogSegment::Seal() {
  const Buffer block = Buffer::Allocate(kBlockSize);
  EncodeSingleBlock(block.data(), seed_, GetSealIndex(), kSealPayload);
  co_return co_await file_->file().Write(GetSealIndex() * kBlockSize, block, WriteMode::kDurable);
}

Task<Result<bool>> LogSegment::IsSealed() const {
  const uint64_t index = GetSealIndex();
  CO_ASSIGN_OR_RETURN(const Buffer block, co_await ReadBlocks(index, index + 1));
  co_return ParseBlock(block.data(), seed_, index).has_value();
}

Task<Status> LogSegment::Scan(LogAddress first_required, PayloadVisitor visit) {
  std::vector<uint32_t> block_ends{0};
  LogAddress address = begin();
  uint64_t write_begin_index = 0;
  Buffer buffer;
  uint64_t buffer_index = 0;
  while (block_ends.size() < GetSealIndex() && address < end_) {
    const uint64_t index = block_ends.size();
    if (index >= buffer_index + buffer.size() / kBlockSize) {
      const uint64_t step_end = std::min(index + kScanStepBlocks, GetSealIndex());
      CO_ASSIGN_OR_RETURN(buffer, co_await ReadBlocks(index, step_end));
      buffer_index = index;
    }
    const char* bytes = buffer.data() + (index - buffer_index) * kBlockSize;
    if (const auto block = ParseBlock(bytes, seed_, index)) {
      if (visit) CO_RETURN_IF_ERROR(visit(address, block->payload.substr(0, end_ - address)));
      address = address + block->payload.size();
      block_ends.push_back(address - begin());
      write_begin_index = block->write_begin_index;
      continue;
    }
    if (address >= first_required) break;
    CO_ASSIGN_OR_RETURN(auto next,
                        co_await FindPositionAfterDamage({index, address}, write_begin_index));
    if (!next && end_ != kUnknownEnd) next = {index + 1, end_};
    if (!next && HasPayloadSize(bytes, seed_, index, first_required - address)) {
      next = {index + 1, first_required};
    }
    if (!next || next->address <= address || next->address > first_required) break;
    address = next->address;
    block_ends.resize(next->index, address - begin());
  }
  if (end_ == kUnknownEnd) {
    CO_RETURN_IF_ERROR(co_await CheckTornWrite(block_ends.size(), GetSealIndex()));
    end_ = address;
  }
  if (address < end_) co_return MakeDamageError(block_ends.size());
  block_ends_ = std::move(block_ends);
  co_return Status{};
}

Task<Result<std::optional<LogSegment::BlockPosition>>> LogSegment::FindPositionAfterDamage(
    BlockPosition damaged, uint64_t write_begin_index) const {
  for (uint64_t index = damaged.index + 1; index < GetSealIndex();) {
    const uint64_t step_end = std::min(index + kScanStepBlocks, GetSealIndex());
    CO_ASSIGN_OR_RETURN(const Buffer buffer, co_await ReadBlocks(index, step_end));
    for (size_t offset = 0; offset < buffer.size(); offset += kBlockSize, ++index) {
      const auto block = ParseBlock(buffer.data() + offset, seed_, index);
      if (!block) continue;
      // A write fills all of its blocks but the last.
      if (block->write_begin_index <= damaged.index) {
        co_return BlockPosition{index,
                                damaged.address + (index - damaged.index) * kBlockPayloadBytes};
      }
      // Only a write of the maximum size can end inside a batch.
      if (block->write_begin_index == index && index - write_begin_index < kMaxWriteBlocks - 1 &&
          block->payload.size() >= kBatchHeaderBytes) {
        co_return BlockPosition{index, PeekBatchAddress(block->payload)};
      }
      write_begin_index = block->write_begin_index;
    }
  }
  co_return std::nullopt;
}

Task<Status> LogSegment::Verify(FileRegistry& files) const {
  const uint64_t end_index = std::max<uint64_t>(block_ends_.size(), 1);
  for (uint64_t index = 0; index < end_index;) {
    const uint64_t step_end = std::min(index + kBackgroundStepBytes / kBlockSize, end_index);
    co_await files.scheduler().Acquire(files.runtime(), WorkClass::kMaintenance,
                                       (step_end - index) * kBlockSize);
    CO_ASSIGN_OR_RETURN(const Buffer buffer, co_await ReadBlocks(index, step_end));
    for (size_t offset = 0; offset < buffer.size(); offset += kBlockSize, ++index) {
      if (!ParseBlock(buffer.data() + offset, seed_, index)) co_return MakeDamageError(index);
    }
  }
  co_return Status{};
}

Task<Status> LogSegment::Read(LogAddress address, size_t size, char* output) {
  if (block_ends_.empty()) CO_RETURN_IF_ERROR(co_await Scan(end_, nullptr));
  uint64_t offset = address - begin();
  const uint64_t end_offset = offset + size;
  PINKV_CHECK(address >= begin() && end_offset <= block_ends_.back());
  const uint64_t first_index = std::ranges::upper_bound(block_ends_, offset) - block_ends_.begin();
  const uint64_t last_index =
      std::ranges::lower_bound(block_ends_, end_offset) - block_ends_.begin();
  CO_ASSIGN_OR_RETURN(const Buffer buffer, co_await ReadBlocks(first_index, last_index + 1));
  for (uint64_t index = first_index; index <= last_index; ++index) {
    const auto block = ParseBlock(buffer.data() + (index - first_index) * kBlockSize, seed_, index);
    // A block that Scan has skipped may be valid in this read, but its extent is unknown.
    if (!block || block->payload.size() != block_ends_[index] - block_ends_[index - 1]) {
      co_return MakeDamageError(index);
    }
    const size_t count =
        block->payload.copy(output, end_offset - offset, offset - block_ends_[index - 1]);
    output += count;
    offset += count;
  }
  co_return Status{};
}

LogSegment::IntactBlocks LogSegment::AppendIntactPayloads(std::string_view content,
                                                          std::string& output) const {
  IntactBlocks result;
  std::map<uint64_t, size_t> output_sizes;  // By the index of each invalid block.
  for (uint64_t index = 0; index < content.size() / kBlockSize; ++index) {
    const auto block = ParseBlock(content.data() + index * kBlockSize, seed_, index);
    if (!block) {
      output_sizes.emplace_hint(output_sizes.end(), index, output.size());
      continue;
    }
    result.end_offset = (index + 1) * kBlockSize;
    if (index > 0 && (index < GetSealIndex() || block->payload != kSealPayload)) {
      output.append(block->payload);
      if (!output_sizes.empty()) result.status = MakeDamageError(output_sizes.begin()->first);
    }
    if (index == GetSealIndex()) {
      result.is_sealed = true;
    } else if (const auto next = output_sizes.lower_bound(block->write_begin_index);
               next != output_sizes.begin()) {
      result.gap_offset = std::prev(next)->second;
    }
  }
  return result;
}

Task<Status> LogSegment::CheckTornWrite(uint64_t invalid_index, uint64_t end_index) const {
  for (uint64_t index = invalid_index + 1; index < end_index;) {
    CO_ASSIGN_OR_RETURN(const Buffer buffer,
                        co_await ReadBlocks(index, std::min(index + kScanStepBlocks, end_index)));
    for (size_t offset = 0; offset < buffer.size(); offset += kBlockSize, ++index) {
      const auto block = ParseBlock(buffer.data() + offset, seed_, index);
      if (block && block->write_begin_index > invalid_index) {
        co_return MakeDamageError(invalid_index);
      }
    }
  }
  co_return Status{};
}

Task<Result<Buffer>> LogSegment::ReadBlocks(uint64_t begin_index, uint64_t end_index) const {
  return file_->file().Read(begin_index * kBlockSize, (end_index - begin_index) * kBlockSize);
}

std::unexpected<Error> LogSegment::MakeDamageError(uint64_t block_index) const {
  return MakeError(ErrorCode::kCorruption, "durable block {} of log segment {} is damaged",
                   block_index, file_->path());
}

}  // namespace pinkv

#include "log/value_segment.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr size_t kIndexBlockBytes = 16 * kKiB;
// No index block is larger, including its header and the entry that ends it.
constexpr size_t kMaxIndexBlockBytes = kIndexBlockBytes + 64;
// Reading this many unused bytes costs about as much as another read.
constexpr uint64_t kMaxSkippedBytes = 32 * kKiB;

// The first byte of an index entry.
constexpr unsigned kKindMask = 3;
constexpr unsigned kTypeShift = 2;
constexpr unsigned kTypeMask = 3;
constexpr unsigned kHasExpiry = 16;
constexpr unsigned kHasCollection = 32;

uint32_t ComputeShortChecksum(std::string_view bytes) {
  return static_cast<uint32_t>(ComputeChecksum(bytes));
}

void AppendIndexEntry(std::string& output, const IndexEntry& entry) {
  const KeyInfo& info = entry.info;
  const bool has_expiry = info.expiry != kNoExpiry;
  const bool has_collection = info.collection != CollectionId{};
  output.push_back(static_cast<char>(
      static_cast<unsigned>(entry.kind) | static_cast<unsigned>(info.type) << kTypeShift |
      (has_expiry ? kHasExpiry : 0) | (has_collection ? kHasCollection : 0)));
  AppendFixed(output, entry.digest);
  if (entry.kind == IndexEntryKind::kPut) AppendVarint(output, entry.record_size);
  if (has_expiry) AppendFixed(output, info.expiry);
  if (has_collection) AppendFixed(output, info.collection);
}

IndexEntry ReadIndexEntry(ByteReader& reader) {
  const unsigned flags = reader.ReadFixed<uint8_t>();
  IndexEntry entry{.digest = reader.ReadFixed<KeyDigest>(),
                   .kind = static_cast<IndexEntryKind>(flags & kKindMask),
                   .info = {.type = static_cast<ValueType>(flags >> kTypeShift & kTypeMask)}};
  if (entry.kind == IndexEntryKind::kPut) {
    entry.record_size = reader.ReadVarint();
    if (entry.record_size < kMinKeyRecordBytes) reader.MarkInvalid();
  }
  if (entry.kind > IndexEntryKind::kExpiry) reader.MarkInvalid();
  if (flags & kHasExpiry) entry.info.expiry = reader.ReadFixed<UnixMillis>();
  if (flags & kHasCollection) entry.info.collection = reader.ReadFixed<CollectionId>();
  return entry;
}

// Appends a block's entries, and advances `record_offset` past their records.
void ReadIndexBlock(ByteReader& reader, uint64_t& record_offset, std::vector<IndexEntry>& entries) {
  const auto checksum = reader.ReadFixed<uint32_t>();
  ByteReader block(reader.ReadLengthPrefixed());
  if (checksum != ComputeShortChecksum(block.remaining())) block.MarkInvalid();
  while (!block.empty()) {
    IndexEntry& entry = entries.emplace_back(ReadIndexEntry(block));
    if (entry.kind != IndexEntryKind::kPut) continue;
    entry.file_offset = record_offset;
    record_offset += kRecordChecksumBytes + entry.record_size;
  }
  if (!block.ok()) reader.MarkInvalid();
}

std::unexpected<Error> MakeIndexError(const SectionFile& file, const Section& section) {
  return MakeError(ErrorCode::kCorruption, "the index of slot {} in {} is damaged", section.slot,
                   file.data_file()->path());
}

}  // namespace

void EncodeStoredRecord(std::string_view record, char* output) {
  StoreFixed(output, ComputeShortChecksum(record));
  record.copy(output + kRecordChecksumBytes, record.size());
}

Result<PutRecord> DecodeStoredRecord(std::string_view bytes, const SectionFile& file,
                                     uint64_t offset) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint32_t>();
  std::string_view encoded = reader.remaining();
  const Record record = ReadRecord(reader);
  encoded.remove_suffix(reader.remaining().size());
  if (!reader.ok() || !std::holds_alternative<PutRecord>(record) ||
      checksum != ComputeShortChecksum(encoded)) {
    return MakeError(ErrorCode::kCorruption, "the record at offset {} of {} is damaged", offset,
                     file.data_file()->path());
  }
  return std::get<PutRecord>(record);
}

// ---- Writer

uint64_t ValueSegmentWriter::Add(SlotId slot, const IndexEntry& entry,
                                 std::string_view stored_record) {
  if (open_slot_ != slot) {
    EndSection();
    file_->BeginSection(slot);
    open_slot_ = slot;
  }
  const uint64_t offset = file_->size();
  file_->Append(stored_record);
  AppendIndexEntry(open_block_, entry);
  if (open_block_.size() >= kIndexBlockBytes) EndIndexBlock();
  return offset;
}

Task<Result<SectionFileRef>> ValueSegmentWriter::Finish() {
  EndSection();
  return file_->Finish();
}

void ValueSegmentWriter::EndIndexBlock() {
  if (open_block_.empty()) return;
  AppendFixed(index_, ComputeShortChecksum(open_block_));
  AppendLengthPrefixed(index_, open_block_);
  open_block_.clear();
}

void ValueSegmentWriter::EndSection() {
  if (!open_slot_) return;
  EndIndexBlock();
  const uint64_t index_offset = file_->section_size();
  file_->Append(index_);
  file_->EndSection(index_offset);
  index_.clear();
  open_slot_.reset();
}

// ---- Reader

Task<Status> ValueSegmentReader::ReadIndex(const Section& section, std::vector<IndexEntry>& entries,
                                           std::string_view index_bytes) {
  const uint64_t index_begin = section.offset + section.tag;
  const uint64_t section_end = section.offset + section.size;
  if (section.tag > section.size || section_end > ValueLocation::kMaxOffset) {
    co_return MakeIndexError(*file_, section);
  }
  section_ = &section;
  if (access_ == Access::kIndexAndRecords && section.size <= kBackgroundStepBytes) {
    CO_RETURN_IF_ERROR(co_await ReadRange(section.offset, section_end));
  }

  entries.clear();
  uint64_t record_offset = section.offset;
  for (uint64_t offset = index_begin; offset < section_end;) {
    const uint64_t end = std::min(offset + kMaxIndexBlockBytes, section_end);
    std::string_view bytes;
    if (index_bytes.empty()) {
      CO_ASSIGN_OR_RETURN(bytes, co_await ReadRange(offset, end));
    } else {
      bytes = index_bytes.substr(offset - index_begin, end - offset);
    }
    ByteReader reader(bytes);
    ReadIndexBlock(reader, record_offset, entries);
    if (!reader.ok()) co_return MakeIndexError(*file_, section);
    offset = end - reader.remaining().size();
  }
  if (record_offset != index_begin) co_return MakeIndexError(*file_, section);
  co_return Status{};
}

Task<Result<std::string_view>> ValueSegmentReader::ReadStoredRecord(const IndexEntry& entry) {
  return ReadRange(entry.file_offset, entry.file_offset + kRecordChecksumBytes + entry.record_size);
}

Task<Result<std::string_view>> ValueSegmentReader::ReadRange(uint64_t begin, uint64_t end) {
  if (begin < buffer_offset_ || end > buffer_offset_ + buffer_.size()) {
    const uint64_t size = std::max(end, FindReadAheadEnd(begin)) - begin;
    if (work_class_) co_await context_.scheduler.Acquire(context_.runtime, *work_class_, size);
    CO_ASSIGN_OR_RETURN(buffer_, co_await file_->data_file()->file().Read(begin, size));
    buffer_offset_ = begin;
  }
  co_return buffer_.view().substr(begin - buffer_offset_, end - begin);
}

uint64_t ValueSegmentReader::FindReadAheadEnd(uint64_t begin) const {
  const uint64_t limit = begin + kBackgroundStepBytes;
  uint64_t end = section_->offset + section_->size;
  for (const Section& next : std::span(section_ + 1, std::to_address(file_->sections().end()))) {
    if (next.offset + next.size > limit) break;
    if (access_ == Access::kIndexOnly && next.tag > kMaxSkippedBytes) break;
    end = next.offset + next.size;
  }
  return std::min(end, limit);
}

}  // namespace pinkv

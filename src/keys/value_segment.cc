#include "keys/value_segment.h"

#include <algorithm>

#include "base/logging.h"
#include "log/repair_source.h"

namespace pinkv {
namespace {

constexpr size_t kIndexBlockBytes = 16 * kKiB;
constexpr size_t kDecodedEntriesPerStep = 16 * 1024;
// Reading this many unused bytes costs about as much as another read.
constexpr uint64_t kMaxSkippedBytes = 32 * kKiB;

// The first byte of an index entry.
constexpr unsigned kKindMask = 3;
constexpr unsigned kTypeShift = 2;
constexpr unsigned kTypeMask = 3;
constexpr unsigned kHasExpiry = 16;
constexpr unsigned kHasCollection = 32;
constexpr unsigned kIsLost = 64;

uint32_t ComputeShortChecksum(std::string_view bytes) {
  return static_cast<uint32_t>(ComputeChecksum(bytes));
}

void AppendIndexEntry(std::string& output, const IndexEntry& entry) {
  const KeyInfo& info = entry.info;
  const bool has_expiry = info.expiry != kNoExpiry;
  const bool has_collection = info.collection != CollectionId{};
  output.push_back(static_cast<char>(
      static_cast<unsigned>(entry.kind) | static_cast<unsigned>(info.type) << kTypeShift |
      (has_expiry ? kHasExpiry : 0) | (has_collection ? kHasCollection : 0) |
      (entry.is_lost ? kIsLost : 0)));
  AppendFixed(output, entry.digest);
  if (entry.kind == IndexEntryKind::kPut) AppendVarint(output, entry.record_size);
  if (has_expiry) AppendFixed(output, info.expiry);
  if (has_collection) AppendFixed(output, info.collection);
}

IndexEntry ReadIndexEntry(ByteReader& reader) {
  const unsigned flags = reader.ReadFixed<uint8_t>();
  IndexEntry entry{.digest = reader.ReadFixed<KeyDigest>(),
                   .kind = static_cast<IndexEntryKind>(flags & kKindMask),
                   .is_lost = (flags & kIsLost) != 0,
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

// Returns the encoded entries. A wrong checksum clears reader.ok().
std::string_view ReadIndexBlock(ByteReader& reader) {
  const auto checksum = reader.ReadFixed<uint32_t>();
  const std::string_view block = reader.ReadLengthPrefixed();
  if (checksum != ComputeShortChecksum(block)) reader.MarkInvalid();
  return block;
}

bool VerifyIndexBlocks(std::string_view blocks) {
  ByteReader reader(blocks);
  while (!reader.empty()) ReadIndexBlock(reader);
  return reader.ok();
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

void EncodeLossMarker(std::string_view record, char* output) {
  EncodeStoredRecord(record, output);
  StoreFixed(output, ~LoadFixed<uint32_t>(output));
}

Result<PutRecord> DecodeStoredRecord(std::string_view bytes, const SectionFile& file,
                                     uint64_t offset) {
  ByteReader reader(bytes);
  const auto checksum = reader.ReadFixed<uint32_t>();
  std::string_view encoded = reader.remaining();
  const Record record = ReadRecord(reader);
  encoded.remove_suffix(reader.remaining().size());
  if (!reader.ok() || !std::holds_alternative<PutRecord>(record) ||
      checksum != ComputeShortChecksum(encoded)) [[unlikely]] {
    if (reader.ok() && checksum == ~ComputeShortChecksum(encoded)) {
      return MakeError(ErrorCode::kDataLoss, "the record at offset {} of {} is marked as lost",
                       offset, file.data_file()->path());
    }
    return MakeError(ErrorCode::kCorruption, "the record at offset {} of {} is damaged", offset,
                     file.data_file()->path());
  }
  return std::get<PutRecord>(record);
}

Task<Result<PutRecord>> ReadStoredRecordAt(const SectionFile& file, uint64_t offset,
                                           uint64_t max_size, Buffer& storage) {
  const uint64_t size =
      std::min(kRecordChecksumBytes + max_size, file.sections().data_end() - offset);
  CO_ASSIGN_OR_RETURN(storage, co_await file.data_file()->file().Read(offset, size));
  co_return DecodeStoredRecord(storage.view(), file, offset);
}

std::optional<std::string_view> FindKeyName(std::string_view bytes, const KeyHasher& hasher,
                                            const KeyDigest& digest) {
  ByteReader reader(bytes.substr(std::min(kRecordChecksumBytes, bytes.size())));
  const Record record = ReadRecord(reader);
  const auto* put = std::get_if<PutRecord>(&record);
  if (put == nullptr || hasher.ComputeDigest(put->key) != digest) return std::nullopt;
  return put->key;
}

Error MakeForeignRecordError(SlotId slot, std::string_view path) {
  return {ErrorCode::kCorruption,
          fmt::format("a record of slot {} in {} belongs to another key", slot, path)};
}

Status IndexDecoder::DecodeBlock(std::vector<IndexEntry>& entries) {
  entries.clear();
  ByteReader block(ReadIndexBlock(reader_));
  while (!block.empty()) {
    IndexEntry& entry = entries.emplace_back(ReadIndexEntry(block));
    if (entry.kind != IndexEntryKind::kPut) continue;
    if (record_offset_ > ValueLocation::kMaxOffset) block.MarkInvalid();
    entry.file_offset = record_offset_;
    record_offset_ += kRecordChecksumBytes + entry.record_size;
  }
  const uint64_t records_end = section_.offset + section_.tag;
  if (!reader_.ok() || !block.ok() ||
      (is_finished() ? record_offset_ != records_end : record_offset_ > records_end)) {
    return MakeIndexError(file_, section_);
  }
  return {};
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
  return file_->Finish(indexes_);
}

void ValueSegmentWriter::EndIndexBlock() {
  if (open_block_.empty()) return;
  AppendFixed(indexes_, ComputeShortChecksum(open_block_));
  AppendLengthPrefixed(indexes_, open_block_);
  open_block_.clear();
}

void ValueSegmentWriter::EndSection() {
  if (!open_slot_) return;
  EndIndexBlock();
  const uint64_t index_offset = file_->section_size();
  file_->Append(std::string_view(indexes_).substr(open_index_offset_));
  file_->EndSection(index_offset);
  open_index_offset_ = indexes_.size();
  open_slot_.reset();
}

// ---- Reader

Task<Status> ValueSegmentReader::ReadIndex(const Section& section,
                                           std::vector<IndexEntry>& entries) {
  std::string index;
  CO_RETURN_IF_ERROR(co_await AppendSectionIndex(section, index));
  IndexDecoder decoder(*file_, section, index);
  CO_RETURN_IF_ERROR(decoder.DecodeBlock(entries));
  for (std::vector<IndexEntry> block; !decoder.is_finished();) {
    CO_RETURN_IF_ERROR(decoder.DecodeBlock(block));
    entries.insert(entries.end(), block.begin(), block.end());
    if (entries.size() % kDecodedEntriesPerStep < block.size()) co_await context_.runtime.Yield();
  }
  co_return Status{};
}

Task<Status> ValueSegmentReader::AppendIndexes(SectionRange sections, std::string& indexes) {
  if (const std::optional<uint64_t> copy_offset = file_->index_copy_offset()) {
    const size_t initial_size = indexes.size();
    uint64_t offset = *copy_offset + sections.first.index_offset();
    for (const uint64_t end = offset + sections.CountIndexBytes(); offset < end;
         offset += kBackgroundStepBytes) {
      const Result<Buffer> bytes =
          co_await ReadPaced(offset, std::min(kBackgroundStepBytes, end - offset));
      if (!bytes) break;
      indexes.append(bytes->view());
    }
    const std::string_view copy = std::string_view(indexes).substr(initial_size);
    if (copy.size() == sections.CountIndexBytes() && VerifyIndexBlocks(copy)) co_return Status{};
    ReportRepairableDamage(context_, file_->data_file(),
                           {ErrorCode::kCorruption, "its index copy is damaged"});
    LogWarning("the index copy of {} is damaged; reading its sections instead",
               file_->data_file()->path());
    indexes.resize(initial_size);
  }
  for (const Section& section : sections) {
    CO_RETURN_IF_ERROR(co_await AppendSectionIndex(section, indexes));
  }
  co_return Status{};
}

Task<Status> ValueSegmentReader::AppendSectionIndex(const Section& section, std::string& indexes) {
  if (section.tag > section.size) co_return MakeIndexError(*file_, section);
  const uint64_t end = section.offset + section.size;
  section_ = section;
  if (access_ == Access::kIndexAndRecords && section.size <= kBackgroundStepBytes) {
    // This only reads ahead: the index may be readable although a record is not.
    std::ignore = co_await ReadRange(section.offset, end);
  }
  for (uint64_t offset = section.offset + section.tag; offset < end;
       offset += kBackgroundStepBytes) {
    CO_ASSIGN_OR_RETURN(const std::string_view bytes,
                        co_await ReadRange(offset, std::min(offset + kBackgroundStepBytes, end)));
    indexes.append(bytes);
  }
  co_return Status{};
}

Task<Result<Buffer>> ValueSegmentReader::ReadPaced(uint64_t offset, uint64_t size) {
  if (work_class_) co_await context_.scheduler.Acquire(context_.runtime, *work_class_, size);
  co_return co_await file_->data_file()->file().Read(offset, size);
}

Task<Result<std::string_view>> ValueSegmentReader::ReadStoredRecord(const IndexEntry& entry) {
  return ReadRange(entry.file_offset, entry.file_offset + kRecordChecksumBytes + entry.record_size);
}

Task<Result<std::string_view>> ValueSegmentReader::ReadRange(uint64_t begin, uint64_t end) {
  if (begin < buffer_offset_ || end > buffer_offset_ + buffer_.size()) {
    const uint64_t read_end = begin < failed_end_ ? end : std::max(end, FindReadAheadEnd(begin));
    Result<Buffer> bytes = co_await ReadPaced(begin, read_end - begin);
    if (!bytes && read_end > end) {
      failed_end_ = read_end;
      bytes = co_await ReadPaced(begin, end - begin);
    }
    CO_ASSIGN_OR_RETURN(buffer_, std::move(bytes));
    buffer_offset_ = begin;
  }
  co_return buffer_.view().substr(begin - buffer_offset_, end - begin);
}

uint64_t ValueSegmentReader::FindReadAheadEnd(uint64_t begin) const {
  const uint64_t limit = begin + kBackgroundStepBytes;
  uint64_t end = section_.offset + section_.size;
  const SectionList& sections = file_->sections();
  for (const Section& next :
       SectionRange{++sections.FindLowerBound(section_.slot), sections.end()}) {
    if (next.offset + next.size > limit) break;
    if (access_ == Access::kIndexOnly && next.tag > kMaxSkippedBytes) break;
    end = next.offset + next.size;
  }
  return std::min(end, limit);
}

}  // namespace pinkv

#include "storage/keys/value_segment.h"

#include <algorithm>

#include "base/check.h"
#include "runtime/pacing/measured_read.h"
#include "storage/files/chunk_restoration.h"

namespace pinkv {
namespace {

constexpr size_t kIndexBlockBytes = 16 * kKiB;
constexpr size_t kDecodedEntriesPerStep = 4096;
// A compaction has one read buffer for each input, so their size follows the memory budget.
constexpr uint64_t kReadsPerFlushBuffer = 16;
// Reading this many unused bytes costs about as much as another read.
constexpr uint64_t kMaxSkippedBytes = 32 * kKiB;

// Without a `work_class`, a client waits for `read`.
Task<Result<Buffer>> PaceRead(StorageContext& context, std::optional<WorkClass> work_class,
                              uint64_t size, Task<Result<Buffer>> read) {
  if (!work_class) co_return co_await std::move(read);
  co_await context.scheduler.Acquire(context.runtime, *work_class, size);
  co_return co_await MeasureRead(context.scheduler, context.runtime, std::move(read));
}

Task<Result<Buffer>> ReadIndexInstance(const SectionFile& file, FileRange range, bool uses_copy) {
  if (uses_copy) co_return co_await file.ReadCopiedIndex(range);
  co_return co_await file.data_file()->file().Read(range.begin, range.size());
}

// Every inline collection has its count in its second byte: docs/formats/inline-values.md. A loss
// marker has no value, so it keeps the count of `entry`.
uint8_t FindMemberCount(const IndexEntry& entry, std::string_view stored_record) {
  if (stored_record.empty() || entry.info.type == ValueType::kString) return 0;
  if (entry.is_lost) return entry.member_count;
  ByteReader reader(stored_record.substr(kRecordChecksumBytes));
  const Record record = ReadRecord(reader);
  const auto* put = std::get_if<PutRecord>(&record);
  if (put == nullptr || put->value.size() < 2) return 0;
  return static_cast<uint8_t>(put->value[1]);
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
  const uint32_t checksum = reader.ReadFixed<uint32_t>() ^ file.salt();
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

FileRange GetStoredRecordRange(const SectionFile& file, uint64_t offset, uint64_t max_size) {
  return {offset, std::min(offset + kRecordChecksumBytes + max_size, file.sections().data_end())};
}

Task<Result<PutRecord>> ReadStoredRecordAt(const SectionFile& file, uint64_t offset,
                                           uint64_t max_size, Buffer& storage) {
  const Section section = *file.sections().FindSectionAt(offset);
  const uint64_t size =
      std::min(kRecordChecksumBytes + max_size, section.offset + section.size - offset);
  // `max_size` may reach into a chunk that the record does not overlap.
  const Result<Buffer> bytes = co_await file.ReadVerified({offset, offset + size}, 0, 1);
  if (!bytes) {
    std::ignore = co_await ReadUnverifiedRecordAt(file, offset, max_size, storage);
    co_return std::unexpected(bytes.error());
  }
  storage = *bytes;
  if (size < kChunkBytes) {
    // A pending reply would otherwise keep the whole chunk in memory.
    storage = Buffer::Allocate(std::min(size, bytes->size()));
    bytes->view().copy(storage.data(), storage.size());
  }
  co_return DecodeStoredRecord(storage.view(), file, offset);
}

Task<Result<PutRecord>> ReadUnverifiedRecordAt(const SectionFile& file, uint64_t offset,
                                               uint64_t max_size, Buffer& storage) {
  const FileRange range = GetStoredRecordRange(file, offset, max_size);
  CO_ASSIGN_OR_RETURN(storage, co_await file.data_file()->file().Read(offset, range.size()));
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

Task<MemberCounts> ReadMemberCounts(Executor& executor, const SectionFile& file, Section section) {
  MemberCounts counts;
  if (file.salt() == 0 || section.tag >= section.size) co_return counts;
  const FileRange range{section.offset + section.tag, section.offset + section.size};
  const auto add_count = [&](const IndexEntry& entry) {
    if (entry.member_count != 0) counts.emplace(entry.file_offset, entry.member_count);
  };
  for (const bool uses_copy : {false, true}) {
    const Result<Buffer> index = co_await ReadIndexInstance(file, range, uses_copy);
    if (!index) continue;
    IndexDecoder decoder(section, file.salt(), index->view().substr(0, range.size()));
    while (decoder.VisitBlock(add_count)) {
      if (decoder.is_finished()) co_return counts;
      co_await executor.Yield();
    }
  }
  co_return counts;
}

Error MakeForeignRecordError(SlotId slot, std::string_view path) {
  return {ErrorCode::kCorruption,
          fmt::format("a record of slot {} in {} belongs to another key", slot, path)};
}

std::unexpected<Error> MakeIndexError(const SectionFile& file, SlotId slot) {
  return MakeError(ErrorCode::kCorruption, "the index of slot {} in {} is damaged", slot,
                   file.data_file()->path());
}

// ---- Writer

uint64_t ValueSegmentWriter::Add(SlotId slot, const IndexEntry& entry,
                                 std::string_view stored_record, uint32_t source_salt) {
  if (open_slot_ != slot) {
    EndSection();
    file_->BeginSection(slot);
    open_slot_ = slot;
  }
  const uint64_t offset = file_->size();
  PINKV_CHECK(stored_record.empty() || offset <= ValueLocation::kMaxOffset,
              "record offset {} exceeds the limit of a value segment", offset);
  if (!stored_record.empty()) {
    std::array<char, kRecordChecksumBytes> checksum{};
    StoreFixed(checksum.data(),
               ByteReader(stored_record).ReadFixed<uint32_t>() ^ source_salt ^ file_->salt());
    file_->Append({checksum.data(), checksum.size()});
    file_->Append(stored_record.substr(kRecordChecksumBytes));
  }
  IndexEntry counted = entry;
  // The index entries of an unsalted file have no count.
  counted.member_count = file_->salt() == 0 ? 0 : FindMemberCount(entry, stored_record);
  AppendIndexEntry(open_block_, counted);
  if (open_block_.size() >= kIndexBlockBytes) EndIndexBlock();
  return offset;
}

Task<Result<SectionFileRef>> ValueSegmentWriter::Finish() {
  EndSection();
  return file_->Finish();
}

void ValueSegmentWriter::EndIndexBlock() {
  if (open_block_.empty()) return;
  AppendFixed(open_index_, ComputeIndexBlockChecksum(open_block_, file_->salt(), *open_slot_));
  AppendLengthPrefixed(open_index_, open_block_);
  open_block_.clear();
}

void ValueSegmentWriter::EndSection() {
  if (!open_slot_) return;
  EndIndexBlock();
  const uint64_t index_offset = file_->section_size();
  file_->AppendIndex(open_index_);
  file_->EndSection(index_offset);
  open_index_.clear();
  open_slot_.reset();
}

// ---- Reader

Task<Status> ValueSegmentReader::ReadIndex(const Section& section,
                                           std::vector<IndexEntry>& entries) {
  std::string index;
  CO_RETURN_IF_ERROR(co_await AppendSectionIndex(section, index));
  entries.clear();
  IndexDecoder decoder(section, file_->salt(), index);
  const auto append_entry = [&](const IndexEntry& entry) { entries.push_back(entry); };
  for (size_t step_end = kDecodedEntriesPerStep; decoder.VisitBlock(append_entry);) {
    if (decoder.is_finished()) co_return Status{};
    if (entries.size() < step_end) continue;
    step_end = entries.size() + kDecodedEntriesPerStep;
    co_await context_.runtime.Yield();
  }
  co_return MakeIndexError(*file_, section.slot);
}

Task<Result<std::string>> ValueSegmentReader::ReadIndexCopy(SectionRange sections) {
  const uint64_t size = sections.CountIndexBytes();
  const uint64_t offset = file_->index_copy_offset().value() + sections.first.index_offset();
  std::string indexes;
  indexes.reserve(size);
  while (indexes.size() < size) {
    const uint64_t step_bytes = std::min(kBackgroundStepBytes, size - indexes.size());
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await ReadPaced(offset + indexes.size(), step_bytes));
    indexes.append(bytes.view());
  }
  co_return indexes;
}

Task<Result<std::string>> ValueSegmentReader::ReadSectionIndexes(SectionRange sections) {
  std::string indexes;
  indexes.reserve(sections.CountIndexBytes());
  for (const Section& section : sections) {
    CO_RETURN_IF_ERROR(co_await AppendSectionIndex(section, indexes));
  }
  co_return indexes;
}

Task<Status> ValueSegmentReader::AppendSectionIndex(const Section& section, std::string& indexes) {
  if (section.tag > section.size) co_return MakeIndexError(*file_, section.slot);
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
  return PaceRead(context_, work_class_, size, file_->data_file()->file().Read(offset, size));
}

Task<Result<Buffer>> ValueSegmentReader::ReadSectionBytes(FileRange range,
                                                          uint64_t read_ahead_end) {
  const uint64_t size = std::max(range.end, read_ahead_end) - range.begin;
  if (access_ == Access::kUnverified) return ReadPaced(range.begin, size);
  return PaceRead(context_, work_class_, size, file_->ReadVerified(range, read_ahead_end));
}

Task<bool> ValueSegmentReader::HasVisibleDamage(uint64_t offset) {
  if (file_->salt() != 0) co_return true;
  const FileRange chunk = file_->FindChunk(offset);
  std::vector<IndexEntry> entries;
  if (!co_await ReadIndex(*file_->sections().FindSectionAt(offset), entries)) co_return true;
  for (const IndexEntry& entry : entries) {
    if (entry.kind != IndexEntryKind::kPut || entry.file_offset >= chunk.end ||
        entry.file_offset + kRecordChecksumBytes + entry.record_size <= chunk.begin) {
      continue;
    }
    const Result<std::string_view> bytes = co_await ReadStoredRecord(entry);
    if (!bytes) co_return true;
    const Result<PutRecord> record = DecodeStoredRecord(*bytes, *file_, entry.file_offset);
    if (!record) {
      if (record.error().code != ErrorCode::kDataLoss) co_return true;
      continue;
    }
    // No checksum of a restored record covers its padding.
    const std::string_view padding(record->value.end(), bytes->end());
    if (context_.hasher.ComputeDigest(record->key) != entry.digest ||
        padding.find_first_not_of('\0') != std::string_view::npos) {
      co_return true;
    }
  }
  co_return false;
}

Task<bool> ValueSegmentReader::CanRestoreChunkAt(uint64_t offset) {
  const FileRange chunk = file_->FindChunk(offset);
  const Section section = *file_->sections().FindSectionAt(offset);
  std::vector<ChunkPart> parts;
  const auto add_part = [&](FileRange range, std::function<bool(std::string_view)> is_intact) {
    if (range.begin < chunk.end && range.end > chunk.begin) {
      parts.push_back({range, std::move(is_intact)});
    }
  };
  add_part(
      {section.offset + section.tag, section.offset + section.size}, [&](std::string_view index) {
        return IndexDecoder(section, file_->salt(), index).VisitEntries([](const IndexEntry&) {});
      });
  std::vector<IndexEntry> entries;
  if (!co_await ReadIndex(section, entries)) entries.clear();
  for (const IndexEntry& entry : entries) {
    if (entry.kind != IndexEntryKind::kPut) continue;
    add_part({entry.file_offset, entry.file_offset + kRecordChecksumBytes + entry.record_size},
             [&](std::string_view stored) {
               const Result<PutRecord> record = DecodeStoredRecord(stored, *file_, 0);
               return record || record.error().code == ErrorCode::kDataLoss;
             });
  }
  co_return co_await CanRestoreChunk(context_.runtime, *file_, chunk, parts);
}

Task<Result<std::string_view>> ValueSegmentReader::ReadStoredRecord(const IndexEntry& entry) {
  return ReadRange(entry.file_offset, entry.file_offset + kRecordChecksumBytes + entry.record_size);
}

Task<Result<std::string_view>> ValueSegmentReader::ReadRange(uint64_t begin, uint64_t end) {
  if (!FindBufferedBytes(begin, end - begin)) {
    const uint64_t read_end = begin < failed_end_ ? end : std::max(end, FindReadAheadEnd(begin));
    Result<Buffer> bytes = co_await ReadSectionBytes({begin, end}, read_end);
    if (!bytes && read_end > end) {
      failed_end_ = read_end;
      bytes = co_await ReadSectionBytes({begin, end}, end);
    }
    CO_RETURN_IF_ERROR(bytes);
    if (retained_buffers_ != nullptr) retained_buffers_->push_back(std::move(buffer_));
    buffer_ = std::move(*bytes);
    buffer_offset_ = begin;
  }
  co_return buffer_.view().substr(begin - buffer_offset_, end - begin);
}

uint64_t ValueSegmentReader::FindReadAheadEnd(uint64_t begin) const {
  uint64_t byte_count = kBackgroundStepBytes;
  if (access_ == Access::kIndexAndRecords) {
    byte_count = std::clamp(context_.flush_buffer_bytes / kReadsPerFlushBuffer, byte_count,
                            context_.scheduler.ChooseStepBytes(context_.runtime));
  }
  const uint64_t limit = begin + std::min(byte_count, max_read_ahead_bytes_);
  uint64_t end = section_.offset + section_.size;
  const SectionList& sections = file_->sections();
  for (const Section& next :
       SectionRange{++sections.FindLowerBound(section_.slot), sections.end()}) {
    if (next.offset + next.size > limit) break;
    if (access_ != Access::kIndexAndRecords && next.tag > kMaxSkippedBytes) break;
    end = next.offset + next.size;
  }
  return std::min(end, limit);
}

}  // namespace pinkv

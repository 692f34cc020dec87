// Writes value segments from records that are not in a key index.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "keys/value_segment.h"

namespace pinkv {

// Collects records in any slot order, and writes one value segment each time it is full.
class SegmentSorter {
 public:
  explicit SegmentSorter(StorageContext& target) : target_(target) {}

  void Add(const PutRecord& record, bool is_lost = false) {
    encoded_.clear();
    AppendRecord(encoded_, record);
    const size_t offset = stored_records_.size();
    stored_records_.resize(offset + kRecordChecksumBytes + encoded_.size());
    (is_lost ? EncodeLossMarker : EncodeStoredRecord)(encoded_, stored_records_.data() + offset);
    entries_.push_back({record.slot,
                        offset,
                        {.digest = target_.hasher.ComputeDigest(record.key),
                         .is_lost = is_lost,
                         .record_size = static_cast<uint32_t>(encoded_.size()),
                         .info = {record.type, record.expiry, record.collection}}});
  }

  // Has no effect while fewer than `minimum_bytes` are collected.
  Task<Status> WriteSegment(uint64_t minimum_bytes) {
    if (stored_records_.size() < minimum_bytes) co_return {};
    std::ranges::sort(entries_, {}, &Entry::slot);
    CO_ASSIGN_OR_RETURN(auto file,
                        co_await SectionFileWriter::Create(target_.files, FileKind::kValueSegment,
                                                           WorkClass::kCompaction));
    ValueSegmentWriter writer(std::move(file));
    for (const Entry& entry : entries_) {
      writer.Add(entry.slot, entry.index,
                 std::string_view(stored_records_)
                     .substr(entry.offset, kRecordChecksumBytes + entry.index.record_size));
      if (writer.NeedsFlush()) CO_RETURN_IF_ERROR(co_await writer.Flush());
    }
    CO_ASSIGN_OR_RETURN(SectionFileRef finished, co_await writer.Finish());
    files_.push_back({.file = std::move(finished)});
    entries_.clear();
    stored_records_.clear();
    co_return {};
  }

  FileSet TakeFiles() { return std::move(files_); }

 private:
  struct Entry {
    SlotId slot;
    size_t offset = 0;
    IndexEntry index;
  };

  StorageContext& target_;
  std::string encoded_;
  std::string stored_records_;
  std::vector<Entry> entries_;
  FileSet files_;
};

}  // namespace pinkv

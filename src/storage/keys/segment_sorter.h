// Writes value segments from records that are not in a key index.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "storage/keys/segment_set.h"
#include "storage/keys/value_segment.h"

namespace pinkv {

// Collects records in any slot order, and writes value segments each time it is full.
class SegmentSorter {
 public:
  explicit SegmentSorter(StorageContext& target) : target_(target) {}

  void Add(const PutRecord& record, bool is_lost = false) {
    Add(record, target_.hasher.ComputeDigest(record.key), is_lost);
  }

  // A loss marker may have no key from which to compute `digest`, and has no value from which to
  // take `member_count`.
  void Add(const PutRecord& record, const KeyDigest& digest, bool is_lost,
           uint8_t member_count = 0) {
    encoded_.clear();
    AppendRecord(encoded_, record);
    const size_t offset = stored_records_.size();
    stored_records_.resize(offset + kRecordChecksumBytes + encoded_.size());
    (is_lost ? EncodeLossMarker : EncodeStoredRecord)(encoded_, stored_records_.data() + offset);
    entries_.push_back({record.slot,
                        offset,
                        {.digest = digest,
                         .is_lost = is_lost,
                         .member_count = member_count,
                         .record_size = static_cast<uint32_t>(encoded_.size()),
                         .info = GetKeyInfo(record)}});
  }

  // Has no effect while fewer than `minimum_bytes` are collected.
  Task<Status> WriteSegment(uint64_t minimum_bytes) {
    if (stored_records_.size() < minimum_bytes) co_return {};
    std::ranges::sort(entries_, {}, &Entry::slot);
    for (std::span<const Entry> remaining = entries_; !remaining.empty();) {
      CO_ASSIGN_OR_RETURN(const size_t entry_count, co_await WriteFile(remaining));
      remaining = remaining.subspan(entry_count);
    }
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

  // Writes as many of `entries` as the limits of one value segment permit, and returns their count.
  Task<Result<size_t>> WriteFile(std::span<const Entry> entries) {
    CO_ASSIGN_OR_RETURN(auto file,
                        co_await SectionFileWriter::Create(target_.files, FileKind::kValueSegment,
                                                           WorkClass::kCompaction));
    ValueSegmentWriter writer(std::move(file));
    const size_t max_count = std::min(entries.size(), kMaxSegmentEntries);
    size_t entry_count = 0;
    // Add may first end the open section, whose index has at most this size.
    constexpr uint64_t kMaxIndexBytes = kMaxSegmentEntries * sizeof(IndexEntry);
    while (entry_count < max_count && writer.size() + kMaxIndexBytes <= ValueLocation::kMaxOffset) {
      const Entry& entry = entries[entry_count++];
      writer.Add(entry.slot, entry.index,
                 std::string_view(stored_records_)
                     .substr(entry.offset, kRecordChecksumBytes + entry.index.record_size));
      if (writer.NeedsFlush()) CO_RETURN_IF_ERROR(co_await writer.Flush());
    }
    CO_ASSIGN_OR_RETURN(SectionFileRef finished, co_await writer.Finish());
    files_.push_back({.file = std::move(finished)});
    co_return entry_count;
  }

  StorageContext& target_;
  std::string encoded_;
  std::string stored_records_;
  std::vector<Entry> entries_;
  FileSet files_;
};

}  // namespace pinkv

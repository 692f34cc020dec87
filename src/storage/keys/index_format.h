// The index of one section of a value segment: checksummed blocks of entries. See
// docs/formats/value-segment.md. Decoding is inline, because a restart does little else.
#pragma once

#include <string>
#include <string_view>

#include "storage/files/section_directory.h"
#include "storage/keys/key_entry.h"

namespace pinkv {

// A stored record is a checksum of this size, followed by an encoded PutRecord.
inline constexpr size_t kRecordChecksumBytes = 4;

// Tombstones and expiry entries are called markers: they modify keys of older files.
enum class IndexEntryKind : uint8_t { kPut, kTombstone, kExpiry };

struct IndexEntry {
  KeyDigest digest;
  IndexEntryKind kind = IndexEntryKind::kPut;
  bool is_lost = false;      // The stored record is a loss marker.
  uint8_t member_count = 0;  // Of an inline collection in a salted file. Zero if it is unknown.
  uint32_t record_size = 0;  // Without the checksum. Zero in a marker.
  uint32_t file_offset = 0;  // Of the stored record. Set by the reader.
  KeyInfo info;              // Its expiry overrides the record's.
};

// The first byte of an encoded entry.
namespace index_flags {
inline constexpr unsigned kKindMask = 3;
// In place of IndexEntryKind::kPut if RequiresFormatLevel5(info). The type then follows the digest.
inline constexpr unsigned kExtendedPut = 3;
// With kExtendedPut, these replace the type.
inline constexpr unsigned kHasFieldDeadlines = 4;
inline constexpr unsigned kReserved = 8;
inline constexpr unsigned kTypeShift = 2;
inline constexpr unsigned kTypeMask = 3;
inline constexpr unsigned kHasExpiry = 16;
inline constexpr unsigned kHasCollection = 32;
inline constexpr unsigned kIsLost = 64;
inline constexpr unsigned kHasMemberCount = 128;
}  // namespace index_flags

void AppendIndexEntry(std::string& output, const IndexEntry& entry);

[[gnu::always_inline]] inline IndexEntry ReadIndexEntry(ByteReader& reader) {
  const unsigned flags = reader.ReadFixed<uint8_t>();
  const unsigned type = flags >> index_flags::kTypeShift & index_flags::kTypeMask;
  IndexEntry entry{.digest = reader.ReadFixed<KeyDigest>(),
                   .kind = static_cast<IndexEntryKind>(flags & index_flags::kKindMask),
                   .is_lost = (flags & index_flags::kIsLost) != 0,
                   .info = {.type = static_cast<ValueType>(type)}};
  if ((flags & index_flags::kKindMask) == index_flags::kExtendedPut) [[unlikely]] {
    entry.kind = IndexEntryKind::kPut;
    entry.info.type = reader.ReadFixed<ValueType>();
    if (flags & index_flags::kHasFieldDeadlines) {
      entry.info.field_deadlines = reader.ReadFixed<FieldDeadlines>();
      if (entry.info.field_deadlines.empty()) reader.MarkInvalid();
    }
    if ((flags & index_flags::kReserved) || !RequiresFormatLevel5(entry.info)) reader.MarkInvalid();
  }
  if (entry.kind == IndexEntryKind::kPut) {
    entry.record_size = reader.ReadVarint();
    if (entry.record_size < kMinKeyRecordBytes) reader.MarkInvalid();
  }
  if (flags & index_flags::kHasExpiry) entry.info.expiry = reader.ReadFixed<UnixMillis>();
  if (flags & index_flags::kHasCollection) entry.info.collection = reader.ReadFixed<CollectionId>();
  if (flags & index_flags::kHasMemberCount) entry.member_count = reader.ReadFixed<uint8_t>();
  return entry;
}

// Two transfers of different slots of one file yield files with the same `salt`.
inline uint32_t ComputeIndexBlockChecksum(std::string_view block, uint32_t salt, SlotId slot) {
  return ComputeShortChecksum(block) ^ (salt == 0 ? 0 : salt + slot.value);
}

// Decodes the index of one section, a block at a time.
class IndexDecoder {
 public:
  // `is_verified` skips the checksums, for an `index` that was decoded before.
  IndexDecoder(const Section& section, uint32_t salt, std::string_view index,
               bool is_verified = false)
      : reader_(index),
        record_offset_(section.offset),
        records_end_(section.offset + section.tag),
        salt_(salt),
        slot_(section.slot),
        is_verified_(is_verified) {}

  bool is_finished() const { return reader_.empty(); }

  // Both call `visit` with each IndexEntry, and return false if the index is damaged.
  [[gnu::always_inline]] bool VisitBlock(const auto& visit) {
    const auto checksum = reader_.ReadFixed<uint32_t>();
    ByteReader block(reader_.ReadLengthPrefixed());
    if (!reader_.ok() ||
        (!is_verified_ && checksum != ComputeIndexBlockChecksum(block.remaining(), salt_, slot_))) {
      return false;
    }
    uint64_t record_offset = record_offset_;
    while (!block.empty()) {
      IndexEntry entry = ReadIndexEntry(block);
      if (entry.kind == IndexEntryKind::kPut) {
        if (record_offset > ValueLocation::kMaxOffset) return false;
        entry.file_offset = record_offset;
        record_offset += kRecordChecksumBytes + entry.record_size;
      }
      if (!block.ok()) return false;
      visit(entry);
    }
    record_offset_ = record_offset;
    return is_finished() ? record_offset == records_end_ : record_offset <= records_end_;
  }

  [[gnu::always_inline]] bool VisitEntries(const auto& visit) {
    while (VisitBlock(visit)) {
      if (is_finished()) return true;
    }
    return false;
  }

 private:
  ByteReader reader_;
  uint64_t record_offset_;
  uint64_t records_end_;
  uint32_t salt_;
  SlotId slot_;
  bool is_verified_;
};

}  // namespace pinkv

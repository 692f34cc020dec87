// What the key index keeps in memory for one key.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>

#include "storage/log/key_info.h"
#include "storage/log/record.h"

namespace pinkv {

// Names an open value segment within one KeyIndex.
using SegmentHandle = uint32_t;

// Where a key's PutRecord is: at a log address, or at an offset of a value segment.
class ValueLocation {
 public:
  static constexpr int kBitCount = 46;
  // A record starts after at most 64 MiB of others, or after 32 MiB and one of the largest size.
  static constexpr int kOffsetBitCount = 27;
  static constexpr SegmentHandle kSegmentCount = 1 << (kBitCount - 1 - kOffsetBitCount);
  static constexpr uint64_t kMaxOffset = (uint64_t{1} << kOffsetBitCount) - 1;

  explicit ValueLocation(uint64_t bits) : bits_(bits) {}
  explicit ValueLocation(LogAddress address)
      : bits_(kLogFlag | (address.value % kReplacementFlag)) {}
  ValueLocation(SegmentHandle segment, uint64_t offset)
      : bits_(uint64_t{segment} << kOffsetBitCount | offset) {}

  uint64_t bits() const { return bits_; }
  bool is_in_log() const { return (bits_ & kLogFlag) != 0; }
  SegmentHandle segment() const { return bits_ >> kOffsetBitCount; }
  uint64_t offset() const { return bits_ & kMaxOffset; }
  // Only the low 44 bits of an address are stored. `lower_bound` supplies the others.
  LogAddress GetAddress(LogAddress lower_bound) const {
    return lower_bound + (bits_ - lower_bound.value) % kReplacementFlag;
  }

  bool operator==(const ValueLocation&) const = default;

 private:
  friend struct KeyEntry;

  static constexpr uint64_t kLogFlag = uint64_t{1} << (kBitCount - 1);
  // Unused by a log address, so a KeyEntry keeps replaces_flushed_record() there.
  static constexpr uint64_t kReplacementFlag = kLogFlag >> 1;

  uint64_t bits_;
};

// Rounds `size` up to six significant bits (by at most 3%), and encodes the result in ten bits.
constexpr uint32_t EncodeSizeClass(uint32_t size) {
  if (size <= 64) return size;
  const uint32_t shift = std::bit_width(size - 1) - 6;
  return shift * 32 + ((size - 1) >> shift) + 1;
}

constexpr uint64_t DecodeSizeClass(uint32_t size_class) {
  const uint32_t shift = size_class <= 64 ? 0 : (size_class - 33) / 32;
  return uint64_t{size_class - shift * 32} << shift;
}

// An all-zero entry is an empty cell of a KeyTable.
#pragma pack(push, 4)
struct KeyEntry {
  // An `expiry_field` that refers to the table's side map, which has the whole KeyInfo.
  static constexpr uint64_t kExtended = (uint64_t{1} << 42) - 1;
  // A type with a higher number is in the side map.
  static constexpr int kTypeBitCount = 3;

  KeyDigest digest;
  uint64_t size_class : 10;
  uint64_t type : kTypeBitCount;
  uint64_t location_bits : ValueLocation::kBitCount;
  uint64_t expiry_field : 42;
  uint64_t cache_position : 27;

  bool is_occupied() const { return size_class != 0; }
  ValueLocation location() const {
    return ValueLocation(location_bits & ~(location_bits >> 1 & ValueLocation::kReplacementFlag));
  }
  // Requires a record in the log. True if a value segment has, or will have, an older one.
  bool replaces_flushed_record() const {
    return (location_bits & ValueLocation::kReplacementFlag) != 0;
  }
  void SetLogLocation(LogAddress address, bool replaces_flushed_record) {
    location_bits = ValueLocation(address).bits() |
                    (replaces_flushed_record ? ValueLocation::kReplacementFlag : 0);
  }
  bool is_extended() const { return expiry_field == kExtended; }
  bool is_uncertain() const {
    return type == std::to_underlying(kUncertainType) && expiry_field == kNoExpiry;
  }
  // Requires !is_extended().
  KeyInfo GetInlineInfo() const {
    return {.type = static_cast<ValueType>(type), .expiry = static_cast<UnixMillis>(expiry_field)};
  }
};
#pragma pack(pop)
static_assert(sizeof(KeyEntry) == 28);

// If not, the key's table keeps `info` in a side map.
inline bool FitsInEntry(const KeyInfo& info) {
  return info.collection == CollectionId{} && info.field_deadlines.empty() &&
         std::to_underlying(info.type) < 1U << KeyEntry::kTypeBitCount &&
         static_cast<uint64_t>(info.expiry) < KeyEntry::kExtended;
}

}  // namespace pinkv

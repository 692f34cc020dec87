// One element of a hash, set or sorted set, and its encoding (docs/formats/inline-values.md).
#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

#include "base/encoding.h"
#include "base/units.h"
#include "storage/log/stored_expiry.h"
#include "storage/log/value_type.h"

namespace pinkv {

// Applies to a hash field's name and to a member of a set or sorted set.
inline constexpr uint64_t kMaxMemberNameBytes = 64 * kKiB;

struct CollectionMember {
  std::string_view name;
  std::string_view value;         // Hashes only.
  double score = 0;               // Sorted sets only.
  UnixMillis expiry = kNoExpiry;  // Hashes only. A stored expiry, which EncodeMember omits.
};

// The order of a sorted set.
struct ScoreOrder {
  bool operator()(const CollectionMember& left, const CollectionMember& right) const {
    return left.score != right.score ? left.score < right.score : left.name < right.name;
  }
};

size_t GetEncodedSize(ValueType type, const CollectionMember& member);
// Writes GetEncodedSize(type, member) bytes.
void EncodeMember(ValueType type, const CollectionMember& member, char* output);

// ByteReader::ReadLengthPrefixed, with one-byte lengths inlined into the search loops.
[[gnu::always_inline]] inline std::string_view ReadMemberPart(ByteReader& reader) {
  if (!reader.empty() && static_cast<uint8_t>(reader.remaining().front()) < 0x80) [[likely]] {
    return reader.ReadBytes(reader.ReadFixed<uint8_t>());
  }
  return reader.ReadLengthPrefixed();
}

// Invalid input clears reader.ok().
[[gnu::always_inline]] inline CollectionMember ReadMember(ValueType type, ByteReader& reader) {
  CollectionMember member{.name = ReadMemberPart(reader)};
  if (type == ValueType::kHash) {
    member.value = ReadMemberPart(reader);
  } else if (type == ValueType::kSortedSet) {
    const std::string_view bytes = ReadMemberPart(reader);
    if (bytes.size() > sizeof(double)) reader.MarkInvalid();
    uint64_t bits = 0;
    for (const char byte : bytes) bits = bits >> 8 | uint64_t{static_cast<uint8_t>(byte)} << 56;
    member.score = std::bit_cast<double>(bits);
  }
  return member;
}

}  // namespace pinkv

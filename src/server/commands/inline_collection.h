// A small collection, edited in its stored encoding (docs/formats/inline-values.md).
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/result.h"
#include "server/commands/member.h"
#include "storage/log/key_info.h"

namespace pinkv {

// A collection that would exceed either moves to the range index. See
// journal/inline-collections.md.
inline constexpr size_t kMaxInlineMembers = 128;
inline constexpr size_t kMaxInlineBytes = 4 * kKiB;

inline constexpr char kPlainInlineVersion = 1;
// Each value of a hash starts with its field's expiry. Requires format level 5.
inline constexpr char kExpiryInlineVersion = 2;
inline constexpr size_t kInlineCountOffset = 1;
inline constexpr size_t kInlineHeaderBytes = 2;

// Checks the version, the size and the member count.
Status CheckInlineHeader(ValueType type, std::string_view encoded);

// Of the fields of a hash.
struct DeadlineBounds {
  UnixMillis earliest = kNoExpiry;
  UnixMillis latest = kNoExpiry;  // kNoExpiry unless every field has a deadline.

  bool operator==(const DeadlineBounds&) const = default;
  bool empty() const { return earliest == kNoExpiry; }
};

// A sorted set is in ScoreOrder, other types are in insertion order. Returned views are valid until
// the next edit, and the arguments of an edit must not point into this object.
class InlineCollection {
 public:
  explicit InlineCollection(ValueType type) : type_(type) { Clear(); }

  // Copies `encoded`. Damaged members are not detected, but never cause an out-of-bounds access.
  Status Load(std::string_view encoded);
  std::string_view encoded() const { return {bytes_.data(), size_}; }
  size_t member_count() const { return static_cast<uint8_t>(bytes_[kInlineCountOffset]); }

  std::optional<CollectionMember> Find(std::string_view name);
  // The number of members that precede `bound` in ScoreOrder.
  size_t CountBelow(const CollectionMember& bound) const { return FindLowerBound(bound).rank; }
  // Calls `visit(member)` in order until it returns false.
  void Scan(auto visit) const {
    if (has_expiry_prefixes()) [[unlikely]] {
      return ScanEncodedMembers([&](CollectionMember member) {
        SplitExpiryPrefix(member);
        return visit(member);
      });
    }
    ScanEncodedMembers(visit);
  }
  DeadlineBounds ComputeDeadlineBounds() const;

  // Adds the member, or replaces it if it `exists`. Returns false if the result would exceed a
  // threshold; the member is then absent. A member with an expiry requires a hash.
  [[nodiscard]] bool Write(const CollectionMember& member, bool exists);
  // Requires an existing member.
  void Remove(std::string_view name);
  void Clear();

 private:
  struct Position {
    size_t rank = 0;
    size_t offset = kInlineHeaderBytes;
  };

  bool has_expiry_prefixes() const { return bytes_[0] == kExpiryInlineVersion; }
  static void SplitExpiryPrefix(CollectionMember& member) {
    ByteReader reader(member.value);
    member.expiry = static_cast<UnixMillis>(reader.ReadVarint());
    member.value = reader.remaining();
  }
  void ScanEncodedMembers(auto&& visit) const {
    for (ByteReader reader = ReadFrom(kInlineHeaderBytes); !reader.empty();) {
      if (!visit(ReadMember(type_, reader))) return;
    }
  }
  // Changes the encoding to kExpiryInlineVersion. Returns false, without an effect, if it does not
  // fit.
  bool AddExpiryPrefixes();
  // These add an absent member at match_offset_, or in score order. They fail as Write does.
  bool Insert(const CollectionMember& member);
  bool InsertWithExpiryPrefix(CollectionMember member);
  ByteReader ReadFrom(size_t offset) const {
    return ByteReader({bytes_.data() + offset, size_ - offset});
  }
  size_t GetOffset(const ByteReader& reader) const { return size_ - reader.remaining().size(); }
  Position FindLowerBound(const CollectionMember& bound) const;
  // Searches the members that start in [begin, end), and sets match_offset_ on success.
  bool SearchRange(std::string_view name, size_t begin, size_t end);

  ValueType type_;
  size_t size_ = kInlineHeaderBytes;
  // The member boundary at which searches start: an edit follows a Find of the same name.
  size_t match_offset_ = kInlineHeaderBytes;
  std::array<char, kMaxInlineBytes> bytes_;
};

}  // namespace pinkv

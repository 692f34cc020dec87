// The keys of the key spaces below kFirstOpaqueKeySpace.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/checksum.h"
#include "storage/range/entry.h"

namespace pinkv {

// Fields are ordered by this hash first, so that a hash is an exact, stateless scan cursor.
inline uint32_t HashField(std::string_view field) { return ComputeChecksum(field) >> 32; }

}  // namespace pinkv

namespace pinkv::range {

// A big-endian integer followed by a member.
template <typename Integer>
class PrefixedKey {
 public:
  static constexpr size_t kMinSize = sizeof(Integer);

  PrefixedKey(Integer prefix, std::string_view member)
      : bytes_(kMinSize + member.size(), boost::container::default_init) {
    StoreFixed(bytes_.data(), std::byteswap(prefix));
    std::copy(member.begin(), member.end(), bytes_.data() + kMinSize);
  }

  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }
  static std::string_view DecodeMember(std::string_view key) { return key.substr(kMinSize); }

 private:
  boost::container::small_vector<char, 96> bytes_;
};

// Sorts by (HashField(field), field).
class FieldKey : public PrefixedKey<uint32_t> {
 public:
  explicit FieldKey(std::string_view field) : PrefixedKey(HashField(field), field) {}
  // The lower bound of the fields with `hash`.
  explicit FieldKey(uint32_t hash) : PrefixedKey(hash, "") {}
};

// Sorts by (score, member).
class ScoreKey : public PrefixedKey<uint64_t> {
 public:
  ScoreKey(double score, std::string_view member) : PrefixedKey(EncodeScore(score), member) {}

  static double DecodeScore(std::string_view key) {
    const uint64_t bits = LoadKeyWord(key, 0);
    return std::bit_cast<double>((bits & kSignBit) != 0 ? bits & ~kSignBit : ~bits);
  }

 private:
  static constexpr uint64_t kSignBit = uint64_t{1} << 63;

  static uint64_t EncodeScore(double score) {
    const auto bits = std::bit_cast<uint64_t>(score + 0.0);  // The addition turns -0 into +0.
    return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
  }
};

inline size_t GetMinKeySize(KeySpaceId space_id) {
  if (space_id >= kFirstOpaqueKeySpace) return 1;
  return HasValues(space_id) ? FieldKey::kMinSize : ScoreKey::kMinSize;
}

// Whether `key` begins with the hash of its field. A damaged key or a filler's does not.
inline bool IsFieldKey(std::string_view key) {
  return key.size() >= FieldKey::kMinSize &&
         std::byteswap(LoadFixed<uint32_t>(key.begin())) == HashField(FieldKey::DecodeMember(key));
}

// The value of a sorted set's field entry. It points at `score`.
inline std::string_view ViewScoreBytes(const double& score) {
  return {reinterpret_cast<const char*>(&score), sizeof(score)};
}

}  // namespace pinkv::range

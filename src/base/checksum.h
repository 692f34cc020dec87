// Checksums and key digests. Both are part of the disk and wire formats.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <string_view>
#include <utility>

namespace pinkv {

// XXH3-64. Pass the previous checksum as `seed` to chain.
uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed = 0);

inline uint32_t ComputeShortChecksum(std::string_view bytes) {
  return static_cast<uint32_t>(ComputeChecksum(bytes));
}

// 96 uniformly distributed bits that identify a key within its slot.
struct KeyDigest {
  std::array<uint32_t, 3> words{};

  auto operator<=>(const KeyDigest&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const KeyDigest& digest) {
    return State::combine(std::move(state), uint64_t{digest.words[0]} << 32 | digest.words[1]);
  }
};

// A hash seed without this prefix, as in a cluster that version 0.3 or older created, selects XXH3
// for all keys.
inline constexpr std::string_view kSipHashSeedPrefix = "siphash-";

// Computes key digests under the cluster-wide secret seed.
class KeyHasher {
 public:
  explicit KeyHasher(std::string_view seed);

  KeyDigest ComputeDigest(std::string_view key) const;
  // True if a match of ComputeDigest does not identify `key`, so that names must be compared.
  bool IsDigestAmbiguous(std::string_view key) const {
    return !uses_siphash_ && HasXxh3Collisions(key);
  }
  // Identifies `key` under every seed. It equals ComputeDigest unless that is ambiguous.
  KeyDigest ComputeUniqueDigest(std::string_view key) const;

 private:
  // Whether inputs of the form of `key` are known to collide in XXH3 regardless of its secret.
  static bool HasXxh3Collisions(std::string_view key);
  KeyDigest ComputeXxh3(std::string_view key) const;
  KeyDigest ComputeSipHash(std::string_view key) const;

  bool uses_siphash_;
  std::array<unsigned char, 16> siphash_key_{};
  std::array<char, 192> secret_{};
};

}  // namespace pinkv

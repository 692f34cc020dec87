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

// 96 uniformly distributed bits that identify a key within its slot.
struct KeyDigest {
  std::array<uint32_t, 3> words{};

  auto operator<=>(const KeyDigest&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, const KeyDigest& digest) {
    return State::combine(std::move(state), uint64_t{digest.words[0]} << 32 | digest.words[1]);
  }
};

// Computes key digests under the cluster-wide secret seed.
class KeyHasher {
 public:
  explicit KeyHasher(std::string_view seed);

  KeyDigest ComputeDigest(std::string_view key) const;

 private:
  std::array<char, 192> secret_{};
};

}  // namespace pinkv

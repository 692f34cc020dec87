#include "base/checksum.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/check.h"
#include "base/checksum_avx2.h"

namespace pinkv {

uint64_t ComputeChecksum(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  // XXH3 uses no vectors for shorter inputs.
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) {
    return ComputeChecksumWithAvx2(bytes.data(), bytes.size(), seed);
  }
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

KeyHasher::KeyHasher(std::string_view seed) {
  PINKV_CHECK(XXH3_generateSecret(secret_.data(), secret_.size(), seed.data(), seed.size()) ==
              XXH_OK);
}

KeyDigest KeyHasher::ComputeDigest(std::string_view key) const {
  const XXH128_hash_t hash =
      XXH3_128bits_withSecret(key.data(), key.size(), secret_.data(), secret_.size());
  return {{static_cast<uint32_t>(hash.low64), static_cast<uint32_t>(hash.low64 >> 32),
           static_cast<uint32_t>(hash.high64)}};
}

}  // namespace pinkv

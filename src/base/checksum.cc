#include "base/checksum.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <cstring>
#include <memory>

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

KeyHasher::KeyHasher(std::string_view seed) : uses_siphash_(seed.starts_with(kSipHashSeedPrefix)) {
  PINKV_CHECK(XXH3_generateSecret(secret_.data(), secret_.size(), seed.data(), seed.size()) ==
              XXH_OK);
  std::array<unsigned char, SHA256_DIGEST_LENGTH> seed_hash{};
  PINKV_CHECK(
      EVP_Digest(seed.data(), seed.size(), seed_hash.data(), nullptr, EVP_sha256(), nullptr) == 1);
  std::copy_n(seed_hash.begin(), siphash_key_.size(), siphash_key_.begin());
}

KeyDigest KeyHasher::ComputeDigest(std::string_view key) const {
  return uses_siphash_ ? ComputeUniqueDigest(key) : ComputeXxh3(key);
}

KeyDigest KeyHasher::ComputeUniqueDigest(std::string_view key) const {
  return HasXxh3Collisions(key) ? ComputeSipHash(key) : ComputeXxh3(key);
}

// Above 240 bytes, XXH3 only sums 32-bit products. From 17 bytes on it folds 64-bit products, which
// often stay equal if two adjacent words are complemented; no two ASCII keys differ in that way.
bool KeyHasher::HasXxh3Collisions(std::string_view key) {
  if (key.size() <= 16) return false;
  if (key.size() > XXH3_MIDSIZE_MAX) return true;
  unsigned char bits = 0;
  for (const char byte : key) bits |= static_cast<unsigned char>(byte);
  return bits > 127;
}

KeyDigest KeyHasher::ComputeSipHash(std::string_view key) const {
  thread_local const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> algorithm(
      EVP_MAC_fetch(nullptr, "SIPHASH", nullptr), EVP_MAC_free);
  PINKV_CHECK(algorithm != nullptr, "OpenSSL does not provide SIPHASH");
  thread_local const std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context(
      EVP_MAC_CTX_new(algorithm.get()), EVP_MAC_CTX_free);
  std::array<unsigned char, 16> hash{};
  size_t hash_size = 0;
  PINKV_CHECK(context != nullptr &&
              EVP_MAC_init(context.get(), siphash_key_.data(), siphash_key_.size(), nullptr) == 1 &&
              EVP_MAC_update(context.get(), reinterpret_cast<const unsigned char*>(key.data()),
                             key.size()) == 1 &&
              EVP_MAC_final(context.get(), hash.data(), &hash_size, hash.size()) == 1 &&
              hash_size == hash.size());
  KeyDigest digest;
  std::memcpy(digest.words.data(), hash.data(), sizeof(digest.words));
  return digest;
}

KeyDigest KeyHasher::ComputeXxh3(std::string_view key) const {
  const XXH128_hash_t hash =
      XXH3_128bits_withSecret(key.data(), key.size(), secret_.data(), secret_.size());
  return {{static_cast<uint32_t>(hash.low64), static_cast<uint32_t>(hash.low64 >> 32),
           static_cast<uint32_t>(hash.high64)}};
}

}  // namespace pinkv

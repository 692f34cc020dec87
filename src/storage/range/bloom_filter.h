// A Bloom filter over the fields of a block group. A lookup touches one 64-byte line.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "base/identifiers.h"

namespace pinkv::range {

inline uint64_t ComputeFilterHash(CollectionId collection, std::string_view key) {
  return ComputeChecksum(key, collection.value);
}

// 10 bits per hash give about 1% false positives, and 24 give about 0.01%.
std::string BuildBloomFilter(std::span<const uint64_t> hashes, size_t bits_per_hash);
// False if `hash` was not added. Accepts any bytes as `filter`.
bool MayContain(std::string_view filter, uint64_t hash);
void PrefetchFilterLine(std::string_view filter, uint64_t hash);

}  // namespace pinkv::range

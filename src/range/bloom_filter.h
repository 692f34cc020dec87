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

// Uses 10 bits per hash, for about 1% false positives.
std::string BuildBloomFilter(std::span<const uint64_t> hashes);
// False if `hash` was not added. Accepts any bytes as `filter`.
bool MayContain(std::string_view filter, uint64_t hash);
void PrefetchFilterLine(std::string_view filter, uint64_t hash);

}  // namespace pinkv::range

// A Bloom filter over the fields of a block group. A lookup touches one 64-byte line.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "base/identifiers.h"
#include "storage/log/key_space_id.h"

namespace pinkv::range {

inline uint64_t ComputeFilterHash(CollectionId collection, std::string_view key,
                                  KeySpaceId space_id = KeySpaceId::kByField) {
  return ComputeChecksum(key, collection.value + std::to_underlying(space_id));
}

// 10 bits per hash give about 1% false positives, and 24 give about 0.01%.
std::string BuildBloomFilter(std::span<const uint64_t> hashes, size_t bits_per_hash);
// False if `hash` was not added. Accepts any bytes as `filter`.
bool MayContain(std::string_view filter, uint64_t hash);
void PrefetchFilterLine(std::string_view filter, uint64_t hash);

}  // namespace pinkv::range

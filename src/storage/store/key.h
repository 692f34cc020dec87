// Keys as transactions name them, and as the store's in-memory tables identify them.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string_view>

#include "base/checksum.h"
#include "base/identifiers.h"

namespace pinkv {

struct Key {
  std::string_view name;
  KeyDigest digest;
};

// Identifies a key, or a collection in the range index.
struct ObjectId {
  uint64_t low = 0;  // Uniformly distributed.
  uint64_t high = 0;

  static ObjectId ForKey(SlotId slot, const KeyDigest& digest) {
    return {uint64_t{digest.words[1]} << 32 | digest.words[0],
            uint64_t{slot.value} << 32 | digest.words[2]};
  }
  static ObjectId ForCollection(SlotId slot, CollectionId collection) {
    return {collection.value, uint64_t{1} << 63 | uint64_t{slot.value} << 32};
  }

  SlotId GetSlot() const { return {static_cast<uint16_t>(high >> 32)}; }
  bool operator==(const ObjectId&) const = default;
};

struct ObjectIdHash {
  size_t operator()(const ObjectId& id) const { return id.low; }
};

template <typename Value>
using ObjectMap = absl::flat_hash_map<ObjectId, Value, ObjectIdHash>;
using ObjectSet = absl::flat_hash_set<ObjectId, ObjectIdHash>;

}  // namespace pinkv

// The types of values, and what the storage layers may know of them. See docs/formats/level-5.md.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "storage/log/key_space_id.h"

namespace pinkv {

// The numbers are stored. The store accepts every number, also one that has no name here.
enum class ValueType : uint8_t { kString, kHash, kSet, kSortedSet, kList, kStream };

// The type of a loss marker whose key may have been deleted, or replaced by one of any type. Such a
// marker has no expiry and no collection.
inline constexpr ValueType kUncertainType{7};

constexpr bool RequiresFormatLevel5(ValueType type) { return type > ValueType::kSortedSet; }

struct TypeDescriptor {
  std::string_view name;        // As TYPE reports it.
  uint16_t key_space_mask = 0;  // Bit n is set if its collections may use key space n.

  bool UsesKeySpace(KeySpaceId space) const {
    return (key_space_mask >> std::to_underlying(space) & 1) != 0;
  }
};

// Indexed by ValueType.
std::span<const TypeDescriptor> ListTypeDescriptors();
// A type that is not listed may use every key space from kFirstOpaqueKeySpace on.
const TypeDescriptor& GetTypeDescriptor(ValueType type);

}  // namespace pinkv

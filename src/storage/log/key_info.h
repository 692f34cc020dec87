// What the store knows of a key without reading its value.
#pragma once

#include "base/checksum.h"
#include "base/identifiers.h"
#include "storage/log/stored_expiry.h"
#include "storage/log/value_type.h"

namespace pinkv {

// An anchor has always expired. Active expiry deletes it as soon as no transaction has locked it.
inline constexpr UnixMillis kAnchorExpiry = 1;

struct KeyInfo {
  ValueType type = ValueType::kString;
  UnixMillis expiry = kNoExpiry;
  CollectionId collection;  // Zero unless the members or pages are in the range index.

  // An anchor is an internal key that keeps a collection live while a transaction builds it.
  bool IsTemporaryKey() const {
    return type == ValueType::kString && collection != CollectionId{} && expiry == kAnchorExpiry;
  }
  bool IsPagedString() const {
    return type == ValueType::kString && collection != CollectionId{} && !IsTemporaryKey();
  }
};

struct KeyLookup {
  KeyDigest digest;
  SlotId slot;
  bool reads_value = false;
};

}  // namespace pinkv

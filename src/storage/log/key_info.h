// What the store knows of a key without reading its value.
#pragma once

#include "base/checksum.h"
#include "base/identifiers.h"
#include "storage/log/stored_expiry.h"
#include "storage/log/value_type.h"

namespace pinkv {

// An anchor has always expired. Active expiry deletes it as soon as no transaction has locked it.
inline constexpr UnixMillis kAnchorExpiry = 1;

// Bounds the deadlines of a hash's fields, so that most commands and active expiry need not read
// them. Both are plain deadlines: under an ExpiryWatermark, only the fields tell what has expired.
struct FieldDeadlines {
  // No field expires before it. kNoExpiry if no field has a deadline.
  UnixMillis earliest = kNoExpiry;
  // The deadline of the last field to expire. kNoExpiry unless every field has a deadline.
  UnixMillis latest = kNoExpiry;

  bool operator==(const FieldDeadlines&) const = default;
  bool empty() const { return earliest == kNoExpiry; }
};

struct KeyInfo {
  ValueType type = ValueType::kString;
  UnixMillis expiry = kNoExpiry;
  CollectionId collection;  // Zero unless the members or pages are in the range index.
  FieldDeadlines field_deadlines{};

  bool operator==(const KeyInfo&) const = default;
  // An anchor is an internal key that keeps a collection live while a transaction builds it.
  bool IsTemporaryKey() const {
    return type == ValueType::kString && collection != CollectionId{} && expiry == kAnchorExpiry;
  }
  bool IsPagedString() const {
    return type == ValueType::kString && collection != CollectionId{} && !IsTemporaryKey();
  }
};

inline bool RequiresFormatLevel5(const KeyInfo& info) {
  return RequiresFormatLevel5(info.type) || !info.field_deadlines.empty();
}

struct KeyLookup {
  KeyDigest digest;
  SlotId slot;
  bool reads_value = false;
};

}  // namespace pinkv

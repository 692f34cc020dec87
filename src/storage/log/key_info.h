// What the store knows of a key without reading its value.
#pragma once

#include "base/checksum.h"
#include "base/identifiers.h"
#include "storage/log/stored_expiry.h"
#include "storage/log/value_type.h"

namespace pinkv {

// An anchor has always expired. Active expiry deletes it as soon as no transaction has locked it.
inline constexpr UnixMillis kAnchorExpiry = 1;

// Either may be kNoExpiry.
constexpr UnixMillis FindEarlier(UnixMillis first, UnixMillis second) {
  return first == kNoExpiry || (second != kNoExpiry && second < first) ? second : first;
}

// For a hash in which some field has a deadline. If all have one, the KeyInfo's `expiry` is at most
// the last of them, so such a key expires like any other. Both members are plain deadlines.
struct FieldDeadlines {
  UnixMillis earliest = kNoExpiry;      // kNoExpiry if no field has a deadline.
  UnixMillis key_deadline = kNoExpiry;  // The one that a client has given the key itself.

  bool operator==(const FieldDeadlines&) const = default;
  bool empty() const { return earliest == kNoExpiry; }
};

struct KeyInfo {
  ValueType type = ValueType::kString;
  UnixMillis expiry = kNoExpiry;
  CollectionId collection;  // Zero unless the members or pages are in the range index.
  FieldDeadlines field_deadlines{};

  bool operator==(const KeyInfo&) const = default;
  // As TTL reports it. Requires a plain `expiry`.
  UnixMillis GetKeyDeadline() const {
    return field_deadlines.empty() ? expiry : field_deadlines.key_deadline;
  }
  // When the key or one of its fields expires, or kNoExpiry.
  UnixMillis GetNextDeadline() const {
    return FindEarlier(GetDeadline(expiry), field_deadlines.earliest);
  }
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

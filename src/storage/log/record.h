// Log records. They hold results, never commands. Views point into the encoded bytes.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/checksum.h"
#include "base/encoding.h"
#include "base/identifiers.h"
#include "base/units.h"
#include "storage/log/stored_expiry.h"
#include "storage/log/value_type.h"

namespace pinkv {

// No encoded PutRecord, DeleteRecord or ExpiryRecord is shorter, so address / kMinKeyRecordBytes
// identifies one.
inline constexpr size_t kMinKeyRecordBytes = 16;

// Replaces a key. With a nonzero `collection` the members are in the range index and `value` is
// empty. A collection exists as long as a key refers to it at the end of a batch.
struct PutRecord {
  SlotId slot;
  std::string_view key;
  ValueType type = ValueType::kString;
  UnixMillis expiry = kNoExpiry;
  CollectionId collection;
  std::string_view value;
};

struct DeleteRecord {
  SlotId slot;
  KeyDigest digest;
};

// Changes the expiry of an existing key.
struct ExpiryRecord {
  SlotId slot;
  KeyDigest digest;
  UnixMillis expiry = kNoExpiry;
};

// Sets or removes a field of a hash, or a member of a set, in the range index.
struct FieldRecord {
  SlotId slot;
  CollectionId collection;
  std::string_view field;
  bool existed = false;
  std::optional<std::string_view> value;
};

// Adds, moves or removes a member of a sorted set in the range index. Scores are never NaN or -0.
struct ScoreRecord {
  SlotId slot;
  CollectionId collection;
  std::string_view member;
  std::optional<double> old_score;
  std::optional<double> new_score;
};

// Changes state of the whole shard. The store defines the payload.
struct ControlRecord {
  std::string_view payload;
};

using Record =
    std::variant<PutRecord, DeleteRecord, ExpiryRecord, FieldRecord, ScoreRecord, ControlRecord>;

void AppendRecord(std::string& output, const Record& record);
// Decodes the next record. Invalid input clears reader.ok().
Record ReadRecord(ByteReader& reader);

}  // namespace pinkv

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
#include "storage/log/annotation_kind.h"
#include "storage/log/key_info.h"
#include "storage/log/key_space_id.h"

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
  FieldDeadlines field_deadlines{};
};

inline KeyInfo GetKeyInfo(const PutRecord& record) {
  return {record.type, record.expiry, record.collection, record.field_deadlines};
}

inline PutRecord MakePutRecord(SlotId slot, std::string_view key, const KeyInfo& info,
                               std::string_view value = {}) {
  return {slot, key, info.type, info.expiry, info.collection, value, info.field_deadlines};
}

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

// ---- The following records require format level 5.

// Sets or removes one entry of any key space of a collection. A FieldRecord and a ScoreRecord are
// short forms of such records for the first two spaces.
struct MemberRecord {
  SlotId slot;
  CollectionId collection;
  KeySpaceId space{};
  std::string_view key;  // Never empty.
  bool existed = false;
  std::optional<std::string_view> value;  // Empty or nullopt unless HasValues(space).
};

// Removes the entries of one key space with keys in [begin, end). In a secondary index it also
// removes the entries from which they are derived.
struct RangeTombstoneRecord {
  SlotId slot;
  CollectionId collection;
  KeySpaceId space{};
  std::string_view begin;
  std::optional<std::string_view> end;  // Above `begin`, or nullopt for no limit.
  uint64_t removed_count = 0;           // The live entries that the interval had.
};

// Describes the next records of its slot, for readers of the log. It changes no data.
struct AnnotationRecord {
  SlotId slot;
  AnnotationKind kind{};
  ValueType type{};  // Of the key, if `text` is its name.
  uint64_t number = 0;
  std::string_view text{};
};

// Changes the logged watches of a slot, and no data. The server defines the payload.
struct WatchRecord {
  SlotId slot;
  std::string_view payload;
};

// Advances a slot that follows an outside source, together with the writes before it. It changes no
// data. See store/source_table.h.
struct SourcePositionRecord {
  SlotId slot;
  uint64_t sequence = 0;
  std::string_view position;  // Empty if it is unchanged.
};

using Record = std::variant<PutRecord, DeleteRecord, ExpiryRecord, FieldRecord, ScoreRecord,
                            ControlRecord, MemberRecord, RangeTombstoneRecord, AnnotationRecord,
                            WatchRecord, SourcePositionRecord>;

void AppendRecord(std::string& output, const Record& record);
// Decodes the next record. Invalid input clears reader.ok().
Record ReadRecord(ByteReader& reader);

}  // namespace pinkv

#include "storage/log/record.h"

#include <cmath>

#include "base/slots.h"

namespace pinkv {
namespace {

enum class RecordKind : uint8_t {
  kInvalid,
  kPut,
  kDelete,
  kExpiry,
  kField,
  kScore,
  kControl,
  kExtendedPut,
  kMember,
  kRangeTombstone,
  kAnnotation,
  kWatch,
  kSourcePosition
};

struct RecordHeader {
  RecordKind kind;
  uint8_t flags;
  SlotId slot;
};
static_assert(sizeof(RecordHeader) + sizeof(KeyDigest) == kMinKeyRecordBytes);

// Flags of a PutRecord.
constexpr unsigned kValueTypeMask = 3;
constexpr unsigned kHasExpiry = 4;
constexpr unsigned kHasCollection = 8;
constexpr unsigned kHasFieldDeadlines = 16;  // Only with kExtendedPut.
// Flags of a FieldRecord, a ScoreRecord or a MemberRecord.
constexpr unsigned kHasOldValue = 1;
constexpr unsigned kHasNewValue = 2;
// Flags of a RangeTombstoneRecord.
constexpr unsigned kHasEnd = 1;

size_t ComputePadding(size_t record_size) {
  return record_size < kMinKeyRecordBytes ? kMinKeyRecordBytes - record_size : 0;
}

void AppendHeader(std::string& output, RecordKind kind, SlotId slot, unsigned flags = 0) {
  AppendFixed(output, RecordHeader{kind, static_cast<uint8_t>(flags), slot});
}

void AppendAlternative(std::string& output, const PutRecord& record) {
  const size_t start = output.size();
  const bool has_expiry = record.expiry != kNoExpiry;
  const bool has_collection = record.collection != CollectionId{};
  const unsigned flags = (has_expiry ? kHasExpiry : 0) | (has_collection ? kHasCollection : 0);
  if (RequiresFormatLevel5(GetKeyInfo(record))) [[unlikely]] {
    const bool has_deadlines = !record.field_deadlines.empty();
    AppendHeader(output, RecordKind::kExtendedPut, record.slot,
                 flags | (has_deadlines ? kHasFieldDeadlines : 0));
    AppendFixed(output, record.type);
    if (has_deadlines) AppendFixed(output, record.field_deadlines);
  } else {
    AppendHeader(output, RecordKind::kPut, record.slot, flags | static_cast<unsigned>(record.type));
  }
  if (has_expiry) AppendFixed(output, record.expiry);
  if (has_collection) AppendFixed(output, record.collection);
  AppendLengthPrefixed(output, record.key);
  AppendVarint(output, record.value.size());
  const size_t padding = ComputePadding(output.size() - start + record.value.size());
  if (padding > 0) output.append(padding, '\0');
  output.append(record.value);
}

void AppendAlternative(std::string& output, const DeleteRecord& record) {
  AppendHeader(output, RecordKind::kDelete, record.slot);
  AppendFixed(output, record.digest);
}

void AppendAlternative(std::string& output, const ExpiryRecord& record) {
  AppendHeader(output, RecordKind::kExpiry, record.slot);
  AppendFixed(output, record.digest);
  AppendFixed(output, record.expiry);
}

void AppendAlternative(std::string& output, const FieldRecord& record) {
  AppendHeader(output, RecordKind::kField, record.slot,
               (record.existed ? kHasOldValue : 0) | (record.value ? kHasNewValue : 0));
  AppendFixed(output, record.collection);
  AppendLengthPrefixed(output, record.field);
  if (record.value) AppendLengthPrefixed(output, *record.value);
}

void AppendAlternative(std::string& output, const ScoreRecord& record) {
  AppendHeader(output, RecordKind::kScore, record.slot,
               (record.old_score ? kHasOldValue : 0) | (record.new_score ? kHasNewValue : 0));
  AppendFixed(output, record.collection);
  AppendLengthPrefixed(output, record.member);
  if (record.old_score) AppendFixed(output, *record.old_score);
  if (record.new_score) AppendFixed(output, *record.new_score);
}

void AppendAlternative(std::string& output, const ControlRecord& record) {
  AppendHeader(output, RecordKind::kControl, SlotId{});
  AppendLengthPrefixed(output, record.payload);
}

void AppendAlternative(std::string& output, const MemberRecord& record) {
  AppendHeader(output, RecordKind::kMember, record.slot,
               (record.existed ? kHasOldValue : 0) | (record.value ? kHasNewValue : 0));
  AppendFixed(output, record.collection);
  AppendFixed(output, record.space);
  AppendLengthPrefixed(output, record.key);
  if (record.value && HasValues(record.space)) AppendLengthPrefixed(output, *record.value);
}

void AppendAlternative(std::string& output, const RangeTombstoneRecord& record) {
  AppendHeader(output, RecordKind::kRangeTombstone, record.slot, record.end ? kHasEnd : 0);
  AppendFixed(output, record.collection);
  AppendFixed(output, record.space);
  AppendLengthPrefixed(output, record.begin);
  if (record.end) AppendLengthPrefixed(output, *record.end);
  AppendVarint(output, record.removed_count);
}

void AppendAlternative(std::string& output, const AnnotationRecord& record) {
  AppendHeader(output, RecordKind::kAnnotation, record.slot);
  AppendFixed(output, record.kind);
  AppendFixed(output, record.type);
  AppendVarint(output, record.number);
  AppendLengthPrefixed(output, record.text);
}

void AppendAlternative(std::string& output, const WatchRecord& record) {
  AppendHeader(output, RecordKind::kWatch, record.slot);
  AppendLengthPrefixed(output, record.payload);
}

void AppendAlternative(std::string& output, const SourcePositionRecord& record) {
  AppendHeader(output, RecordKind::kSourcePosition, record.slot);
  AppendVarint(output, record.sequence);
  AppendLengthPrefixed(output, record.position);
}

// Only the kinds of format level 5 reject unknown flags.
void CheckFlags(ByteReader& reader, const RecordHeader& header, unsigned known_flags) {
  if ((header.flags & ~known_flags) != 0) reader.MarkInvalid();
}

void ReadPutExtension(ByteReader& reader, const RecordHeader& header, PutRecord& record) {
  CheckFlags(reader, header, kHasExpiry | kHasCollection | kHasFieldDeadlines);
  record.type = reader.ReadFixed<ValueType>();
  if (header.flags & kHasFieldDeadlines) {
    record.field_deadlines = reader.ReadFixed<FieldDeadlines>();
    if (record.field_deadlines.empty()) reader.MarkInvalid();
  }
  // A repair encodes a record again, and relies on getting the same size and checksum.
  if (!RequiresFormatLevel5(GetKeyInfo(record))) reader.MarkInvalid();
}

PutRecord ReadPut(ByteReader& reader, const RecordHeader& header) {
  const size_t input_size = sizeof(header) + reader.remaining().size();
  PutRecord record{.slot = header.slot,
                   .type = static_cast<ValueType>(header.flags & kValueTypeMask)};
  if (header.kind == RecordKind::kExtendedPut) [[unlikely]] {
    ReadPutExtension(reader, header, record);
  }
  if (header.flags & kHasExpiry) record.expiry = reader.ReadFixed<UnixMillis>();
  if (header.flags & kHasCollection) record.collection = reader.ReadFixed<CollectionId>();
  record.key = reader.ReadLengthPrefixed();
  const uint64_t value_size = reader.ReadVarint();
  reader.ReadBytes(ComputePadding(input_size - reader.remaining().size() + value_size));
  record.value = reader.ReadBytes(value_size);
  return record;
}

FieldRecord ReadField(ByteReader& reader, const RecordHeader& header) {
  FieldRecord record{.slot = header.slot,
                     .collection = reader.ReadFixed<CollectionId>(),
                     .field = reader.ReadLengthPrefixed(),
                     .existed = (header.flags & kHasOldValue) != 0};
  if (header.flags & kHasNewValue) record.value = reader.ReadLengthPrefixed();
  return record;
}

ScoreRecord ReadScore(ByteReader& reader, const RecordHeader& header) {
  ScoreRecord record{.slot = header.slot,
                     .collection = reader.ReadFixed<CollectionId>(),
                     .member = reader.ReadLengthPrefixed()};
  if (header.flags & kHasOldValue) record.old_score = reader.ReadFixed<double>();
  if (header.flags & kHasNewValue) record.new_score = reader.ReadFixed<double>();
  if (std::isnan(record.old_score.value_or(0)) || std::isnan(record.new_score.value_or(0))) {
    reader.MarkInvalid();
  }
  return record;
}

MemberRecord ReadMember(ByteReader& reader, const RecordHeader& header) {
  CheckFlags(reader, header, kHasOldValue | kHasNewValue);
  MemberRecord record{.slot = header.slot,
                      .collection = reader.ReadFixed<CollectionId>(),
                      .space = reader.ReadFixed<KeySpaceId>(),
                      .key = reader.ReadLengthPrefixed(),
                      .existed = (header.flags & kHasOldValue) != 0};
  if (header.flags & kHasNewValue) {
    record.value = HasValues(record.space) ? reader.ReadLengthPrefixed() : "";
  }
  if (record.collection == CollectionId{} || !IsValidKeySpace(record.space) || record.key.empty()) {
    reader.MarkInvalid();
  }
  return record;
}

RangeTombstoneRecord ReadRangeTombstone(ByteReader& reader, const RecordHeader& header) {
  CheckFlags(reader, header, kHasEnd);
  RangeTombstoneRecord record{.slot = header.slot,
                              .collection = reader.ReadFixed<CollectionId>(),
                              .space = reader.ReadFixed<KeySpaceId>(),
                              .begin = reader.ReadLengthPrefixed()};
  if (header.flags & kHasEnd) record.end = reader.ReadLengthPrefixed();
  record.removed_count = reader.ReadVarint();
  if (record.collection == CollectionId{} || !IsValidKeySpace(record.space) ||
      (record.end && *record.end <= record.begin)) {
    reader.MarkInvalid();
  }
  return record;
}

AnnotationRecord ReadAnnotation(ByteReader& reader, const RecordHeader& header) {
  CheckFlags(reader, header, 0);
  return {header.slot, reader.ReadFixed<AnnotationKind>(), reader.ReadFixed<ValueType>(),
          reader.ReadVarint(), reader.ReadLengthPrefixed()};
}

}  // namespace

void AppendRecord(std::string& output, const Record& record) {
  std::visit([&](const auto& alternative) { AppendAlternative(output, alternative); }, record);
}

Record ReadRecord(ByteReader& reader) {
  const auto header = reader.ReadFixed<RecordHeader>();
  if (header.slot.value < kSlotCount) {
    switch (header.kind) {
      case RecordKind::kInvalid:
        break;
      case RecordKind::kPut:
      case RecordKind::kExtendedPut:
        return ReadPut(reader, header);
      case RecordKind::kDelete:
        return DeleteRecord{header.slot, reader.ReadFixed<KeyDigest>()};
      case RecordKind::kExpiry:
        return ExpiryRecord{header.slot, reader.ReadFixed<KeyDigest>(),
                            reader.ReadFixed<UnixMillis>()};
      case RecordKind::kField:
        return ReadField(reader, header);
      case RecordKind::kScore:
        return ReadScore(reader, header);
      case RecordKind::kControl:
        return ControlRecord{reader.ReadLengthPrefixed()};
      case RecordKind::kMember:
        return ReadMember(reader, header);
      case RecordKind::kRangeTombstone:
        return ReadRangeTombstone(reader, header);
      case RecordKind::kAnnotation:
        return ReadAnnotation(reader, header);
      case RecordKind::kWatch:
        CheckFlags(reader, header, 0);
        return WatchRecord{header.slot, reader.ReadLengthPrefixed()};
      case RecordKind::kSourcePosition:
        CheckFlags(reader, header, 0);
        return SourcePositionRecord{header.slot, reader.ReadVarint(), reader.ReadLengthPrefixed()};
    }
  }
  reader.MarkInvalid();
  return ControlRecord{};
}

}  // namespace pinkv

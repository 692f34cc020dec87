#include "streaming/changes/member_decoder.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>
#include <cmath>

#include "server/commands/inline_list.h"
#include "storage/range/secondary_index.h"
#include "storage/store/paged_string.h"

namespace pinkv::changes {
namespace {

using enum Operation;

constexpr size_t kMaxJoinedMemberCount = 256;
constexpr size_t kMaxJoinedBytes = 64 * kKiB;

bool HasKind(const AnnotationRecord* annotation, AnnotationKind kind) {
  return annotation != nullptr && annotation->kind == kind;
}

int64_t GetCount(const AnnotationRecord& annotation) {
  return static_cast<int64_t>(annotation.number & INT64_MAX);
}

}  // namespace

bool DecodeInlineValue(const PutRecord& record, Change key, ChangeSink& sink) {
  key.operation = kSet;
  if (record.type == ValueType::kString) {
    key.value = record.value;
    sink.AddChange(key);
    return true;
  }
  boost::container::static_vector<CollectionMember, kMaxInlineMembers> members;
  const auto add_member = [&](const CollectionMember& member) {
    members.push_back(member);
    return members.size() < kMaxInlineMembers;
  };
  const auto report_members = [&] {
    const auto has_no_score = [](const CollectionMember& member) {
      return std::isnan(member.score);
    };
    if (members.empty() || std::ranges::any_of(members, has_no_score)) return false;
    key.members = {members.data(), members.size()};
    sink.AddChange(key);
    return true;
  };
  if (record.type == ValueType::kList) {
    InlineList list;
    if (!list.Load(record.value)) return false;
    list.Scan({0, list.element_count()}, Direction::kAscending,
              [&](std::string_view element) { return add_member({.value = element}); });
    return report_members();
  }
  InlineCollection collection(record.type);
  if (record.type > ValueType::kSortedSet || !collection.Load(record.value)) return false;
  collection.Scan(add_member);
  return report_members();
}

void MemberDecoder::BeginUpdate(const Change& key) {
  Flush();
  key_ = key;
  has_added_entry_ = false;
}

void MemberDecoder::BeginFill(const Change& key) {
  BeginUpdate(key);
  key_.is_fill = true;
  Report({.operation = kCreate});
}

void MemberDecoder::EndFill() {
  Flush();
  filled_groups_.clear();
  key_.is_fill = false;
  record_address_ = key_.address;
  if (key_.deadline != kNoExpiry) Report({.operation = kSetDeadline});
}

bool MemberDecoder::AddRecord(const Record& record, const AnnotationRecord* detail,
                              LogAddress address) {
  record_address_ = address;
  const bool follows_new_entry = std::exchange(has_added_entry_, false);
  const auto* field = std::get_if<FieldRecord>(&record);
  const auto* score = std::get_if<ScoreRecord>(&record);
  const auto* member = std::get_if<MemberRecord>(&record);
  const auto* tombstone = std::get_if<RangeTombstoneRecord>(&record);
  switch (key_.type) {
    case ValueType::kString:
      return field != nullptr && DecodePage(*field);
    case ValueType::kHash:
    case ValueType::kSet:
      if (member != nullptr) return DecodeFieldDeadline(*member, detail);
      return field != nullptr && DecodeField(*field, detail);
    case ValueType::kSortedSet:
      if (score != nullptr) {
        AddMember(score->new_score ? kAddMembers : kRemoveMembers,
                  {.name = score->member, .score = score->new_score.value_or(0)});
        return true;
      }
      if (tombstone == nullptr || !HasKind(detail, AnnotationKind::kFirstRank)) return false;
      Report({.operation = kRemoveRanks,
              .index = detail->number,
              .count = static_cast<int64_t>(tombstone->removed_count & INT64_MAX)});
      return true;
    case ValueType::kList:
      return (member != nullptr || tombstone != nullptr) && DecodeListRecord(member, detail);
    case ValueType::kStream:
      if (member != nullptr) return DecodeStreamRecord(*member, detail, follows_new_entry);
      // The removal of a group or a consumer implies the other tombstones.
      if (tombstone != nullptr && tombstone->space == StreamSpace::kEntries) {
        Report({.operation = kTrimEntries,
                .stream = {tombstone->end ? DecodeStreamKey(*tombstone->end) : kMinStreamId}});
      }
      return tombstone != nullptr;
  }
  return false;
}

bool MemberDecoder::DecodeField(const FieldRecord& record, const AnnotationRecord* detail) {
  const bool has_deadline = HasKind(detail, AnnotationKind::kFieldDeadline);
  AddMember(record.value ? kAddMembers : kRemoveMembers,
            {.name = record.field,
             .value = record.value.value_or(""),
             .expiry = has_deadline ? GetCount(*detail) : kNoExpiry});
  return true;
}

bool MemberDecoder::DecodePage(const FieldRecord& record) {
  const bool is_size = record.field.empty();
  const uint64_t number =
      ByteReader(is_size ? record.value.value_or("") : record.field).ReadVarint();
  if (!record.value || number > kMaxValueBytes) return false;
  if (is_size && number == 0) return true;  // The write that creates the string follows.
  // A string only grows, and its new size precedes its new pages.
  Report({.operation = kSetRange,
          .value = is_size ? std::string_view("\0", 1) : *record.value,
          .index = is_size ? number - 1 : number * PagedString::kPageBytes});
  return true;
}

// Without an annotation, the preceding field record has told the same.
bool MemberDecoder::DecodeFieldDeadline(const MemberRecord& record,
                                        const AnnotationRecord* detail) {
  if (record.key.size() < range::GetMinKeySize(record.space)) return false;
  if (!HasKind(detail, AnnotationKind::kFieldDeadline)) return true;
  AddMember(kAddMembers, {.name = record.key.substr(range::GetMinKeySize(record.space)),
                          .value = detail->text,
                          .expiry = GetCount(*detail)});
  return true;
}

// `record` is null for a tombstone. The annotation of a command's first removal covers the others.
bool MemberDecoder::DecodeListRecord(const MemberRecord* record, const AnnotationRecord* detail) {
  const std::optional<std::string_view> element = record != nullptr ? record->value : std::nullopt;
  if (detail == nullptr || detail->kind == AnnotationKind::kPushHead) {
    if (element) AddMember(detail == nullptr ? kPushTail : kPushHead, {.value = *element});
    return !element || !record->existed;
  }
  const auto report_element = [&](Operation operation) {
    if (!element) return false;
    Report({.operation = operation,
            .value = *element,
            .pivot = detail->text,
            .index = detail->number});
    return true;
  };
  switch (detail->kind) {
    case AnnotationKind::kInternal:
      return true;
    case AnnotationKind::kPopHead:
    case AnnotationKind::kPopTail:
      Report({.operation = detail->kind == AnnotationKind::kPopHead ? kPopHead : kPopTail,
              .count = GetCount(*detail)});
      return true;
    case AnnotationKind::kRemoveFromHead:
      Report({.operation = kRemoveElements, .value = detail->text, .count = GetCount(*detail)});
      return true;
    case AnnotationKind::kRemoveFromTail:
      Report({.operation = kRemoveElements, .value = detail->text, .count = -GetCount(*detail)});
      return true;
    case AnnotationKind::kSetElement:
      return report_element(kSetElement);
    case AnnotationKind::kInsertBefore:
      return report_element(kInsertBefore);
    case AnnotationKind::kInsertAfter:
      return report_element(kInsertAfter);
    default:
      return false;
  }
}

bool MemberDecoder::DecodeStreamRecord(const MemberRecord& record, const AnnotationRecord* detail,
                                       bool follows_new_entry) {
  if (HasKind(detail, AnnotationKind::kGroupName)) {
    RecordGroupName(record.collection, detail->number, detail->text);
  }
  if (record.space == StreamSpace::kEntries) return DecodeStreamEntry(record, detail);
  if (record.space == StreamSpace::kGroups) return DecodeGroup(record);
  if (record.space == StreamSpace::kConsumers || record.space == StreamSpace::kPending) {
    return DecodeGroupMember(record);
  }
  if (record.space != StreamSpace::kMetadata) return true;
  if (follows_new_entry && !key_.is_fill) return true;  // The entry implies it.
  const Result<StreamMetadata> metadata = Decode<StreamMetadata>(record.value.value_or(""));
  if (!metadata) return false;
  Report({.operation = kSetLastId,
          .count = static_cast<int64_t>(metadata->added_count),
          .stream = {metadata->last_id, metadata->max_deleted_id}});
  // Redis lowers a group's count of read entries to the stream's count at that moment.
  for (const auto& [name, state] : std::exchange(filled_groups_, {})) {
    ReportGroup(kSetGroup, name, state);
  }
  return true;
}

bool MemberDecoder::DecodeStreamEntry(const MemberRecord& record, const AnnotationRecord* detail) {
  const StreamId id = DecodeStreamKey(record.key);
  if (!record.value) {
    const bool is_trim = !HasKind(detail, AnnotationKind::kDeleteEntry);
    Report({.operation = is_trim ? kTrimEntries : kDeleteEntry,
            .stream = {is_trim ? id.GetNext().value_or(kMinStreamId) : id}});
    return true;
  }
  std::vector<CollectionMember> fields;
  ByteReader reader(*record.value);
  reader.ReadVarint();
  while (!reader.empty()) fields.push_back(ReadMember(ValueType::kHash, reader));
  if (!reader.ok() || fields.empty()) return false;
  Report({.operation = kAddEntry, .members = fields, .stream = {id}});
  has_added_entry_ = true;
  return true;
}

bool MemberDecoder::DecodeGroup(const MemberRecord& record) {
  const std::string_view name = record.key.substr(1);
  if (!record.value) {
    Report({.operation = kDestroyGroup, .stream = {.group = name}});
    return true;
  }
  const Result<GroupState> state = Decode<GroupState>(*record.value);
  if (!state) return false;
  RecordGroupName(record.collection, state->number, name);
  if (key_.is_fill) filled_groups_[std::string(name)] = *state;
  ReportGroup(record.existed ? kSetGroup : kCreateGroup, name, *state);
  return true;
}

bool MemberDecoder::DecodeGroupMember(const MemberRecord& record) {
  const bool is_consumer = record.space == StreamSpace::kConsumers;
  if (is_consumer && record.existed && record.value) return true;  // Only its times have changed.
  const size_t prefix_size = 1 + static_cast<uint8_t>(record.key[0]);
  if (record.key.size() <= prefix_size) return false;
  const auto group =
      group_names_.find({record.collection, std::string(record.key.substr(0, prefix_size))});
  // The removal of the group or the consumer follows.
  if (group == group_names_.end()) return !record.value;
  const std::string_view key = record.key.substr(prefix_size);
  if (is_consumer) {
    Report({.operation = record.value ? kCreateConsumer : kDeleteConsumer,
            .stream = {.group = group->second, .consumer = key.substr(1)}});
    return true;
  }
  StreamChange stream{.id = DecodeStreamKey(key), .group = group->second};
  if (!record.value) {
    Report({.operation = kAcknowledge, .stream = stream});
    return true;
  }
  const Result<Delivery> delivery = Decode<Delivery>(*record.value);
  if (!delivery) return false;
  stream.consumer = delivery->consumer_name;
  stream.delivery_time = delivery->time;
  Report(
      {.operation = kSetPending, .count = static_cast<int64_t>(delivery->count), .stream = stream});
  return true;
}

void MemberDecoder::RecordGroupName(CollectionId collection, uint64_t number,
                                    std::string_view name) {
  std::string prefix;
  AppendOrderedInteger(prefix, number);
  group_names_[{collection, std::move(prefix)}] = name;
}

void MemberDecoder::ReportGroup(Operation operation, std::string_view name,
                                const GroupState& state) {
  Report({.operation = operation,
          .count = state.read_count ? static_cast<int64_t>(*state.read_count) : -1,
          .stream = {.id = state.last_id, .group = name}});
}

// The members of one change have one deadline, so that it may name a member twice.
void MemberDecoder::AddMember(Operation operation, const CollectionMember& member) {
  if (!pending_members_.empty() &&
      (operation != pending_operation_ || member.expiry != pending_members_[0].expiry ||
       pending_members_.size() >= kMaxJoinedMemberCount || pending_bytes_ >= kMaxJoinedBytes)) {
    Flush();
  }
  if (pending_members_.empty()) pending_address_ = record_address_;
  pending_operation_ = operation;
  pending_members_.push_back(member);
  pending_bytes_ += member.name.size() + member.value.size();
}

void MemberDecoder::Flush() {
  if (pending_members_.empty()) return;
  Emit({.operation = pending_operation_, .members = pending_members_}, pending_address_);
  pending_members_.clear();
  pending_bytes_ = 0;
}

void MemberDecoder::Report(Change change) {
  Flush();
  Emit(change, record_address_);
}

void MemberDecoder::Emit(Change change, LogAddress address) {
  change.slot = key_.slot;
  change.key = key_.key;
  change.type = key_.type;
  change.deadline = key_.deadline;
  change.is_fill = key_.is_fill;
  change.is_expiry = key_.is_expiry;
  // All of a fill happens at the key's put.
  change.address = key_.is_fill ? key_.address : address;
  change.part = change.address == key_.address ? key_.part++ : 0;
  sink_.AddChange(change);
}

}  // namespace pinkv::changes

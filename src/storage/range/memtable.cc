#include "storage/range/memtable.h"

#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

int ComputeWeight(bool existed, bool exists) { return int{exists} - int{existed}; }

}  // namespace

void Memtable::Write(const FieldRecord& record) {
  const int weight = ComputeWeight(record.existed, record.value.has_value());
  const Collection& collection = AddWeight({record.slot, record.collection}, weight);
  tree_.UpdateIndexed(collection.GetSpace(KeySpaceId::kByField), FieldKey(record.field).view(),
                      weight, record.value);
}

void Memtable::Write(const ScoreRecord& record) {
  const int weight = ComputeWeight(record.old_score.has_value(), record.new_score.has_value());
  const Collection& collection = AddWeight({record.slot, record.collection}, weight);
  std::optional<std::string_view> value;
  if (record.new_score) value = ViewScoreBytes(*record.new_score);
  Payload* field = tree_.UpdateIndexed(collection.GetSpace(KeySpaceId::kByField),
                                       FieldKey(record.member).view(), weight, value);
  const uint32_t space = collection.GetSpace(KeySpaceId::kByScore);
  const ScoreKey new_key(record.new_score.value_or(0), record.member);
  if (record.old_score) {
    const ScoreKey old_key(*record.old_score, record.member);
    // While the member's previous write is queued, the two become one.
    if (field != nullptr && record.new_score &&
        tree_.ReplaceQueuedKey(field->score_update_number, space, old_key.view(), new_key.view())) {
      return;
    }
    tree_.QueueUpdate(space, old_key.view(), -1, std::nullopt);
  }
  if (!record.new_score) return;
  const uint32_t number = tree_.QueueUpdate(space, new_key.view(), 1, std::nullopt);
  if (field != nullptr) field->score_update_number = number;
}

bool Memtable::SortWrites(KeySpaceId space_id, size_t max_count) {
  tree_.CompleteUpdates(space_id, max_count);
  return !tree_.HasQueuedUpdates(space_id);
}

bool Memtable::HasUnsortedWrites(const KeySpace& space) const {
  return tree_.HasQueuedUpdates(space.space_id) && collections_.contains(space.collection);
}

Status Memtable::CheckConsistency() const {
  if (!tree_.has_invalid_weight()) return {};
  return MakeError(ErrorCode::kInternal,
                   "a member record's old state is not the member's current state");
}

std::optional<std::string_view> Memtable::FindReplacedValue(const FieldRecord& record) const {
  if (!record.existed) return std::nullopt;
  const std::optional<Entry> entry = FindMember({record.slot, record.collection}, record.field);
  return entry ? std::optional(entry->value) : std::nullopt;
}

std::optional<Entry> Memtable::FindMember(CollectionKey collection, std::string_view member) const {
  const auto slice = FindSlice({collection, KeySpaceId::kByField});
  return slice ? tree_.Find(slice->space, FieldKey(member).view()) : std::nullopt;
}

void Memtable::PrependWrite(const FieldRecord& record) {
  const CollectionKey key{record.slot, record.collection};
  std::optional<std::string_view> newest_value = record.value;
  std::optional<std::string> later_value;  // A copy, because UpdateIndexed overwrites the entry.
  if (const std::optional<Entry> later_entry = FindMember(key, record.field)) {
    if (later_entry->weight >= 0) later_value = later_entry->value;
    newest_value = later_value;
  }
  const int weight = ComputeWeight(record.existed, record.value.has_value());
  tree_.UpdateIndexed(AddWeight(key, weight).GetSpace(KeySpaceId::kByField),
                      FieldKey(record.field).view(), weight, newest_value);
}

void Memtable::PrependWrite(const ScoreRecord& record) {
  FieldRecord field{record.slot, record.collection, record.member, record.old_score.has_value(),
                    std::nullopt};
  if (record.new_score) field.value = ViewScoreBytes(*record.new_score);
  PrependWrite(field);
  const uint32_t space =
      collections_.at({record.slot, record.collection}).GetSpace(KeySpaceId::kByScore);
  // This order keeps the weight within [-1, 1] if both scores are equal.
  if (record.new_score) {
    tree_.QueueUpdate(space, ScoreKey(*record.new_score, record.member).view(), 1, std::nullopt);
  }
  if (record.old_score) {
    tree_.QueueUpdate(space, ScoreKey(*record.old_score, record.member).view(), -1, std::nullopt);
  }
}

void Memtable::UndoWrite(const FieldRecord& record,
                         std::optional<std::string_view> replaced_value) {
  const int weight = -ComputeWeight(record.existed, record.value.has_value());
  const Collection& collection = AddWeight({record.slot, record.collection}, weight);
  tree_.UpdateIndexed(collection.GetSpace(KeySpaceId::kByField), FieldKey(record.field).view(),
                      weight, replaced_value);
}

void Memtable::UndoWrite(ScoreRecord record) {
  // This may leave a field entry of weight 0 that repeats an older layer's score.
  std::swap(record.old_score, record.new_score);
  Write(record);
}

void Memtable::DropSlots(const SlotSet& slots) {
  for (const SlotRange& range : slots.ranges()) {
    collections_.erase(collections_.lower_bound({range.first, CollectionId{0}}),
                       collections_.upper_bound({range.last, CollectionId{UINT64_MAX}}));
  }
}

std::optional<MemtableSlice> Memtable::FindSlice(const KeySpace& space) const {
  const auto found = collections_.find(space.collection);
  if (found == collections_.end()) return std::nullopt;
  return MemtableSlice{&tree_, found->second.GetSpace(space.space_id), found->second.total_weight};
}

size_t Memtable::GetMemoryBytes() const {
  constexpr size_t kBytesPerCollection = 48;
  return tree_.GetMemoryBytes() + collections_.size() * kBytesPerCollection;
}

const Memtable::Collection& Memtable::AddWeight(CollectionKey key, int weight_delta) {
  const auto [position, is_new] = collections_.try_emplace(key, Collection{space_count_, 0});
  if (is_new) space_count_ += 2;
  position->second.total_weight += weight_delta;
  return position->second;
}

}  // namespace pinkv::range

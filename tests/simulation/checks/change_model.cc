#include "simulation/checks/change_model.h"

#include <algorithm>

#include "base/check.h"

namespace pinkv {

using changes::Change;
using enum changes::Operation;

void ChangeModel::AddChange(const Change& change) {
  const std::string name(change.key);
  bool fits = true;
  if (change.operation == kSet || change.operation == kCreate) {
    keys_[name] = {change.type, change.operation == kSet ? change.deadline : kNoExpiry};
  } else if (change.operation == kRename) {
    auto source = keys_.extract(std::string(change.value));
    fits = !source.empty();
    if (fits) keys_[name] = std::move(source.mapped());
  }
  const auto key = keys_.find(name);
  fits = fits && key != keys_.end() && key->second.type == change.type;
  if (fits && change.operation == kDelete) return void(keys_.erase(key));
  fits = fits && ApplyChange(change, key->second) &&
         (change.is_fill || key->second.deadline == change.deadline);
  PINKV_CHECK(fits, "operation {} at address {} does not fit the key {:?}",
              std::to_underlying(change.operation), change.address, name);
}

void ChangeModel::DropSlots(const SlotSet& slots) {
  std::erase_if(keys_, [&](const auto& key) { return slots.Contains(ComputeSlot(key.first)); });
}

std::optional<std::string> ChangeModel::FindDifference(const ChangeModel& other) const {
  const auto [own_key, other_key] = std::ranges::mismatch(keys_, other.keys_);
  if (own_key != keys_.end()) return own_key->first;
  return other_key != other.keys_.end() ? std::optional(other_key->first) : std::nullopt;
}

bool ChangeModel::ApplyChange(const Change& change, Value& value) {
  if (change.operation == kSetDeadline) value.deadline = change.deadline;
  if (change.operation == kSetDeadline || change.operation == kCreate ||
      change.operation == kRename)
    return true;
  if (change.type == ValueType::kList) return ApplyListChange(change, value.elements);
  if (change.type == ValueType::kStream) return ApplyStreamChange(change, value);
  if (change.type == ValueType::kString) {
    value.bytes.resize(std::max(value.bytes.size(), change.index + change.value.size()));
    value.bytes.replace(change.index, change.value.size(), change.value);
    return true;
  }
  if (change.operation == kRemoveRanks) {
    std::vector<std::pair<double, std::string>> ranks;
    ranks.reserve(value.members.size());
    for (const auto& [name, member] : value.members) ranks.emplace_back(member.score, name);
    std::ranges::sort(ranks);
    if (change.index + change.count > ranks.size()) return false;
    for (const auto& [score, name] : std::span(ranks).subspan(change.index, change.count))
      value.members.erase(name);
    return true;
  }
  return std::ranges::all_of(change.members, [&](const CollectionMember& member) {
    const std::string name(member.name);
    if (change.operation == kRemoveMembers) return value.members.erase(name) == 1;
    value.members[name] = {std::string(member.value), member.score, member.expiry};
    return true;
  });
}

bool ChangeModel::ApplyListChange(const Change& change, std::deque<std::string>& elements) {
  const auto index = static_cast<ptrdiff_t>(change.index);
  if (std::abs(change.count) > std::ssize(elements) || index > std::ssize(elements)) return false;
  for (const CollectionMember& member : change.members) {
    elements.emplace(change.operation == kPushHead ? elements.begin() : elements.end(),
                     member.value);
  }
  switch (change.operation) {
    case kPopHead:
      elements.erase(elements.begin(), elements.begin() + change.count);
      return true;
    case kPopTail:
      elements.erase(elements.end() - change.count, elements.end());
      return true;
    case kSetElement:
      elements.at(index) = change.value;
      return true;
    case kInsertBefore:
    case kInsertAfter: {
      const ptrdiff_t pivot_index = std::ranges::find(elements, change.pivot) - elements.begin();
      elements.emplace(elements.begin() + index, change.value);
      return index == pivot_index + (change.operation == kInsertAfter);
    }
    case kRemoveElements: {
      int64_t count = std::abs(change.count);
      if (change.count < 0) std::ranges::reverse(elements);
      std::erase_if(elements,
                    [&](const auto& element) { return element == change.value && count-- > 0; });
      if (change.count < 0) std::ranges::reverse(elements);
      return count <= 0;
    }
    default:
      return !change.members.empty();
  }
}

bool ChangeModel::ApplyStreamChange(const Change& change, Value& value) {
  const StreamId id = change.stream.id;
  switch (change.operation) {
    case kAddEntry:
      for (const CollectionMember& field : change.members) {
        value.entries[id].emplace_back(field.name);
        value.entries[id].emplace_back(field.value);
      }
      ++value.added_count;
      return std::exchange(value.last_id, id) < id;
    case kDeleteEntry:
      value.max_deleted_id = std::max(value.max_deleted_id, id);
      return value.entries.erase(id) == 1;
    case kTrimEntries:
      return std::erase_if(value.entries, [&](const auto& entry) {
               return id == kMinStreamId || entry.first < id;
             }) > 0;
    case kSetLastId:
      value.last_id = id;
      value.max_deleted_id = change.stream.max_deleted_id;
      value.added_count = change.count;
      return true;
    default:
      return ApplyGroupChange(change, value.groups);
  }
}

bool ChangeModel::ApplyGroupChange(const Change& change, std::map<std::string, Group>& groups) {
  const changes::StreamChange& stream = change.stream;
  const std::string name(stream.group);
  const std::string consumer(stream.consumer);
  if (groups.contains(name) == (change.operation == kCreateGroup)) return false;
  Group& group = groups[name];
  switch (change.operation) {
    case kDestroyGroup:
      return groups.erase(name) == 1;
    case kCreateConsumer:
      return group.consumers.insert(consumer).second;
    case kDeleteConsumer:
      std::erase_if(group.pending,
                    [&](const auto& entry) { return std::get<0>(entry.second) == consumer; });
      return group.consumers.erase(consumer) == 1;
    case kSetPending:
      group.pending[stream.id] = {consumer, stream.delivery_time, change.count};
      return true;
    case kAcknowledge:
      return group.pending.erase(stream.id) == 1;
    default:
      group.last_id = stream.id;
      group.read_count = change.count;
      return true;
  }
}

}  // namespace pinkv

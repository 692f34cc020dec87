#include "storage/store/logged_watch_table.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr uint64_t kBytesPerWatch = 32;
constexpr uint64_t kBytesPerKey = 28;

}  // namespace

std::optional<std::vector<LoggedWatch>> LoggedWatchTable::ListWatches() const {
  if (entries_.empty()) return std::nullopt;
  std::vector<LoggedWatch> watches;
  for (const auto& [id, entry] : entries_) {
    watches.emplace_back(entry.watch).is_modified = entry.watcher->is_modified;
  }
  return watches;
}

void LoggedWatchTable::ApplyUpdate(SlotId slot, const WatchUpdate& update) {
  const LoggedWatchId id{slot, update.watch_number};
  if (update.covers_slot || !update.keys.empty()) {
    AddWatch({id, update.host_hash, update.covers_slot, update.covers_slot, update.keys});
  } else if (const auto entry = entries_.find(id); entry != entries_.end()) {
    RemoveEntry(entry);
  }
}

void LoggedWatchTable::ClearSlots(const SlotSet& slots, const SlotSet& owned_slots) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const SlotId slot = entry->first.slot;
    entry->second.watcher->is_modified |= slots.Contains(slot);
    const bool is_ended = slots.Contains(slot) && !owned_slots.Contains(slot);
    entry = is_ended ? RemoveEntry(entry) : std::next(entry);
  }
}

void LoggedWatchTable::AddWatches(const std::optional<std::vector<LoggedWatch>>& watches,
                                  const SlotSet& slots) {
  if (!watches) return;
  for (const LoggedWatch& watch : *watches) {
    if (watch.id.slot.value < kSlotCount && slots.Contains(watch.id.slot)) AddWatch(watch);
  }
}

void LoggedWatchTable::Abandon(LoggedWatchId id) {
  attached_.erase(id);
  if (entries_.contains(id)) abandoned_ages_[id] = 0;
}

void LoggedWatchTable::AbandonAll() {
  attached_.clear();
  for (const auto& [id, entry] : entries_) abandoned_ages_[id] = 0;
}

bool LoggedWatchTable::HasAbandonedWatch(SlotId slot, uint64_t host_hash,
                                         absl::FunctionRef<bool(const LoggedWatch&)> predicate) {
  for (auto abandoned = abandoned_ages_.lower_bound({slot, 0});
       abandoned != abandoned_ages_.end() && abandoned->first.slot == slot; ++abandoned) {
    auto& [watch, watcher] = entries_.at(abandoned->first);
    watch.is_modified = watcher->is_modified;
    if (watch.host_hash == host_hash && predicate(watch)) return true;
  }
  return false;
}

// Merges `watch` into an entry with the same id.
void LoggedWatchTable::AddWatch(const LoggedWatch& watch) {
  Entry& entry = entries_[watch.id];
  if (!entry.watcher) {
    entry = {{.id = watch.id, .host_hash = watch.host_hash}, objects_.CreateWatcher()};
    size_bytes_ += kBytesPerWatch;
    if (!attached_.contains(watch.id)) abandoned_ages_[watch.id] = 0;
  }
  entry.watch.covers_slot |= watch.covers_slot;
  entry.watcher->is_modified |= watch.is_modified;
  for (const WatchedKey& key : watch.keys) {
    // A key whose collection differs has been modified, so the new one does not matter.
    if (std::ranges::count(entry.watch.keys, key.digest, &WatchedKey::digest) > 0) continue;
    entry.watch.keys.push_back(key);
    size_bytes_ += kBytesPerKey;
    objects_.AddObject(*entry.watcher, ObjectId::ForKey(watch.id.slot, key.digest));
    if (key.collection == CollectionId{}) continue;
    objects_.AddObject(*entry.watcher, ObjectId::ForCollection(watch.id.slot, key.collection));
  }
}

LoggedWatchTable::EntryMap::iterator LoggedWatchTable::RemoveEntry(EntryMap::iterator entry) {
  attached_.erase(entry->first);
  abandoned_ages_.erase(entry->first);
  size_bytes_ -= kBytesPerWatch + kBytesPerKey * entry->second.watch.keys.size();
  objects_.ReleaseWatcher(executor_, std::move(entry->second.watcher));
  return entries_.erase(entry);
}

}  // namespace pinkv

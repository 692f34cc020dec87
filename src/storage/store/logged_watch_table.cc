#include "storage/store/logged_watch_table.h"

#include <algorithm>
#include <cstdint>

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
  attach_times_.erase(id);
  if (entries_.contains(id)) abandoned_ages_[id] = 0;
}

void LoggedWatchTable::AbandonAll() {
  attach_times_.clear();
  for (const auto& [id, entry] : entries_) abandoned_ages_[id] = 0;
}

bool LoggedWatchTable::HasAbandonedWatch(SlotId slot, uint64_t host_hash,
                                         std::optional<KeyDigest> digest,
                                         MonotonicTime connect_time,
                                         absl::FunctionRef<bool(const LoggedWatch&)> predicate) {
  const auto end = index_.upper_bound({slot, host_hash, digest, UINT64_MAX});
  for (auto entry = index_.lower_bound({slot, host_hash, digest, 0}); entry != end; ++entry) {
    const LoggedWatchId id{slot, std::get<3>(*entry)};
    if (!IsAbandoned(id, connect_time)) continue;
    auto& [watch, watcher] = entries_.at(id);
    watch.is_modified = watcher->is_modified;
    if (predicate(watch)) return true;
  }
  return false;
}

bool LoggedWatchTable::IsAbandoned(LoggedWatchId id, MonotonicTime connect_time) const {
  if (abandoned_ages_.contains(id)) return true;
  // A client that reconnects may be unable to close its old connection.
  const MonotonicTime attach_time = attach_times_.at(id);
  const Duration age = executor_.Now() - attach_time;
  return connect_time > attach_time && age >= kMinHalfOpenWatchAge &&
         age <= kAbandonedWatchLifetime;
}

// Merges `watch` into an entry with the same id.
void LoggedWatchTable::AddWatch(const LoggedWatch& watch) {
  Entry& entry = entries_[watch.id];
  if (!entry.watcher) {
    entry = {{.id = watch.id, .host_hash = watch.host_hash}, objects_.CreateWatcher()};
    size_bytes_ += kBytesPerWatch;
    if (!attach_times_.contains(watch.id)) abandoned_ages_[watch.id] = 0;
  }
  entry.watch.covers_slot |= watch.covers_slot;
  if (watch.covers_slot) index_.insert(MakeIndexEntry(entry.watch, std::nullopt));
  entry.watcher->is_modified |= watch.is_modified;
  for (const WatchedKey& key : watch.keys) {
    // A key whose collection differs has been modified, so the new one does not matter.
    if (std::ranges::count(entry.watch.keys, key.digest, &WatchedKey::digest) > 0) continue;
    entry.watch.keys.push_back(key);
    index_.insert(MakeIndexEntry(entry.watch, key.digest));
    size_bytes_ += kBytesPerKey;
    objects_.AddObject(*entry.watcher, ObjectId::ForKey(watch.id.slot, key.digest));
    if (key.collection == CollectionId{}) continue;
    objects_.AddObject(*entry.watcher, ObjectId::ForCollection(watch.id.slot, key.collection));
  }
}

LoggedWatchTable::EntryMap::iterator LoggedWatchTable::RemoveEntry(EntryMap::iterator entry) {
  const LoggedWatch& watch = entry->second.watch;
  if (watch.covers_slot) index_.erase(MakeIndexEntry(watch, std::nullopt));
  for (const WatchedKey& key : watch.keys) index_.erase(MakeIndexEntry(watch, key.digest));
  attach_times_.erase(entry->first);
  abandoned_ages_.erase(entry->first);
  size_bytes_ -= kBytesPerWatch + kBytesPerKey * watch.keys.size();
  objects_.ReleaseWatcher(executor_, std::move(entry->second.watcher));
  return entries_.erase(entry);
}

}  // namespace pinkv

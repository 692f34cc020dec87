#include "storage/store/logged_watch_table.h"

#include <algorithm>
#include <cstdint>

namespace pinkv {
namespace {

uint64_t ComputeWatchBytes(size_t key_count) {
  return kBytesPerLoggedWatch + kBytesPerLoggedWatchKey * key_count;
}

}  // namespace

uint64_t LoggedWatchTable::GetHostBytes(uint64_t host_hash) const {
  const auto entry = host_bytes_.find(host_hash);
  return entry != host_bytes_.end() ? entry->second : 0;
}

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
    unapplied_bytes_ -= std::min(unapplied_bytes_, ComputeWatchBytes(update.keys.size()));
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

void LoggedWatchTable::Attach(SlotId slot, const WatchUpdate& update) {
  local_states_[{slot, update.watch_number}] = {.attach_time = executor_.Now()};
  unapplied_bytes_ += ComputeWatchBytes(update.keys.size());
}

void LoggedWatchTable::RestrictToBlock(LoggedWatchId id, uint64_t block_digest) {
  if (const auto state = local_states_.find(id); state != local_states_.end()) {
    state->second.block_digest = block_digest;
  }
}

void LoggedWatchTable::MarkEnded(LoggedWatchId id) {
  if (entries_.contains(id) || local_states_.contains(id)) local_states_[id].is_ended = true;
}

void LoggedWatchTable::Abandon(LoggedWatchId id) {
  if (const auto state = local_states_.find(id); state != local_states_.end()) {
    state->second.attach_time.reset();
  }
  if (entries_.contains(id)) abandoned_ages_[id] = 0;
}

void LoggedWatchTable::AbandonAll() {
  local_states_.clear();
  unapplied_bytes_ = 0;
  for (const auto& [id, entry] : entries_) abandoned_ages_[id] = 0;
}

bool LoggedWatchTable::HasAbandonedWatch(SlotId slot, std::optional<KeyDigest> digest,
                                         const BlockOrigin& origin,
                                         absl::FunctionRef<bool(const LoggedWatch&)> predicate) {
  const uint64_t host_hash = origin.host_hash;
  const auto end = index_.upper_bound({slot, host_hash, digest, UINT64_MAX});
  for (auto entry = index_.lower_bound({slot, host_hash, digest, 0}); entry != end; ++entry) {
    const LoggedWatchId id{slot, std::get<3>(*entry)};
    if (!IsAbandonedFor(id, origin)) continue;
    auto& [watch, watcher] = entries_.at(id);
    watch.is_modified = watcher->is_modified;
    if (predicate(watch)) return true;
  }
  return false;
}

bool LoggedWatchTable::IsAbandonedFor(LoggedWatchId id, const BlockOrigin& origin) const {
  const auto state = local_states_.find(id);
  if (state == local_states_.end()) return true;
  const auto& [attach_time, block_digest, is_ended] = state->second;
  if (is_ended || (block_digest && *block_digest != origin.block_digest)) return false;
  if (!attach_time || abandoned_ages_.contains(id)) return true;
  // A client that reconnects may be unable to close its old connection.
  const Duration age = executor_.Now() - *attach_time;
  return origin.connect_time > *attach_time && age >= kMinHalfOpenWatchAge &&
         age <= kAbandonedWatchLifetime;
}

// Merges `watch` into an entry with the same id.
void LoggedWatchTable::AddWatch(const LoggedWatch& watch) {
  Entry& entry = entries_[watch.id];
  const uint64_t initial_bytes = size_bytes_;
  if (!entry.watcher) {
    entry = {{.id = watch.id, .host_hash = watch.host_hash}, objects_.CreateWatcher()};
    size_bytes_ += kBytesPerLoggedWatch;
    const auto state = local_states_.find(watch.id);
    if (state == local_states_.end() || !state->second.attach_time) abandoned_ages_[watch.id] = 0;
  }
  entry.watch.covers_slot |= watch.covers_slot;
  if (watch.covers_slot) index_.insert(MakeIndexEntry(entry.watch, std::nullopt));
  entry.watcher->is_modified |= watch.is_modified;
  for (const WatchedKey& key : watch.keys) {
    // A key whose collection differs has been modified, so the new one does not matter.
    if (std::ranges::count(entry.watch.keys, key.digest, &WatchedKey::digest) > 0) continue;
    entry.watch.keys.push_back(key);
    index_.insert(MakeIndexEntry(entry.watch, key.digest));
    size_bytes_ += kBytesPerLoggedWatchKey;
    objects_.AddObject(*entry.watcher, ObjectId::ForKey(watch.id.slot, key.digest));
    if (key.collection == CollectionId{}) continue;
    objects_.AddObject(*entry.watcher, ObjectId::ForCollection(watch.id.slot, key.collection));
  }
  host_bytes_[entry.watch.host_hash] += size_bytes_ - initial_bytes;
}

LoggedWatchTable::EntryMap::iterator LoggedWatchTable::RemoveEntry(EntryMap::iterator entry) {
  const LoggedWatch& watch = entry->second.watch;
  if (watch.covers_slot) index_.erase(MakeIndexEntry(watch, std::nullopt));
  for (const WatchedKey& key : watch.keys) index_.erase(MakeIndexEntry(watch, key.digest));
  local_states_.erase(entry->first);
  abandoned_ages_.erase(entry->first);
  const uint64_t watch_bytes = ComputeWatchBytes(watch.keys.size());
  size_bytes_ -= watch_bytes;
  uint64_t& host_bytes = host_bytes_[watch.host_hash];
  host_bytes -= watch_bytes;
  if (host_bytes == 0) host_bytes_.erase(watch.host_hash);
  objects_.ReleaseWatcher(executor_, std::move(entry->second.watcher));
  return entries_.erase(entry);
}

}  // namespace pinkv

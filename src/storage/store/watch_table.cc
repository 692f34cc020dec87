#include "storage/store/watch_table.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr size_t kRemovalsPerStep = 512;

Watcher::Id ConvertId(ObjectId id) { return {id.low, id.high}; }

}  // namespace

std::unique_ptr<Watcher> WatchTable::CreateWatcher() {
  auto watcher = std::make_unique<Watcher>();
  watcher->serial_number = ++watcher_count_;
  watchers_.push_back(*watcher);
  return watcher;
}

void WatchTable::AddObject(Watcher& watcher, ObjectId id) {
  watcher.objects.insert(ConvertId(id));
  entries_[{ConvertId(id), watcher.serial_number}] = &watcher;
}

void WatchTable::ReleaseWatcher(Executor& executor, std::unique_ptr<Watcher> watcher) {
  watcher->unlink();
  watcher->notifier = nullptr;
  const size_t count = std::min(watcher->objects.size(), kRemovalsPerStep);
  released_.push_front(std::move(watcher));
  RemoveReleasedObjects(count + 1);
  if (released_.empty()) return;
  if (!scope_) scope_.emplace(executor);
  if (scope_->empty()) scope_->Spawn(RemoveAllReleasedObjects(executor));
}

void WatchTable::MarkModified(ObjectId id) {
  const auto first = entries_.lower_bound({ConvertId(id), 0});
  auto last = first;
  for (; last != entries_.end() && last->first.first == ConvertId(id); ++last) {
    last->second->MarkModified();
  }
  entries_.erase(first, last);
}

void WatchTable::MarkAllModified() {
  for (Watcher& watcher : watchers_) watcher.MarkModified();
}

void WatchTable::MarkSlotsModified(const SlotSet& invalidated_slots, const SlotSet& cleared_slots) {
  for (Watcher& watcher : watchers_) {
    for (const auto& [slot, has_existing_key] : watcher.has_existing_key) {
      if (watcher.is_modified) break;
      if (invalidated_slots.Contains(slot) || (has_existing_key && cleared_slots.Contains(slot))) {
        watcher.MarkModified();
      }
    }
  }
}

void WatchTable::RemoveReleasedObjects(size_t count) {
  for (; count > 0 && !released_.empty(); --count) {
    Watcher& watcher = *released_.front();
    if (watcher.objects.empty()) {
      released_.pop_front();
    } else {
      entries_.erase({*watcher.objects.begin(), watcher.serial_number});
      watcher.objects.erase(watcher.objects.begin());
    }
  }
}

Task<> WatchTable::RemoveAllReleasedObjects(Executor& executor) {
  while (!released_.empty()) {
    co_await executor.Yield();
    RemoveReleasedObjects(kRemovalsPerStep);
  }
}

}  // namespace pinkv

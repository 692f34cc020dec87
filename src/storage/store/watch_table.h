// The keys and collections that clients watch. A modification marks their watchers, so that no
// operation on one watcher takes time in proportion to its keys.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>

#include "base/memory_quota.h"
#include "base/slots.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "storage/store/key.h"

namespace pinkv {

// The state of one KeyWatch. Its containers are B-trees, which grow without a pause.
struct Watcher : IntrusiveListHook {
  using Id = std::pair<uint64_t, uint64_t>;

  void MarkModified() {
    is_modified = true;
    if (notifier != nullptr) notifier->NotifyAll();
  }

  uint64_t serial_number = 0;
  bool is_modified = false;
  Notifier* notifier = nullptr;
  absl::btree_set<Id> objects;
  // For each slot of those objects: whether one of them existed when it was added.
  absl::btree_map<SlotId, bool> has_existing_key;
  std::optional<MemoryReservation> reservation;
};

class WatchTable {
 public:
  bool empty() const { return entries_.empty(); }

  std::unique_ptr<Watcher> CreateWatcher();
  void AddObject(Watcher& watcher, ObjectId id);
  // Removes a large watcher in steps, on `executor`.
  void ReleaseWatcher(Executor& executor, std::unique_ptr<Watcher> watcher);

  void MarkModified(ObjectId id);
  void MarkAllModified();
  // The keys of `cleared_slots` are deleted, which does not modify an absent key. Any key of
  // `invalidated_slots` may have changed.
  void MarkSlotsModified(const SlotSet& invalidated_slots, const SlotSet& cleared_slots);

 private:
  // Removes up to `count` objects of the released watchers.
  void RemoveReleasedObjects(size_t count);
  Task<> RemoveAllReleasedObjects(Executor& executor);

  // By object and serial number. An entry is erased when it has marked its watcher.
  absl::btree_map<std::pair<Watcher::Id, uint64_t>, Watcher*> entries_;
  IntrusiveList<Watcher> watchers_;
  uint64_t watcher_count_ = 0;
  std::deque<std::unique_ptr<Watcher>> released_;
  std::optional<TaskScope> scope_;
};

}  // namespace pinkv

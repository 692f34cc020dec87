// Modification counters for the keys and collections that some client watches.
#pragma once

#include <cstdint>

#include "base/slots.h"
#include "store/key.h"

namespace pinkv {

class WatchTable {
 public:
  bool empty() const { return entries_.empty(); }

  void AddWatcher(ObjectId id) { ++entries_[id].watcher_count; }
  void RemoveWatcher(ObjectId id) {
    const auto entry = entries_.find(id);
    if (--entry->second.watcher_count == 0) entries_.erase(entry);
  }
  // Increases with every modification. Requires a watcher of `id`.
  uint64_t GetVersion(ObjectId id) const { return base_version_ + entries_.at(id).version; }

  void MarkModified(ObjectId id) {
    if (const auto entry = entries_.find(id); entry != entries_.end()) ++entry->second.version;
  }
  void MarkAllModified() { ++base_version_; }
  void MarkSlotsModified(const SlotSet& slots) {
    for (auto& [id, entry] : entries_) {
      if (slots.Contains(id.GetSlot())) ++entry.version;
    }
  }

 private:
  struct Entry {
    size_t watcher_count = 0;
    uint64_t version = 0;
  };

  ObjectMap<Entry> entries_;
  uint64_t base_version_ = 0;
};

}  // namespace pinkv

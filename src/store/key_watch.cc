#include "store/key_watch.h"

#include <algorithm>

#include "store/store.h"

namespace pinkv {

KeyWatch::~KeyWatch() {
  for (const auto& [id, version] : versions_) store_.watches_.RemoveWatcher(id);
}

void KeyWatch::Add(SlotId slot, const Key& key) {
  if (!AddObject(ObjectId::ForKey(slot, key.digest)) || !store_.core_.IsReadable()) return;
  const std::optional<KeyInfo> info = store_.writer_.FindNewestState(slot, key.digest);
  if (!info) return;
  // A write to a member logs no record for its key.
  if (info->collection != CollectionId{}) {
    AddObject(ObjectId::ForCollection(slot, info->collection));
  }
  if (info->expiry > store_.writer_.AdvanceTime()) {
    first_expiry_ = std::min(first_expiry_, info->expiry);
  }
}

bool KeyWatch::AddObject(ObjectId id) {
  if (versions_.contains(id)) return false;
  store_.watches_.AddWatcher(id);
  versions_[id] = store_.watches_.GetVersion(id);
  return true;
}

bool KeyWatch::IsModified(UnixMillis now) const {
  return now >= first_expiry_ || std::ranges::any_of(versions_, [&](const auto& entry) {
           return store_.watches_.GetVersion(entry.first) != entry.second;
         });
}

}  // namespace pinkv

// Detects modifications of keys, for WATCH. Writes pay for it only while some watch exists.
#pragma once

#include <limits>

#include "base/units.h"
#include "store/key.h"

namespace pinkv {

class Store;

// Destroy it before the store. Transaction::IsModified evaluates it.
class KeyWatch {
 public:
  explicit KeyWatch(Store& store) : store_(store) {}
  KeyWatch(const KeyWatch&) = delete;
  KeyWatch& operator=(const KeyWatch&) = delete;
  ~KeyWatch();

  // Has no effect if the key is already watched.
  void Add(SlotId slot, const Key& key);

 private:
  friend class Transaction;

  bool AddObject(ObjectId id);
  bool IsModified(UnixMillis now) const;

  Store& store_;
  ObjectMap<uint64_t> versions_;
  UnixMillis first_expiry_ = std::numeric_limits<UnixMillis>::max();
};

}  // namespace pinkv

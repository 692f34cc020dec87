// Learns of the changes to a store's keys that no transaction makes.
#pragma once

#include <optional>
#include <string_view>

#include "storage/log/key_info.h"

namespace pinkv {

class KeyObserver {
 public:
  // While true, the name of each expired key is read before its deletion, possibly from disk.
  virtual bool NeedsExpiredKeyNames() const = 0;
  // The primary has logged the deletion, which is applied at `address`. `name` is absent if it was
  // not needed or cannot be read.
  virtual void HandleExpiredKey(SlotId slot, const KeyDigest& digest, const KeyInfo& info,
                                std::optional<std::string_view> name, LogAddress address) = 0;
  // A flush, an import, a loss or a change of ownership has been applied.
  virtual void HandleReplacedSlots() = 0;

 protected:
  ~KeyObserver() = default;
};

}  // namespace pinkv

// The stored form of a WATCH. See docs/formats/manifest.md.
#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/checksum.h"
#include "base/identifiers.h"

namespace pinkv {

struct WatchedKey {
  KeyDigest digest;
  CollectionId collection;  // Unless 0, a write to one of its members modifies the key.
};

// The payload of a WatchRecord. It adds keys to a watch, or ends the watch if it has none and does
// not cover the slot.
struct WatchUpdate {
  uint64_t watch_number = 0;  // Random.
  uint64_t host_hash = 0;     // Of the client's IP address.
  bool covers_slot = false;   // Every key of the slot counts as watched and modified.
  std::vector<WatchedKey> keys;
};

// The part of one connection's watch that is in one slot.
struct LoggedWatchId {
  SlotId slot;
  uint64_t watch_number = 0;

  auto operator<=>(const LoggedWatchId&) const = default;
};

struct LoggedWatch {
  LoggedWatchId id;
  uint64_t host_hash = 0;
  bool covers_slot = false;
  bool is_modified = false;  // A record after the watch's own has written one of `keys`.
  std::vector<WatchedKey> keys;
};

}  // namespace pinkv

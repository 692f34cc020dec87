// Converts value segments to another cluster's hash seed.
#pragma once

#include "storage/keys/key_index.h"

namespace pinkv {

struct RehashedSnapshot {
  KeyIndexSnapshot keys;
  // Each lacks a lost key whose name is lost too, so that its new digest cannot be computed.
  SlotSet incomplete_slots;
};

// Writes the live keys of `snapshot` to new files in target.files, indexed under target.hasher.
Task<Result<RehashedSnapshot>> RehashSnapshot(StorageContext& source,
                                              const KeyIndexSnapshot& snapshot,
                                              StorageContext& target);

}  // namespace pinkv

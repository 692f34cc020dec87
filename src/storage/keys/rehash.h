// Converts value segments to another cluster's hash seed.
#pragma once

#include "storage/keys/key_index.h"

namespace pinkv {

// Writes the live keys of `snapshot` to new files in target.files, indexed under target.hasher.
Task<Result<KeyIndexSnapshot>> RehashSnapshot(StorageContext& source,
                                              const KeyIndexSnapshot& snapshot,
                                              StorageContext& target);

}  // namespace pinkv

// The keys of a backup that the cluster had already lost. Their markers have valid checksums.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "storage/keys/key_entry.h"
#include "tools/backup/backup_manifest.h"

namespace pinkv {

// By slot and digest: the lost intervals of a large collection and their member counts, encoded;
// empty for a lost value. An interval can lose further members within the same bounds.
using LostKeys = std::map<SlotId, absl::flat_hash_map<KeyDigest, std::string>>;

// Reads the indexes of `slots`, and no value.
Task<Result<LostKeys>> FindLostKeys(BackupPart& part, Checkpoint checkpoint, SlotSet slots);

SlotSet GetSlots(const LostKeys& keys);
// The slots in which `later` has a loss that `earlier` lacks.
SlotSet FindNewLosses(const LostKeys& earlier, const LostKeys& later);

}  // namespace pinkv

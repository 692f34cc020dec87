// Loads a backup into a running cluster, which may have other shards and another hash seed.
#pragma once

#include "tools/backup/backup_manifest.h"
#include "tools/backup/cluster_access.h"

namespace pinkv {

struct RestoreOptions {
  std::string directory;          // Only read.
  std::string scratch_directory;  // Created, used for one run's unlinked files, and removed.
  SlotSet slots = SlotSet::All();
  bool replaces_keys = false;  // Otherwise a slot with keys fails the restore with kAlreadyExists.
  // Otherwise a salvage from the target cluster replaces only lost slots, which have no new writes.
  bool has_explicit_slots = false;
};

struct RestoreReport {
  SlotSet lost_slots;  // Those of `restored_slots` that are lost slots now.
  // These are not in `restored_slots`, and another restore must not simply repeat them.
  SlotSet unknown_slots;  // Their import may have committed, or may still commit.
  SlotSet skipped_slots;  // Of a salvaged shard, but they have migrated since.
  SlotSet serving_slots;  // Of a salvaged shard, but they are not lost. See has_explicit_slots.
};

// Each slot is restored atomically, and at most once. `restored_slots` grows as they commit. Every
// other slot stays unchanged, unless it is in `report->unknown_slots`.
Task<Status> RestoreBackup(const ClusterAccess& cluster, RestoreOptions options,
                           BackupProgress& progress, SlotSet& restored_slots,
                           RestoreReport* report = nullptr);

}  // namespace pinkv

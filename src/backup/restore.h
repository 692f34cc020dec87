// Loads a backup into a running cluster, which may have other shards and another hash seed.
#pragma once

#include "backup/backup_manifest.h"
#include "backup/cluster_access.h"

namespace pinkv {

struct RestoreOptions {
  std::string directory;          // Only read.
  std::string scratch_directory;  // Created, used for one run's value segments, and removed.
  SlotSet slots = SlotSet::All();
  bool replaces_keys = false;  // Otherwise a slot with keys fails the restore with kAlreadyExists.
};

// Each slot is restored atomically. `restored_slots` grows as they commit.
Task<Status> RestoreBackup(const ClusterAccess& cluster, RestoreOptions options,
                           BackupProgress& progress, SlotSet& restored_slots);

}  // namespace pinkv

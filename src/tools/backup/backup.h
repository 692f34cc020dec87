// Copies a running cluster's data into a directory.
#pragma once

#include "tools/backup/backup_generations.h"
#include "tools/backup/backup_manifest.h"
#include "tools/backup/cluster_access.h"

namespace pinkv {

// Afterwards `directory` holds every write acknowledged before the call. An earlier backup in it
// stays valid until the new one is complete and verified, and supplies the files that are
// unchanged. Fails with kDataLoss, and keeps it, if the cluster has lost data since.
// Otherwise it becomes a generation, of which SelectKeptGenerations keeps `generation_count`.
Task<Status> CreateBackup(const ClusterAccess& cluster, std::string directory,
                          BackupProgress& progress,
                          uint32_t generation_count = kDefaultGenerationCount);

}  // namespace pinkv

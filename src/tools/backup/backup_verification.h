// Checks the files of a backup against their checksums, without a cluster.
#pragma once

#include "tools/backup/backup_manifest.h"

namespace pinkv {

// Reads every file of the backup. Fails with kCorruption if one is missing or damaged.
Task<Status> VerifyBackup(Runtime& runtime, std::string directory, BackupProgress& progress);

}  // namespace pinkv

// Turns stored data into the files that a primary imports.
#pragma once

#include "cluster/migration/backup_service.h"
#include "storage/store/manifest.h"
#include "streaming/archive/scratch_store.h"

namespace pinkv::archive {

// Rewrites the keys of `contents`, which has only sections of `slots`, into target.files under
// target.hasher. Range runs do not depend on the hash seed: they stay where they are, unless they
// lack a salt. A slot that has a lost key without a name becomes a lost slot.
Task<Result<CheckpointParts>> ConvertCheckpoint(StorageContext& source, CheckpointParts contents,
                                                const SlotSet& slots, StorageContext& target);

// Downloads the plan's snapshot into the scratch directory, replays its log there, and converts the
// result into durable files in target.files. Needs free space for two instances of the data, and
// memory for its indexes, which it releases before it returns.
Task<Result<RestoreFiles>> BuildRestoreFiles(Archive& archive, RestorePlan plan,
                                             ScratchOptions scratch, StorageContext& target,
                                             TransferProgress& progress);

}  // namespace pinkv::archive

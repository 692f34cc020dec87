// Checks stored files against their checksums.
#pragma once

#include "runtime/pacing/background_scheduler.h"
#include "storage/retention/checkpoint.h"

namespace pinkv {

// Reads the directory and every live chunk of `entry`, which belongs to `files`, as paced
// background work. Fails with kCorruption if one is damaged.
Task<Status> VerifyFile(FileRegistry& files, FileSetEntry entry);
// The same at the pace of a transfer of `work_class`. Counts its reads in `read_count`.
Task<Status> VerifyStagedFile(FileRegistry& files, FileSetEntry entry, WorkClass work_class,
                              uint64_t& read_count);

}  // namespace pinkv

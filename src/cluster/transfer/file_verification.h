// Checks stored files against their checksums.
#pragma once

#include "storage/retention/checkpoint.h"

namespace pinkv {

// Reads the directory and every live chunk of `entry`, which belongs to `files`, as paced
// background work. Fails with kCorruption if one is damaged. Counts its reads in `read_count`.
Task<Status> VerifyFile(FileRegistry& files, FileSetEntry entry, uint64_t* read_count = nullptr);

}  // namespace pinkv

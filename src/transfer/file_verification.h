// Checks stored files against their checksums.
#pragma once

#include "retention/checkpoint.h"

namespace pinkv {

// Reads the directory and every live chunk of `entry`, which belongs to `files`, as paced
// background work. Fails with kCorruption if one is damaged.
Task<Status> VerifyFile(FileRegistry& files, FileSetEntry entry);

}  // namespace pinkv

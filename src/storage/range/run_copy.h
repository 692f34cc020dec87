// Copies runs into another directory, in the format that is written there.
#pragma once

#include "storage/log/storage_context.h"
#include "storage/retention/checkpoint.h"

namespace pinkv::range {

// Writes each run of the kRangeRun `files` again, with its lost intervals. Fails if a chunk is
// damaged.
Task<Result<FileSet>> CopyRuns(StorageContext& output, FileSet files);

}  // namespace pinkv::range

// Loads the block indexes and filters of run files.
#pragma once

#include "log/repair_source.h"
#include "range/run.h"

namespace pinkv::range {

// The inverse of DescribeRuns. Reads no block. With `repair`, it corrects a flipped bit in an index
// and reports that file as damaged.
Task<Result<std::vector<RunRef>>> LoadRuns(Executor& executor, FileSet files,
                                           RepairSource* repair = nullptr);

}  // namespace pinkv::range

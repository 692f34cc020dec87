// Loads the block indexes and filters of run files.
#pragma once

#include "range/run.h"

namespace pinkv::range {

// The inverse of DescribeRuns. Reads no block.
Task<Result<std::vector<RunRef>>> LoadRuns(Executor& executor, FileSet files);

}  // namespace pinkv::range

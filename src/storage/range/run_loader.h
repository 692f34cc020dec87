// Loads the block indexes and filters of run files.
#pragma once

#include "storage/log/repair_source.h"
#include "storage/range/run.h"

namespace pinkv::range {

// The inverse of DescribeRuns. Reads only the chunks with indexes. It takes a damaged index of a
// salted file from the index copy. With `repair`, it corrects a flipped bit in an index, rebuilds
// an unsalted one from its blocks, and reports each damaged file.
Task<Result<std::vector<RunRef>>> LoadRuns(Executor& executor, FileSet files,
                                           RepairSource* repair = nullptr);
// Corrects and rebuilds indexes without a RepairSource.
Task<Result<std::vector<RunRef>>> LoadDamagedRuns(Executor& executor, FileSet files);

// Whether `chunk` has a block, or its section an index, that is unreadable or fails its own
// checksum. Always true in a salted file, where outdated ones fail it too.
Task<bool> HasVisibleDamage(Executor& executor, SectionFileRef file, FileRange chunk);

}  // namespace pinkv::range

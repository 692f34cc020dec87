// Tells why a chunk of a run's file has a wrong checksum.
//
// After a lost write a chunk holds blocks of an older run, whose own checksums may be valid.
#pragma once

#include <span>

#include "storage/log/repair_source.h"
#include "storage/range/run.h"

namespace pinkv::range {

// In each function, `indexes` are those of one section, and `chunk` is one of its chunks.

// False if `chunk` is wrong although every block has a valid checksum, so that some are outdated.
Task<bool> HasDamagedBlock(std::span<const GroupIndex> indexes, FileRange chunk);

// CanRestoreChunk with the blocks as parts.
Task<bool> VerifyWithCorrectedBlocks(Executor& executor, std::span<const GroupIndex> indexes,
                                     FileRange chunk);

// Whether `chunk` has its checksum once its damaged blocks are rebuilt from other copies' versions.
// That proves that the rest of it is current.
Task<bool> VerifyWithRebuiltBlocks(Executor& executor, RepairSource& repair,
                                   std::span<const GroupIndex> indexes, FileRange chunk,
                                   std::span<const RunRef> older_runs);

}  // namespace pinkv::range

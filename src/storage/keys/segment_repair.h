// The parts of a compaction that replace what cannot be read from its input.
//
// A damaged record comes from another copy. A damaged index is rebuilt from the hash tables. Each
// function requires StorageContext::repair, and fails with kUnavailable after deferring the repair.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/keys/key_space.h"
#include "storage/log/repair_source.h"

namespace pinkv {

// The oldest damaged segment whose repair is due, or else the intact ones of `planned`, or else the
// oldest one that is to be converted.
std::vector<SegmentHandle> SelectInputsAroundDamage(const KeySpace& space,
                                                    std::vector<SegmentHandle> planned);

// Returns entries that have the effect of the unreadable index of `slot` in `segment`, which is one
// of `inputs`. Record sizes are upper bounds.
Task<Result<std::vector<IndexEntry>>> RebuildIndex(KeySpace& space, SegmentHandle segment,
                                                   SlotId slot,
                                                   std::span<const SegmentHandle> inputs);

// Returns the stored record of `entry`, or a loss marker, padded to entry.record_size. Updates
// entry.is_lost. The result is empty if the key no longer refers to the record.
Task<Result<std::string>> RecoverRecord(KeySpace& space, SegmentHandle segment, SlotId slot,
                                        IndexEntry& entry);

// Counts the live loss markers. Reports a segment as damaged if another copy has one of them.
Task<> AuditLostRecords(KeySpace& space, LossAudit& audit);

}  // namespace pinkv

// Stops the writes of a cluster whose standby has been promoted. It is best effort: a primary takes
// writes for as long as it cannot read its archive.
#pragma once

#include "cluster/metadata/records.h"
#include "runtime/objects/object_store.h"
#include "server/execution/served_copy.h"

namespace pinkv::standby {

// Polls the archive for a PromotionMark, and then closes each slot that the copy owns or receives.
// The copy is a primary. Never returns.
Task<> RetireAfterPromotion(ServedCopy& copy, ObjectStoreFactory open_store,
                            ArchiveSettings settings);

}  // namespace pinkv::standby

// Loads the loss markers of runs whose files may be damaged.
#pragma once

#include "storage/range/lost_ranges.h"

namespace pinkv::range {

// Like LostRanges::Load. With StorageContext::repair it needs only the markers' own blocks,
// corrects or rebuilds those, and reports each damaged file. Fails if a block stays unreadable,
// because without its markers the lost members would read as absent.
Task<Result<LostRanges>> LoadLostRanges(StorageContext& context, std::span<const RunRef> runs);

}  // namespace pinkv::range

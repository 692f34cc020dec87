// Loads the loss markers of runs whose files may be damaged.
#pragma once

#include "storage/range/lost_ranges.h"
#include "storage/range/range_metadata.h"

namespace pinkv::range {

// Like LostRanges::Load. With StorageContext::repair it needs only the markers' own blocks,
// corrects or rebuilds those, and reports each damaged file. Fails if a block stays unreadable,
// because without its markers the lost members would read as absent. A checkpoint of format
// level 5 has a second instance of the markers in `metadata`, and needs none of that.
Task<Result<LostRanges>> LoadLostRanges(StorageContext& context, std::span<const RunRef> runs,
                                        const std::optional<RangeMetadata>& metadata);

}  // namespace pinkv::range

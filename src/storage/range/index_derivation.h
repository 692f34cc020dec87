// A secondary index repeats the key space before it, so its repair needs no other copy.
#pragma once

#include "storage/range/page_reader.h"

namespace pinkv::range {

// Whether `interval` is in a secondary index whose source has no lost member.
bool IsDerivable(const MemberInterval& interval, const LostRanges& lost);
// Computes a prefix of such an interval from `runs`, which are all runs.
Task<LayerPage> DeriveIndexPage(PageReader& reader, std::span<const RunRef> runs,
                                MemberInterval interval);

}  // namespace pinkv::range

// Key space 1 of a collection repeats its space 0 in another order, so it needs no other copy.
#pragma once

#include "storage/range/page_reader.h"

namespace pinkv::range {

// Whether `interval` is in key space 1, and space 0 has no lost member.
bool IsDerivable(const MemberInterval& interval, const LostRanges& lost);
// Computes a prefix of such an interval from `runs`, which are all runs.
Task<LayerPage> DeriveScorePage(PageReader& reader, std::span<const RunRef> runs,
                                MemberInterval interval);

}  // namespace pinkv::range

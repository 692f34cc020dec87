// Chooses among the versions that several copies have of the members in one interval. Pure.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "tools/salvage/slot_members.h"

namespace pinkv::salvage {

// Whether every key is outside the gaps of some source.
bool AreGapsCovered(std::span<const MemberVersions> sources);

// An interval that contains every key that is in a gap of each source. Requires !AreGapsCovered.
KeyInterval EncloseCommonGaps(std::span<const MemberVersions> sources);

// Null if the member does not exist. Without a final version, it takes the first one from
// sources[fallback_index] on.
const std::string* SelectValue(std::span<const MemberVersions> sources, size_t fallback_index,
                               std::string_view key, bool& is_final);

// The versions of all sources but one, for rebuilding that one's damaged blocks.
MemberCandidates CollectCandidates(std::span<const MemberVersions> sources, size_t excluded_index);

// The versions and absences that are final and equal in both. Everything else is a gap.
MemberVersions FindAgreement(const MemberVersions& first, const MemberVersions& second);

}  // namespace pinkv::salvage

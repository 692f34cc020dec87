// The conditions that make copies remove their garbage, so that a full sync fits its receiver.
#pragma once

#include <string_view>

namespace pinkv {

// Raised by a copy whose download lacks disk space. It applies to all other copies of the node.
inline constexpr std::string_view kSyncLacksSpaceCondition = "sync_lacks_space";
// Raised by each possible source of such a download. It applies to that copy.
inline constexpr std::string_view kCompactingForSyncCondition = "compacting_for_sync";

}  // namespace pinkv

// What the range index stores in the manifest of a checkpoint. Requires format level 5.
#pragma once

#include <map>
#include <string>

#include "storage/log/change_position.h"

namespace pinkv {

struct RangeMetadata {
  // See range::ChangeTracker.
  std::map<uint32_t, ChangePosition> import_positions;
  // A second instance of the runs' loss markers. See range::LostRanges::Decode.
  std::map<std::string, std::string> loss_markers{};
};

}  // namespace pinkv

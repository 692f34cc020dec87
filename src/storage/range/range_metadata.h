// What the range index stores in the manifest of a checkpoint. Requires format level 5.
#pragma once

#include <map>

#include "storage/log/change_position.h"

namespace pinkv {

struct RangeMetadata {
  // See range::ChangeTracker.
  std::map<uint32_t, ChangePosition> import_positions;
};

}  // namespace pinkv

// An upper bound of the log position at which some members of a collection last changed.
#pragma once

#include <compare>

#include "base/identifiers.h"

namespace pinkv {

struct ChangePosition {
  bool is_known() const { return address != LogAddress{}; }
  auto operator<=>(const ChangePosition&) const = default;

  Epoch epoch;
  LogAddress address;  // The end of a batch of that epoch.
};

}  // namespace pinkv

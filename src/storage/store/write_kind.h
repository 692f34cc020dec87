#pragma once

namespace pinkv {

// In the order in which a filling disk refuses them.
enum class WriteKind {
  kGrowth,
  // Expiry changes, member removals and shorter values. They take space before they free any.
  kUpdate,
  kKeyDeletion,
};

}  // namespace pinkv

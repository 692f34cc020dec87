// A cursor of ScanKeys holds a slot in its high 32 bits and the key index's cursor in the low ones.
#pragma once

#include <cstdint>

namespace pinkv {

// ScanKeys returns only multiples of this, which leaves room for a version in the cursor of SCAN.
inline constexpr uint64_t kScanCursorAlignment = 256;

}  // namespace pinkv

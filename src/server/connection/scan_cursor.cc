#include "server/connection/scan_cursor.h"

#include "base/check.h"
#include "server/commands/errors.h"
#include "storage/store/scan_position.h"

namespace pinkv {
namespace {

// The bounds of a position, of its encoded part, and of an encoded cursor.
constexpr uint64_t kPositionLimit = uint64_t{kSlotCount} << 32;
constexpr uint64_t kEncodedPositionLimit = kPositionLimit / kScanCursorAlignment;
constexpr uint64_t kCursorLimit = uint64_t{1} << 53;
// A cursor without a version is a bare position, so the lowest versions are unused.
constexpr uint64_t kMinSlotVersion = kPositionLimit / kEncodedPositionLimit;
constexpr uint64_t kSlotVersionLimit = kCursorLimit / kEncodedPositionLimit;

}  // namespace

uint64_t ComputeSlotVersion(const SlotSet& owned_slots, const MigrationState& state) {
  return kMinSlotVersion +
         state.GetOwnershipVersion(owned_slots) % (kSlotVersionLimit - kMinSlotVersion);
}

uint64_t EncodeScanCursor(const ScanCursor& cursor) {
  if (cursor.position == 0 || !cursor.slot_version) return cursor.position;
  PINKV_CHECK(cursor.position % kScanCursorAlignment == 0, "position {}", cursor.position);
  return *cursor.slot_version * kEncodedPositionLimit + cursor.position / kScanCursorAlignment;
}

Result<ScanCursor> DecodeScanCursor(uint64_t encoded) {
  if (encoded >= kCursorLimit) return MakeUserError("ERR invalid cursor");
  if (encoded < kPositionLimit) return ScanCursor{.position = encoded};
  return ScanCursor{encoded % kEncodedPositionLimit * kScanCursorAlignment,
                    encoded / kEncodedPositionLimit};
}

}  // namespace pinkv

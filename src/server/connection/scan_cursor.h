// The cursor of SCAN: a position in a shard's keys, and a version of the shard's slots.
//
// It is below 2^53, because some clients convert it to a double. See journal/key-scan.md.
#pragma once

#include <cstdint>
#include <optional>

#include "cluster/migration/migration_state.h"

namespace pinkv {

struct ScanCursor {
  uint64_t position = 0;  // A cursor of ScanKeys.
  // Absent at the start of a scan, and in a cursor that was issued below format level 5.
  std::optional<uint64_t> slot_version;

  bool operator==(const ScanCursor&) const = default;
};

// The shard's ownership version, reduced to the size of a cursor. It repeats after 32,512 changes.
uint64_t ComputeSlotVersion(const SlotSet& owned_slots, const MigrationState& state);

// Position 0, the end of a scan, is encoded as 0.
uint64_t EncodeScanCursor(const ScanCursor& cursor);
// The message of an error is the reply.
Result<ScanCursor> DecodeScanCursor(uint64_t encoded);

}  // namespace pinkv

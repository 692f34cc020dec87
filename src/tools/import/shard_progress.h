// What an import stores in the positions of pinkv's slots. See docs/formats/import.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "tools/backup/cluster_access.h"

namespace pinkv {

// In their order. The numbers are stored.
enum class ImportPhase : uint8_t { kWaiting, kLoading, kCatchingUp, kFollowing };

// The state of one shard of the source. The shard's lowest slot stores it.
struct ShardProgress {
  // The slots hold a complete snapshot, so the import can continue without another.
  bool is_loaded() const { return phase >= ImportPhase::kCatchingUp; }

  ImportPhase phase = ImportPhase::kWaiting;
  uint64_t layout_digest = 0;
  uint32_t slot_count = 0;
  Endpoint primary;

  // The history that contains every command that a slot has applied.
  std::string replication_id;
  uint64_t applied_offset = 0;   // Every slot has the commands up to here.
  uint64_t stream_database = 0;  // The one that is selected there.
  // Instead, with --scan: the digest of the primary's WriteStatistics before the scan.
  std::optional<uint64_t> write_digest;

  uint64_t total_key_count = 0;  // On the primary before the load; then in a snapshot.
  uint64_t loaded_key_count = 0;
  uint64_t loaded_command_count = 0;
  uint64_t work_done = 0;   // Bytes of the snapshot, or keys of the scan.
  uint64_t work_total = 0;  // An estimate.
  uint64_t lag_bytes = 0;
  uint64_t lag_millis = 0;
  std::optional<uint64_t> remaining_millis;  // Of this phase.
  UnixMillis update_time = 0;
  std::string error;
  bool has_failed = false;  // Otherwise the importer retries after `error`.
  // `import finish` has accepted the keys, and may open the slots at any time. It stays set.
  bool is_sealed = false;
};

struct ImportPosition {
  uint32_t snapshot_id = 0;  // Random. It changes when the slot is cleared for a snapshot.
  uint64_t offset = 0;       // The slot has the commands that start before this offset.
  std::optional<ShardProgress> progress;
};

// Replaces `output`. `encoded_progress` is empty, or the result of EncodeShardProgress.
void EncodeImportPosition(uint32_t snapshot_id, uint64_t offset, std::string_view encoded_progress,
                          std::string& output);
std::string EncodeShardProgress(ShardProgress progress);
// An empty `position` yields the defaults.
Result<ImportPosition> DecodeImportPosition(std::string_view position);

inline SlotId GetProgressSlot(const SlotSet& slots) { return slots.ranges().front().first; }

// Changes with everything that makes the loaded keys of a shard unusable.
uint64_t ComputeLayoutDigest(const SlotSet& slots, std::optional<uint32_t> database,
                             const RecoveryEpochs& recovery_epochs);

}  // namespace pinkv

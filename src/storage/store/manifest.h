// The manifest, and the store's part of a Checkpoint. See docs/formats/manifest.md.
#pragma once

#include <string>

#include "base/checksum.h"
#include "storage/keys/key_index_snapshot.h"
#include "storage/log/log_recovery.h"
#include "storage/range/range_metadata.h"
#include "storage/store/expiry_state.h"
#include "storage/store/logged_watch.h"
#include "storage/store/shard_properties.h"
#include "storage/store/source_state.h"
#include "storage/store/store_options.h"

namespace pinkv {

inline constexpr uint32_t kManifestFormatVersion = 1;
// Has the same content. It stops version 0.3, which would take salted files for damaged ones.
inline constexpr uint32_t kSaltedManifestFormatVersion = 2;
inline constexpr uint32_t kCheckpointFormatVersion = 1;

struct Manifest {
  StoreState state = StoreState::kEmpty;
  uint64_t log_id = 0;
  LogOrigin seeding_origin;  // Unless the state is kComplete.
  // Unless the state is kComplete, it has only a cut, or its metadata has `missing_slots`.
  StoredCheckpoint checkpoint;
};

// Everything about a shard at a cut that its files do not hold.
struct CheckpointMetadata {
  LogOrigin cut;
  UnixMillis logged_time = 0;
  SlotSet owned_slots;
  std::string migration_state;
  std::optional<ExpiryState> expiry_state;
  std::optional<SlotSet> lost_slots{};          // Never empty. Requires format level 5.
  std::optional<ShardProperties> properties{};  // Requires format level 5.
  std::optional<RangeMetadata> ranges{};        // Requires format level 5.
  // Never empty. Requires format level 5.
  std::optional<std::vector<LoggedWatch>> watches{};
  // The slots that a full sync has yet to install. Never empty. Requires format level 5.
  std::optional<SlotSet> missing_slots{};
  std::optional<SourceState> sources{};  // Requires format level 5.

  SlotSet GetLostSlots() const { return lost_slots.value_or(SlotSet()); }
  void SetLostSlots(const SlotSet& slots) {
    lost_slots = slots.empty() ? std::nullopt : std::optional(slots);
  }
  void EncodeTo(std::string& output) const;
};

// A Checkpoint, divided among the components that own its parts.
struct CheckpointParts {
  CheckpointMetadata metadata;
  KeyIndexSnapshot keys;
  FileSet range_files;
};

Checkpoint AssembleCheckpoint(CheckpointParts parts, const KeyHasher& hasher);
// Needs no hash seed.
Result<CheckpointMetadata> ReadCheckpointMetadata(const StoredCheckpoint& checkpoint);
// Fails with kInvalidArgument if the checkpoint was written under another hash seed.
Result<CheckpointParts> SplitCheckpoint(const Checkpoint& checkpoint, const KeyHasher& hasher);

}  // namespace pinkv

// A shard's migration state, which its log replicates, and the transitions of it. Pure.
#pragma once

#include <optional>
#include <vector>

#include "cluster/metadata/records.h"
#include "storage/store/store.h"

namespace pinkv {

// Slots whose data is in this shard, but which the source still owns or is about to hand off.
struct IncomingSlots {
  ImportId id;
  ShardId source;
  SlotSet slots;
  bool is_prepared = false;  // From here on only the source can say who owns them.
};

// Slots that this shard has handed off. Kept, with their data, until the target has activated them.
struct Handoff {
  ImportId id;
  ShardId target;
  SlotSet slots;
  uint64_t generation = 0;
};

// The flushes and restores of ChangeCommitter.
struct LoggedChanges {
  uint64_t count = 0;
  std::vector<uint64_t> recent_ids;  // Oldest first.
};

struct MigrationState {
  // The generations of owned and handed-off slots. Slots of generation 0 are omitted.
  std::vector<SlotClaim> generations;
  std::optional<IncomingSlots> incoming;
  std::vector<Handoff> handoffs;
  std::optional<LoggedChanges> changes{};       // Absent in the manifests of releases before 0.4.
  std::optional<uint64_t> ownership_version{};  // Requires format level 5.

  void EncodeTo(std::string& output) const;

  // The same on every copy. From format level 5 on, each change of `owned_slots` adds 1. Before the
  // first such change it is a hash of the slots and their generations.
  uint64_t GetOwnershipVersion(const SlotSet& owned_slots) const;
  uint64_t CountChanges() const { return changes ? changes->count : 0; }
  // `preceding_change_count` was CountChanges() when `change_id` was drawn. Fails with
  // kLimitExceeded if the id may have been evicted since.
  Result<bool> IsChangeLogged(uint64_t change_id, uint64_t preceding_change_count) const;
  const Handoff* FindHandoff(ImportId id) const;
  SlotSet GetHandedOffSlots() const;
  // The highest generation among `slots`.
  uint64_t GetGeneration(const SlotSet& slots) const;
  // Includes handed-off slots, so the routing map has no gap before the target claims them.
  std::vector<SlotClaim> GetClaims(const SlotSet& owned_slots) const;
};

// An empty string is the initial state.
Result<MigrationState> DecodeMigrationState(std::string_view encoded);

// Each transition updates the members and returns the change to log.
struct Ownership {
  SlotSet owned_slots;
  MigrationState state;

  ShardChange BeginImport(IncomingSlots incoming);
  ShardChange PrepareImport();
  ShardChange ActivateImport(uint64_t generation);
  ShardChange AbortImport();
  ShardChange HandOff(ImportId id, ShardId target, const SlotSet& slots);
  ShardChange FinishHandoff(ImportId id);
  // Without `import` it deletes the keys of `slots`.
  ShardChange ReplaceSlots(uint64_t change_id, const SlotSet& slots,
                           std::optional<ImportId> import);

  // See ownership_repair.h.
  ShardChange DropSlots(const SlotSet& slots);
  ShardChange AdoptSlots(const SlotClaim& claim);  // As lost slots.
  ShardChange RevertHandoff(ImportId id);
  ShardChange RaiseGeneration(const SlotSet& slots, uint64_t increment);
};

}  // namespace pinkv

// The payload of a ControlRecord: Encode(ShardChange). It is the only record of its batch.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/slots.h"
#include "storage/log/batch.h"
#include "storage/store/expiry_state.h"
#include "storage/store/shard_properties.h"
#include "storage/store/source_state.h"

namespace pinkv {

struct ExpiryChange {
  ExpiryState state;         // Replaces the shard's.
  bool resets_time = false;  // The logged time goes back to that of this batch.
};

struct LossChange {
  SlotSet lost_slots;      // They may lack keys from now on.
  SlotSet accepted_slots;  // They serve again, with the keys that they have.
};

// Its parts take effect atomically, in this order.
struct ShardChange {
  SlotSet dropped_slots;                       // Their data is removed.
  std::optional<ImportId> import;              // Its files become the data of imported_slots.
  SlotSet imported_slots;                      // Earlier data of these slots is removed first.
  std::optional<SlotSet> owned_slots;          // Replaces owned_slots().
  std::optional<std::string> migration_state;  // Replaces migration_state().
  bool computes_digest = false;                // Every copy computes a digest at this batch's end.
  std::optional<ExpiryChange> expiry;          // Requires format level 3.
  std::optional<LossChange> loss;              // Requires format level 5.
  std::optional<std::vector<PropertyUpdate>> property_updates;  // Requires format level 5.
  std::optional<SourceChange> source;                           // Requires format level 5.

  void EncodeTo(std::string& output) const;
  // True if only `expiry` is set, and the time does not go back. Such changes may be frequent.
  bool ChangesOnlyExpiryState() const;
  // The lost slots after this change. Removing or replacing a slot's data ends its loss.
  SlotSet UpdateLostSlots(const SlotSet& lost_slots) const;
  // The slots whose data it removes or declares lost, those that it leaves without ownership or
  // with another source session, and all if the time goes back.
  SlotSet GetInvalidatedSlots() const;
  // Those of them in which an absent key may come to exist.
  SlotSet GetReplacedSlots() const;
};

// Requires batch.has_control_record.
Result<ShardChange> ReadShardChange(const Batch& batch);

struct ImportRecord {
  ImportId id;
  LogAddress address;  // Of its batch.
};

Result<std::vector<ImportRecord>> FindImportRecords(std::string_view batches);

}  // namespace pinkv

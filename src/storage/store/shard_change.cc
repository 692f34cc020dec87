#include "storage/store/shard_change.h"

#include "base/trimmed_encoding.h"
#include "storage/log/record.h"

namespace pinkv {

void ShardChange::EncodeTo(std::string& output) const { EncodeTrimmed<6>(output, *this); }

bool ShardChange::ChangesOnlyExpiryState() const {
  return expiry && !expiry->resets_time && dropped_slots.empty() && imported_slots.empty() &&
         !owned_slots && !migration_state && !loss && !property_updates && !source;
}

SlotSet ShardChange::UpdateLostSlots(const SlotSet& lost_slots) const {
  const SlotSet remaining = lost_slots - dropped_slots - imported_slots;
  return loss ? (remaining - loss->accepted_slots) | loss->lost_slots : remaining;
}

SlotSet ShardChange::GetInvalidatedSlots() const {
  const SlotSet slots = GetReplacedSlots() | dropped_slots;
  return source ? slots | source->slots : slots;
}

SlotSet ShardChange::GetReplacedSlots() const {
  if (expiry && expiry->resets_time) return SlotSet::All();
  const SlotSet slots = loss ? imported_slots | loss->lost_slots : imported_slots;
  return owned_slots ? slots | ~*owned_slots : slots;
}

Result<ShardChange> ReadShardChange(const Batch& batch) {
  ByteReader reader(batch.records);
  const Record record = ReadRecord(reader);
  const auto* control = std::get_if<ControlRecord>(&record);
  if (!reader.ok() || !reader.empty() || control == nullptr) {
    return MakeError(ErrorCode::kMalformed,
                     "the batch at address {} does not consist of one control record",
                     batch.address);
  }
  return Decode<ShardChange>(control->payload);
}

Result<std::vector<ImportRecord>> FindImportRecords(std::string_view batches) {
  std::vector<ImportRecord> records;
  while (!batches.empty()) {
    ASSIGN_OR_RETURN(const Batch batch, ReadBatch(batches));
    if (!batch.has_control_record) continue;
    ASSIGN_OR_RETURN(const ShardChange change, ReadShardChange(batch));
    if (change.import) records.push_back({*change.import, batch.address});
  }
  return records;
}

}  // namespace pinkv

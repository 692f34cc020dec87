#include "store/shard_change.h"

#include "base/serialization.h"
#include "log/record.h"

namespace pinkv {

SlotSet ShardChange::GetInvalidatedSlots() const {
  const SlotSet cleared = dropped_slots | imported_slots;
  return owned_slots ? cleared | ~*owned_slots : cleared;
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

}  // namespace pinkv

#include "cluster/migration/tail_filter.h"

#include "base/serialization.h"
#include "storage/log/record.h"
#include "storage/store/shard_change.h"

namespace pinkv {
namespace {

Result<bool> SelectRecord(const auto& record, const SlotSet& slots) {
  return slots.Contains(record.slot);
}

Result<bool> SelectRecord(const ControlRecord& record, const SlotSet& slots) {
  ASSIGN_OR_RETURN(const ShardChange change, Decode<ShardChange>(record.payload));
  if (change.loss && !(slots & (change.loss->lost_slots | change.loss->accepted_slots)).empty()) {
    return MakeError(ErrorCode::kConflict,
                     "slots were lost, or their loss was accepted, during the migration");
  }
  const SlotSet changed_slots = slots & (change.dropped_slots | change.imported_slots |
                                         ~change.owned_slots.value_or(SlotSet::All()));
  if (changed_slots.empty()) return false;
  return MakeError(
      ErrorCode::kConflict,
      "slots {} were flushed, restored, accepted as lost or moved during the migration",
      changed_slots.ToString());
}

}  // namespace

Result<TailRecords> FilterBatches(std::string_view batches, const SlotSet& slots,
                                  std::string& output) {
  TailRecords tail;
  while (!batches.empty()) {
    ASSIGN_OR_RETURN(const Batch batch, ReadBatch(batches));
    for (ByteReader reader(batch.records); !reader.empty();) {
      const std::string_view start = reader.remaining();
      const Record record = ReadRecord(reader);
      if (!reader.ok()) {
        return MakeError(ErrorCode::kMalformed, "malformed record in the batch at address {}",
                         batch.address);
      }
      ASSIGN_OR_RETURN(
          const bool is_selected,
          std::visit([&](const auto& typed) { return SelectRecord(typed, slots); }, record));
      if (is_selected) output.append(start, 0, start.size() - reader.remaining().size());
    }
    tail = {batch.end.address, batch.logged_time};
  }
  return tail;
}

}  // namespace pinkv

#include "cluster/migration/tail_filter.h"

#include "cluster/subscription/record_filter.h"

namespace pinkv {
namespace {

Status CheckSlotsSurvive(const ShardChange& change, const SlotSet& slots) {
  if (change.loss && !(slots & (change.loss->lost_slots | change.loss->accepted_slots)).empty()) {
    return MakeError(ErrorCode::kConflict,
                     "slots were lost, or their loss was accepted, during the migration");
  }
  if (change.source && !(slots & change.source->slots).empty()) {
    return MakeError(ErrorCode::kConflict,
                     "an import or a standby changed its session during the migration");
  }
  const SlotSet changed_slots = slots & (change.dropped_slots | change.imported_slots |
                                         ~change.owned_slots.value_or(SlotSet::All()));
  if (changed_slots.empty()) return {};
  return MakeError(
      ErrorCode::kConflict,
      "slots {} were flushed, restored, accepted as lost or moved during the migration",
      changed_slots.ToString());
}

}  // namespace

Result<TailRecords> FilterBatches(std::string_view batches, const SlotSet& slots,
                                  std::string& output, size_t max_output_bytes) {
  TailRecords tail;
  while (!batches.empty() && output.size() < max_output_bytes) {
    ASSIGN_OR_RETURN(const Batch batch, ReadBatch(batches));
    RETURN_IF_ERROR(SelectRecords(batch, slots, output, [&](const ShardChange& change) {
      return CheckSlotsSurvive(change, slots);
    }));
    tail = {batch.end.address, batch.logged_time};
  }
  return tail;
}

}  // namespace pinkv

#include "keys/rehash.h"

#include "base/logging.h"
#include "keys/segment_set.h"
#include "keys/segment_sorter.h"

namespace pinkv {

Task<Result<KeyIndexSnapshot>> RehashSnapshot(StorageContext& source,
                                              const KeyIndexSnapshot& snapshot,
                                              StorageContext& target) {
  SegmentSorter sorter(target);
  const auto add_lost = [&](const PutRecord& record, const KeyDigest&, bool has_name) {
    if (has_name) return sorter.Add(record, /*is_lost=*/true);
    LogError("omitting a key of slot {} whose name and value were lost", record.slot);
  };
  CO_RETURN_IF_ERROR(co_await VisitSnapshotKeys(
      source, snapshot, [&](const PutRecord& record) { sorter.Add(record); },
      [&] { return sorter.WriteSegment(GetTargetSegmentBytes(target)); }, add_lost));
  CO_RETURN_IF_ERROR(co_await sorter.WriteSegment(1));
  co_return KeyIndexSnapshot{sorter.TakeFiles(), snapshot.metadata};
}

}  // namespace pinkv

// Builds hash tables from the indexes of value segments, for a restart or an import.
#pragma once

#include <optional>
#include <vector>

#include "log/key_space.h"

namespace pinkv {

// The tables stay apart from the live ones until Install. Destruction discards what is left.
class KeyLoader {
 public:
  // Without a `work_class`, reads are not paced.
  KeyLoader(KeySpace& space, std::optional<WorkClass> work_class)
      : space_(space), work_class_(work_class), tables_(space.pool()) {}
  KeyLoader(const KeyLoader&) = delete;
  KeyLoader& operator=(const KeyLoader&) = delete;
  ~KeyLoader();

  // Loads the live sections of `files`. Called once.
  Task<Status> Load(FileSet files);
  // Makes the loaded keys of `slots` live, without I/O. Those slots have no live table.
  void Install(const SlotSet& slots);
  // Reads the record of every loaded key, and visits it with its final expiry.
  Task<Status> VisitRecords(const std::function<void(const PutRecord&)>& visit,
                            const std::function<Task<Status>()>& after_visit);

 private:
  // One for each of `segments_`. Each is freed when the last slot range has passed it.
  using ReceivedIndexes = std::vector<std::shared_ptr<const std::string>>;

  Task<Status> LoadSlotRange(SlotRange range, ReceivedIndexes received_indexes);
  void ApplyEntry(KeyTable& table, SegmentHandle segment, const IndexEntry& entry);

  KeySpace& space_;
  std::optional<WorkClass> work_class_;
  SlotTables tables_;
  std::vector<SegmentHandle> segments_;  // Oldest first.
};

// Divides all slots into ranges, by the live sections of `files`. Each range except the last has
// at least `min_index_bytes` of index, and at least 1 / `max_range_count` of all.
Task<std::vector<SlotRange>> PartitionSlots(Executor& executor, const FileSet& files,
                                            uint64_t min_index_bytes, size_t max_range_count);

}  // namespace pinkv

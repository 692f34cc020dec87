// Builds hash tables from the indexes of value segments, for a restart or an import.
//
// The indexes are read in batches. Within a batch one slot's table is finished before the next one
// begins, so that it stays in the CPU cache and can be oversized meanwhile.
#pragma once

#include <optional>
#include <vector>

#include "keys/key_space.h"

namespace pinkv {

// Receives a loss marker with its final KeyInfo. `has_name` is false if its key name is lost too.
using LostKeyVisitor = std::function<void(const PutRecord&, const KeyDigest&, bool has_name)>;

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
                            const std::function<Task<Status>()>& after_visit,
                            const LostKeyVisitor& visit_lost);

 private:
  // The sections that one file has in a batch, and the concatenated indexes of the live ones.
  struct BatchInput {
    SegmentHandle segment = 0;
    SectionRange sections;
    std::string indexes;
    size_t applied_bytes = 0;
  };
  struct IndexBatch {
    SlotRange slots;
    std::vector<BatchInput> inputs;  // Oldest first.
  };

  Task<std::vector<IndexBatch>> PlanBatches(const FileSet& files) const;
  Task<Status> ReadInput(BatchInput& input) const;
  Task<Status> ApplyBatch(IndexBatch batch);
  // Applies and removes the first section of each of `inputs`, which is a live one of `slot`.
  Task<Status> ApplySlot(SlotId slot, std::span<BatchInput* const> inputs);
  // Adds `entry_count` to the work of this step. Returns true if the step has ended.
  bool IsYieldDue(size_t entry_count);
  void ApplyEntry(KeyTable& table, SegmentHandle segment, const IndexEntry& entry);

  KeySpace& space_;
  std::optional<WorkClass> work_class_;
  SlotTables tables_;
  std::vector<SegmentHandle> segments_;  // Oldest first.
  std::vector<IndexEntry> entries_;
  size_t step_entry_count_ = 0;
};

struct SlotPartition {
  std::vector<SlotRange> ranges;
  uint64_t min_range_bytes = 0;  // Of index, in each range except the last.
};

// Divides all slots into ranges, by the live sections of `files`. Each range except the last has
// at least `min_index_bytes` of index, and at least 1 / `max_range_count` of all.
Task<SlotPartition> PartitionSlots(Executor& executor, const FileSet& files,
                                   uint64_t min_index_bytes, size_t max_range_count);

}  // namespace pinkv

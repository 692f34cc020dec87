// One rewrite of a set of value segments, without their garbage.
//
// The hash tables decide what is live, and they are ahead of the last checkpoint. That is safe
// because a checkpoint uses only segments that were listed before its cut was frozen.
//
// Outputs take a sequence number that is reserved at the start. They override every segment that
// was listed then, and are overridden by every later flush.
//
// Each I/O step waits for a turn of the event loop, which is long under load. To keep up then,
// several workers rewrite disjoint slot ranges.
#pragma once

#include <optional>
#include <vector>

#include "keys/segment_builder.h"

namespace pinkv {

class Compaction {
 public:
  // `inputs` are listed segments in sequence order. One compaction exists at a time.
  Compaction(KeySpace& space, std::vector<SegmentHandle> inputs);

  // Lists each output once it is finished, and closes all inputs together at the end. After an
  // error the inputs stay listed.
  Task<Status> Run(size_t worker_count);
  // Called for every drop during Run.
  void DropSlots(const SlotSet& slots) { dropped_slots_ = dropped_slots_ | slots; }

 private:
  struct Input {
    SegmentHandle segment;
    ValueSegmentReader reader;
    SectionRange remaining_sections;
  };

  struct Worker {
    // The input with the lowest remaining slot, or null.
    Input* FindNextInput();

    std::vector<Input> inputs;
    std::optional<SegmentBuilder> output;
    std::vector<IndexEntry> entries;
    size_t entry_count = 0;
    std::optional<uint64_t> oldest_garbage_sequence;  // Cached for the current section.
  };

  // `segments` are the inputs that have something to retain.
  Task<Status> CopySlots(std::span<const SegmentHandle> segments, SlotRange slots);
  Task<Status> CopySection(Worker& worker, Input& input, const Section& section);
  // Fills worker.entries. Returns false if the index was rebuilt, so that record sizes are inexact.
  Task<Result<bool>> LoadIndex(Worker& worker, Input& input, const Section& section);
  // Adds the record of `entry` to the output, after reading it has failed or was not tried.
  Task<Status> RecoverPut(Worker& worker, Input& input, SlotId slot, IndexEntry& entry);
  bool IsMarkerNeeded(Worker& worker, SegmentHandle input, SlotId slot,
                      const IndexEntry& marker) const;
  // The lowest sequence number of a surviving segment that may hold a dead record of `slot`.
  uint64_t FindOldestGarbageSequence(SlotId slot) const;
  bool IsInput(SegmentHandle segment) const;
  Task<Status> FinishOutput(Worker& worker);

  KeySpace& space_;
  const uint64_t output_sequence_;
  const std::vector<SegmentHandle> inputs_;
  SlotSet dropped_slots_;
};

}  // namespace pinkv

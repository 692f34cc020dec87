// One rewrite of a set of value segments, without their garbage.
//
// The hash tables decide what is live, and they are ahead of the last checkpoint. That is safe
// because a checkpoint uses only segments that were listed before its cut was frozen.
//
// Outputs take a sequence number that is reserved at the start. They override every segment that
// was listed then, and are overridden by every later flush.
#pragma once

#include <optional>
#include <vector>

#include "log/segment_builder.h"

namespace pinkv {

class Compaction {
 public:
  // `inputs` are listed segments in sequence order. One compaction exists at a time.
  Compaction(KeySpace& space, const std::vector<SegmentHandle>& inputs);

  // Lists each output once it is finished, and closes all inputs together at the end. After an
  // error the inputs stay listed.
  Task<Status> Run();
  // Called for every drop during Run.
  void DropSlots(const SlotSet& slots) { dropped_slots_ = dropped_slots_ | slots; }

 private:
  struct Input {
    SegmentHandle segment;
    ValueSegmentReader reader;
    std::span<const Section> remaining_sections;
  };

  // The input with the lowest remaining slot, or null.
  Input* FindNextInput();
  Task<Status> CopySection(Input& input, const Section& section);
  bool IsMarkerNeeded(SegmentHandle input, SlotId slot, const IndexEntry& marker);
  // The lowest sequence number of a surviving segment that may hold a dead record of `slot`.
  uint64_t FindOldestGarbageSequence(SlotId slot) const;
  bool IsInput(SegmentHandle segment) const;
  Task<Status> FinishOutput();

  KeySpace& space_;
  const uint64_t output_sequence_;
  std::vector<Input> inputs_;
  std::optional<SegmentBuilder> output_;
  SlotSet dropped_slots_;
  std::vector<IndexEntry> entries_;
  size_t entry_count_ = 0;
  std::optional<uint64_t> oldest_garbage_sequence_;  // Cached for the current section.
};

}  // namespace pinkv

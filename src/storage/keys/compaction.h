// One rewrite of a set of value segments, without their garbage.
//
// The hash tables decide what is live, and they are ahead of the last checkpoint. That is safe
// because a checkpoint uses only segments that were listed before its cut was frozen.
//
// Outputs take a sequence number that is reserved at the start. They override every segment that
// was listed then, and are overridden by every later flush.
//
// The loop reads the inputs and looks up their entries in batches. A worker thread verifies and
// copies the surviving records.
//
// Each I/O step waits for a turn of the event loop, which is long under load. To keep up then,
// several tasks rewrite disjoint slot ranges.
#pragma once

#include <set>
#include <vector>

#include "storage/keys/key_space.h"

namespace pinkv {

class SegmentBuilder;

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
  struct Input;
  struct Item;
  struct OlderSegment;
  struct Worker;

  // `segments` are the inputs that have something to retain. Their read buffers share
  // `buffer_bytes`.
  Task<Status> CopySlots(std::span<const SegmentHandle> segments, SlotRange slots,
                         uint64_t buffer_bytes);
  // Makes the entries of `section` candidates, unless it has to be read or is damaged.
  static bool AddBufferedSection(Worker& worker, Input& input, const Section& section);
  // The same for any section. Leaves no candidate.
  Task<Status> ReadSection(Worker& worker, Input& input, const Section& section);
  // Fills worker.entries. Returns false if the index was rebuilt, so that record sizes are inexact.
  Task<Result<bool>> LoadIndex(Worker& worker, Input& input, const Section& section);
  // Turns the candidates that survive into survivors, and copies those once there are enough.
  Task<Status> ProcessCandidates(Worker& worker);
  // Gives a surviving put its current KeyInfo.
  bool IsSurvivor(Worker& worker, Item& item) const;
  Task<Status> CopySurvivors(Worker& worker);
  // Runs on a worker thread. Returns the number of `items` that it has added to `output`. It stops
  // when `output` is full or reaches `size_limit`, and before a record that it cannot verify.
  size_t CopyIntactItems(std::span<const Item> items, SegmentBuilder& output,
                         uint64_t size_limit) const;
  // Adds the record of `item` to the output, after reading it has failed or was not tried.
  Task<Status> RecoverPut(Worker& worker, Item& item);
  bool IsMarkerNeeded(Worker& worker, SegmentHandle input, SlotId slot,
                      const IndexEntry& marker) const;
  // The surviving segments that are not newer than every input, oldest first.
  std::vector<OlderSegment> ListOlderSegments() const;
  // The lowest sequence number of those that may hold a dead record of `slot`. A worker's calls
  // have increasing slots.
  uint64_t FindOldestGarbageSequence(Worker& worker, SlotId slot) const;
  bool IsInput(SegmentHandle segment) const;
  Task<Status> FinishOutput(Worker& worker);

  KeySpace& space_;
  const uint64_t output_sequence_;
  const std::vector<SegmentHandle> inputs_;
  // A salted file stores its indexes twice, which can take more space than the garbage of unsalted
  // inputs frees. So on a nearly full disk their output has no salt either.
  const bool omits_salt_;
  std::set<SegmentHandle> kept_inputs_;  // See KeepDamagedFile.
  SlotSet dropped_slots_;
};

}  // namespace pinkv

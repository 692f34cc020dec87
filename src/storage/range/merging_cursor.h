// Iterates over one key space of several layers at once. Scans and merges both use it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "storage/range/memtable.h"
#include "storage/range/run_slice.h"

namespace pinkv::range {

// The layers that have entries in one key space. Both lists go from newest to oldest, and every
// memtable is newer than every run.
struct Slices {
  absl::InlinedVector<MemtableSlice, 4> memtables;
  absl::InlinedVector<RunSlice, 8> runs;

  int64_t GetTotalWeight() const;
};

// The entries of all layers for one key: the newest value, and the sum of the weights.
struct MergedEntry : Entry {
  bool is_removal = false;  // Of the newest entry.
};

// Consecutive entries of one block.
struct BlockSpan {
  Block block;
  EntryRange range;
};

class MergingCursor {
 public:
  // `slices` and `blocks` outlive the cursor. Starts at the first key >= `boundary` when ascending,
  // at the last key < `boundary` when descending, and without `boundary` at that direction's start.
  MergingCursor(const Slices& slices, BlockSource& blocks, Direction direction,
                std::optional<std::string_view> boundary);
  MergingCursor(const MergingCursor&) = delete;
  MergingCursor& operator=(const MergingCursor&) = delete;

  // True if the next key is unknown because `blocks` lacked a block.
  bool is_blocked() const { return !blocked_.empty(); }
  bool HasNext() const { return !is_blocked() && !queue_.empty(); }
  // Requires HasNext(). The views are valid as long as the blocks and memtable entries are.
  MergedEntry TakeNext();
  // Takes the next entries while they are in one block, no other layer has their keys, and their
  // LoadKeyWord is below `end_word`. May take none. Requires HasNext() and ascending order.
  BlockSpan TakeSpan(uint64_t end_word);
  // Fetches the missing blocks again. Requires a cursor that was created without `boundary`.
  void Resume();

 private:
  struct Layer {
    Entry entry;
    KeyPrefix prefix;
    const RunSlice* run = nullptr;  // Null for a memtable.
    CountedTree::Cursor tree_cursor;
    BlockPosition position;
    Block block;
    size_t entry_index = 0;
  };

  // Each returns true if the layer has a current entry.
  bool LoadMemtableEntry(Layer& layer);
  bool LoadRunEntry(Layer& layer);
  bool EnterBlock(Layer& layer, std::optional<std::string_view> boundary);

  bool Precedes(const Layer& first, const Layer& second) const;
  void Enqueue(Layer& layer);
  void RestoreQueueOrder();
  // `entry_count` exceeds 1 only within a block.
  void AdvanceNextLayer(size_t entry_count = 1);

  BlockSource& blocks_;
  Direction direction_;
  absl::InlinedVector<Layer, 8> layers_;  // From newest to oldest.
  absl::InlinedVector<Layer*, 8> queue_;  // Sorted; the last element has the next entry.
  absl::InlinedVector<Layer*, 8> blocked_;
};

}  // namespace pinkv::range

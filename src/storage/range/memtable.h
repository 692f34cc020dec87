// The newest changes to all collections, in memory.
#pragma once

#include <absl/container/btree_map.h>

#include "base/result.h"
#include "base/slots.h"
#include "storage/log/record.h"
#include "storage/range/counted_tree.h"

namespace pinkv::range {

// The entries that are sorted between two yields, in about 100 microseconds.
inline constexpr size_t kSortedEntriesPerStep = 10 * kMaxBatchKeyCount;

// One key space of a memtable.
struct MemtableSlice {
  const CountedTree* tree = nullptr;
  uint32_t space = 0;
  int64_t total_weight = 0;
};

class Memtable {
 public:
  struct Collection {
    uint32_t first_space = 0;  // The tree has one space index per KeySpaceId.
    int64_t total_weight = 0;

    uint32_t GetSpace(KeySpaceId space_id) const {
      return first_space + static_cast<uint32_t>(space_id);
    }
  };

  void Write(const FieldRecord& record);
  void Write(const ScoreRecord& record);
  // Lookups and total weights include a write at once, and a tree's order once it is sorted. Sorts
  // about `max_count` entries, and returns true if none is left.
  bool SortWrites(KeySpaceId space_id, size_t max_count);
  bool HasUnsortedWrites(const KeySpace& space) const;
  // Writes sort the entries beyond `entry_count`. See CountedTree::SetQueueLimit.
  void SetUnsortedLimit(KeySpaceId space_id, size_t entry_count) {
    tree_.SetQueueLimit(space_id, entry_count);
  }
  // This memtable's value for the record's field, which UndoWrite needs.
  std::optional<std::string_view> FindReplacedValue(const FieldRecord& record) const;
  // Both revert the newest write to the record's member.
  void UndoWrite(const FieldRecord& record, std::optional<std::string_view> replaced_value);
  void UndoWrite(ScoreRecord record);
  // Both add a write that precedes all of this memtable's writes to the record's member.
  void PrependWrite(const FieldRecord& record);
  void PrependWrite(const ScoreRecord& record);
  std::optional<Entry> FindMember(CollectionKey collection, std::string_view member) const;
  // Fails with kInternal once a record's old state has contradicted an earlier record. Some
  // contradictions appear only when the writes are sorted.
  Status CheckConsistency() const;
  // Makes the entries unreachable. Their memory stays allocated.
  void DropSlots(const SlotSet& slots);

  std::optional<MemtableSlice> FindSlice(const KeySpace& space) const;
  const absl::btree_map<CollectionKey, Collection>& collections() const { return collections_; }
  size_t GetMemoryBytes() const;

 private:
  const Collection& AddWeight(CollectionKey key, int weight_delta);

  CountedTree tree_;
  absl::btree_map<CollectionKey, Collection> collections_;
  uint32_t space_count_ = 0;
};

}  // namespace pinkv::range

// A B+-tree of weighted entries with prefix sums, ordered by (space index, key).
//
// Invariants:
//   - An inner node stores the total weight of each child.
//   - Only the root may be empty. Nodes are removed when empty and are never rebalanced.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "range/arena.h"
#include "range/entry.h"

namespace pinkv::range {

class CountedTree {
  struct Leaf;

 public:
  // A position within one space. Update invalidates it.
  class Cursor {
   public:
    bool IsValid() const;
    // The views stay valid until this entry is updated.
    Entry GetEntry() const;
    void Advance(Direction direction);

   private:
    friend class CountedTree;

    const Leaf* leaf_ = nullptr;
    size_t index_ = 0;
    uint32_t space_ = 0;
  };

  CountedTree();

  // Adds `weight_delta` to the key's weight and replaces its value. An entry with weight 0 and no
  // `value` is removed.
  void Update(uint32_t space, std::string_view key, int weight_delta,
              std::optional<std::string_view> value);
  // True once an Update has taken a weight outside [-1, 1].
  bool has_invalid_weight() const { return has_invalid_weight_; }

  std::optional<Entry> Find(uint32_t space, std::string_view key) const;
  // Includes all lower spaces.
  int64_t SumWeightsBelow(uint32_t space, std::string_view key) const;
  // The first key >= `boundary` when ascending, the last key < `boundary` when descending. Without
  // `boundary`, the space's first key in that direction.
  Cursor Seek(uint32_t space, std::optional<std::string_view> boundary, Direction direction) const;
  // Binary search: calls the monotone predicate `is_low` on O(log n) keys, which include the
  // space's last key that satisfies it and its first that does not, or tighter bounds.
  void Bisect(uint32_t space, absl::FunctionRef<bool(std::string_view)> is_low) const;

  size_t GetMemoryBytes() const { return arena_.reserved_bytes(); }

 private:
  struct Payload;
  struct Item;
  struct Probe;
  struct Node;
  struct Inner;
  struct Path;

  // Calls visit(inner, child_index) at each level above the returned leaf.
  template <typename Visitor>
  Leaf* Descend(const Probe& probe, Visitor visit) const;
  Payload* CreatePayload(std::string_view key, std::string_view value);
  void FreePayload(Payload* payload);
  void ReplaceValue(Item& item, std::string_view value);
  void InsertItem(Path& path, Leaf* leaf, size_t index, const Item& item, int weight);
  // Adds `right`, which took `right_weight` from the node that `path` leads to, after that node.
  void InsertSibling(Path& path, const Item& separator, Node* right, int32_t left_weight,
                     int32_t right_weight);
  void EraseItem(Path& path, Leaf* leaf, size_t index);
  void EraseChild(Path& path);

  Arena arena_;
  Node* root_;
  bool has_invalid_weight_ = false;
  size_t inner_level_count_ = 0;
};

}  // namespace pinkv::range

#include "range/counted_tree.h"

#include <numeric>

#include "base/check.h"

namespace pinkv::range {
namespace {

// A node is split as soon as it has this many elements.
constexpr size_t kFanout = 32;
constexpr size_t kHalfFanout = kFanout / 2;
constexpr size_t kMaxInnerLevels = 16;

template <typename T>
using NodeArray = std::array<T, kFanout>;

template <typename T>
void InsertAt(NodeArray<T>& array, size_t count, size_t index, const T& element) {
  std::copy_backward(array.begin() + index, array.begin() + count, array.begin() + count + 1);
  array[index] = element;
}

template <typename T>
void EraseAt(NodeArray<T>& array, size_t count, size_t index) {
  std::copy(array.begin() + index + 1, array.begin() + count, array.begin() + index);
}

template <typename T>
void CopyUpperHalf(const NodeArray<T>& source, NodeArray<T>& destination) {
  std::copy(source.begin() + kHalfFanout, source.end(), destination.begin());
}

template <typename T>
int32_t SumFirst(const NodeArray<T>& weights, size_t count) {
  return std::accumulate(weights.begin(), weights.begin() + count, int32_t{0});
}

}  // namespace

// Followed in memory by the key and the value.
struct CountedTree::Payload {
  uint32_t key_size;
  uint32_t value_size;

  char* bytes() { return reinterpret_cast<char*>(this + 1); }
  std::string_view key() { return {bytes(), key_size}; }
  std::string_view value() { return {bytes() + key_size, value_size}; }
};

struct CountedTree::Item {
  std::array<uint64_t, 3> prefix;  // The space index and the first 20 bytes of the key.
  Payload* payload;

  uint32_t space() const { return prefix[0] >> 32; }
};

struct CountedTree::Probe {
  Probe(uint32_t space, std::string_view key)
      : prefix{uint64_t{space} << 32 | LoadKeyWord(key, 0) >> 32, LoadKeyWord(key, 4),
               LoadKeyWord(key, 12)},
        key(key) {}

  std::strong_ordering CompareTo(const Item& item) const {
    for (size_t index = 0; index < prefix.size(); ++index) {
      if (prefix[index] != item.prefix[index]) return prefix[index] <=> item.prefix[index];
    }
    return key <=> item.payload->key();
  }

  std::array<uint64_t, 3> prefix;
  std::string_view key;
};

struct CountedTree::Node {
  size_t count = 0;
  // In an inner node, items[i] is the lower bound of child i, and items[0] is unused.
  NodeArray<Item> items;

  template <typename Predicate>
  size_t FindPartitionPoint(size_t first_index, Predicate is_low) const {
    return std::partition_point(items.begin() + first_index, items.begin() + count, is_low) -
           items.begin();
  }

  // FindPartitionPoint for a predicate that compares with `probe`. Counting first words has no
  // unpredictable branch and no dependent load, and usually leaves at most one item to compare.
  template <typename Predicate>
  [[gnu::always_inline]] size_t Search(size_t first_index, const Probe& probe,
                                       Predicate is_low) const {
    size_t low = first_index;
    for (size_t index = first_index; index < count; ++index) {
      low += static_cast<size_t>(items[index].prefix[0] < probe.prefix[0]);
    }
    if (low == count || !is_low(items[low])) return low;
    return FindPartitionPoint(low + 1, is_low);
  }
};

struct CountedTree::Leaf : Node {
  NodeArray<int16_t> weights;
  Leaf* previous = nullptr;
  Leaf* next = nullptr;

  size_t FindLowerBound(const Probe& probe) const {
    return Search(0, probe, [&](const Item& item) { return probe.CompareTo(item) > 0; });
  }
  bool HasKeyAt(size_t index, const Probe& probe) const {
    return index < count && probe.CompareTo(items[index]) == 0;
  }
  void PrefetchForScan() const {
    for (size_t index = 0; index < count; ++index) __builtin_prefetch(items[index].payload);
    if (next != nullptr) PrefetchMemory(next, 0, sizeof(Leaf));
  }
  Entry GetEntry(size_t index) const {
    return {items[index].payload->key(), items[index].payload->value(), weights[index]};
  }
};

struct CountedTree::Inner : Node {
  NodeArray<Node*> children;
  NodeArray<int32_t> weights;
};

struct CountedTree::Path {
  struct Step {
    Inner* inner;
    size_t child_index;
  };

  std::array<Step, kMaxInnerLevels> steps;
  size_t length = 0;
};

bool CountedTree::Cursor::IsValid() const {
  return leaf_ != nullptr && leaf_->items[index_].space() == space_;
}

Entry CountedTree::Cursor::GetEntry() const { return leaf_->GetEntry(index_); }

void CountedTree::Cursor::Advance(Direction direction) {
  if (direction == Direction::kAscending) {
    if (++index_ < leaf_->count) return;
    leaf_ = leaf_->next;
    index_ = 0;
    if (leaf_ != nullptr) leaf_->PrefetchForScan();
  } else if (index_ > 0) {
    --index_;
  } else {
    leaf_ = leaf_->previous;
    if (leaf_ != nullptr) index_ = leaf_->count - 1;
  }
}

CountedTree::CountedTree() : root_(new (arena_.Allocate(sizeof(Leaf))) Leaf) {}

template <typename Visitor>
CountedTree::Leaf* CountedTree::Descend(const Probe& probe, Visitor visit) const {
  const auto is_low = [&](const Item& item) { return probe.CompareTo(item) >= 0; };
  Node* node = root_;
  for (size_t level = inner_level_count_; level > 0; --level) {
    auto* inner = static_cast<Inner*>(node);
    const size_t child_index = inner->Search(1, probe, is_low) - 1;
    node = inner->children[child_index];
    if (level <= 2) PrefetchMemory(node, 0, level == 1 ? sizeof(Leaf) : sizeof(Inner));
    visit(inner, child_index);
  }
  return static_cast<Leaf*>(node);
}

void CountedTree::Update(uint32_t space, std::string_view key, int weight_delta,
                         std::optional<std::string_view> value) {
  const Probe probe(space, key);
  Path path;
  Leaf* leaf = Descend(probe, [&](Inner* inner, size_t child_index) {
    inner->weights[child_index] += weight_delta;
    path.steps[path.length++] = {inner, child_index};
  });
  const size_t index = leaf->FindLowerBound(probe);
  if (!leaf->HasKeyAt(index, probe)) {
    if (weight_delta == 0 && !value) return;
    const Item item{probe.prefix, CreatePayload(key, value.value_or(""))};
    return InsertItem(path, leaf, index, item, weight_delta);
  }
  const int weight = leaf->weights[index] + weight_delta;
  has_invalid_weight_ |= weight < -1 || weight > 1;
  if (weight == 0 && !value) return EraseItem(path, leaf, index);
  leaf->weights[index] = static_cast<int16_t>(weight);
  ReplaceValue(leaf->items[index], value.value_or(""));
}

std::optional<Entry> CountedTree::Find(uint32_t space, std::string_view key) const {
  const Probe probe(space, key);
  const Leaf* leaf = Descend(probe, [](Inner*, size_t) {});
  const size_t index = leaf->FindLowerBound(probe);
  if (!leaf->HasKeyAt(index, probe)) return std::nullopt;
  return leaf->GetEntry(index);
}

int64_t CountedTree::SumWeightsBelow(uint32_t space, std::string_view key) const {
  const Probe probe(space, key);
  int64_t sum = 0;
  const Leaf* leaf = Descend(probe, [&](Inner* inner, size_t child_index) {
    sum += SumFirst(inner->weights, child_index);
  });
  return sum + SumFirst(leaf->weights, leaf->FindLowerBound(probe));
}

CountedTree::Cursor CountedTree::Seek(uint32_t space, std::optional<std::string_view> boundary,
                                      Direction direction) const {
  const bool is_descending = direction == Direction::kDescending;
  const Probe probe(!boundary && is_descending ? space + 1 : space, boundary.value_or(""));
  Cursor cursor;
  cursor.space_ = space;
  cursor.leaf_ = Descend(probe, [](Inner*, size_t) {});
  cursor.index_ = cursor.leaf_->FindLowerBound(probe);
  if (is_descending || cursor.index_ == cursor.leaf_->count) cursor.Advance(direction);
  return cursor;
}

void CountedTree::Bisect(uint32_t space, absl::FunctionRef<bool(std::string_view)> is_low) const {
  const auto is_item_low = [&](const Item& item) {
    return item.space() == space ? is_low(item.payload->key()) : item.space() < space;
  };
  const Node* node = root_;
  for (size_t level = inner_level_count_; level > 0; --level) {
    node = static_cast<const Inner*>(node)->children[node->FindPartitionPoint(1, is_item_low) - 1];
  }
  node->FindPartitionPoint(0, is_item_low);
}

CountedTree::Payload* CountedTree::CreatePayload(std::string_view key, std::string_view value) {
  auto* payload = new (arena_.Allocate(sizeof(Payload) + key.size() + value.size()))
      Payload{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())};
  std::copy(value.begin(), value.end(), std::copy(key.begin(), key.end(), payload->bytes()));
  return payload;
}

void CountedTree::FreePayload(Payload* payload) {
  arena_.Free(payload, sizeof(Payload) + payload->key_size + payload->value_size);
}

void CountedTree::ReplaceValue(Item& item, std::string_view value) {
  Payload* payload = item.payload;
  if (payload->value_size == value.size()) {
    std::copy(value.begin(), value.end(), payload->bytes() + payload->key_size);
    return;
  }
  item.payload = CreatePayload(payload->key(), value);
  FreePayload(payload);
}

void CountedTree::InsertItem(Path& path, Leaf* leaf, size_t index, const Item& item, int weight) {
  InsertAt(leaf->items, leaf->count, index, item);
  InsertAt(leaf->weights, leaf->count, index, static_cast<int16_t>(weight));
  if (++leaf->count < kFanout) return;

  auto* right = new (arena_.Allocate(sizeof(Leaf))) Leaf;
  CopyUpperHalf(leaf->items, right->items);
  CopyUpperHalf(leaf->weights, right->weights);
  leaf->count = right->count = kHalfFanout;
  right->previous = leaf;
  right->next = std::exchange(leaf->next, right);
  if (right->next != nullptr) right->next->previous = right;
  const Item separator{right->items[0].prefix, CreatePayload(right->items[0].payload->key(), "")};
  InsertSibling(path, separator, right, SumFirst(leaf->weights, kHalfFanout),
                SumFirst(right->weights, kHalfFanout));
}

void CountedTree::InsertSibling(Path& path, const Item& separator, Node* right, int32_t left_weight,
                                int32_t right_weight) {
  if (path.length == 0) {
    PINKV_CHECK(inner_level_count_ < kMaxInnerLevels);
    auto* root = new (arena_.Allocate(sizeof(Inner))) Inner;
    root->count = 1;
    root->children[0] = std::exchange(root_, root);
    ++inner_level_count_;
    path.steps[path.length++] = {root, 0};
  }
  const auto [parent, left_index] = path.steps[--path.length];
  parent->weights[left_index] = left_weight;
  InsertAt(parent->items, parent->count, left_index + 1, separator);
  InsertAt(parent->children, parent->count, left_index + 1, right);
  InsertAt(parent->weights, parent->count, left_index + 1, right_weight);
  if (++parent->count < kFanout) return;

  auto* sibling = new (arena_.Allocate(sizeof(Inner))) Inner;
  CopyUpperHalf(parent->items, sibling->items);
  CopyUpperHalf(parent->children, sibling->children);
  CopyUpperHalf(parent->weights, sibling->weights);
  parent->count = sibling->count = kHalfFanout;
  InsertSibling(path, sibling->items[0], sibling, SumFirst(parent->weights, kHalfFanout),
                SumFirst(sibling->weights, kHalfFanout));
}

void CountedTree::EraseItem(Path& path, Leaf* leaf, size_t index) {
  FreePayload(leaf->items[index].payload);
  EraseAt(leaf->items, leaf->count, index);
  EraseAt(leaf->weights, leaf->count, index);
  --leaf->count;
  if (leaf->count > 0 || leaf == root_) return;

  if (leaf->previous != nullptr) leaf->previous->next = leaf->next;
  if (leaf->next != nullptr) leaf->next->previous = leaf->previous;
  arena_.Free(leaf, sizeof(Leaf));
  EraseChild(path);
  // An inner root keeps at least two children, so EraseChild never empties it.
  for (; inner_level_count_ > 0 && root_->count == 1; --inner_level_count_) {
    arena_.Free(std::exchange(root_, static_cast<Inner*>(root_)->children[0]), sizeof(Inner));
  }
}

void CountedTree::EraseChild(Path& path) {
  const auto [parent, index] = path.steps[--path.length];
  if (parent->count == 1) {
    arena_.Free(parent, sizeof(Inner));
    return EraseChild(path);
  }
  FreePayload(parent->items[std::max<size_t>(index, 1)].payload);
  EraseAt(parent->items, parent->count, index);
  EraseAt(parent->children, parent->count, index);
  EraseAt(parent->weights, parent->count, index);
  --parent->count;
}

}  // namespace pinkv::range

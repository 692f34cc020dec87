#include "storage/range/counted_tree.h"

#include <span>

#include "base/check.h"
#include "storage/range/counted_tree_node.h"

namespace pinkv::range {

constexpr size_t kMaxInnerLevels = 16;
// A replaced value stays allocated until its successor leaves the queue.
constexpr size_t kMaxQueuedPayloadBytes = kMiB;

CountedTree::Probe::Probe(uint32_t space, std::string_view key)
    : word(uint64_t{space} << 32 | LoadKeyWord(key, 0) >> 32),
      suffix{LoadKeyWord(key, 4), LoadKeyWord(key, 12)},
      key(key) {}

struct CountedTree::Path {
  struct Step {
    Inner* inner;
    size_t child_index;
  };

  void AddStep(Inner* inner, size_t child_index) { steps[length++] = {inner, child_index}; }

  size_t length = 0;
  std::array<Step, kMaxInnerLevels> steps;
};

bool CountedTree::Cursor::IsValid() const {
  return leaf_ != nullptr && leaf_->GetSpace(index_) == space_;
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
  Node* node = root_;
  for (size_t level = inner_level_count_; level > 0; --level) {
    auto* inner = static_cast<Inner*>(node);
    if (level == 1) PrefetchObject(inner->children);
    const size_t child_index = inner->FindChild(probe);
    node = inner->children[child_index];
    if (level == 2) PrefetchObject(node->words);
    if (level == 1) PrefetchObject(*static_cast<Leaf*>(node));
    visit(inner, child_index);
  }
  return static_cast<Leaf*>(node);
}

template <typename Probes, typename Visitor>
BatchVector<CountedTree::Node*> CountedTree::DescendTogether(const Probes& probes,
                                                             Visitor visit) const {
  BatchVector<Node*> nodes(probes.size(), root_);
  for (size_t level = inner_level_count_; level > 0; --level) {
    for (size_t index = 0; index < probes.size(); ++index) {
      auto* inner = static_cast<Inner*>(nodes[index]);
      const size_t child_index = inner->FindChild(probes[index]);
      Node* child = nodes[index] = inner->children[child_index];
      if (level == 1) {
        PrefetchObject(inner->weights);
        PrefetchMemory(child, 0, offsetof(Node, cells) + kCacheLineBytes - 1);
        PrefetchObject(static_cast<Leaf*>(child)->weights);
      } else if (level == 2) {
        PrefetchObject(child->words);
        PrefetchObject(static_cast<Inner*>(child)->children);
      }
      visit(index, inner, child_index);
    }
  }
  BatchVector<const Item*> items;
  for (size_t index = 0; index < nodes.size(); ++index) {
    items.push_back(nodes[index]->PrefetchItem(probes[index].word));
  }
  for (const Item* item : items) {
    if (item != nullptr) __builtin_prefetch(item->payload);
  }
  return nodes;
}

uint32_t CountedTree::QueueUpdate(uint32_t space, std::string_view key, int weight_delta,
                                  const std::optional<std::string_view>& value) {
  return Enqueue(KeySpaceId::kByScore, {CreatePayload(key, value.value_or("")), space,
                                        static_cast<int16_t>(weight_delta), value.has_value()});
}

bool CountedTree::ReplaceQueuedKey(uint32_t number, uint32_t space, std::string_view old_key,
                                   std::string_view new_key) {
  const UpdateQueue& queue = queues_[GetQueueIndex(KeySpaceId::kByScore)];
  const auto index = static_cast<uint32_t>(number - (queue.added_count - queue.updates.size()));
  if (index >= queue.updates.size()) return false;
  const QueuedUpdate& update = queue.updates[index];
  if (update.space != space || update.weight_delta != 1 || update.payload->key() != old_key) {
    return false;
  }
  new_key.copy(update.payload->bytes(), old_key.size());
  return true;
}

Payload* CountedTree::UpdateIndexed(uint32_t space, std::string_view key, int weight_delta,
                                    const std::optional<std::string_view>& value) {
  const uint32_t hash = PayloadIndex::ComputeHash(space, key);
  Payload* current = index_.Find(hash, key);
  if (current != nullptr && weight_delta == 0 && value && value->size() == current->value_size) {
    std::copy(value->begin(), value->end(), current->bytes() + key.size());
    return current;
  }
  const int weight = (current != nullptr ? current->weight : 0) + weight_delta;
  if (weight < -1 || weight > 1) [[unlikely]] {
    has_invalid_weight_ = true;
    return current;
  }
  // Unless the entry is removed, the tree adopts this payload and frees the current one.
  Payload* payload = CreatePayload(key, value.value_or(""));
  payload->weight = weight;
  current = weight == 0 && !value ? nullptr : payload;
  index_.Assign(hash, key, current);
  Enqueue(KeySpaceId::kByField,
          {payload, space, static_cast<int16_t>(weight_delta), value.has_value()});
  return current;
}

uint32_t CountedTree::Enqueue(KeySpaceId space_id, const QueuedUpdate& update) {
  UpdateQueue& queue = queues_[GetQueueIndex(space_id)];
  queue.updates.push_back(update);
  queue.payload_bytes += update.payload->GetSize();
  const auto number = static_cast<uint32_t>(queue.added_count++);
  if ((queue.added_count % kMaxBatchKeyCount == 0 && queue.updates.size() >= queue.limit) ||
      queue.payload_bytes > kMaxQueuedPayloadBytes) {
    CompleteBatch(queue);
  }
  return number;
}

void CountedTree::CompleteUpdates(KeySpaceId space_id, size_t max_count) {
  UpdateQueue& queue = queues_[GetQueueIndex(space_id)];
  for (size_t count = 0; count < max_count && !queue.updates.empty(); count += kMaxBatchKeyCount) {
    CompleteBatch(queue);
  }
}

void CountedTree::CompleteBatch(UpdateQueue& queue) {
  const size_t batch_size = std::min(queue.updates.size(), kMaxBatchKeyCount);
  for (size_t index = 0; index < batch_size; ++index) {
    __builtin_prefetch(queue.updates[index].payload);
  }
  BatchVector<RunningUpdate> updates;
  for (; updates.size() < batch_size; queue.updates.pop_front()) {
    const QueuedUpdate& update = queue.updates.front();
    updates.push_back({Probe(update.space, update.payload->key()), update});
    queue.payload_bytes -= update.payload->GetSize();
  }
  ++batch_number_;
  std::array<Path, kMaxBatchKeyCount> paths;
  const BatchVector<Node*> leaves =
      DescendTogether(updates, [&](size_t index, Inner* inner, size_t child_index) {
        paths[index].AddStep(inner, child_index);
      });
  for (size_t index = 0; index < leaves.size(); ++index) {
    const RunningUpdate& update = updates[index];
    Path& path = paths[index];
    Node* leaf = leaves[index];
    if (!IsPathCurrent(path, leaf)) {
      path.length = 0;
      leaf = Descend(update,
                     [&](Inner* inner, size_t child_index) { path.AddStep(inner, child_index); });
    }
    ApplyUpdate(update, path, static_cast<Leaf*>(leaf));
  }
}

bool CountedTree::IsPathCurrent(const Path& path, const Node* leaf) const {
  if (path.length != inner_level_count_) return false;
  const Node* node = root_;
  for (const auto& [inner, child_index] : std::span(path.steps).first(path.length)) {
    if (inner != node || child_index >= inner->count) return false;
    node = inner->children[child_index];
  }
  return node == leaf && leaf->split_batch_number != batch_number_;
}

void CountedTree::ApplyUpdate(const RunningUpdate& update, Path& path, Leaf* leaf) {
  for (const auto& [inner, child_index] : std::span(path.steps).first(path.length)) {
    inner->weights[child_index] += update.weight_delta;
  }
  lower_space_weight_ += update.word >> 32 < summed_space_ ? update.weight_delta : 0;
  const auto [index, is_present] = leaf->Search(0, update);
  const int weight = (is_present ? leaf->weights[index] : 0) + update.weight_delta;
  has_invalid_weight_ |= weight < -1 || weight > 1;
  if (weight == 0 && !update.has_value) {
    if (is_present) EraseItem(path, leaf, index);
    return FreePayload(update.payload);
  }
  if (!is_present) return InsertItem(path, leaf, index, update);
  leaf->weights[index] = static_cast<int16_t>(weight);
  FreePayload(std::exchange(leaf->GetItem(index).payload, update.payload));
}

void CountedTree::PrefetchFind(uint32_t space, std::string_view key) const {
  index_.PrefetchCell(PayloadIndex::ComputeHash(space, key));
}

BatchVector<std::string_view> CountedTree::PrefetchFinds(
    uint32_t space, const BatchVector<std::string_view>& keys) const {
  BatchVector<uint32_t> hashes;
  for (const std::string_view key : keys) {
    index_.PrefetchCell(hashes.emplace_back(PayloadIndex::ComputeHash(space, key)));
  }
  BatchVector<std::string_view> absent_keys;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (!index_.PrefetchPayload(hashes[index])) absent_keys.push_back(keys[index]);
  }
  return absent_keys;
}

void CountedTree::PrefetchSearches(uint32_t space,
                                   const BatchVector<std::string_view>& keys) const {
  BatchVector<Probe> probes;
  for (const std::string_view key : keys) probes.emplace_back(space, key);
  DescendTogether(probes, [](size_t, Inner*, size_t) {});
}

std::optional<Entry> CountedTree::Find(uint32_t space, std::string_view key) const {
  Payload* payload = index_.Find(PayloadIndex::ComputeHash(space, key), key);
  if (payload == nullptr) return std::nullopt;
  return Entry{payload->key(), payload->value(), payload->weight};
}

int64_t CountedTree::SumWeightsBelow(uint32_t space, std::string_view key) const {
  if (std::exchange(summed_space_, space) != space)
    lower_space_weight_ = SumWeightsBefore({space, ""});
  return SumWeightsBefore({space, key}) - lower_space_weight_;
}

int64_t CountedTree::SumWeightsBefore(const Probe& probe) const {
  int64_t sum = 0;
  const Leaf* leaf = Descend(probe, [&](Inner* inner, size_t child_index) {
    sum += SumFirst(inner->weights, child_index);
  });
  return sum + SumFirst(leaf->weights, leaf->Search(0, probe).index);
}

CountedTree::Cursor CountedTree::Seek(uint32_t space, std::optional<std::string_view> boundary,
                                      Direction direction) const {
  const bool is_descending = direction == Direction::kDescending;
  const Probe probe(!boundary && is_descending ? space + 1 : space, boundary.value_or(""));
  Cursor cursor;
  cursor.space_ = space;
  cursor.leaf_ = Descend(probe, [](Inner*, size_t) {});
  cursor.index_ = cursor.leaf_->Search(0, probe).index;
  if (is_descending || cursor.index_ == cursor.leaf_->count) cursor.Advance(direction);
  return cursor;
}

void CountedTree::Bisect(uint32_t space, absl::FunctionRef<bool(std::string_view)> is_low) const {
  const Node* node = root_;
  const auto find_partition_point = [&](size_t first_index) {
    const uint64_t* words = node->words.data();
    const auto is_element_low = [&](const uint64_t& word) {
      const size_t index = &word - words;
      const uint32_t element_space = node->GetSpace(index);
      return element_space == space ? is_low(node->GetItem(index).payload->key())
                                    : element_space < space;
    };
    return std::partition_point(words + first_index, words + node->count, is_element_low) - words;
  };
  for (size_t level = inner_level_count_; level > 0; --level) {
    node = static_cast<const Inner*>(node)->children[find_partition_point(1) - 1];
  }
  find_partition_point(0);
}

Payload* CountedTree::CreatePayload(std::string_view key, std::string_view value) {
  auto* payload = new (arena_.Allocate(sizeof(Payload) + key.size() + value.size()))
      Payload{static_cast<uint32_t>(key.size()), 0, static_cast<uint32_t>(value.size())};
  std::copy(value.begin(), value.end(), std::copy(key.begin(), key.end(), payload->bytes()));
  return payload;
}

void CountedTree::FreePayload(Payload* payload) { arena_.Free(payload, payload->GetSize()); }

void CountedTree::InsertItem(Path& path, Leaf* leaf, size_t index, const RunningUpdate& update) {
  InsertAt(leaf->weights, leaf->count, index, update.weight_delta);
  leaf->InsertElement(index, update.word, {update.suffix, update.payload});
  if (leaf->count < kFanout) return;

  auto* right = new (arena_.Allocate(sizeof(Leaf))) Leaf;
  // Ascending insertions, such as those of a copy, would leave every leaf half empty.
  const size_t left_count = leaf->next == nullptr && index == kFanout - 1 ? index : kHalfFanout;
  leaf->MoveTail(left_count, *right);
  CopyTail(leaf->weights, left_count, right->weights);
  leaf->split_batch_number = right->split_batch_number = batch_number_;
  right->previous = leaf;
  right->next = std::exchange(leaf->next, right);
  if (right->next != nullptr) right->next->previous = right;
  const Item separator{right->GetItem(0).suffix,
                       CreatePayload(right->GetItem(0).payload->key(), "")};
  InsertSibling(path, separator, right, SumFirst(leaf->weights, leaf->count),
                SumFirst(right->weights, right->count));
}

void CountedTree::InsertSibling(Path& path, const Item& separator, Node* right, int32_t left_weight,
                                int32_t right_weight) {
  if (path.length == 0) {
    PINKV_CHECK(inner_level_count_ < kMaxInnerLevels);
    auto* root = new (arena_.Allocate(sizeof(Inner))) Inner;
    root->InsertElement(0, 0, {});
    root->children[0] = std::exchange(root_, root);
    ++inner_level_count_;
    path.steps[path.length++] = {root, 0};
  }
  const auto [parent, left_index] = path.steps[--path.length];
  parent->weights[left_index] = left_weight;
  InsertAt(parent->children, parent->count, left_index + 1, right);
  InsertAt(parent->weights, parent->count, left_index + 1, right_weight);
  parent->InsertElement(left_index + 1, right->words[0], separator);
  if (parent->count < kFanout) return;

  auto* sibling = new (arena_.Allocate(sizeof(Inner))) Inner;
  parent->MoveTail(kHalfFanout, *sibling);
  CopyTail(parent->children, kHalfFanout, sibling->children);
  CopyTail(parent->weights, kHalfFanout, sibling->weights);
  InsertSibling(path, sibling->GetItem(0), sibling, SumFirst(parent->weights, kHalfFanout),
                SumFirst(sibling->weights, kHalfFanout));
}

void CountedTree::EraseItem(Path& path, Leaf* leaf, size_t index) {
  FreePayload(leaf->GetItem(index).payload);
  EraseAt(leaf->weights, leaf->count, index);
  leaf->EraseElement(index);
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
  FreePayload(parent->GetItem(std::max<size_t>(index, 1)).payload);
  EraseAt(parent->children, parent->count, index);
  EraseAt(parent->weights, parent->count, index);
  parent->EraseElement(index);
}

}  // namespace pinkv::range

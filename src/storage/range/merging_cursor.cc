#include "storage/range/merging_cursor.h"

namespace pinkv::range {

int64_t Slices::GetTotalWeight() const {
  int64_t weight = 0;
  for (const MemtableSlice& slice : memtables) weight += slice.total_weight;
  for (const RunSlice& slice : runs) weight += slice.GetTotalWeight();
  return weight;
}

MergingCursor::MergingCursor(const Slices& slices, BlockSource& blocks, Direction direction,
                             std::optional<std::string_view> boundary)
    : blocks_(blocks),
      direction_(direction),
      layers_(slices.memtables.size() + slices.runs.size()) {
  Layer* layer = layers_.data();
  for (const MemtableSlice& slice : slices.memtables) {
    layer->tree_cursor = slice.tree->Seek(slice.space, boundary, direction);
    if (LoadMemtableEntry(*layer)) Enqueue(*layer);
    ++layer;
  }
  for (const RunSlice& slice : slices.runs) {
    layer->run = &slice;
    layer->position = boundary ? slice.FindBlock(*boundary) : slice.GetFirstBlock(direction);
    if (EnterBlock(*layer, boundary)) Enqueue(*layer);
    ++layer;
  }
}

MergedEntry MergingCursor::TakeNext() {
  const KeyPrefix prefix = queue_.back()->prefix;
  MergedEntry merged{queue_.back()->entry, queue_.back()->entry.IsRemoval()};
  while (true) {
    AdvanceNextLayer();
    if (queue_.empty()) return merged;
    const Layer& next = *queue_.back();
    if (next.prefix != prefix || next.entry.key != merged.key) return merged;
    merged.weight += next.entry.weight;
  }
}

BlockSpan MergingCursor::TakeSpan(uint64_t end_word) {
  const Layer& layer = *queue_.back();
  if (queue_.size() > 1) end_word = std::min(end_word, queue_[queue_.size() - 2]->prefix.high);
  if (layer.run == nullptr || layer.prefix.high >= end_word) return {};
  BlockSpan span{layer.block, {layer.entry_index, layer.entry_index + 1}};
  size_t& end = span.range.end;
  while (end < span.block.count() && LoadKeyWord(span.block.GetKey(end), 0) < end_word) ++end;
  AdvanceNextLayer(end - span.range.begin);
  return span;
}

void MergingCursor::Resume() {
  for (Layer* layer : std::exchange(blocked_, {})) {
    if (EnterBlock(*layer, std::nullopt)) Enqueue(*layer);
  }
}

bool MergingCursor::LoadMemtableEntry(Layer& layer) {
  if (!layer.tree_cursor.IsValid()) return false;
  layer.entry = layer.tree_cursor.GetEntry();
  layer.prefix = KeyPrefix(layer.entry.key);
  return true;
}

[[gnu::always_inline]] inline bool MergingCursor::LoadRunEntry(Layer& layer) {
  // Decrementing index 0 wraps around, so one comparison detects both ends of the block.
  if (layer.entry_index >= layer.block.count()) [[unlikely]] {
    return layer.run->Advance(layer.position, direction_) && EnterBlock(layer, std::nullopt);
  }
  layer.entry = layer.block.GetEntry(layer.entry_index);
  layer.prefix = KeyPrefix(layer.entry.key);
  return true;
}

[[gnu::noinline]] bool MergingCursor::EnterBlock(Layer& layer,
                                                 std::optional<std::string_view> boundary) {
  const std::optional<Block> block = blocks_.Fetch(*layer.run, layer.position);
  if (!block) {
    blocked_.push_back(&layer);
    return false;
  }
  layer.block = *block;
  if (direction_ == Direction::kAscending) {
    layer.entry_index = boundary ? block->FindLowerBound(*boundary) : 0;
  } else {
    layer.entry_index = (boundary ? block->FindLowerBound(*boundary) : block->count()) - 1;
  }
  return LoadRunEntry(layer);
}

inline bool MergingCursor::Precedes(const Layer& first, const Layer& second) const {
  if (first.prefix.high != second.prefix.high) [[likely]] {
    return (first.prefix.high < second.prefix.high) == (direction_ == Direction::kAscending);
  }
  std::strong_ordering order = first.prefix.low <=> second.prefix.low;
  if (order == 0) order = first.entry.key <=> second.entry.key;
  if (order == 0) return &first < &second;
  return (order < 0) == (direction_ == Direction::kAscending);
}

void MergingCursor::Enqueue(Layer& layer) {
  queue_.push_back(&layer);
  RestoreQueueOrder();
}

inline void MergingCursor::RestoreQueueOrder() {
  Layer** const first = queue_.data();
  for (Layer** next = &queue_.back(); next != first && Precedes(*next[-1], **next); --next) {
    std::swap(next[-1], *next);
  }
}

[[gnu::always_inline]] inline void MergingCursor::AdvanceNextLayer(size_t entry_count) {
  Layer& layer = *queue_.back();
  bool has_entry = false;
  if (layer.run != nullptr) {
    layer.entry_index += direction_ == Direction::kAscending ? entry_count : -entry_count;
    has_entry = LoadRunEntry(layer);
  } else {
    layer.tree_cursor.Advance(direction_);
    has_entry = LoadMemtableEntry(layer);
  }
  if (has_entry) {
    RestoreQueueOrder();
  } else {
    queue_.pop_back();
  }
}

}  // namespace pinkv::range

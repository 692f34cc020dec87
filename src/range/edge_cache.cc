#include "range/edge_cache.h"

#include "range/key_encoding.h"

namespace pinkv::range {
namespace {

// About 350 members of 16 bytes.
constexpr size_t kMaxEdgeBytes = 32 * kKiB;

size_t EstimateMemoryBytes(std::string_view key) { return key.size() + 64; }

}  // namespace

void Edge::Extend(std::string_view key) {
  if (used_bytes_ + EstimateMemoryBytes(key) > capacity_bytes_) return;
  keys_.emplace_hint(keys_.end(), key);
  used_bytes_ += EstimateMemoryBytes(key);
  last_covered_key_ = key;
}

void Edge::Write(const ScoreRecord& record) {
  if (record.old_score) {
    const ScoreKey key(*record.old_score, record.member);
    if (Covers(key.view()))
      used_bytes_ -= keys_.erase(key.view()) * EstimateMemoryBytes(key.view());
  }
  if (!record.new_score) return;
  const ScoreKey key(*record.new_score, record.member);
  if (!Covers(key.view())) return;
  keys_.emplace(key.view());
  used_bytes_ += EstimateMemoryBytes(key.view());
  while (used_bytes_ > capacity_bytes_) {
    used_bytes_ -= EstimateMemoryBytes(*keys_.rbegin());
    keys_.erase(std::prev(keys_.end()));
    last_covered_key_ = keys_.empty() ? std::nullopt : std::optional(*keys_.rbegin());
  }
}

bool Edge::Covers(std::string_view key) const {
  return last_covered_key_ && !keys_.key_comp()(*last_covered_key_, key);
}

Edge* EdgeCache::Find(CollectionKey collection, Direction direction) {
  const auto found = edges_.find({collection, direction});
  if (found == edges_.end()) return nullptr;
  found->second.last_use = ++use_count_;
  return &found->second.edge;
}

void EdgeCache::Add(CollectionKey collection, Direction direction) {
  edges_.try_emplace({collection, direction}, Edge(direction, edge_capacity_bytes_), ++use_count_);
  if (edges_.size() <= max_edge_count_) return;
  edges_.erase(
      std::ranges::min_element(edges_, {}, [](const auto& item) { return item.second.last_use; }));
}

void EdgeCache::Write(const ScoreRecord& record) {
  const CollectionKey collection{record.slot, record.collection};
  for (auto item = edges_.lower_bound({collection, Direction::kAscending});
       item != edges_.end() && item->first.first == collection; ++item) {
    item->second.edge.Write(record);
  }
}

void EdgeCache::Erase(CollectionKey collection) {
  edges_.erase({collection, Direction::kAscending});
  edges_.erase({collection, Direction::kDescending});
}

void EdgeCache::SetCapacity(size_t capacity_bytes) {
  // A power of two, so that most changes of the budget keep the edges.
  const size_t edge_bytes = std::clamp<size_t>(std::bit_floor(capacity_bytes), 1, kMaxEdgeBytes);
  max_edge_count_ = capacity_bytes / edge_bytes;
  if (edge_bytes != edge_capacity_bytes_ || edges_.size() > max_edge_count_) Clear();
  edge_capacity_bytes_ = edge_bytes;
}

}  // namespace pinkv::range

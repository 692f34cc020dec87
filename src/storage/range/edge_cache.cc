#include "storage/range/edge_cache.h"

#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

// About 350 members of 16 bytes.
constexpr size_t kMaxEdgeBytes = 32 * kKiB;

size_t EstimateMemoryBytes(std::string_view key) { return key.size() + 64; }

}  // namespace

void Edge::Extend(std::string_view key) {
  if (used_bytes_ + EstimateMemoryBytes(key) > capacity_bytes_) return;
  InsertKey(keys_.end(), key);
  last_covered_key_ = key;
}

void Edge::Write(const ScoreRecord& record) {
  if (record.old_score) {
    if (const ScoreKey key(*record.old_score, record.member); Covers(key.view())) {
      const auto position = FindLowerBound(key.view());
      if (position != keys_.end() && GetBytes(*position) == key.view()) EraseKey(position);
    }
  }
  if (!record.new_score) return;
  const ScoreKey key(*record.new_score, record.member);
  if (!Covers(key.view())) return;
  InsertKey(FindLowerBound(key.view()), key.view());
  while (used_bytes_ > capacity_bytes_) {
    EraseKey(keys_.end() - 1);
    last_covered_key_.reset();
    if (!keys_.empty()) last_covered_key_ = GetBytes(keys_.back());
  }
}

bool Edge::Covers(std::string_view key) const {
  return last_covered_key_ && !Precedes(std::string_view(*last_covered_key_), key);
}

Edge::Position Edge::FindLowerBound(std::string_view key) {
  const uint64_t word = LoadKeyWord(key, 0);
  return std::ranges::partition_point(keys_, [&](const StoredKey& stored) {
    return stored.word != word ? Precedes(stored.word, word) : Precedes(GetBytes(stored), key);
  });
}

void Edge::InsertKey(Position position, std::string_view key) {
  keys_.insert(position, {LoadKeyWord(key, 0), static_cast<uint32_t>(bytes_.size()),
                          static_cast<uint32_t>(key.size())});
  bytes_.append(key);
  used_bytes_ += EstimateMemoryBytes(key);
}

void Edge::EraseKey(Position position) {
  used_bytes_ -= EstimateMemoryBytes(GetBytes(*position));
  erased_bytes_ += position->size;
  keys_.erase(position);
  if (erased_bytes_ < capacity_bytes_ / 4) return;
  std::string compacted;
  compacted.reserve(bytes_.size() - erased_bytes_ + capacity_bytes_ / 3);
  for (StoredKey& key : keys_) {
    compacted.append(GetBytes(key));
    key.offset = static_cast<uint32_t>(compacted.size() - key.size);
  }
  bytes_ = std::move(compacted);
  erased_bytes_ = 0;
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
  ends_.Erase(collection);
  edges_.erase({collection, Direction::kAscending});
  edges_.erase({collection, Direction::kDescending});
}

void EdgeCache::SetCapacity(size_t capacity_bytes) {
  // A power of two, so that most changes of the budget keep the edges.
  const size_t edge_bytes = std::clamp<size_t>(std::bit_floor(capacity_bytes), 1, kMaxEdgeBytes);
  max_edge_count_ = capacity_bytes / edge_bytes;
  if (edge_bytes != edge_capacity_bytes_ || edges_.size() > max_edge_count_) edges_.clear();
  edge_capacity_bytes_ = edge_bytes;
}

}  // namespace pinkv::range

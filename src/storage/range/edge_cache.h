// The first live keys at either end of a few sorted sets, kept current by writes.
//
// Cancelled entries collect where members are updated or popped, which is also where most scans
// start. With an edge, a top-N query reads no layer, and a pop starts at the previous pop's key.
//
// Invariant: an edge holds exactly the live score keys from its end through last_covered_key().
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "storage/log/record.h"
#include "storage/range/end_cache.h"
#include "storage/range/entry.h"

namespace pinkv::range {

class Edge {
 public:
  Edge(Direction direction, size_t capacity_bytes)
      : direction_(direction), capacity_bytes_(capacity_bytes) {}

  size_t size() const { return keys_.size(); }
  // In scan order. Valid until the next change.
  std::string_view GetKey(size_t index) const { return GetBytes(keys_[index]); }
  const std::optional<std::string>& last_covered_key() const { return last_covered_key_; }

  // `key` is the next live key after the present ones. Has no effect on a full edge.
  void Extend(std::string_view key);
  void Write(const ScoreRecord& record);

 private:
  struct StoredKey {
    uint64_t word;  // LoadKeyWord of the key, which is its score.
    uint32_t offset;
    uint32_t size;
  };
  using Position = std::vector<StoredKey>::iterator;

  std::string_view GetBytes(const StoredKey& key) const { return {&bytes_[key.offset], key.size}; }
  bool Precedes(const auto& first, const auto& second) const {
    return direction_ == Direction::kAscending ? first < second : second < first;
  }
  bool Covers(std::string_view key) const;
  Position FindLowerBound(std::string_view key);
  void InsertKey(Position position, std::string_view key);
  void EraseKey(Position position);

  Direction direction_;
  std::vector<StoredKey> keys_;
  std::string bytes_;  // Includes erased keys until the next compaction.
  size_t erased_bytes_ = 0;
  std::optional<std::string> last_covered_key_;
  size_t used_bytes_ = 0;
  size_t capacity_bytes_;
};

class EdgeCache {
 public:
  // The edge at which a scan in `direction` starts, or null.
  Edge* Find(CollectionKey collection, Direction direction);
  // Adds an empty edge unless it exists. May evict the least recently used one.
  void Add(CollectionKey collection, Direction direction);
  // Called when queries start to see `record`.
  void Write(const ScoreRecord& record);
  // Both also apply to ends().
  void Erase(CollectionKey collection);
  void Clear() {
    edges_.clear();
    ends_.Clear();
  }
  // The counterpart for opaque key spaces.
  EndCache& ends() { return ends_; }
  void SetCapacity(size_t capacity_bytes);

 private:
  struct CachedEdge {
    Edge edge;
    uint64_t last_use = 0;
  };

  std::map<std::pair<CollectionKey, Direction>, CachedEdge> edges_;
  EndCache ends_;
  uint64_t use_count_ = 0;
  size_t edge_capacity_bytes_ = 0;
  size_t max_edge_count_ = 0;
};

}  // namespace pinkv::range

// The first live keys at either end of a few sorted sets, kept current by writes.
//
// Cancelled entries collect where members are updated or popped, which is also where most scans
// start. With an edge, a top-N query reads no layer, and a pop starts at the previous pop's key.
//
// Invariant: an edge holds exactly the live score keys from its end through last_covered_key().
#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <optional>
#include <string>

#include "log/record.h"
#include "range/entry.h"

namespace pinkv::range {

class Edge {
 public:
  struct KeyOrder {
    using is_transparent = void;
    bool operator()(std::string_view first, std::string_view second) const {
      return direction == Direction::kAscending ? first < second : second < first;
    }
    Direction direction;
  };
  using Keys = absl::btree_set<std::string, KeyOrder>;

  Edge(Direction direction, size_t capacity_bytes)
      : keys_(KeyOrder{direction}), capacity_bytes_(capacity_bytes) {}

  // In scan order.
  const Keys& keys() const { return keys_; }
  const std::optional<std::string>& last_covered_key() const { return last_covered_key_; }

  // `key` is the next live key after keys(). Has no effect on a full edge.
  void Extend(std::string_view key);
  void Write(const ScoreRecord& record);

 private:
  bool Covers(std::string_view key) const;

  Keys keys_;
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
  void Erase(CollectionKey collection);
  void Clear() { edges_.clear(); }
  void SetCapacity(size_t capacity_bytes);

 private:
  struct CachedEdge {
    Edge edge;
    uint64_t last_use = 0;
  };

  std::map<std::pair<CollectionKey, Direction>, CachedEdge> edges_;
  uint64_t use_count_ = 0;
  size_t edge_capacity_bytes_ = 0;
  size_t max_edge_count_ = 0;
};

}  // namespace pinkv::range

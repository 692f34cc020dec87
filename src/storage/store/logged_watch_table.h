// The watches that are open as of the applied log, on every copy. They outlive their connections,
// so that a block which a client sends without its WATCH can be aborted. See
// journal/bug-291-block-is-repeated-without-its-watch.md.
//
// Only a primary knows which watches still have their connection on it. Every other one is
// abandoned: its client may send the block on any connection. So may the client of a connection
// that is half-open, which the primary can only suspect.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <tuple>
#include <vector>

#include "storage/store/logged_watch.h"
#include "storage/store/watch_table.h"

namespace pinkv {

// At least this long after a watch has lost its connection, its primary or its shard.
inline constexpr Duration kAbandonedWatchLifetime = 60s;
// From this age, an attached watch counts as abandoned for its host's newer connections.
inline constexpr Duration kMinHalfOpenWatchAge = 250ms;

// Upper bounds for the encoding of a LoggedWatch without keys, and of each key.
inline constexpr uint64_t kBytesPerLoggedWatch = 32;
inline constexpr uint64_t kBytesPerLoggedWatchKey = 28;

// Identifies a MULTI block that may rely on a watch of another connection.
struct BlockOrigin {
  uint64_t host_hash = 0;
  MonotonicTime connect_time;
  uint64_t block_digest = 0;  // Equal for a block and its repetition.
};

class LoggedWatchTable {
 public:
  explicit LoggedWatchTable(Executor& executor) : executor_(executor) {}

  // ---- The state that follows from the log

  bool empty() const { return entries_.empty(); }
  // An upper bound for the encoding of ListWatches.
  uint64_t size_bytes() const { return size_bytes_; }
  // The part of size_bytes() that one host's watches take.
  uint64_t GetHostBytes(uint64_t host_hash) const;
  // Nullopt if there are none.
  std::optional<std::vector<LoggedWatch>> ListWatches() const;

  void ApplyUpdate(SlotId slot, const WatchUpdate& update);
  void MarkModified(ObjectId id) { objects_.MarkModified(id); }
  // The data of `slots` is removed. That modifies the watches of `owned_slots`, and ends the
  // others.
  void ClearSlots(const SlotSet& slots, const SlotSet& owned_slots);
  void Clear() { ClearSlots(SlotSet::All(), {}); }
  // Adds those of a checkpoint's `watches` that are in `slots`.
  void AddWatches(const std::optional<std::vector<LoggedWatch>>& watches, const SlotSet& slots);

  // ---- The state of this copy alone

  // Precedes each record that adds keys to a watch whose connection is on this copy.
  void Attach(SlotId slot, const WatchUpdate& update);
  // An upper bound for the growth of size_bytes() by those of the records that are not applied.
  uint64_t unapplied_bytes() const { return unapplied_bytes_; }
  // The watch's EXEC has arrived, so only a repetition of that block can still rely on it.
  void RestrictToBlock(LoggedWatchId id, uint64_t block_digest);
  // For the record that ends a watch. A later block commits only if that record does.
  void MarkEnded(LoggedWatchId id);
  void Abandon(LoggedWatchId id);
  // For a change of the role. It also resets every age.
  void AbandonAll();
  bool HasWatches(SlotId slot) const {
    const auto first = entries_.lower_bound({slot, 0});
    return first != entries_.end() && first->first.slot == slot;
  }
  // Whether `predicate` holds for a watch that includes `digest`, or covers `slot` if that is
  // nullopt, and on which the block of `origin` may rely.
  bool HasAbandonedWatch(SlotId slot, std::optional<KeyDigest> digest, const BlockOrigin& origin,
                         absl::FunctionRef<bool(const LoggedWatch&)> predicate);
  // The abandoned watches, each with an age that starts at 0 and that the caller maintains.
  absl::btree_map<LoggedWatchId, int>& abandoned_ages() { return abandoned_ages_; }

 private:
  struct Entry {
    LoggedWatch watch;  // `is_modified` is current only in `watcher`.
    std::unique_ptr<Watcher> watcher;
  };
  struct LocalState {
    std::optional<MonotonicTime> attach_time;  // Nullopt once the watch is abandoned.
    std::optional<uint64_t> block_digest;
    bool is_ended = false;
  };
  using EntryMap = absl::btree_map<LoggedWatchId, Entry>;
  // The slot, the host hash, a watched key, and the watch number. Nullopt stands for every key.
  using IndexEntry = std::tuple<SlotId, uint64_t, std::optional<KeyDigest>, uint64_t>;

  static IndexEntry MakeIndexEntry(const LoggedWatch& watch, std::optional<KeyDigest> digest) {
    return {watch.id.slot, watch.host_hash, digest, watch.id.watch_number};
  }
  bool IsAbandonedFor(LoggedWatchId id, const BlockOrigin& origin) const;
  void AddWatch(const LoggedWatch& watch);
  EntryMap::iterator RemoveEntry(EntryMap::iterator entry);

  Executor& executor_;
  WatchTable objects_;
  EntryMap entries_;
  uint64_t size_bytes_ = 0;
  uint64_t unapplied_bytes_ = 0;
  absl::btree_map<uint64_t, uint64_t> host_bytes_;  // By host hash.
  absl::btree_set<IndexEntry> index_;
  // Of the watches that this copy has logged or ended since it last began to write.
  absl::btree_map<LoggedWatchId, LocalState> local_states_;
  absl::btree_map<LoggedWatchId, int> abandoned_ages_;  // The entries that are not attached.
};

}  // namespace pinkv

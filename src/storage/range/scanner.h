// The progress of one scan over the live keys of a key space, across attempts.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "storage/range/edge_cache.h"
#include "storage/range/queries.h"

namespace pinkv::range {

class Scanner {
 public:
  enum class VisitResult {
    kContinue,
    kStop,
    kSeekAgain,  // The visitor wrote to the memtable, which invalidated the cursor.
  };
  enum class Outcome {
    kFinished,
    kInterrupted,   // Load the missing blocks, if any, and run another attempt.
    kInconsistent,  // The weights promise a key that does not exist.
  };
  using Visitor = absl::FunctionRef<VisitResult(const Entry&)>;

  // Starts at ascending rank `rank`. Requires rank < key_count.
  Scanner(int64_t key_count, int64_t rank, Direction direction);

  // Visits the keys that `edge` holds, before the first attempt. Returns true if the scan ended.
  bool VisitEdge(const Edge& edge, Visitor visit);
  // Before the first attempt: no live key precedes `key` in the scan's direction.
  void SetEndBound(std::string_view key) { SetBoundary(key, direction_ == Direction::kDescending); }
  // Starts the first attempt at `hint` if that is closer to the next key than the present start.
  void ApplyHint(const RankedKey& hint);
  // Whether the next attempt starts with an offset query.
  bool NeedsSeek() const;
  // Visits keys until the scan ends, a block is missing, or it has done a step of work. Extends
  // `edge` unless that is null.
  Outcome RunAttempt(const Slices& slices, BlockLoader& blocks, Edge* edge, Visitor visit);
  // Whether an edge would have saved work in this scan.
  bool NeedsEdge() const;

  // The entries that the cursor has passed, live or not.
  uint64_t entry_count() const { return entry_count_; }
  // The work spent on cancelled entries, in units of one entry.
  uint64_t wasted_work() const { return wasted_work_; }
  // True once per step of work.
  bool TakeYieldRequest();

 private:
  // Returns false if the key at the next rank was not found.
  bool SeekByRank(const Slices& slices, BlockLoader& blocks);
  void SetBoundary(std::string_view key, bool is_above_key);

  int64_t key_count_;
  Direction direction_;
  // Both count live keys from the start of the key space in direction_.
  int64_t next_offset_;          // Of the next key to visit.
  int64_t boundary_offset_ = 0;  // Of the first live key after boundary_.
  bool starts_near_end_;
  std::optional<std::string> boundary_;
  uint64_t consecutive_cancelled_count_ = 0;
  uint64_t skipped_bytes_ = 0;  // Of the live entries before next_offset_.
  uint64_t entry_count_ = 0;
  uint64_t wasted_work_ = 0;
  uint64_t work_since_yield_ = 0;
};

}  // namespace pinkv::range

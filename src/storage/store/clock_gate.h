// Keeps a primary's batches out of its log until another host has checked the time that they used.
// A logged write cannot be refused any more, and a primary cannot see that its clocks have stood
// still. See journal/batch-gate.md.
//
// Invariants:
//   - No byte from the address of a pending check on is in the log. A replica may have such bytes,
//     but only if it has checked their time itself. See replication/speculative_log.h.
//   - Batches of all kinds enter the log in order, at the addresses that they were promised.
//   - A failed check ends the writer's run, which discards everything from its address on.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "storage/store/clock_check_status.h"
#include "storage/store/store_core.h"

namespace pinkv {

class ClockGate {
 public:
  struct HeldBatch {
    LogAddress end;
    UnixMillis logged_time = 0;
    bool has_control_record = false;
    std::string_view records;
    std::string storage;  // Of `records`, unless the overlay has them.
  };
  enum class RecordLifetime : uint8_t { kUntilApplied, kTemporary };

  explicit ClockGate(StoreCore& core) : core_(core) {}

  // Holds everything from `address` on until `round` is confirmed while `stamp` is valid. `stamp`
  // is valid now, `round` never decreases, and `address` is not in a batch that was appended.
  void RequireCheck(LogAddress address, uint64_t round, ShardClock::Stamp stamp);
  // Appends the next batch to the log, now or once its checks have passed. Returns its end.
  LogAddress AppendBatch(UnixMillis logged_time, bool has_control_record, std::string_view records,
                         RecordLifetime lifetime);
  // Passes the checks that it can, and appends the batches that they held.
  ClockCheckStatus Advance(uint64_t confirmed_round);
  // Passes the checks through `round`, whatever has happened to their stamps since a replica
  // checked them, and appends the batches that they held.
  void AcceptChecks(uint64_t round);
  // The held batch that starts at `address`, unless it has a control record, or the oldest check's
  // stamp is not valid or precedes `min_start_time`.
  std::optional<SpeculativeBatch> FindSpeculativeBatch(LogAddress address,
                                                       MonotonicTime min_start_time) const;
  // Appends the transactions that precede the first check in its batch. Clear must follow.
  void AppendIndependentPrefix();
  void Clear();

  const std::deque<HeldBatch>& held_batches() const { return held_batches_; }
  uint64_t CountHeldBytes() const {
    return held_batches_.empty() ? 0 : held_batches_.back().end - core_.log->end().address;
  }

 private:
  struct Check {
    LogAddress address;
    uint64_t round = 0;
    ShardClock::Stamp stamp;
    MonotonicTime start_time;
  };

  bool IsHeld(LogAddress batch_end) const {
    return !checks_.empty() && batch_end > checks_.front().address;
  }
  void AppendUnheldBatches();
  void AppendToLog(UnixMillis logged_time, bool has_control_record, std::string_view records);

  StoreCore& core_;
  uint64_t confirmed_round_ = 0;  // Or accepted.
  std::deque<Check> checks_;
  std::deque<HeldBatch> held_batches_;
};

}  // namespace pinkv

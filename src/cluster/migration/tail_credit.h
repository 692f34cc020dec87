// Limits the migrated records that a target has appended and not committed, because its clients'
// writes commit behind them. Pure. See journal/planned-moves.md.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/identifiers.h"
#include "base/units.h"

namespace pinkv {

// The window is the most that a commit carries without taking much longer than the fastest one.
class TailCredit {
 public:
  static constexpr uint64_t kMinWindowBytes = 64 * kKiB;
  static constexpr uint64_t kMaxWindowBytes = 4 * kMiB;
  // Up to this size a window also covers more of the source's log than the source writes during a
  // commit, so that the tail catches up even if that delays the target's clients.
  static constexpr uint64_t kMaxCatchUpWindowBytes = kMiB;

  // The tail starts at `address` of the source's log.
  explicit TailCredit(LogAddress address)
      : committed_address_(address), appended_address_(address) {}

  // Measures the source's write rate from the end of its log.
  void RecordSourceAddress(MonotonicTime now, LogAddress address);
  // `address` is the end of the records in the source's log.
  void RecordAppend(uint64_t byte_count, LogAddress address);
  // True if the next append must wait for the commit of the earlier ones.
  bool IsExhausted() const;
  // What a commit may carry at present.
  uint64_t GetRoundBytes() const { return std::max(window_bytes_, uncommitted_bytes_); }
  // All appends are committed. `wait_time` is absent if nothing has waited for that.
  void RecordCommit(std::optional<Duration> wait_time);

 private:
  uint64_t window_bytes_ = kMinWindowBytes;
  uint64_t uncommitted_bytes_ = 0;
  LogAddress committed_address_;
  LogAddress appended_address_;
  std::optional<std::pair<MonotonicTime, LogAddress>> source_sample_;
  uint64_t source_bytes_per_millisecond_ = 0;
  Duration last_wait_time_{};
  Duration min_wait_time_ = Duration::max();
};

}  // namespace pinkv

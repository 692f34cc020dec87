// Decides whether a client port is overloaded, from the delays of its queues.
//
// A port is overloaded once one of its queues has a standing delay that is long and not falling. A
// burst, or the backlog after a stall, is no overload. From then on, and until none has occurred
// for a second, a delay above kMaxQueueingDelay is a reason to refuse a request. All of this only
// selects requests to refuse: no safety property depends on it. See journal/admission-control.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/units.h"

namespace pinkv {

// Leaves time for the execution within 250 ms, the shortest default timeout of a stock client.
inline constexpr Duration kMaxQueueingDelay = 100ms;

// The limit instead while clients that wait for their replies keep the input queue full. Refusing
// one costs the loop about half as much as serving it, so it is refused as late as a timeout of 1 s
// allows. Their number bounds the queue, and often keeps it below this.
inline constexpr Duration kMaxInputDelay = 600ms;

class StandingDelayMonitor {
 public:
  // `delay` is that of a request that passes the queue. Returns true if the queue is overloaded.
  bool AddSample(MonotonicTime now, Duration delay) {
    if (delay >= kMaxQueueingDelay) [[unlikely]]
      return AddHighSample(now, delay);
    start_time_.reset();
    return false;
  }
  // Whether its last sample is high, and recent.
  bool IsHigh(MonotonicTime now) const;

 private:
  bool AddHighSample(MonotonicTime now, Duration delay);

  std::optional<MonotonicTime> start_time_;  // Of the current series of high samples.
  Duration start_delay_{};
  MonotonicTime last_time_;
};

// Predicts the wait in a queue that requests cannot leave again, such as the disk's.
class DrainTimeEstimator {
 public:
  // The counts are cumulative, in any unit. A stall starts no overload, so the result is 0 while
  // the queue makes no progress, unless the port `is_overloaded` already.
  Duration EstimateDrainTime(MonotonicTime now, uint64_t started_count, uint64_t finished_count,
                             bool is_overloaded);

 private:
  MonotonicTime sample_time_;
  uint64_t sampled_count_ = 0;
  double finished_per_second_ = 0;
};

class OverloadDetector {
 public:
  // The queues that the connections share.
  enum Queue : uint8_t { kInput, kPausedInput, kDiskReads, kWriteThrottle };

  void AddSample(MonotonicTime now, Queue queue, Duration delay) {
    if (monitors_[queue].AddSample(now, delay) && (queue > kPausedInput || delay >= kMaxInputDelay))
        [[unlikely]] {
      ProlongOverload(now);
    }
  }
  // For a connection whose requests have a standing delay behind each other. Alone it delays only
  // itself, like a bulk load, so an overload takes several.
  void RecordBacklog(MonotonicTime now, uint64_t client_id);
  // The caller refuses the request if this returns true.
  bool ExceedsDelayLimit(MonotonicTime now, Duration delay, Duration limit = kMaxQueueingDelay) {
    if (delay < limit || !IsOverloaded(now)) [[likely]]
      return false;
    ProlongOverload(now);
    return true;
  }
  bool IsOverloaded(MonotonicTime now) const { return now < end_time_; }
  // The limit for the age of a multiplexer's requests, which share the input queue.
  Duration GetBacklogLimit(MonotonicTime now, size_t paused_connection_count) const;
  // True if retries would only multiply the load.
  bool IsOverloadLasting(MonotonicTime now) const;

 private:
  struct Backlog {
    uint64_t client_id = 0;
    MonotonicTime expiry_time;
  };

  void ProlongOverload(MonotonicTime now);

  std::array<StandingDelayMonitor, 4> monitors_;
  std::array<Backlog, 2> tolerated_backlogs_;
  MonotonicTime start_time_;
  MonotonicTime end_time_;
};

}  // namespace pinkv

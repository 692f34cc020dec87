// Decides when an event loop takes its clients' input. Under load that happens once per interval,
// so that many requests share each wakeup, disk submission, commit and reply packet.
//
// Clients that wait for replies before they send more would only get slower. So the tick compares
// the request rates with and without it, in short trials, and stays off if it lowers the rate.
// It only delays work: no safety property depends on it. See journal/input-tick.md.
#pragma once

#include <cstdint>
#include <memory>

#include "base/units.h"

namespace pinkv {

// A pure state machine. `now` never decreases.
class InputTick {
 public:
  struct Releaser {
    void operator()(InputTick* tick) const { --tick->hold_count_; }
  };
  using Hold = std::unique_ptr<InputTick, Releaser>;

  // With an `interval` of 0 it is never active.
  explicit InputTick(Duration interval) : base_interval_(interval), interval_(interval) {}

  // Returns whether the turn that starts at `now` takes input. Ticks fall on multiples of the
  // interval in `unix_time`, so that the loops of a node, and their replicas, wake up together.
  bool StartTurn(MonotonicTime now, Duration unix_time);
  void RecordRequests(uint64_t count) { window_request_count_ += count; }
  // Doubles the interval for a short time if it is below `interval`. The caller repeats the call.
  void RequestMinInterval(MonotonicTime now, Duration interval);
  // Near saturation more requests have to share a packet. A thread that hands its I/O to others
  // staggers its ticks for that. Any other one gets a longer interval, which also saves commits.
  void SetThreadLoad(double load, bool uses_io_threads) {
    thread_load_ = load;
    uses_io_threads_ = uses_io_threads;
  }
  double thread_load() const { return thread_load_; }
  // Postpones the next tick while the result exists, by one interval at most. A saturated loop then
  // finishes each tick's requests before it starts others, which keeps its turns short.
  [[nodiscard]] Hold HoldInput();

  // While false, every turn takes input.
  bool is_active() const { return is_active_; }
  // Whether a socket with continuous input is read only in every second tick.
  bool is_staggered() const {
    return is_active_ && uses_io_threads_ && interval_ == base_interval_;
  }
  Duration interval() const { return interval_; }
  // When input was last taken.
  MonotonicTime last_time() const { return last_time_; }
  // Meaningful while it is active.
  MonotonicTime next_time() const;

 private:
  // The requests that were taken between two input times.
  struct Window {
    double request_count = 0;
    double seconds = 0;
    double late_tick_count = 0;

    double GetRate() const { return request_count / seconds; }
  };

  static bool LowersRate(const Window& with_tick, const Window& without_tick);

  Duration ChooseInterval(MonotonicTime now) const;
  void UpdateMode();
  bool IsWindowComplete(const Window& window) const;
  bool IsLoadSufficient(const Window& window) const;
  bool IsSaturated(const Window& window) const;
  void FinishTrial(const Window& window);

  Duration base_interval_;
  Duration interval_;
  MonotonicTime doubling_end_;
  bool is_active_ = false;
  MonotonicTime last_time_;
  MonotonicTime next_time_;
  int hold_count_ = 0;
  double thread_load_ = 0;
  bool uses_io_threads_ = false;

  MonotonicTime window_start_;
  uint64_t window_request_count_ = 0;
  uint64_t earlier_request_count_ = 0;  // The part of that count from before `last_time_`.
  uint64_t window_late_tick_count_ = 0;
  Window previous_window_;
  // A trial runs one window in the opposite mode of `previous_window_`.
  bool is_trial_ = false;
  Duration trial_delay_{};
  MonotonicTime next_trial_time_;
};

}  // namespace pinkv

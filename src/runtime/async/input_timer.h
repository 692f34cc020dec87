// When a socket's input arrived, including the time that it has spent in the kernel's buffer.
#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace pinkv {

// Of a longer time between two polls for input, the rest is a stall of this process.
inline constexpr Duration kMaxPollInterval = 100ms;

// Of the input that one successful receive has added.
struct InputTimes {
  // Of its first and last byte. Bytes that waited in the kernel behind others count as having
  // arrived with those.
  MonotonicTime first_arrival_time;
  MonotonicTime last_arrival_time;
  MonotonicTime read_time;  // When its last byte left the kernel.
  // Before its first byte, nothing arrived for at least this long, even if the process was paused.
  Duration silence{};
  // The sum of the pauses before and within it.
  Duration pause_sum{};
  Duration sender_pause_sum{};  // The same without the stalls of this process.
  bool is_throttled = false;    // The socket stopped reading, so the sender may have had to wait.
};

class InputTimer {
 public:
  // The kernel has input, and had none at `empty_time`.
  void RecordArrival(MonotonicTime now, MonotonicTime empty_time) {
    arrival_time_ = later_arrival_time_ = now;
    empty_time_ = empty_time;
  }
  // More input has arrived behind the unread one, at `time` or later.
  void RecordLaterArrival(MonotonicTime time) {
    later_arrival_time_ = std::max(later_arrival_time_, time);
  }
  void RecordRead(MonotonicTime now) {
    if (!std::exchange(has_unpublished_input_, true)) {
      unpublished_.first_arrival_time = arrival_time_;
      unpublished_.silence = std::max(empty_time_ - last_read_time_, Duration{});
    }
    const Duration pause = std::max(later_arrival_time_ - last_read_time_, Duration{});
    const Duration unpolled_time = arrival_time_ - std::max(empty_time_, last_read_time_);
    unpublished_.pause_sum += pause;
    unpublished_.sender_pause_sum += pause - std::max(unpolled_time - kMaxPollInterval, Duration{});
    unpublished_.last_arrival_time = later_arrival_time_;
    unpublished_.read_time = last_read_time_ = now;
  }
  void RecordThrottling() { unpublished_.is_throttled = true; }
  void PublishInput() {
    // A large read is published in parts.
    if (!has_unpublished_input_) {
      unpublished_.first_arrival_time = unpublished_.last_arrival_time =
          published_.last_arrival_time;
      unpublished_.read_time = published_.read_time;
    }
    published_ = std::exchange(unpublished_, {});
    has_unpublished_input_ = false;
  }

  const InputTimes& published() const { return published_; }
  // Includes input that no receive has returned yet.
  MonotonicTime last_read_time() const { return last_read_time_; }
  // The next two also include input that is still in the kernel.
  MonotonicTime GetLastInputTime() const { return std::max(arrival_time_, last_read_time_); }
  // InputTimes::silence of the next receive, or of the last one if nothing has arrived since.
  Duration GetSilence() const {
    if (has_unpublished_input_) return unpublished_.silence;
    if (arrival_time_ > last_read_time_) return std::max(empty_time_ - last_read_time_, Duration{});
    return published_.silence;
  }

 private:
  InputTimes published_;
  InputTimes unpublished_;
  MonotonicTime arrival_time_;
  MonotonicTime later_arrival_time_;
  MonotonicTime empty_time_;
  MonotonicTime last_read_time_;
  bool has_unpublished_input_ = false;
};

}  // namespace pinkv

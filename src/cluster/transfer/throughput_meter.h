// The recent rate of one transfer.
#pragma once

#include "base/units.h"

namespace pinkv::transfer {

class ThroughputMeter {
 public:
  void RecordBytes(MonotonicTime now, uint64_t byte_count) {
    window_bytes_ += byte_count;
    if (now - window_start_ < kWindowDuration) return;
    bytes_per_millisecond_ = window_bytes_ / ((now - window_start_) / 1ms);
    window_start_ = now;
    window_bytes_ = 0;
  }

  // Zero until a whole window has been measured.
  uint64_t EstimateBytesIn(Duration duration) const {
    return bytes_per_millisecond_ * (duration / 1ms);
  }

 private:
  static constexpr Duration kWindowDuration = 100ms;

  MonotonicTime window_start_;
  uint64_t window_bytes_ = 0;
  uint64_t bytes_per_millisecond_ = 0;
};

}  // namespace pinkv::transfer

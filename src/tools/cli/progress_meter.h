// The rate and the remaining time of a transfer, from samples of its progress.
#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "base/units.h"

namespace pinkv {

class ProgressMeter {
 public:
  // Returns, for example, "1.0 GiB of 4.0 GiB (25%), 150.0 MiB/s, 20.4 s left". The rate covers the
  // last 10 seconds, and is omitted while there was no progress in that time.
  std::string AddSample(MonotonicTime now, uint64_t bytes_done, uint64_t bytes_total);

 private:
  struct Sample {
    MonotonicTime time;
    uint64_t bytes_done = 0;
  };

  // Progress is reported in steps, so only the first sample of each value is kept.
  std::deque<Sample> samples_;
};

}  // namespace pinkv

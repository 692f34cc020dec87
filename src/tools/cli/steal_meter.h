// Measures how much of the CPU time that this machine asks for its hypervisor withholds.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "base/units.h"

namespace pinkv {

class StealMeter {
 public:
  explicit StealMeter(std::string path = "/proc/stat") : path_(std::move(path)) {}

  // Reads the file at most once per second. Returns the ratio of about the last 15 s, which is 0 on
  // a machine that is nearly idle or does not report its steal time.
  double MeasureRatio(MonotonicTime now);

 private:
  struct Ticks {
    uint64_t busy = 0;
    uint64_t stolen = 0;
  };

  std::optional<Ticks> ReadTicks() const;

  std::string path_;
  MonotonicTime sample_time_;
  std::optional<Ticks> previous_ticks_;
  // Moving averages, in cores.
  double busy_cores_ = 0;
  double stolen_cores_ = 0;
};

}  // namespace pinkv

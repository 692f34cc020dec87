#include "tools/cli/steal_meter.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>

namespace pinkv {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr double kAverageSeconds = 15;
// The few ticks of an idle machine are no sample.
constexpr double kMinDemandCores = 0.25;

// Of the first line of /proc/stat.
enum Field { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal, kFieldCount };

}  // namespace

std::optional<StealMeter::Ticks> StealMeter::ReadTicks() const {
  std::ifstream file(path_);
  std::string name;
  std::array<uint64_t, kFieldCount> ticks{};
  file >> name;
  for (uint64_t& count : ticks) file >> count;
  if (!file) return std::nullopt;
  return Ticks{ticks[kUser] + ticks[kNice] + ticks[kSystem] + ticks[kIrq] + ticks[kSoftIrq],
               ticks[kSteal]};
}

double StealMeter::MeasureRatio(MonotonicTime now) {
  if (now - sample_time_ >= kSampleInterval) {
    const double seconds = ToFractionalSeconds(now - std::exchange(sample_time_, now));
    const std::optional<Ticks> ticks = ReadTicks();
    const std::optional<Ticks> previous = std::exchange(previous_ticks_, ticks);
    const auto add_sample = [&](double& cores, uint64_t Ticks::* field) {
      const uint64_t count =
          ticks && previous ? (*ticks).*field - std::min((*ticks).*field, (*previous).*field) : 0;
      // One pause of the machine counts as one sample, however long it is.
      const double sample =
          static_cast<double>(count) / static_cast<double>(sysconf(_SC_CLK_TCK)) / seconds;
      cores += (sample - cores) * ToFractionalSeconds(kSampleInterval) / kAverageSeconds;
    };
    add_sample(busy_cores_, &Ticks::busy);
    add_sample(stolen_cores_, &Ticks::stolen);
  }
  const double demand_cores = busy_cores_ + stolen_cores_;
  return demand_cores < kMinDemandCores ? 0 : stolen_cores_ / demand_cores;
}

}  // namespace pinkv

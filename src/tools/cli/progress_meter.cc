#include "tools/cli/progress_meter.h"

#include <algorithm>

#include "tools/cli/quantities.h"

namespace pinkv {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kRateWindow = 10s;
constexpr Seconds kMaxTimeLeft = 999h;

}  // namespace

std::string ProgressMeter::AddSample(MonotonicTime now, uint64_t bytes_done, uint64_t bytes_total) {
  // A new attempt may start from a lower count.
  if (!samples_.empty() && bytes_done < samples_.back().bytes_done) samples_.clear();
  if (samples_.empty() || bytes_done != samples_.back().bytes_done)
    samples_.push_back({now, bytes_done});
  while (samples_.size() > 1 && now - samples_.front().time > kRateWindow) samples_.pop_front();

  std::string text = FormatProgress(bytes_done, bytes_total);
  const Seconds elapsed = samples_.back().time - samples_.front().time;
  if (elapsed == 0s || bytes_done >= bytes_total) return text;
  const double rate =
      static_cast<double>(bytes_done - samples_.front().bytes_done) / elapsed.count();
  const Seconds time_left(static_cast<double>(bytes_total - bytes_done) / rate);
  return fmt::format(
      "{}, {}/s, {} left", text, FormatSize(static_cast<uint64_t>(rate)),
      FormatDuration(std::chrono::round<Duration>(std::min(time_left, kMaxTimeLeft))));
}

}  // namespace pinkv

#include "streaming/archive/log_horizon.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "streaming/archive/timeline.h"

namespace pinkv::archive {
namespace {

// The search reads about twice this many headers, and overlooks a jump of less than this fraction
// of the retention.
constexpr int kStepCount = 64;
// Well above the interval between two log objects of an idle shard.
constexpr Duration kMinStepDuration = 5s;

// The end of log object `sequence`.
struct ObjectEnd {
  uint64_t sequence = 0;
  UnixMillis time = 0;
};

// Of the shards whose log reaches `time`, the one whose log begins first.
ShardId SelectLongestLog(const Catalog& catalog, UnixMillis time) {
  const auto get_begin_time = [&](const auto& entry) {
    const std::vector<LogSpan>& spans = entry.second.spans;
    return spans.empty() || spans.back().end.time < time ? INT64_MAX : spans.front().begin.time;
  };
  return std::ranges::min_element(catalog.shards, {}, get_begin_time)->first;
}

}  // namespace

Task<Result<UnixMillis>> FindLogHorizon(Archive& archive, const Catalog& catalog,
                                        UnixMillis latest_time, Duration log_retention) {
  const UnixMillis max_step_millis = std::max(log_retention / kStepCount, kMinStepDuration) / 1ms;
  const ShardId shard = SelectLongestLog(catalog, latest_time);
  const std::vector<LogSpan> spans = MakeTimesMonotonic(catalog.shards.at(shard).spans);
  UnixMillis horizon = latest_time - log_retention / 1ms;
  ObjectEnd later{.time = latest_time};
  const auto step_back = [&](ObjectEnd earlier) {
    earlier.time = std::min(earlier.time, later.time);
    if (later.time > horizon && later.time - earlier.time > max_step_millis)
      horizon -= later.time - earlier.time;
    later = earlier;
  };
  for (const LogSpan& span : spans | std::views::reverse) {
    step_back({span.end.sequence, span.end.time});
    // A longer step is bisected down to one object, or to unreadable ones.
    std::vector<ObjectEnd> pending = {{span.begin.sequence - 1, span.begin.time}};
    while (!pending.empty() && later.time > horizon) {
      const ObjectEnd earlier = pending.back();
      std::optional<LogHeader> middle;
      if (later.time - earlier.time > max_step_millis && later.sequence > earlier.sequence + 1) {
        std::vector<Error> errors;
        CO_ASSIGN_OR_RETURN(
            middle, co_await FindReadableLogHeader(archive, shard,
                                                   std::midpoint(earlier.sequence, later.sequence),
                                                   later.sequence - 1, errors));
      }
      if (middle) {
        pending.push_back(
            {middle->begin.sequence, std::clamp(middle->end().time, earlier.time, later.time)});
      } else {
        step_back(earlier);
        pending.pop_back();
      }
    }
  }
  co_return horizon;
}

}  // namespace pinkv::archive

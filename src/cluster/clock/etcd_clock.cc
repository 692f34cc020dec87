#include "cluster/clock/etcd_clock.h"

#include <algorithm>

namespace pinkv {
namespace {

// etcd reports whole seconds, so it is asked until the answers have located the start of one.
constexpr Duration kPollInterval = 100ms;
constexpr int kMaxPollCount = 30;
constexpr int64_t kSufficientWidthMillis = 300;

}  // namespace

Task<Result<OffsetRange>> MeasureEtcdOffset(Runtime& runtime, MetadataStore& metadata,
                                            std::set<std::string> excluded_hosts) {
  OffsetRange range{-kMaxClockReadingMillis, kMaxClockReadingMillis};
  for (int count = 0; count < kMaxPollCount; ++count) {
    const UnixMillis request_time = runtime.GetUnixTime();
    CO_ASSIGN_OR_RETURN(const UnixMillis time, co_await metadata.FetchServerTime(excluded_hosts));
    range.min_ms = std::max(range.min_ms, time - runtime.GetUnixTime());
    range.max_ms = std::min(range.max_ms, time + 1000 - request_time);
    if (range.min_ms > range.max_ms) {
      co_return MakeError(ErrorCode::kUnavailable, "etcd's clock readings are inconsistent");
    }
    if (range.max_ms - range.min_ms <= kSufficientWidthMillis) break;
    co_await runtime.Sleep(kPollInterval);
  }
  co_return range;
}

}  // namespace pinkv

#include "node/supervision/time_keeping.h"

#include "cluster/clock/clock_monitor.h"
#include "node/admin/admin_client.h"

namespace pinkv {

Task<> RunClockMonitor(NodeLoop& loop, CopyContext& context) {
  const ClockMonitor monitor(context, [&loop](Endpoint endpoint) {
    return FetchWallTime(loop.runtime, std::move(endpoint), loop.GetNodeCredentials());
  });
  while (!loop.cluster.view()->SupportsFormatLevel(kVersion03FormatLevel)) {
    co_await loop.cluster.changed().Wait();
  }
  context.store.EnableExpiryState();
  co_await loop.runtime.SleepUntil(kNoDeadline);
}

}  // namespace pinkv

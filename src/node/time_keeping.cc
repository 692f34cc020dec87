#include "node/time_keeping.h"

#include "admin/admin_client.h"
#include "replication/clock_monitor.h"

namespace pinkv {

Task<> KeepShardTime(NodeLoop& loop, CopyContext& context) {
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

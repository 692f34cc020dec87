#include "admin/etcd_health.h"

#include <fmt/ranges.h>

#include "admin/node_loop.h"
#include "base/debounced_condition.h"
#include "metadata/write_probe.h"

namespace pinkv {
namespace {

constexpr Duration kProbeInterval = 4s;
constexpr Duration kRetryInterval = 500ms;
// With its default settings, etcd replaces a lost leader within this time.
constexpr Duration kRaiseDelay = 2s;

Task<Status> ProbeWriteIfCommitFailed(NodeLoop& loop) {
  if (!loop.metadata->has_unconfirmed_commit()) co_return {};
  co_return co_await ProbeEtcdWrite(*loop.metadata);
}

Task<Status> CheckEtcdAcceptsWrites(NodeLoop& loop) {
  const auto alarms = co_await loop.metadata->ListAlarms();
  if (!alarms) co_return co_await ProbeEtcdWrite(*loop.metadata);
  if (!alarms->empty()) {
    co_return MakeError(ErrorCode::kUnavailable, "etcd has an alarm: {}", fmt::join(*alarms, ", "));
  }
  for (const Status& status : co_await loop.CallOnAllLoops<Status>(ProbeWriteIfCommitFailed)) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return {};
}

}  // namespace

Task<Status> ProbeEtcdRead(MetadataStore& metadata) {
  CO_RETURN_IF_ERROR(co_await metadata.Get(GetRecordKey(ClusterRecord{})));
  co_return {};
}

Task<> MonitorEtcdHealth(NodeLoop& control_loop) {
  Runtime& runtime = control_loop.runtime;
  const ConditionScope scope = control_loop.node.conditions.GetNodeScope();
  DebouncedCondition unavailable(scope, "etcd_unavailable", Severity::kUnhealthy, kRaiseDelay);
  DebouncedCondition refuses_writes(scope, "etcd_refuses_writes", Severity::kUnhealthy,
                                    kRaiseDelay);
  while (true) {
    const bool is_in_doubt = unavailable.needs_samples() || refuses_writes.needs_samples();
    co_await runtime.Sleep(is_in_doubt ? kRetryInterval : kProbeInterval);
    const Status read_status = co_await ProbeEtcdRead(*control_loop.metadata);
    unavailable.AddSample(runtime.Now(), read_status);
    if (!read_status) continue;
    const Status write_status = co_await CheckEtcdAcceptsWrites(control_loop);
    refuses_writes.AddSample(runtime.Now(), write_status);
  }
}

}  // namespace pinkv

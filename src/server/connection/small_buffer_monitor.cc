#include "server/connection/small_buffer_monitor.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "server/connection/client_memory.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

// Each busy port may exceed the limit by this fraction of it.
constexpr uint64_t kAllowanceDivisor = 8;
constexpr uint64_t kMinAllowanceBytes = kMiB;
constexpr uint64_t kMinExhaustedPercent = 10;
// Fewer connections take little memory, and are not measured.
constexpr size_t kMinConnectionCount = 32;
constexpr Duration kExhaustedMeasurementInterval = 20ms;
constexpr Duration kMeasurementInterval = 250ms;
// Exceeds TCP's minimum retransmission timeout.
constexpr Duration kMinStallDuration = 250ms;
constexpr Duration kLogInterval = 10s;

bool IsAbove(const MemoryQuota& quota, uint64_t percent) {
  return quota.used_bytes() > quota.limit_bytes() / 100 * percent;
}

}  // namespace

SmallBufferMonitor::SmallBufferMonitor(ClientPort& port, Executor& executor, MemoryQuota& quota)
    : port_(port), executor_(executor), reservation_(quota), measured_(executor), scope_(executor) {
  scope_.Spawn(RepeatMeasurements());
}

void SmallBufferMonitor::MeasureConnections() {
  const MemoryQuota& quota = reservation_.quota();
  uint64_t size_bytes = 0;
  uint64_t busy_bytes = 0;
  if (port_.sessions.size() >= kMinConnectionCount) {
    const bool releases_buffers = is_exhausted_ || IsAbove(quota, 50);
    for (const auto& [id, session] : port_.sessions) {
      const uint64_t session_bytes = MeasureSession(*session, releases_buffers);
      size_bytes += session_bytes;
      if (session->batch_bytes > 0 || !session->replies.IsIdle()) busy_bytes += session_bytes;
    }
  }
  reservation_.Resize(size_bytes);
  if (size_bytes > 0 && IsAbove(quota, 75)) DropStalledReaders();
  const NodeCounters& counters = port_.context.counters;
  const uint64_t granted_bytes = counters.granted_client_bytes;
  const uint64_t unused_bytes = granted_bytes - std::min(granted_bytes, SumClientMemory(counters));
  // Refusals free neither idle buffers nor a few large ones, which have limits of their own.
  is_exhausted_ = busy_bytes > quota.limit_bytes() / 100 * kMinExhaustedPercent &&
                  (unused_bytes == 0 || IsAbove(quota, 100));
  allowance_bytes_ = static_cast<int64_t>(
      std::min(quota.limit_bytes() / kAllowanceDivisor, unused_bytes / 2 + kMinAllowanceBytes));
  measured_.NotifyAll();
}

uint64_t SmallBufferMonitor::MeasureSession(ClientSession& session, bool releases_buffers) {
  if (releases_buffers) session.replies.ReleaseIdleBuffers();
  OutputProgress& progress = session.output_progress;
  const uint64_t accepted_bytes = session.replies.CountAcceptedBytes();
  if (std::exchange(progress.accepted_bytes, accepted_bytes) != accepted_bytes ||
      session.socket.queued_output_bytes() == 0 || progress.time == MonotonicTime()) {
    progress.time = executor_.Now();
  }
  // Blocked clients must not cause the refusal of the write that they wait for.
  const size_t batch_bytes = session.blocked == nullptr ? session.batch_bytes : 0;
  return batch_bytes + session.replies.MeasureUnchargedBytes();
}

// Their memory is free, and no longer measured, once their tasks have run.
void SmallBufferMonitor::DropStalledReaders() {
  const MonotonicTime now = executor_.Now();
  const MemoryQuota& quota = reservation_.quota();
  const uint64_t excess_bytes =
      quota.used_bytes() - std::min(quota.used_bytes(), quota.limit_bytes() / 4 * 3);
  uint64_t freed_bytes = 0;
  for (const auto& [id, session] : port_.sessions) {
    if (freed_bytes >= excess_bytes) break;
    if (now - session->output_progress.time < kMinStallDuration) continue;
    freed_bytes += session->replies.MeasureUnchargedBytes();
    session->dropped.NotifyAll();
    ++port_.dropped_connection_count;
  }
  if (freed_bytes == 0 || now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  LogWarning(
      "port {} drops clients that do not read their replies ({} so far), because small buffers "
      "take {} of {} bytes",
      port_.context.endpoint.port, port_.dropped_connection_count, quota.used_bytes(),
      quota.limit_bytes());
}

Task<> SmallBufferMonitor::RepeatMeasurements() {
  while (true) {
    const MemoryQuota& quota = reservation_.quota();
    const Duration interval =
        is_exhausted_ || IsAbove(quota, 75) ? kExhaustedMeasurementInterval : kMeasurementInterval;
    const MonotonicTime deadline = reservation_.empty() ? kNoDeadline : executor_.Now() + interval;
    if (!co_await measured_.Wait(deadline)) MeasureConnections();
  }
}

}  // namespace pinkv

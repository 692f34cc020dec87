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

uint64_t GetGrantedBytes(const ClientPort& port) {
  return port.context.counters.granted_buffer_bytes;
}

}  // namespace

SmallBufferMonitor::SmallBufferMonitor(ClientPort& port, Executor& executor, MemoryQuota& quota)
    : port_(port), executor_(executor), reservation_(quota), measured_(executor), scope_(executor) {
  scope_.Spawn(RepeatMeasurements());
}

void SmallBufferMonitor::AddBusySession(MonitoredBuffers& session) {
  RemoveSession(session);
  session.progress_time_ = executor_.Now();
  busy_sessions_.push_back(session);
}

void SmallBufferMonitor::RemoveSession(MonitoredBuffers& session) {
  idle_bytes_ -= std::exchange(session.idle_bytes_, 0);
  session.unlink();
}

// They are not measured again before their next request, so they keep only a part of the limit.
void SmallBufferMonitor::RemoveIdleSessions() {
  const MemoryQuota& quota = reservation_.quota();
  const uint64_t max_bytes = std::min(quota.limit_bytes(), GetGrantedBytes(port_)) / 4;
  uint64_t node_bytes = quota.used_bytes();
  for (auto entry = busy_sessions_.begin(); entry != busy_sessions_.end();) {
    auto& session = static_cast<ClientSession&>(*entry++);
    if (session.batch_bytes > 0 || !session.replies.IsIdle()) continue;
    if (node_bytes > max_bytes) session.replies.ReleaseIdleBuffers();
    session.idle_bytes_ = session.replies.MeasureUnchargedBytes();
    idle_bytes_ += session.idle_bytes_;
    node_bytes += session.idle_bytes_;
    session.MonitoredBuffers::unlink();
  }
}

void SmallBufferMonitor::MeasureConnections() {
  const MemoryQuota& quota = reservation_.quota();
  uint64_t busy_bytes = 0;
  const bool has_many_connections = port_.sessions.size() >= kMinConnectionCount;
  if (has_many_connections) {
    RemoveIdleSessions();
    for (MonitoredBuffers& entry : busy_sessions_) {
      busy_bytes += MeasureSession(static_cast<ClientSession&>(entry));
    }
  }
  reservation_.Resize(has_many_connections ? idle_bytes_ + busy_bytes : 0);
  if (busy_bytes > 0 && IsAbove(quota, 75)) DropStalledReaders();
  const uint64_t limit_bytes = std::min(quota.limit_bytes(), GetGrantedBytes(port_));
  const uint64_t unused_bytes = CountUnusedSmallBufferBytes(port_.context.counters);
  // A port with few busy connections is not the cause.
  is_exhausted_ = unused_bytes == 0 && busy_bytes > limit_bytes / 100 * kMinExhaustedPercent;
  if (is_exhausted_) RefuseRunningBatches();
  allowance_bytes_ = static_cast<int64_t>(
      std::min(quota.limit_bytes() / kAllowanceDivisor, unused_bytes / 2 + kMinAllowanceBytes));
  measured_.NotifyAll();
}

// Thousands of them may wait for a disk read or a lock, and each would add a reply.
void SmallBufferMonitor::RefuseRunningBatches() {
  for (MonitoredBuffers& entry : busy_sessions_) {
    auto& session = static_cast<ClientSession&>(entry);
    if (session.batch_bytes > 0 && session.blocked == nullptr) session.shedder.RefuseBatch();
  }
}

uint64_t SmallBufferMonitor::MeasureSession(ClientSession& session) {
  if (is_exhausted_) session.replies.ReleaseIdleBuffers();
  const uint64_t accepted_bytes = session.replies.CountAcceptedBytes();
  if (std::exchange(session.accepted_bytes_, accepted_bytes) != accepted_bytes ||
      session.socket.queued_output_bytes() == 0) {
    session.progress_time_ = executor_.Now();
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
  for (MonitoredBuffers& entry : busy_sessions_) {
    auto& session = static_cast<ClientSession&>(entry);
    if (freed_bytes >= excess_bytes) break;
    if (now - session.progress_time_ < kMinStallDuration) continue;
    freed_bytes += session.replies.MeasureUnchargedBytes();
    session.dropped.NotifyAll();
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

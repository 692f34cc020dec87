// Bounds the sum of a port's buffers that are too small to be charged one by one.
//
// Charging each would cost an atomic operation per request. Instead the port measures its busy
// connections whenever its replies may have used up another part of the limit. Past a quarter of
// the node's limit it frees the buffers of those that have become idle, and past three quarters it
// drops the clients that have stopped reading. Past the limit, or while the clients grow faster
// than the caches make room, it refuses requests, including the running ones. See
// journal/memory-of-many-clients.md.
#pragma once

#include <cstdint>

#include "base/memory_quota.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

struct ClientPort;
struct ClientSession;

// What the monitor remembers of a connection. It is linked until a measurement finds it idle.
class MonitoredBuffers : public IntrusiveListHook {
  friend class SmallBufferMonitor;

  uint64_t idle_bytes_ = 0;      // 0 while it is linked.
  uint64_t accepted_bytes_ = 0;  // By the kernel, in total.
  MonotonicTime progress_time_;  // When that last grew, or nothing was queued.
};

class SmallBufferMonitor {
 public:
  SmallBufferMonitor(ClientPort& port, Executor& executor, MemoryQuota& quota);

  // A parsed request, and later its entry in the reply queue.
  static constexpr size_t kBytesPerRequest = 256;

  // For a batch or a reply that has been added.
  void CountBytes(MonitoredBuffers& session, size_t size_bytes) {
    if (!session.is_linked()) [[unlikely]]
      AddBusySession(session);
    allowance_bytes_ -= static_cast<int64_t>(size_bytes);
    if (allowance_bytes_ < 0) [[unlikely]]
      MeasureConnections();
  }
  void RemoveSession(MonitoredBuffers& session);
  bool is_exhausted() const { return is_exhausted_; }

 private:
  void MeasureConnections();
  void AddBusySession(MonitoredBuffers& session);
  void RemoveIdleSessions();
  uint64_t MeasureSession(ClientSession& session);
  void RefuseRunningBatches();
  void DropStalledReaders();
  // Notices that the buffers have shrunk, even if no reply follows. Never returns.
  Task<> RepeatMeasurements();

  ClientPort& port_;
  Executor& executor_;
  MemoryReservation reservation_;
  int64_t allowance_bytes_ = 0;  // Until the next measurement.
  bool is_exhausted_ = false;
  IntrusiveList<MonitoredBuffers> busy_sessions_;
  uint64_t idle_bytes_ = 0;  // Of the other sessions.
  MonotonicTime next_log_time_ = MonotonicTime::min();
  Notifier measured_;
  TaskScope scope_;
};

}  // namespace pinkv

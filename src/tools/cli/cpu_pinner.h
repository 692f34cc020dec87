// Pins each busy loop thread to the CPU that the kernel has chosen for it. Otherwise its wakeups
// move it about a hundred times per second, and each move costs it the contents of a core's caches.
// See journal/cpu-pinning.md.
//
// Another thread makes the decisions, because a thread that has lost its CPU cannot unpin itself.
// It allocates no memory, because the starved thread may hold the lock of the heap.
#pragma once

#include <pthread.h>

#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "tools/cli/pin_schedule.h"

namespace pinkv {

// Thread-safe. It never changes an affinity that an operator has set for a single thread, and does
// nothing without /proc/thread-self/schedstat.
class CpuPinner {
  struct Thread;

 public:
  // Makes the constructing thread a candidate, until that thread destroys it.
  class Registration {
   public:
    explicit Registration(CpuPinner& pinner);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration();

   private:
    CpuPinner& pinner_;
    std::list<Thread>::iterator thread_;
  };

  // Calls Update until the result is destroyed.
  std::jthread StartUpdates();
  // Pins and unpins the threads, and returns the delay until the next call.
  Duration Update(MonotonicTime now);

 private:
  struct Thread {
    pthread_t handle{};
    std::string stat_path;
    std::string schedstat_path;
    PinSchedule schedule;
    Duration cpu_time{};  // At the last update.
    std::optional<int> pinned_cpu;
  };

  void TryPin(Thread& thread, MonotonicTime now, const cpu_set_t& process_cpus);
  void ReviewPin(Thread& thread, MonotonicTime now, const cpu_set_t& process_cpus, bool has_run);
  int CountPinnedThreads() const;

  std::mutex mutex_;
  std::list<Thread> threads_;
};

}  // namespace pinkv

#include "runtime/async/thread_affinity.h"

#include <unistd.h>

#include <cstring>

namespace pinkv {

cpu_set_t GetThreadAffinity(pthread_t thread) {
  cpu_set_t cpus{};
  pthread_getaffinity_np(thread, sizeof(cpus), &cpus);
  return cpus;
}

cpu_set_t GetProcessAffinity() {
  cpu_set_t cpus{};
  sched_getaffinity(getpid(), sizeof(cpus), &cpus);
  return cpus;
}

void ResetThreadAffinity(pthread_t thread) {
  const cpu_set_t process_cpus = GetProcessAffinity();
  const auto has_process_affinity = [&] {
    const cpu_set_t thread_cpus = GetThreadAffinity(thread);
    return CPU_EQUAL(&thread_cpus, &process_cpus);
  };
  if (has_process_affinity()) return;
  // Since Linux 6.2, a cpuset that grows does not extend a mask that the thread has requested.
  cpu_set_t all_cpus;
  std::memset(&all_cpus, 0xff, sizeof(all_cpus));
  pthread_setaffinity_np(thread, sizeof(all_cpus), &all_cpus);
  if (!has_process_affinity()) pthread_setaffinity_np(thread, sizeof(process_cpus), &process_cpus);
}

}  // namespace pinkv

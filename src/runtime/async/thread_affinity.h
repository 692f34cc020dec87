// The CPUs on which the threads of this process may run.
#pragma once

#include <pthread.h>
#include <sched.h>

namespace pinkv {

// Both return an empty set on a machine with more CPUs than cpu_set_t holds.
cpu_set_t GetThreadAffinity(pthread_t thread);
// That of the main thread, which is never pinned.
cpu_set_t GetProcessAffinity();

// Gives `thread` the affinity of the process. If only a cpuset restricts the process, the thread
// also follows later changes of that cpuset.
void ResetThreadAffinity(pthread_t thread);

}  // namespace pinkv

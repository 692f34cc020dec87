// A bounded set of accepted connections that have not shown who they are.
//
// A full set closes its oldest connection for a new one. If it stopped accepting instead, idle
// connections would keep all others waiting in the listener's backlog.
#pragma once

#include <functional>
#include <list>

#include "runtime/async/runtime.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

class PendingConnections {
 public:
  using Predicate = std::function<bool()>;
  // Returns the task that owns and serves a connection. The task may assign `is_identified`; while
  // that returns true, the set closes every other connection first.
  using TaskFactory = std::move_only_function<Task<>(Predicate& is_identified)>;

  // The set holds fewer than `max_count` connections if the process is short of descriptors.
  PendingConnections(Runtime& runtime, size_t max_count)
      : runtime_(runtime),
        budget_(*runtime.file_system().descriptor_budget()),
        max_count_(max_count) {}

  // Spawns the task. In a full set it first waits until the connection to close has had the time
  // for a handshake. One call at a time.
  Task<> Add(TaskFactory create_task);

 private:
  struct Entry {
    Entry(Runtime& runtime, SchedulingGroup& group)
        : start_time(runtime.Now()), scope(runtime, &group) {}

    MonotonicTime start_time;
    Predicate is_identified;
    TaskScope scope;
  };

  bool IsFull() const;

  Runtime& runtime_;
  DescriptorBudget& budget_;
  const size_t max_count_;
  SchedulingGroup group_;
  std::list<Entry> entries_;  // Oldest first.
};

}  // namespace pinkv

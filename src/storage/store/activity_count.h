// Counts operations in progress, so that a task can wait until there is none.
#pragma once

#include <memory>

#include "runtime/async/synchronization.h"

namespace pinkv {

// It must outlive its guards.
class ActivityCount {
 public:
  struct Releaser {
    void operator()(ActivityCount* activity) const {
      if (--activity->count_ == 0) activity->became_idle_.NotifyAll();
    }
  };
  using Guard = std::unique_ptr<ActivityCount, Releaser>;

  explicit ActivityCount(Executor& executor) : became_idle_(executor) {}

  bool is_idle() const { return count_ == 0; }
  // The operation counts until the guard is destroyed.
  Guard AddOperation() {
    ++count_;
    return Guard(this);
  }
  Task<> WaitUntilIdle() {
    while (!is_idle()) co_await became_idle_.Wait();
  }

 private:
  size_t count_ = 0;
  Notifier became_idle_;
};

}  // namespace pinkv

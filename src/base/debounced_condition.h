// A Condition for a state that is sampled, and that may change faster than an operator should see.
#pragma once

#include <optional>
#include <string>
#include <utility>

#include "base/condition.h"
#include "base/result.h"
#include "base/units.h"

namespace pinkv {

class DebouncedCondition {
 public:
  // It is raised once every sample has failed for `raise_delay`, and cleared once every sample has
  // succeeded for kClearDelay.
  DebouncedCondition(ConditionScope scope, std::string name, Severity severity,
                     Duration raise_delay = {})
      : condition_(scope, std::move(name), severity), raise_delay_(raise_delay) {}

  // The message of a failed `sample` becomes the detail.
  void AddSample(MonotonicTime now, const Status& sample) {
    if (std::exchange(is_failing_, !sample) != !sample) change_time_ = now;
    if (sample) {
      if (now - change_time_ >= kClearDelay) condition_.Clear();
    } else if (condition_.is_raised() || now - change_time_ >= raise_delay_) {
      condition_.Raise(sample.error().message);
    }
  }

  // False while the condition is clear and the last sample succeeded.
  bool needs_samples() const { return is_failing_ || condition_.is_raised(); }

  static constexpr Duration kClearDelay = 500ms;

 private:
  Condition condition_;
  const Duration raise_delay_;
  bool is_failing_ = false;
  MonotonicTime change_time_;
};

}  // namespace pinkv

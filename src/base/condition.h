// Abnormal states that an operator must see. Raising one yields a log line, a line in `pinkv
// status`, the metric pinkv_condition, a line in /health and an alert. See docs/monitoring.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/identifiers.h"

namespace pinkv {

class ConditionRegistry;

enum class Severity {
  kWarning,    // Needs attention, but writes are served and a failover would work.
  kUnhealthy,  // Makes the shard and the cluster unhealthy, and /health answer 503.
};

// The node, or one of its copies. Conditions in a default-constructed scope are only logged.
struct ConditionScope {
  ConditionRegistry* registry = nullptr;  // Outlives the conditions.
  std::optional<ShardId> shard;
};

// One named state, initially clear. Its owner uses it from one thread.
class Condition {
 public:
  // `name` is a snake_case constant. It becomes a metric label and is listed in docs/monitoring.md.
  Condition(ConditionScope scope, std::string name, Severity severity);
  Condition(const Condition&) = delete;
  Condition& operator=(const Condition&) = delete;
  // Withdraws the condition without a log line.
  ~Condition();

  // Logs the first call after a Clear. Later calls only replace `detail`, which states the cause.
  void Raise(std::string_view detail);
  // Has no effect unless the condition is raised.
  void Clear();
  bool is_raised() const { return is_raised_; }

 private:
  std::string GetLogPrefix() const;

  const ConditionScope scope_;
  const std::string name_;
  const Severity severity_;
  bool is_raised_ = false;
};

}  // namespace pinkv

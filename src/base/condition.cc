#include "base/condition.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/condition_registry.h"
#include "base/logging.h"

namespace pinkv {

Condition::Condition(ConditionScope scope, std::string name, Severity severity)
    : scope_(scope), name_(std::move(name)), severity_(severity) {}

Condition::~Condition() {
  if (is_raised_ && scope_.registry != nullptr) scope_.registry->Erase(this);
}

void Condition::Raise(std::string_view detail) {
  std::string line(detail);
  std::ranges::replace_if(line, absl::ascii_iscntrl, ' ');
  if (!std::exchange(is_raised_, true)) {
    if (severity_ == Severity::kUnhealthy) {
      LogError("{} raised: {}", GetLogPrefix(), line);
    } else {
      LogWarning("{} raised: {}", GetLogPrefix(), line);
    }
  }
  if (scope_.registry != nullptr) {
    scope_.registry->Insert(this, {name_, scope_.shard, severity_, std::move(line)});
  }
}

void Condition::Clear() {
  if (!std::exchange(is_raised_, false)) return;
  LogInfo("{} cleared", GetLogPrefix());
  if (scope_.registry != nullptr) scope_.registry->Erase(this);
}

std::string Condition::GetLogPrefix() const {
  return scope_.shard ? fmt::format("shard {}: condition {}", *scope_.shard, name_)
                      : fmt::format("condition {}", name_);
}

}  // namespace pinkv

// The part of a handler in a blocking command. See journal/blocking-commands.md.
//
// A handler never waits. If it finds nothing, it writes the reply of a timeout and calls
// BlockOnKeys. The server then discards that reply, and runs the handler again with the same
// arguments after a write to one of the keys, and a last time at the timeout. The clients that wait
// for a list or a sorted set run one at a time, in arrival order. All others run at once.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "server/commands/command.h"

namespace pinkv {

// Bounds the step in which a client starts to wait.
inline constexpr size_t kMaxBlockingKeyCount = 4096;

struct WaitCondition {
  size_t key_count = 1;  // The first ones of CommandContext::keys.
  Duration timeout{};    // Zero for none. Only that of the first attempt counts.
  // For the next attempts, such as the meaning of an argument that depends on the data.
  std::vector<std::string> retry_state{};
  bool keeps_writes = false;  // Otherwise the attempt is rolled back.
};

// Lasts across the attempts of one request outside MULTI and scripts.
struct BlockingState {
  bool MustRollBack() const { return (condition && !condition->keeps_writes) || is_cancelled(); }

  // Whether the client may have gone, or has to let an earlier one go first.
  absl::FunctionRef<bool()> is_cancelled;
  bool has_waited = false;
  bool is_last_attempt = false;
  std::vector<std::string> retry_state{};
  std::optional<WaitCondition> condition{};  // Of the current attempt.
};

// Has no effect within MULTI or a script, or in the last attempt.
inline void BlockOnKeys(CommandContext& context, WaitCondition condition) {
  if (context.blocking != nullptr && !context.blocking->is_last_attempt) {
    context.blocking->condition = std::move(condition);
  }
}

// Whether an earlier attempt of the request has blocked.
inline bool HasWaited(const CommandContext& context) {
  return context.blocking != nullptr && context.blocking->has_waited;
}

// Both fail with a user error. The first accepts a fraction.
Result<Duration> ParseTimeoutSeconds(std::string_view argument);
Result<Duration> ParseTimeoutMillis(std::string_view argument);

}  // namespace pinkv

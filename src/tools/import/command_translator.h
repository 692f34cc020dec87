// Turns one command of a replication stream into commands that pinkv runs, each on one slot.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <vector>

#include "server/commands/command_table.h"
#include "tools/import/source_scope.h"

namespace pinkv {

class CommandTranslator {
 public:
  // The same command always yields the same calls, and fewer than it has arguments.
  using Sink = absl::FunctionRef<void(SlotId, Arguments)>;
  // When the source ran the command. It is needed only for the relative TTLs of Redis 6.
  using Clock = absl::FunctionRef<UnixMillis()>;

  enum class Effect { kNone, kBeginsBlock, kEndsBlock, kDeletesAllKeys };

  // `scope` outlives it. `database` is the one that the stream has selected.
  CommandTranslator(const SourceScope& scope, uint64_t database)
      : scope_(scope), database_(database) {}

  uint64_t database() const { return database_; }

  // `arguments` is not empty. Fails for every command that changes data in a way that pinkv cannot
  // follow, and then emits nothing more.
  Result<Effect> TranslateCommand(Arguments arguments, Clock get_time, Sink sink);

 private:
  Result<Effect> TranslateKeylessCommand(Arguments arguments);
  Status TranslateWrite(const Command& command, Arguments arguments, Clock get_time, Sink sink);
  // Valid until the next call.
  Result<Arguments> RewriteArguments(std::string_view name, Arguments arguments, Clock get_time);
  Result<Arguments> RewriteSet(Arguments arguments, Clock get_time);
  // Sets `deadline_`.
  Status ComputeDeadline(std::string_view ttl, int64_t unit_millis, Clock get_time);
  Result<SlotId> FindCommonSlot(const Command& command, Arguments arguments) const;
  Status EmitForEachKey(std::string_view name, size_t step, Arguments arguments, Sink sink);
  void EmitInParts(std::string_view name, SlotId slot, Arguments arguments, Sink sink);

  const SourceScope& scope_;
  uint64_t database_;
  CommandTable table_;
  std::vector<std::string_view> rewritten_;
  std::vector<std::string_view> part_;
  std::string deadline_;
};

}  // namespace pinkv

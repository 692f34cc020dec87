// Turns one command of a replication stream into commands that pinkv runs, each on one slot.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <vector>

#include "server/commands/command_table.h"
#include "tools/import/source_scope.h"

namespace pinkv {

// How the source's version runs replicated commands differently from pinkv.
struct SourceDialect {
  bool keeps_claims_of_deleted_entries = false;
  // A negative offset of LIMIT selects members in one of its encodings of a sorted set.
  bool has_negative_range_offsets = false;
  // Setting it requires format level 6.
  bool omits_expired_fields_from_copies = false;
};

class CommandTranslator {
 public:
  // The same command always yields the same calls, and fewer than it has arguments.
  using Sink = absl::FunctionRef<void(SlotId, Arguments)>;
  // When the source ran the command, or slightly later.
  using Clock = absl::FunctionRef<UnixMillis()>;

  enum class Effect { kNone, kBeginsBlock, kEndsBlock, kDeletesAllKeys };

  // `scope` outlives it. `database` is the one that the stream has selected.
  CommandTranslator(const SourceScope& scope, uint64_t database)
      : scope_(scope), database_(database) {}

  uint64_t database() const { return database_; }
  void set_dialect(SourceDialect dialect) { dialect_ = dialect; }

  // `arguments` is not empty. Fails for every command that changes data in a way that pinkv cannot
  // follow, and then emits nothing more.
  Result<Effect> TranslateCommand(Arguments arguments, Clock get_time, Sink sink);

 private:
  Result<Effect> TranslateKeylessCommand(Arguments arguments);
  // True if `database` is a number, and the URL has selected another one.
  bool IsExcludedDatabase(std::string_view database) const;
  Status TranslateWrite(const Command& command, Arguments arguments, Clock get_time, Sink sink);
  // Valid until the next call.
  Result<Arguments> RewriteArguments(std::string_view name, Arguments arguments, Clock get_time);
  Result<Arguments> RewriteSet(Arguments arguments, Clock get_time);
  Arguments RewriteCopy(Arguments arguments, Clock get_time);
  Arguments RewriteBitField(Arguments arguments);
  // Sets `deadline_`.
  Status ComputeDeadline(std::string_view ttl, int64_t unit_millis, Clock get_time);
  Result<SlotId> FindCommonSlot(const Command& command, Arguments arguments) const;
  Status EmitForEachKey(std::string_view name, size_t step, Arguments arguments, Sink sink);
  void EmitInParts(std::string_view name, SlotId slot, Arguments arguments, Sink sink);

  const SourceScope& scope_;
  uint64_t database_;
  SourceDialect dialect_;
  CommandTable table_;
  std::vector<std::string_view> rewritten_;
  std::vector<std::string_view> part_;
  std::string deadline_;
};

}  // namespace pinkv

#include "tools/import/command_translator.h"

#include <algorithm>
#include <initializer_list>

#include "server/commands/arguments.h"
#include "server/resp/numbers.h"
#include "tools/import/member_batch.h"

namespace pinkv {
namespace {

// A transaction of pinkv changes a limited number of members, and one of Redis any number.
constexpr size_t kMaxPartMemberCount = 4096;
constexpr size_t kMaxPartBytes = 4 * kMiB;

// A command that equals its repetition with a part of the members each.
struct VariadicCommand {
  std::string_view name;
  size_t first_member_index;
  size_t step;
};

constexpr VariadicCommand kVariadicCommands[] = {
    {"hdel", 2, 1},  {"hmset", 2, 2},  {"hset", 2, 2}, {"lpush", 2, 1}, {"lpushx", 2, 1},
    {"rpush", 2, 1}, {"rpushx", 2, 1}, {"sadd", 2, 1}, {"srem", 2, 1},  {"xack", 3, 1},
    {"xdel", 2, 1},  {"zadd", 2, 2},   {"zrem", 2, 1}};

bool IsAnyKeyword(std::string_view argument, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(
      keywords, [&](std::string_view keyword) { return IsKeyword(argument, keyword); });
}

std::unexpected<Error> MakeCommandError(Arguments arguments, std::string_view cause) {
  return MakeError(ErrorCode::kLimitExceeded, "the source has run {}{}{}: {}",
                   QuoteKey(arguments[0]), arguments.size() > 1 ? " with " : "",
                   arguments.size() > 1 ? QuoteKey(arguments[1]) : "", cause);
}

// The index of LIMIT in XADD or XTRIM, or 0. A replica ignores it, because the source has replaced
// the approximate threshold by the exact one.
size_t FindTrimLimit(Arguments arguments) {
  for (size_t index = 2; index + 1 < arguments.size(); ++index) {
    if (IsKeyword(arguments[index], "limit")) return index;
    if (IsAnyKeyword(arguments[index], {"maxlen", "minid"})) {
      index += arguments[index + 1] == "=" || arguments[index + 1] == "~" ? 2 : 1;
    } else if (!IsKeyword(arguments[index], "nomkstream")) {
      break;
    }
  }
  return 0;
}

// The operand of the last DB option of COPY.
std::optional<std::string_view> FindCopyDatabase(Arguments arguments) {
  std::optional<std::string_view> database;
  for (size_t index = 3; index + 1 < arguments.size(); ++index) {
    if (IsKeyword(arguments[index], "db")) database = arguments[++index];
  }
  return database;
}

// Of ZRANGESTORE. A range of ranks ignores its offset.
bool HasNegativeRangeOffset(Arguments arguments) {
  bool is_negative = false;
  bool is_rank_range = true;
  for (size_t index = 5; index < arguments.size(); ++index) {
    if (IsAnyKeyword(arguments[index], {"byscore", "bylex"})) is_rank_range = false;
    if (IsKeyword(arguments[index - 1], "limit")) is_negative = arguments[index].starts_with('-');
  }
  return is_negative && !is_rank_range;
}

// Redis' range check overflows for a SET of `value`, and takes it for one above the maximum.
bool OverflowsBitFieldCheck(std::string_view type, std::string_view value) {
  const int64_t bit_count = type.starts_with('i') ? ParseInteger(type.substr(1)).value_or(0) : 0;
  return bit_count > 0 && bit_count < 64 &&
         ParseInteger(value).value_or(0) < INT64_MIN + (int64_t{1} << (bit_count - 1));
}

}  // namespace

Result<CommandTranslator::Effect> CommandTranslator::TranslateCommand(Arguments arguments,
                                                                      Clock get_time, Sink sink) {
  const CommandTable::Entry* entry = table_.Find(arguments[0]);
  if (entry == nullptr) return TranslateKeylessCommand(arguments);
  // PFCOUNT is replicated when it updates a cached result, which pinkv does not store.
  if (entry->command.name == "pfcount") return Effect::kNone;
  const Result<bool> is_imported = scope_.ImportsDatabase(database_);
  if (!is_imported) return MakeCommandError(arguments, is_imported.error().message);
  if (const auto database =
          entry->command.name == "copy" ? FindCopyDatabase(arguments) : std::nullopt) {
    if (IsExcludedDatabase(*database)) return Effect::kNone;
    if (ParseInteger(*database) != static_cast<int64_t>(database_)) {
      return MakeCommandError(arguments, "pinkv has only one database");
    }
  }
  if (!*is_imported) return Effect::kNone;
  const Result<const Command*> command = table_.Resolve(arguments);
  if (!command) return MakeCommandError(arguments, command.error().message);
  if (!(*command)->HasFlag(CommandFlag::kWrite)) {
    return MakeCommandError(arguments, "it is no write command of pinkv");
  }
  const Status status = TranslateWrite(**command, arguments, get_time, sink);
  if (status) return Effect::kNone;
  if (status.error().code == ErrorCode::kInProgress) return std::unexpected(status.error());
  return MakeCommandError(arguments, status.error().message);
}

Result<CommandTranslator::Effect> CommandTranslator::TranslateKeylessCommand(Arguments arguments) {
  const std::string_view name = arguments[0];
  if (IsKeyword(name, "multi")) return Effect::kBeginsBlock;
  if (IsKeyword(name, "exec")) return Effect::kEndsBlock;
  // None of these changes a key. Clients load a script again after NOSCRIPT.
  if (IsAnyKeyword(name, {"ping", "replconf", "publish", "spublish", "script"})) {
    return Effect::kNone;
  }
  if (IsKeyword(name, "select")) {
    const int64_t database = ParseInteger(arguments.back()).value_or(-1);
    if (database < 0) return MakeCommandError(arguments, "the database is invalid");
    database_ = database;
    return Effect::kNone;
  }
  const bool is_imported = scope_.ImportsDatabase(database_).value_or(false);
  if (IsKeyword(name, "flushall")) return Effect::kDeletesAllKeys;
  if (IsKeyword(name, "flushdb")) return is_imported ? Effect::kDeletesAllKeys : Effect::kNone;
  if (IsAnyKeyword(name, {"restore-asking", "cluster", "trimslots", "sflush"})) {
    return MakeReshardingError(fmt::format("a shard has run {}", QuoteKey(name)));
  }
  if (IsAnyKeyword(name, {"eval", "evalsha"})) {
    return MakeCommandError(arguments,
                            "the source replicates scripts instead of their effects. Set "
                            "lua-replicate-commands to yes");
  }
  // Function libraries belong to no database, and the source has none that it could delete.
  if (IsKeyword(name, "function")) {
    if (arguments.size() > 1 && IsAnyKeyword(arguments[1], {"flush", "delete"})) {
      return Effect::kNone;
    }
    return MakeCommandError(arguments, "pinkv lacks function libraries");
  }
  if (IsAnyKeyword(name, {"move", "swapdb"})) {
    if (arguments.size() == 3 && IsExcludedDatabase(arguments[2]) &&
        (IsKeyword(name, "move") ? !is_imported : IsExcludedDatabase(arguments[1]))) {
      return Effect::kNone;
    }
    return MakeCommandError(arguments, "pinkv has only one database");
  }
  if (scope_.ImportsDatabase(database_) == false) return Effect::kNone;
  return MakeCommandError(arguments, "pinkv lacks that command");
}

bool CommandTranslator::IsExcludedDatabase(std::string_view database) const {
  const std::optional<int64_t> number = ParseInteger(database);
  return number && scope_.ImportsDatabase(*number) == false;
}

Status CommandTranslator::TranslateWrite(const Command& command, Arguments arguments,
                                         Clock get_time, Sink sink) {
  for (const std::string_view argument : arguments) {
    RETURN_IF_ERROR(CheckImportedSize("an argument", argument.size(), kMaxValueBytes));
  }
  const std::string_view name = command.name;
  if (name == "del" || name == "unlink") return EmitForEachKey("DEL", 1, arguments, sink);
  // MSETNX is replicated only if it has set the keys.
  if (name == "mset" || name == "msetnx") return EmitForEachKey("SET", 2, arguments, sink);
  ASSIGN_OR_RETURN(const SlotId slot, FindCommonSlot(command, arguments));
  ASSIGN_OR_RETURN(arguments, RewriteArguments(name, arguments, get_time));
  EmitInParts(name, slot, arguments, sink);
  return {};
}

Result<Arguments> CommandTranslator::RewriteArguments(std::string_view name, Arguments arguments,
                                                      Clock get_time) {
  if (name == "set") return arguments.size() == 3 ? arguments : RewriteSet(arguments, get_time);
  if (name == "setex" || name == "psetex") {
    RETURN_IF_ERROR(ComputeDeadline(arguments[2], name == "setex" ? 1000 : 1, get_time));
    return rewritten_ = {"SET", arguments[1], arguments[3], "PXAT", deadline_};
  }
  if (name == "expire" || name == "pexpire") {
    RETURN_IF_ERROR(ComputeDeadline(arguments[2], name == "expire" ? 1000 : 1, get_time));
    return rewritten_ = {"PEXPIREAT", arguments[1], deadline_};
  }
  if (name == "restore" && arguments[2] != "0" &&
      std::ranges::none_of(arguments.subspan(4),
                           [](auto option) { return IsKeyword(option, "absttl"); })) {
    RETURN_IF_ERROR(ComputeDeadline(arguments[2], 1, get_time));
    return rewritten_ = {"RESTORE", arguments[1], deadline_, arguments[3], "REPLACE", "ABSTTL"};
  }
  if (const size_t index = name == "xadd" || name == "xtrim" ? FindTrimLimit(arguments) : 0) {
    rewritten_.assign(arguments.begin(), arguments.end());
    const auto limit = rewritten_.begin() + static_cast<ptrdiff_t>(index);
    rewritten_.erase(limit, limit + 2);
    return rewritten_;
  }
  if (name == "copy") return RewriteCopy(arguments, get_time);
  if (name == "bitfield") return RewriteBitField(arguments);
  // It is replicated only for an entry that is pending afterwards.
  if (name == "xclaim" && dialect_.keeps_claims_of_deleted_entries) {
    rewritten_.assign(arguments.begin(), arguments.end());
    rewritten_.emplace_back("DELETED");
    return rewritten_;
  }
  if (name == "zrangestore" && dialect_.has_negative_range_offsets &&
      HasNegativeRangeOffset(arguments)) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "the result of a negative LIMIT offset depends on the source's encoding of "
                     "the sorted set");
  }
  return arguments;
}

// COPY is replicated only if it has written its destination.
Arguments CommandTranslator::RewriteCopy(Arguments arguments, Clock get_time) {
  rewritten_ = {"COPY", arguments[1], arguments[2], "REPLACE"};
  if (dialect_.omits_expired_fields_from_copies) {
    deadline_ = fmt::to_string(get_time());
    rewritten_.insert(rewritten_.end(), {"UNEXPIREDAT", deadline_});
  }
  return rewritten_;
}

Arguments CommandTranslator::RewriteBitField(Arguments arguments) {
  rewritten_.assign(arguments.begin(), arguments.end());
  bool saturates = false;
  for (size_t index = 2; index + 3 < arguments.size(); ++index) {
    if (IsKeyword(arguments[index], "overflow")) saturates = IsKeyword(arguments[index + 1], "sat");
    if (saturates && IsKeyword(arguments[index], "set") &&
        OverflowsBitFieldCheck(arguments[index + 1], arguments[index + 3])) {
      rewritten_[index + 3] = "9223372036854775807";
    }
  }
  return rewritten_;
}

// SET is replicated only if its condition has held, so only the deadline matters.
Result<Arguments> CommandTranslator::RewriteSet(Arguments arguments, Clock get_time) {
  rewritten_.assign(arguments.begin(), arguments.begin() + 3);
  for (size_t index = 3; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_operand = index + 1 < arguments.size();
    if (has_operand && IsAnyKeyword(option, {"pxat", "exat"})) {
      rewritten_.insert(rewritten_.end(), {option, arguments[++index]});
    } else if (has_operand && IsAnyKeyword(option, {"px", "ex"})) {
      const int64_t unit_millis = IsKeyword(option, "ex") ? 1000 : 1;
      RETURN_IF_ERROR(ComputeDeadline(arguments[++index], unit_millis, get_time));
      return rewritten_ = {"SET", arguments[1], arguments[2], "PXAT", deadline_};
    } else if (has_operand && IsAnyKeyword(option, {"ifeq", "ifne", "ifdeq", "ifdne"})) {
      ++index;
    } else if (!IsAnyKeyword(option, {"nx", "xx", "get"})) {
      rewritten_.push_back(option);
    }
  }
  return rewritten_;
}

Status CommandTranslator::ComputeDeadline(std::string_view ttl, int64_t unit_millis,
                                          Clock get_time) {
  const std::optional<int64_t> count = ParseInteger(ttl);
  UnixMillis deadline = 0;
  if (!count || __builtin_mul_overflow(*count, unit_millis, &deadline) ||
      __builtin_add_overflow(deadline, get_time(), &deadline)) {
    return MakeError(ErrorCode::kLimitExceeded, "the TTL {} is invalid", QuoteKey(ttl));
  }
  deadline_ = fmt::to_string(std::max<UnixMillis>(deadline, 1));
  return {};
}

Result<SlotId> CommandTranslator::FindCommonSlot(const Command& command,
                                                 Arguments arguments) const {
  ASSIGN_OR_RETURN(const KeyNames keys, KeyNames::Find(command, arguments));
  if (keys.size() == 0) return MakeError(ErrorCode::kLimitExceeded, "it has no key");
  ASSIGN_OR_RETURN(const SlotId slot, scope_.FindSlot(keys[0]));
  for (size_t index = 0; index < keys.size(); ++index) {
    RETURN_IF_ERROR(CheckImportedSize("a key", keys[index].size(), kMaxKeyBytes));
    if (index > 0 && ComputeSlot(keys[index]) != slot) {
      return MakeError(ErrorCode::kLimitExceeded,
                       "the keys {} and {} are in different slots, which pinkv refuses. Give them "
                       "the same hash tag",
                       QuoteKey(keys[0]), QuoteKey(keys[index]));
    }
  }
  return slot;
}

Status CommandTranslator::EmitForEachKey(std::string_view name, size_t step, Arguments arguments,
                                         Sink sink) {
  for (size_t index = 1; index + step <= arguments.size(); index += step) {
    RETURN_IF_ERROR(CheckImportedSize("a key", arguments[index].size(), kMaxKeyBytes));
    ASSIGN_OR_RETURN(const SlotId slot, scope_.FindSlot(arguments[index]));
    const std::string_view part[] = {name, arguments[index], arguments[index + step - 1]};
    sink(slot, Arguments(part).first(1 + step));
  }
  return {};
}

void CommandTranslator::EmitInParts(std::string_view name, SlotId slot, Arguments arguments,
                                    Sink sink) {
  size_t size_bytes = 0;
  for (const std::string_view argument : arguments) size_bytes += argument.size();
  if (arguments.size() <= kMaxPartMemberCount && size_bytes <= kMaxPartBytes) {
    return sink(slot, arguments);
  }
  const auto* variadic = std::ranges::find(kVariadicCommands, name, &VariadicCommand::name);
  if (variadic == std::end(kVariadicCommands)) return sink(slot, arguments);
  size_t prefix_count = variadic->first_member_index;
  while (name == "zadd" && prefix_count < arguments.size() &&
         IsAnyKeyword(arguments[prefix_count], {"nx", "xx", "gt", "lt", "ch", "incr"})) {
    ++prefix_count;
  }
  for (size_t index = prefix_count; index < arguments.size();) {
    part_.assign(arguments.begin(), arguments.begin() + static_cast<ptrdiff_t>(prefix_count));
    size_bytes = 0;
    for (size_t count = 0; index < arguments.size(); ++count, ++index) {
      const bool is_full = count >= kMaxPartMemberCount || size_bytes >= kMaxPartBytes;
      if (is_full && count % variadic->step == 0) break;
      size_bytes += part_.emplace_back(arguments[index]).size();
    }
    sink(slot, part_);
  }
}

}  // namespace pinkv

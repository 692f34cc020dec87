#include "commands/introspection.h"

#include <bit>
#include <initializer_list>

#include "commands/arguments.h"
#include "commands/glob.h"

namespace pinkv {
namespace {

// Indexed by bit number.
constexpr std::string_view kFlagNames[] = {
    "write", "readonly",        "denyoom", "admin",   "noscript", "blocking",   "loading",
    "stale", "skip_commandlog", "fast",    "no_auth", "no_multi", "allow_busy", "movablekeys"};
constexpr uint32_t kMovableKeysFlag = 1 << (std::size(kFlagNames) - 1);
constexpr std::string_view kCategoryNames[] = {
    "@keyspace", "@read",      "@write",      "@set",         "@sortedset",
    "@hash",     "@string",    "@admin",      "@fast",        "@slow",
    "@blocking", "@dangerous", "@connection", "@transaction", "@scripting"};

void WriteBitNames(ReplyWriter& reply, uint32_t bits, std::span<const std::string_view> names) {
  reply.WriteSetHeader(std::popcount(bits));
  for (; bits != 0; bits &= bits - 1) reply.WriteSimpleString(names[std::countr_zero(bits)]);
}

using SearchParameters = std::initializer_list<std::pair<std::string_view, int>>;

void WriteSearchStep(ReplyWriter& reply, std::string_view type, SearchParameters parameters) {
  reply.WriteMapHeader(2);
  reply.WriteBulkString("type");
  reply.WriteBulkString(type);
  reply.WriteBulkString("spec");
  reply.WriteMapHeader(parameters.size());
  for (const auto& [name, value] : parameters) {
    reply.WriteBulkString(name);
    reply.WriteInteger(value);
  }
}

// The access flags are an upper bound for the command, not specific to each key.
void WriteKeySpecification(ReplyWriter& reply, const Command& command, int begin_index,
                           std::string_view type, SearchParameters parameters) {
  constexpr std::string_view kAccessNames[] = {"RO", "RW", "access", "update"};
  reply.WriteMapHeader(3);
  reply.WriteBulkString("flags");
  WriteBitNames(reply, command.flags & CommandFlag::kWrite ? 0b1110 : 0b0101, kAccessNames);
  reply.WriteBulkString("begin_search");
  WriteSearchStep(reply, "index", {{"index", begin_index}});
  reply.WriteBulkString("find_keys");
  WriteSearchStep(reply, type, parameters);
}

void WriteDescription(ReplyWriter& reply, const Command& command,
                      std::span<const Command> subcommands = {}) {
  const KeyPositions& keys = command.keys;
  const bool has_range = keys.first != 0;
  const bool has_count = keys.count_index != 0;
  reply.WriteArrayHeader(10);
  reply.WriteBulkString(command.name);
  reply.WriteInteger(command.arity);
  WriteBitNames(reply, command.flags | (has_count ? kMovableKeysFlag : 0), kFlagNames);
  reply.WriteInteger(keys.first);
  reply.WriteInteger(keys.last);
  reply.WriteInteger(has_range ? keys.step : 0);
  WriteBitNames(reply, command.categories, kCategoryNames);
  reply.WriteSetHeader(0);  // Tips.
  reply.WriteSetHeader(int{has_range} + int{has_count});
  if (has_range) {
    const int last_key = keys.last < 0 ? keys.last : keys.last - keys.first;
    WriteKeySpecification(reply, command, keys.first, "range",
                          {{"lastkey", last_key}, {"keystep", keys.step}, {"limit", 0}});
  }
  if (has_count) {
    WriteKeySpecification(reply, command, keys.count_index, "keynum",
                          {{"keynumidx", 0}, {"firstkey", 1}, {"keystep", keys.step}});
  }
  subcommands.empty() ? reply.WriteSetHeader(0) : reply.WriteArrayHeader(subcommands.size());
  for (const Command& subcommand : subcommands) WriteDescription(reply, subcommand);
}

void WriteDescriptionByName(ReplyWriter& reply, const CommandTable& table, std::string_view name) {
  const size_t separator = name.find('|');
  const CommandTable::Entry* entry = table.Find(name.substr(0, separator));
  if (entry == nullptr) return reply.WriteNull();
  if (separator == std::string_view::npos) {
    return WriteDescription(reply, entry->command, entry->subcommands);
  }
  const Command* subcommand = FindSubcommand(*entry, name.substr(separator + 1));
  subcommand == nullptr ? reply.WriteNull() : WriteDescription(reply, *subcommand);
}

bool MatchesFilter(const Command& command, std::string_view filter, std::string_view value) {
  if (IsKeyword(filter, "pattern")) {
    return MatchesGlob(absl::AsciiStrToLower(std::string(value)), command.name);
  }
  if (!IsKeyword(filter, "aclcat")) return false;
  for (uint32_t bits = command.categories; bits != 0; bits &= bits - 1) {
    if (IsKeyword(value, kCategoryNames[std::countr_zero(bits)].substr(1))) return true;
  }
  return false;
}

}  // namespace

void WriteCommandInfo(const CommandTable& table, Arguments arguments, ReplyWriter& reply) {
  if (arguments.size() <= 2) {
    reply.WriteArrayHeader(table.entries().size());
    for (const auto& entry : table.entries()) {
      WriteDescription(reply, entry.command, entry.subcommands);
    }
    return;
  }
  reply.WriteArrayHeader(arguments.size() - 2);
  for (const auto name : arguments.subspan(2)) WriteDescriptionByName(reply, table, name);
}

void WriteCommandList(const CommandTable& table, Arguments arguments, ReplyWriter& reply) {
  const bool has_filter = arguments.size() == 5 && IsKeyword(arguments[2], "filterby") &&
                          (IsKeyword(arguments[3], "module") || IsKeyword(arguments[3], "aclcat") ||
                           IsKeyword(arguments[3], "pattern"));
  if (!has_filter && arguments.size() != 2) return reply.WriteError(kSyntaxError);
  const size_t offset = reply.size();
  uint64_t count = 0;
  const auto write_name = [&](const Command& command) {
    if (has_filter && !MatchesFilter(command, arguments[3], arguments[4])) return;
    reply.WriteBulkString(command.name);
    ++count;
  };
  for (const auto& entry : table.entries()) {
    write_name(entry.command);
    std::ranges::for_each(entry.subcommands, write_name);
  }
  reply.InsertArrayHeader(offset, count);
}

void WriteCommandKeys(const CommandTable& table, Arguments arguments, ReplyWriter& reply) {
  const Arguments request = arguments.subspan(2);
  const Result<const Command*> command = table.Resolve(request);
  if (!command) {
    return reply.WriteError(command.error().code == ErrorCode::kNotFound
                                ? "ERR Invalid command specified"
                                : "ERR Invalid number of arguments specified for command");
  }
  std::vector<std::string_view> names;
  if (!AppendKeyNames(**command, request, names)) {
    return reply.WriteError("ERR Invalid arguments specified for command");
  }
  if (names.empty()) return reply.WriteError("ERR The command has no key arguments");
  reply.WriteArrayHeader(names.size());
  for (const std::string_view name : names) reply.WriteBulkString(name);
}

}  // namespace pinkv

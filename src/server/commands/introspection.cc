#include "server/commands/introspection.h"

#include <bit>
#include <initializer_list>

#include "server/commands/arguments.h"

namespace pinkv {
namespace {

// Indexed by bit number.
constexpr std::string_view kFlagNames[] = {
    "write", "readonly",        "denyoom", "admin",   "noscript", "blocking",   "loading",
    "stale", "skip_commandlog", "fast",    "no_auth", "no_multi", "allow_busy", "movablekeys"};
constexpr uint32_t kMovableKeysFlag = 1 << (std::size(kFlagNames) - 1);
constexpr std::string_view kCategoryNames[] = {
    "@keyspace", "@read",     "@write",       "@set",        "@sortedset",   "@list",     "@hash",
    "@string",   "@bitmap",   "@hyperloglog", "@stream",     "@pubsub",      "@admin",    "@fast",
    "@slow",     "@blocking", "@dangerous",   "@connection", "@transaction", "@scripting"};

void WriteBitNames(ReplyWriter& reply, uint32_t bits, std::span<const std::string_view> names) {
  reply.WriteSetHeader(std::popcount(bits));
  for (; bits != 0; bits &= bits - 1) reply.WriteSimpleString(names[std::countr_zero(bits)]);
}

using SearchParameters = std::initializer_list<std::pair<std::string_view, int>>;

void WriteSearchStep(ReplyWriter& reply, std::string_view type, SearchParameters parameters,
                     std::string_view keyword = {}) {
  reply.WriteMapHeader(2);
  reply.WriteBulkString("type");
  reply.WriteBulkString(type);
  reply.WriteBulkString("spec");
  reply.WriteMapHeader(parameters.size() + !keyword.empty());
  if (!keyword.empty()) {
    reply.WriteBulkString("keyword");
    reply.WriteBulkString(keyword);
  }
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
  if (const KeywordKeys* keys = command.keys.after_keyword) {
    WriteSearchStep(reply, "keyword", {{"startfrom", begin_index}}, keys->keyword);
  } else {
    WriteSearchStep(reply, "index", {{"index", begin_index}});
  }
  reply.WriteBulkString("find_keys");
  WriteSearchStep(reply, type, parameters);
}

}  // namespace

void WriteDescription(ReplyWriter& reply, const Command& command,
                      std::span<const Command> subcommands) {
  const KeyPositions& keys = command.keys;
  const bool has_range = keys.first != 0;
  const bool has_count = keys.count_index != 0;
  const bool has_keyword = keys.after_keyword != nullptr;
  reply.WriteArrayHeader(10);
  reply.WriteBulkString(command.name);
  reply.WriteInteger(command.arity);
  WriteBitNames(
      reply,
      (command.flags & ~CommandTrait::kAll) | (has_count || has_keyword ? kMovableKeysFlag : 0),
      kFlagNames);
  reply.WriteInteger(keys.first);
  reply.WriteInteger(keys.last);
  reply.WriteInteger(has_range ? keys.step : 0);
  WriteBitNames(reply, command.categories, kCategoryNames);
  reply.WriteSetHeader(0);  // Tips.
  reply.WriteSetHeader(int{has_range} + int{has_count} + int{has_keyword});
  if (has_keyword) {
    WriteKeySpecification(reply, command, keys.after_keyword->search_index, "range",
                          {{"lastkey", -1}, {"keystep", 1}, {"limit", 2}});
  }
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

bool HasAclCategory(const Command& command, std::string_view name) {
  for (uint32_t bits = command.categories; bits != 0; bits &= bits - 1) {
    if (IsKeyword(name, kCategoryNames[std::countr_zero(bits)].substr(1))) return true;
  }
  return false;
}

}  // namespace pinkv

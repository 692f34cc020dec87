// COMMAND and its subcommands.
#include "server/commands/glob.h"
#include "server/commands/handler_support.h"
#include "server/commands/introspection.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

Task<Status> DescribeAllCommands(ServerRequest& request) {
  const CommandTable& table = request.session.port.commands;
  request.reply.WriteArrayHeader(table.entries().size());
  for (const CommandTable::Entry& entry : table.entries()) {
    WriteDescription(request.reply, entry.command, entry.subcommands);
  }
  co_return {};
}

// For a command with `movablekeys`, redis-py sends COMMAND GETKEYS to one node, even after that
// node has stopped. All keys share a slot, so these descriptions give only the first key's
// position.
Task<Status> DescribeCommandsForRouting(ServerRequest& request) {
  const CommandTable& table = request.session.port.commands;
  request.reply.WriteArrayHeader(table.entries().size());
  for (const CommandTable::Entry& entry : table.entries()) {
    Command command = entry.command;
    if (const KeyPositions& keys = entry.command.keys; keys.count_index != 0) {
      // Unlike `last = first`, this range is empty for a script without keys and arguments.
      command.keys = {.first = keys.first != 0 ? keys.first : keys.count_index + 1,
                      .last = -1,
                      .step = std::numeric_limits<int>::max()};
    }
    WriteDescription(request.reply, command, entry.subcommands);
  }
  co_return {};
}

Task<Status> HandleInfo(ServerRequest& request) {
  if (request.arguments.size() == 1 && request.session.library_name.starts_with("redis-py")) {
    co_return co_await WriteCachedReply(request, CachedReply::kRoutingCommands,
                                        DescribeCommandsForRouting);
  }
  if (request.arguments.size() <= 2) {
    co_return co_await WriteCachedReply(request, CachedReply::kCommands, DescribeAllCommands);
  }
  const CommandTable& table = request.session.port.commands;
  request.reply.WriteArrayHeader(request.arguments.size() - 2);
  for (const std::string_view name : request.arguments.subspan(2)) {
    WriteDescriptionByName(request.reply, table, name);
    CO_RETURN_IF_ERROR(co_await PaceLoop(request));
  }
  co_return {};
}

// COMMAND LIST [FILTERBY MODULE name | ACLCAT category | PATTERN pattern].
Task<Status> HandleList(ServerRequest& request) {
  const Arguments arguments = request.arguments;
  const bool has_filter = arguments.size() == 5 && IsKeyword(arguments[2], "filterby");
  const bool filters_category = has_filter && IsKeyword(arguments[3], "aclcat");
  const bool filters_module = has_filter && IsKeyword(arguments[3], "module");
  std::string pattern = "*";
  if (has_filter && IsKeyword(arguments[3], "pattern")) {
    pattern = absl::AsciiStrToLower(std::string(arguments[4]));
  } else if (!filters_category && !filters_module && arguments.size() != 2) {
    co_return MakeUserError(kSyntaxError);
  }
  std::vector<const Command*> commands;
  for (const CommandTable::Entry& entry : request.session.port.commands.entries()) {
    commands.push_back(&entry.command);
    for (const Command& subcommand : entry.subcommands) commands.push_back(&subcommand);
  }
  std::vector<std::string_view> names;
  for (const Command* command : commands) {
    if (filters_module || (filters_category && !HasAclCategory(*command, arguments[4]))) continue;
    CO_ASSIGN_OR_RETURN(const bool is_match, co_await MatchGlob(request, pattern, command->name));
    if (is_match) names.push_back(command->name);
  }
  request.reply.WriteArrayHeader(names.size());
  for (const std::string_view name : names) request.reply.WriteBulkString(name);
  co_return {};
}

Task<Status> HandleGetKeys(ServerRequest& request) {
  constexpr std::string_view kInvalidError = "ERR Invalid arguments specified for command";
  const Arguments arguments = request.arguments.subspan(2);
  const Result<const Command*> command = request.session.port.commands.Resolve(arguments);
  if (!command) {
    co_return MakeUserError(command.error().code == ErrorCode::kNotFound
                                ? "ERR Invalid command specified"
                                : "ERR Invalid number of arguments specified for command");
  }
  const Result<KeyNames> names = KeyNames::Find(**command, arguments);
  if (!names) co_return MakeUserError(kInvalidError);
  // A script may have no key.
  if (names->size() == 0 && (*command)->keys.count_index == 0) {
    co_return MakeUserError("ERR The command has no key arguments");
  }
  request.reply.WriteArrayHeader(names->size());
  for (size_t index = 0; index < names->size(); ++index) {
    if (!CheckKeySize((*names)[index])) co_return MakeUserError(kInvalidError);
    request.reply.WriteBulkString((*names)[index]);
    CO_RETURN_IF_ERROR(co_await PaceLoop(request));
  }
  co_return {};
}

Task<Status> HandleCount(ServerRequest& request) {
  request.reply.WriteInteger(request.session.port.commands.entries().size());
  co_return {};
}

// The table holds no documentation, and every field of a command's map is optional.
Task<Status> HandleDocs(ServerRequest& request) {
  const CommandTable& table = request.session.port.commands;
  std::vector<std::string_view> names;
  for (const std::string_view name : request.arguments.subspan(2)) {
    if (const CommandTable::Entry* entry = table.Find(name)) names.push_back(entry->command.name);
  }
  if (request.arguments.size() == 2) {
    for (const CommandTable::Entry& entry : table.entries()) names.push_back(entry.command.name);
  }
  request.reply.WriteMapHeader(names.size());
  for (const std::string_view name : names) {
    request.reply.WriteBulkString(name);
    request.reply.WriteMapHeader(0);
  }
  co_return {};
}

constexpr uint32_t kCategory = AclCategory::kConnection;

constexpr ServerCommand kCommands[] = {
    {"command", -1, kAnyRoleFlags, kCategory, RunAsDiscovery<HandleInfo>},
    {"command|info", -2, kAnyRoleFlags, kCategory, RunAsDiscovery<HandleInfo>},
    {"command|list", -2, kAnyRoleFlags, kCategory, HandleList},
    {"command|getkeys", -3, kAnyRoleFlags | CommandTrait::kVariadic, kCategory, HandleGetKeys},
    {"command|count", 2, kAnyRoleFlags, kCategory, HandleCount},
    {"command|docs", -2, kAnyRoleFlags, kCategory, RunAsDiscovery<HandleDocs>},
};

}  // namespace

std::span<const ServerCommand> GetIntrospectionCommands() { return kCommands; }

}  // namespace pinkv

// The descriptions that COMMAND and its subcommands return.
#pragma once

#include "server/commands/command_table.h"

namespace pinkv {

// Writes an element of the reply of COMMAND INFO.
void WriteDescription(ReplyWriter& reply, const Command& command,
                      std::span<const Command> subcommands = {});
// The same for a name such as "get" or "client|id". Writes null if the name is unknown.
void WriteDescriptionByName(ReplyWriter& reply, const CommandTable& table, std::string_view name);

// `name` lacks the '@', and may have any case.
bool HasAclCategory(const Command& command, std::string_view name);

}  // namespace pinkv

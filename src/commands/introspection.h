// The replies of COMMAND and its subcommands. `arguments` is the whole request, with valid arity.
#pragma once

#include "commands/command_table.h"

namespace pinkv {

// COMMAND, and COMMAND INFO [name ...].
void WriteCommandInfo(const CommandTable& table, Arguments arguments, ReplyWriter& reply);
// COMMAND LIST [FILTERBY MODULE name | ACLCAT category | PATTERN pattern].
void WriteCommandList(const CommandTable& table, Arguments arguments, ReplyWriter& reply);
// COMMAND GETKEYS command [argument ...].
void WriteCommandKeys(const CommandTable& table, Arguments arguments, ReplyWriter& reply);

}  // namespace pinkv

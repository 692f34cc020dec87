// The rows of the command table. Each *_commands.cc file defines its own, next to its handlers.
#pragma once

#include <span>

#include "server/commands/command.h"

namespace pinkv {

std::span<const Command> GetKeyCommands();
std::span<const Command> GetExpiryCommands();
std::span<const Command> GetDumpCommands();
std::span<const Command> GetStringCommands();
std::span<const Command> GetStringEditCommands();
std::span<const Command> GetSubsequenceCommands();
std::span<const Command> GetBitmapCommands();
std::span<const Command> GetBitFieldCommands();
std::span<const Command> GetHyperLogLogCommands();
std::span<const Command> GetHashCommands();
std::span<const Command> GetListCommands();
std::span<const Command> GetListEndCommands();
std::span<const Command> GetFieldExpiryCommands();
std::span<const Command> GetSetCommands();
std::span<const Command> GetSetAlgebraCommands();
std::span<const Command> GetSortedSetCommands();
std::span<const Command> GetSortedSetRangeCommands();
std::span<const Command> GetSortedSetAlgebraCommands();
std::span<const Command> GetStreamCommands();
std::span<const Command> GetStreamReadCommands();
std::span<const Command> GetStreamGroupCommands();
std::span<const Command> GetStreamPendingCommands();
std::span<const Command> GetStreamInfoCommands();

}  // namespace pinkv

// The commands on the deadlines of hash fields.
#pragma once

#include "server/commands/command.h"

namespace pinkv {

// No client can send it. It removes some expired fields of its one key, if that is a hash, and
// replies 1 if more are left.
const Command& GetFieldRemovalCommand();

}  // namespace pinkv

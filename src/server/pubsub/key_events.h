// Derives Valkey's keyspace events from what a command has done to its keys, so that no handler
// contains any code for them. See journal/keyspace-events.md.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "server/commands/command.h"

namespace pinkv {

// One of the keys of a write command that has ended.
struct KeyChange {
  KeyPresence before = KeyPresence::kAbsent;
  bool exists = false;
  bool is_written = false;
  bool is_repeated = false;  // An earlier key of the command has the same name.
};

struct KeyspaceEvent {
  char event_class = 'g';  // See KeyEventClasses.
  std::string_view name;   // Has static lifetime.
  size_t key_index = 0;
};

// `changes` has one element for each of `context.keys`. `has_error` tells whether the reply is one.
std::vector<KeyspaceEvent> DeriveKeyspaceEvents(const Command& command,
                                                const CommandContext& context,
                                                std::span<const KeyChange> changes, bool has_error);

// Every write command must have one.
bool HasKeyspaceEventRule(const Command& command);

}  // namespace pinkv

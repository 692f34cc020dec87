// Collects commands, and returns those of each slot together and in their order.
//
// A single server lists its keys in no order of slots, and pinkv pays for a transaction and a
// position each time that the slot changes. See journal/import.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "server/commands/command.h"

namespace pinkv {

class SlotSorter {
 public:
  struct Entry {
    SlotId slot;
    Arguments arguments;
  };

  bool IsFull() const;
  // Not between the calls of TakeCommand.
  void AddCommand(SlotId slot, Arguments arguments);
  // Call it until it returns nullopt. The entry is valid until the next call.
  std::optional<Entry> TakeCommand();

 private:
  struct Location {
    auto operator<=>(const Location&) const = default;

    uint16_t order;  // Adjacent slots are far apart, so that all shards of pinkv get work.
    SlotId slot;
    uint32_t offset;
  };

  std::string bytes_;
  std::vector<Location> locations_;
  size_t taken_count_ = 0;
  std::vector<std::string_view> arguments_;
};

}  // namespace pinkv

// The one table of commands: the data commands, plus the rows that the server adds.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "server/commands/command.h"

namespace pinkv {

// Immutable after the last Add, so event loops may share it.
class CommandTable {
 public:
  // A top-level command.
  struct Entry {
    Command command;
    std::vector<Command> subcommands;
  };

  // Contains every data command.
  CommandTable();

  // Invalidates pointers to rows. The first subcommand of an absent parent creates that parent with
  // arity -2; a parent that also runs alone, such as COMMAND, is added before its subcommands.
  void Add(Command command);

  // Finds the command or subcommand that nonempty `arguments` name, and checks its arity. The
  // message of an error is the reply: kNotFound for an unknown or unsupported name,
  // kInvalidArgument for a wrong argument count.
  Result<const Command*> Resolve(Arguments arguments) const;

  // Ignores case. Null if there is no such top-level command.
  const Entry* Find(std::string_view name) const;
  std::span<const Entry> entries() const { return entries_; }
  // Includes subcommands.
  size_t command_count() const { return command_count_; }

 private:
  // With the size, the first and last bytes identify a name of up to 16 bytes.
  struct Bucket {
    std::array<uint64_t, 2> folded_name{};
    uint32_t name_size = 0;  // 0 in an empty bucket.
    uint32_t entry_index = 0;
  };
  static constexpr int kBucketBits = 10;

  // The index of the bucket of `name`, or of the empty bucket that it would take.
  size_t FindBucket(std::string_view name) const;

  std::vector<Entry> entries_;
  std::vector<Bucket> buckets_{size_t{1} << kBucketBits};
  uint16_t command_count_ = 0;
};

// Ignores case. `name` excludes the parent's name. Null if there is no such subcommand.
const Command* FindSubcommand(const CommandTable::Entry& entry, std::string_view name);

}  // namespace pinkv

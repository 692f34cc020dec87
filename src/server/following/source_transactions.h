// The encoding of a source's transactions: commands, and then the position after them.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace pinkv::following {

// `arguments` is not empty.
void AppendCommand(std::string& output, std::span<const std::string_view> arguments);
void AppendTransactionEnd(std::string& output, std::string_view position);

// Consecutive decoded transactions. Its views point into the encoded bytes.
struct TransactionGroup {
  struct CommandBounds {
    size_t transaction_index = 0;
    size_t argument_offset = 0;
    size_t argument_count = 0;
  };

  std::span<const std::string_view> GetArguments(const CommandBounds& command) const {
    return std::span(arguments).subspan(command.argument_offset, command.argument_count);
  }

  size_t transaction_count = 0;
  std::vector<CommandBounds> commands;
  std::vector<std::string_view> arguments;
  std::string_view position;  // The last one that is not empty.
};

// Takes one transaction from `input`, and more while all of them have at most `max_bytes`. Fails
// with kInvalidArgument.
Result<TransactionGroup> ReadTransactionGroup(std::string_view& input, size_t max_bytes);

}  // namespace pinkv::following

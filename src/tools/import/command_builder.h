// Collects the arguments of one command, whose sources are valid only briefly.
#pragma once

#include <absl/functional/function_ref.h>

#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "server/commands/command.h"

namespace pinkv {

// The arguments are valid during the call.
using CommandSink = absl::FunctionRef<void(Arguments)>;

inline void EmitCommand(CommandSink sink, std::initializer_list<std::string_view> arguments) {
  sink(Arguments(arguments.begin(), arguments.size()));
}

class CommandBuilder {
 public:
  size_t argument_count() const { return end_offsets_.size(); }
  size_t size_bytes() const { return bytes_.size(); }

  // Starts another command.
  void Reset(std::initializer_list<std::string_view> arguments) {
    bytes_.clear();
    end_offsets_.clear();
    for (const std::string_view argument : arguments) Append(argument);
  }
  void Append(std::string_view argument) {
    bytes_.append(argument);
    end_offsets_.push_back(bytes_.size());
  }
  // Valid until the next change.
  Arguments GetArguments() {
    arguments_.clear();
    for (size_t offset = 0; const size_t end_offset : end_offsets_) {
      arguments_.push_back(std::string_view(bytes_).substr(offset, end_offset - offset));
      offset = end_offset;
    }
    return arguments_;
  }

 private:
  std::string bytes_;
  std::vector<size_t> end_offsets_;
  std::vector<std::string_view> arguments_;
};

}  // namespace pinkv

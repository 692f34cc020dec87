#include "commands/command.h"

#include "commands/errors.h"
#include "resp/numbers.h"

namespace pinkv {
namespace {

Result<int64_t> ParseKeyCount(const Command& command, Arguments arguments) {
  const KeyPositions& keys = command.keys;
  const auto make_error = [&](std::string_view format) {
    return MakeUserError(fmt::format(fmt::runtime(format), command.name));
  };
  const std::optional<int64_t> count = ParseInteger(arguments[keys.count_index]);
  if (!count) return make_error(keys.count_errors->not_an_integer);
  if (*count < keys.min_count) return make_error(keys.count_errors->too_small);
  if (*count > (std::ssize(arguments) - keys.count_index - 1) / keys.step) {
    return make_error(keys.count_errors->too_large);
  }
  return *count;
}

}  // namespace

Status AppendKeyNames(const Command& command, Arguments arguments,
                      std::vector<std::string_view>& names) {
  const KeyPositions& keys = command.keys;
  int64_t counted_key_count = 0;
  if (keys.count_index != 0) {
    ASSIGN_OR_RETURN(counted_key_count, ParseKeyCount(command, arguments));
  }
  const size_t initial_count = names.size();
  if (keys.first != 0) {
    const int64_t last = keys.last < 0 ? std::ssize(arguments) + keys.last : keys.last;
    for (int64_t index = keys.first; index <= last; index += keys.step) {
      names.push_back(arguments[index]);
    }
  }
  for (int64_t index = 0; index < counted_key_count; ++index) {
    names.push_back(arguments[keys.count_index + 1 + index * keys.step]);
  }
  for (const std::string_view name : std::span(names).subspan(initial_count)) {
    if (name.size() <= kMaxKeyBytes) continue;
    names.resize(initial_count);
    return MakeUserError(fmt::format("ERR key of {} bytes exceeds the limit of {} bytes",
                                     name.size(), kMaxKeyBytes));
  }
  return {};
}

Status CommandExecution::await_resume() {
  Status status = Task::await_resume();
  if (status) status = reply_.CheckSize();
  if (status) [[likely]]
    return {};
  Error error = std::move(status).error();
  reply_.Truncate(reply_offset_);
  if (!IsUserError(error)) return std::unexpected(std::move(error));
  reply_.WriteError(error.message);
  return {};
}

}  // namespace pinkv

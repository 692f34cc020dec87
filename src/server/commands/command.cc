#include "server/commands/command.h"

#include "server/commands/errors.h"
#include "server/resp/numbers.h"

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

Result<KeyNames> KeyNames::Find(const Command& command, Arguments arguments) {
  const KeyPositions& keys = command.keys;
  KeyNames names;
  names.positions_ = &keys;
  names.arguments_ = arguments;
  if (keys.count_index != 0) {
    ASSIGN_OR_RETURN(names.counted_count_, ParseKeyCount(command, arguments));
  }
  if (keys.first != 0) {
    const int64_t last = keys.last < 0 ? std::ssize(arguments) + keys.last : keys.last;
    names.range_count_ =
        keys.step == 1 ? last - keys.first + 1 : (last - keys.first) / keys.step + 1;
    names.first_index_ = keys.first;
  } else if (keys.after_keyword != nullptr) {
    ASSIGN_OR_RETURN(const KeyArgumentRange range, keys.after_keyword->find_range(arguments));
    names.first_index_ = range.first_index;
    names.range_count_ = range.count;
  }
  return names;
}

Status CheckKeySize(std::string_view name) {
  if (name.size() <= kMaxKeyBytes) [[likely]]
    return {};
  return MakeError(ErrorCode::kLimitExceeded, "key of {} bytes exceeds the limit of {} bytes",
                   name.size(), kMaxKeyBytes);
}

Status CheckOptionCount(size_t argument_count) {
  constexpr size_t kMaxOptionCount = 16384;
  if (argument_count <= kMaxOptionCount) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "the options of a command exceed the limit of {} arguments", kMaxOptionCount);
}

Status AppendKeyNames(const Command& command, Arguments arguments,
                      std::vector<std::string_view>& names) {
  ASSIGN_OR_RETURN(const KeyNames found, KeyNames::Find(command, arguments));
  for (size_t index = 0; index < found.size(); ++index) {
    RETURN_IF_ERROR(CheckKeySize(names.emplace_back(found[index])));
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

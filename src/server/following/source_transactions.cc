#include "server/following/source_transactions.h"

#include "base/check.h"
#include "base/encoding.h"
#include "storage/store/source_state.h"

namespace pinkv::following {

void AppendCommand(std::string& output, std::span<const std::string_view> arguments) {
  PINKV_CHECK(!arguments.empty(), "a command has no name");
  AppendVarint(output, arguments.size());
  for (const std::string_view argument : arguments) AppendLengthPrefixed(output, argument);
}

void AppendTransactionEnd(std::string& output, std::string_view position) {
  AppendVarint(output, 0);
  AppendLengthPrefixed(output, position);
}

Result<TransactionGroup> ReadTransactionGroup(std::string_view& input, size_t max_bytes) {
  TransactionGroup group;
  const size_t initial_size = input.size();
  do {
    const size_t command_count = group.commands.size();
    ByteReader reader(input);
    while (const uint64_t argument_count = reader.ReadVarint()) {
      if (argument_count > reader.remaining().size()) reader.MarkInvalid();
      if (!reader.ok()) break;
      group.commands.push_back({group.transaction_count, group.arguments.size(), argument_count});
      for (uint64_t index = 0; index < argument_count; ++index) {
        group.arguments.push_back(reader.ReadLengthPrefixed());
      }
    }
    const std::string_view position = reader.ReadLengthPrefixed();
    if (!reader.ok()) return MakeError(ErrorCode::kInvalidArgument, "a transaction is truncated");
    if (position.size() > kMaxSourcePositionBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "a position has {} bytes, and the limit is {}",
                       position.size(), kMaxSourcePositionBytes);
    }
    if (group.transaction_count > 0 && initial_size - reader.remaining().size() > max_bytes) {
      group.commands.resize(command_count);
      break;
    }
    input = reader.remaining();
    ++group.transaction_count;
    if (!position.empty()) group.position = position;
  } while (!input.empty());
  return group;
}

}  // namespace pinkv::following

// What the handlers of all families share.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "server/commands/arguments.h"
#include "server/commands/command.h"
#include "server/commands/errors.h"
#include "server/commands/ready_or_task.h"

namespace pinkv {

inline constexpr uint32_t kSlowRead = CommandFlag::kReadOnly;
inline constexpr uint32_t kFastRead = kSlowRead | CommandFlag::kFast;
inline constexpr uint32_t kSlowWrite = CommandFlag::kWrite;
inline constexpr uint32_t kFastWrite = kSlowWrite | CommandFlag::kFast;
inline constexpr uint32_t kSlowInsert = kSlowWrite | CommandFlag::kDenyOom;
inline constexpr uint32_t kFastInsert = kFastWrite | CommandFlag::kDenyOom;

// Makes a CommandHandler of a function that has further parameters.
template <auto kFunction, auto... kArguments>
Task<Status> Bind(CommandContext& context) {
  return kFunction(context, kArguments...);
}

// Every loop whose length depends on a request or on data awaits this in each iteration. It
// enforces the reply and transaction limits, and periodically yields to the event loop.
ReadyOrTask<Status> PaceLoop(CommandContext& context, uint64_t iteration_count = 1);

// Writes a bulk string in steps. `bytes` stay valid across a suspension. `context` is a
// CommandContext or another type for which PaceLoop is overloaded.
Task<Status> WriteBulkStringInSteps(auto& context, std::string_view bytes) {
  context.reply.WriteBulkHeader(bytes.size());
  context.reply.AnnounceBytes(bytes.size());
  for (size_t offset = 0; offset < bytes.size(); offset += kBytesPerStep) {
    context.reply.WriteEncoded(bytes.substr(offset, kBytesPerStep));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, 0));
  }
  context.reply.WriteStringEnd();
  co_return {};
}

// In these, `value` is the transaction's last read of `key`, and is invalid afterwards. The first
// passes a part of it to `visit` until that returns false, the second appends a part to the reply,
// and the third writes it as a bulk string or null.
Task<Status> VisitValueInSteps(CommandContext& context, const Key& key, std::string_view value,
                               size_t begin, size_t byte_count,
                               absl::FunctionRef<bool(std::string_view)> visit);
Task<Status> AppendValueInSteps(CommandContext& context, const Key& key, std::string_view value,
                                size_t begin, size_t byte_count);
ReadyOrTask<Status> WriteValue(CommandContext& context, const Key& key,
                               std::optional<std::string_view> value);

// Fails with WRONGTYPE if the key exists with another type.
Result<std::optional<KeyInfo>> FindKey(Transaction& transaction, const Key& key, ValueType type);

// Transaction::ReadValue, without a coroutine frame if the value is in memory.
ReadyOrTask<Result<std::string_view>> ReadValue(Transaction& transaction, const Key& key);

struct StoredString {
  std::optional<std::string_view> value;  // Valid until the transaction next suspends or writes.
  UnixMillis expiry = kNoExpiry;
};

// Fails with WRONGTYPE if the key is a collection.
ReadyOrTask<Result<StoredString>> ReadString(Transaction& transaction, const Key& key);

// See CommandContext::side_effect_keys. `key` is an element of context.keys.
inline void ReportSideEffect(CommandContext& context, const Key& key) {
  if (context.side_effect_keys == nullptr) return;
  context.side_effect_keys->push_back(&key - context.keys.data());
}

// Returns whether the key existed.
bool DeleteIfPresent(Transaction& transaction, const Key& key);

// Both fail with a user error if the sum is not representable.
Result<int64_t> AddIntegers(int64_t value, int64_t increment);
Result<std::string> AddAndFormatFloats(long double value, long double increment);

}  // namespace pinkv

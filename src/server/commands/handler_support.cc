#include "server/commands/handler_support.h"

#include <cmath>

#include "server/resp/numbers.h"

namespace pinkv {
namespace {

Task<Status> YieldToEventLoop(Transaction& transaction) {
  co_await transaction.runtime().Yield();
  co_return transaction.CheckCanCommit();
}

Task<Result<StoredString>> ReadUncachedString(Transaction& transaction, const Key& key,
                                              UnixMillis expiry) {
  CO_ASSIGN_OR_RETURN(const std::string_view value, co_await transaction.ReadValue(key));
  co_return StoredString{value, expiry};
}

Task<Status> WriteLongValue(CommandContext& context, const Key& key, std::string_view value) {
  context.reply.WriteBulkHeader(value.size());
  CO_RETURN_IF_ERROR(co_await AppendValueInSteps(context, key, value, 0, value.size()));
  context.reply.WriteStringEnd();
  co_return {};
}

}  // namespace

ReadyOrTask<Status> PaceLoop(CommandContext& context, uint64_t iteration_count) {
  RETURN_IF_ERROR(context.reply.CheckSize());
  if (context.check_abort != nullptr) RETURN_IF_ERROR((*context.check_abort)());
  if (context.pacer.AddIterations(iteration_count)) return YieldToEventLoop(context.transaction);
  return context.transaction.CheckCanCommit();
}

Task<Status> AppendValueInSteps(CommandContext& context, const Key& key, std::string_view value,
                                size_t begin, size_t byte_count) {
  context.reply.AnnounceBytes(byte_count);
  const auto append_part = [&](std::string_view part) {
    context.reply.WriteEncoded(part);
    return true;
  };
  co_return co_await VisitValueInSteps(context, key, value, begin, byte_count, append_part);
}

Task<Status> VisitValueInSteps(CommandContext& context, const Key& key, std::string_view value,
                               size_t begin, size_t byte_count,
                               absl::FunctionRef<bool(std::string_view)> visit) {
  const size_t size = value.size();
  for (size_t offset = 0; offset < byte_count; offset += kBytesPerStep) {
    if (!visit(value.substr(begin, byte_count).substr(offset, kBytesPerStep))) break;
    if (byte_count - offset <= kBytesPerStep) break;
    // A value that was read from disk belongs to the transaction. A cached one may move.
    const bool is_cached =
        context.transaction.ReadCachedValue(key).value_or("").data() == value.data();
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, kIterationsPerYield));
    if (!is_cached) continue;
    CO_ASSIGN_OR_RETURN(value, co_await ReadValue(context.transaction, key));
    if (value.size() != size) {
      co_return MakeError(ErrorCode::kInternal, "a locked value changed from {} to {} bytes", size,
                          value.size());
    }
  }
  co_return {};
}

ReadyOrTask<Status> WriteValue(CommandContext& context, const Key& key,
                               std::optional<std::string_view> value) {
  if (value && value->size() > kBytesPerStep) [[unlikely]]
    return WriteLongValue(context, key, *value);
  context.reply.WriteBulkStringOrNull(value);
  return Status();
}

Result<std::optional<KeyInfo>> FindKey(Transaction& transaction, const Key& key, ValueType type) {
  const std::optional<KeyInfo> info = transaction.Find(key);
  if (info && info->type != type) return MakeUserError(kWrongTypeError);
  return info;
}

ReadyOrTask<Result<std::string_view>> ReadValue(Transaction& transaction, const Key& key) {
  if (const auto value = transaction.ReadCachedValue(key)) return *value;
  return transaction.ReadValue(key);
}

ReadyOrTask<Result<StoredString>> ReadString(Transaction& transaction, const Key& key) {
  ASSIGN_OR_RETURN(const auto info, FindKey(transaction, key, ValueType::kString));
  if (!info) return StoredString{};
  if (const auto value = transaction.ReadCachedValue(key)) return StoredString{value, info->expiry};
  return ReadUncachedString(transaction, key, info->expiry);
}

bool DeleteIfPresent(Transaction& transaction, const Key& key) {
  return transaction.DeleteIfPresent(key);
}

Result<int64_t> AddIntegers(int64_t value, int64_t increment) {
  int64_t sum = 0;
  if (__builtin_add_overflow(value, increment, &sum)) {
    return MakeUserError("ERR increment or decrement would overflow");
  }
  return sum;
}

Result<std::string> AddAndFormatFloats(long double value, long double increment) {
  const long double sum = value + increment;
  if (!std::isfinite(sum)) return MakeUserError("ERR increment would produce NaN or Infinity");
  return FormatLongDouble(sum);
}

}  // namespace pinkv

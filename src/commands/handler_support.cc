#include "commands/handler_support.h"

#include <cmath>

#include "resp/numbers.h"

namespace pinkv {
namespace {

// The slowest kind of iteration, an update in the range index, takes a few microseconds.
constexpr uint64_t kIterationsPerYield = 64;

Task<Status> YieldToEventLoop(Transaction& transaction) {
  co_await transaction.runtime().Yield();
  co_return transaction.CheckSize();
}

Task<Result<StoredString>> ReadUncachedString(Transaction& transaction, const Key& key,
                                              UnixMillis expiry) {
  CO_ASSIGN_OR_RETURN(const std::string_view value, co_await transaction.ReadValue(key));
  co_return StoredString{value, expiry};
}

}  // namespace

ReadyOrTask<Status> PaceLoop(CommandContext& context, uint64_t iteration_count) {
  RETURN_IF_ERROR(context.reply.CheckSize());
  context.iterations_since_yield += iteration_count;
  if (context.iterations_since_yield >= kIterationsPerYield) {
    context.iterations_since_yield = 0;
    return YieldToEventLoop(context.transaction);
  }
  return context.transaction.CheckSize();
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
  if (!transaction.Find(key)) return false;
  transaction.Delete(key);
  return true;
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

#include "tools/import/source_scope.h"

namespace pinkv {

std::unexpected<Error> MakeReshardingError(std::string_view evidence) {
  return MakeError(ErrorCode::kInProgress,
                   "the source is being resharded: {}. Start the importers again once that has "
                   "ended; they copy the changed shards again",
                   evidence);
}

std::string QuoteKey(std::string_view key) {
  constexpr size_t kMaxQuotedBytes = 200;
  return fmt::format("{:?}{}", key.substr(0, kMaxQuotedBytes),
                     key.size() > kMaxQuotedBytes ? "..." : "");
}

SourceScope::SourceScope(const SlotSet& slots, std::optional<uint32_t> database)
    : database_(database) {
  for (const SlotId slot : slots.ToVector()) slots_.set(slot.value);
}

Result<bool> SourceScope::ImportsDatabase(uint64_t database) const {
  if (database_ || database == 0) return database == database_.value_or(0);
  return MakeError(ErrorCode::kLimitExceeded,
                   "it is in database {}, and pinkv has only one. End the URL with /0 to leave out "
                   "the others",
                   database);
}

Result<SlotId> SourceScope::FindSlot(std::string_view key) const {
  const SlotId slot = ComputeSlot(key);
  if (slots_[slot.value]) return slot;
  return MakeReshardingError(
      fmt::format("the key {} is on a shard that does not own its slot {}", QuoteKey(key), slot));
}

}  // namespace pinkv

#include "commands/member_prefetch.h"

#include <tuple>

namespace pinkv {

Task<> PrefetchMember(Store& store, SlotId slot, const Key& key, Arguments arguments,
                      MemberAccess access) {
  // The transaction only keeps the indexes open. It has no keys, so it may see the partial writes
  // of the lock's holder; every result is discarded.
  Transaction transaction(store, slot, /*keys=*/{}, TransactionMode::kReadOnly);
  if (!transaction.TryBegin()) co_return;
  const std::optional<KeyInfo> info = transaction.Find(key);
  if (!info || info->collection == CollectionId{}) co_return;

  RangeIndex& index = transaction.range_index();
  const CollectionKey collection = transaction.OpenCollection(info->collection);
  const std::string_view member = arguments[access.argument_index];
  if (info->type != ValueType::kSortedSet) {
    std::ignore = co_await index.GetField(collection, member);
    co_return;
  }
  const auto score = (co_await index.GetScore(collection, member)).value_or(std::nullopt);
  if (access.reads_rank && score) {
    std::ignore = co_await index.CountScoresBelow(collection, *score, member);
  }
}

}  // namespace pinkv

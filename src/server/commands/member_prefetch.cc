#include "server/commands/member_prefetch.h"

#include "storage/range/range_index.h"

namespace pinkv {
namespace {

// The transaction only keeps the indexes open. It has no keys, so it may see the partial writes of
// the lock's holder; every result is discarded.
class CollectionView {
 public:
  CollectionView(Store& store, SlotId slot, const Key& key)
      : transaction_(store, slot, /*keys=*/{}, TransactionMode::kReadOnly) {
    if (transaction_.TryBegin()) info_ = transaction_.Find(key).value_or(KeyInfo{});
  }

  bool exists() const { return info_.collection != CollectionId{}; }
  RangeIndex& index() { return transaction_.range_index(); }
  CollectionKey key() const { return {transaction_.slot(), info_.collection}; }
  ValueType type() const { return info_.type; }

 private:
  Transaction transaction_;
  KeyInfo info_;
};

}  // namespace

bool IsMemberLoadable(Store& store, SlotId slot, const Key& key, Arguments arguments,
                      MemberAccess access) {
  if (!store.IsColdCollection(slot, key.digest)) return false;
  CollectionView view(store, slot, key);
  return view.exists() &&
         !view.index().IsMemberCached(view.key(), view.type(),
                                      {arguments[access.argument_index], access.reads_rank});
}

Task<> PrefetchMember(Store& store, SlotId slot, const Key& key, Arguments arguments,
                      MemberAccess access) {
  CollectionView view(store, slot, key);
  if (!view.exists()) co_return;
  co_await view.index().LoadMember(view.key(), view.type(),
                                   {arguments[access.argument_index], access.reads_rank});
}

}  // namespace pinkv

// Most of the program includes these two headers. If they included the store's internals, each edit
// of an index would rebuild it. See journal/store-interfaces.md.
#include "storage/store/store.h"
#include "storage/store/transaction.h"

namespace pinkv {

class KeyTable;
struct StoreCore;

template <typename T>
concept CompleteType = requires { sizeof(T); };

static_assert(CompleteType<Store> && CompleteType<Transaction>);
static_assert(!CompleteType<KeyTable>);
static_assert(!CompleteType<RangeIndex>);
static_assert(!CompleteType<CollectionKey>);
static_assert(!CompleteType<StoreCore>);

}  // namespace pinkv

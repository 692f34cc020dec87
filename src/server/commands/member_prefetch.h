// Loads the range-index blocks of a command before it takes its key's lock. Otherwise all cache
// misses on one large collection would be served one at a time. See journal/member-prefetch.md.
#pragma once

#include "server/commands/command.h"

namespace pinkv {

// Both take no lock and change only caches. `access.argument_index` is an index of `arguments`.
bool IsMemberLoadable(Store& store, SlotId slot, const Key& key, Arguments arguments,
                      MemberAccess access);
Task<> PrefetchMember(Store& store, SlotId slot, const Key& key, Arguments arguments,
                      MemberAccess access);

}  // namespace pinkv

// One copy's part in following a source: it answers importers, and as a primary it follows the
// archive of a standby, or watches its own archive for a promotion. See journal/standby.md.
//
// Without a standby or an archive it has no timer.
#pragma once

#include "cluster/membership/copy_context.h"
#include "runtime/objects/object_store.h"

namespace pinkv {
struct ClientPort;
}

namespace pinkv::standby {

// `port` is that of the copy. Never returns.
Task<> RunFollowingServices(CopyContext& context, ObjectStoreFactory open_store, ClientPort& port);

}  // namespace pinkv::standby

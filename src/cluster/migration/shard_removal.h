// The last step of a remove-shard operation. The shard's primary takes it, because only its log
// shows that no slot is on its way in or out.
#pragma once

#include "cluster/migration/ownership_log.h"

namespace pinkv {

// Deletes the shard's records once it holds no slots. It returns only when the view has no removal
// of this shard that could still take effect, and the caller imports nothing until then.
Task<> RunShardRemoval(OwnershipLog& log);

}  // namespace pinkv

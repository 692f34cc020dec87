// Lets a replaced replica store the log without applying it, while its successor syncs from the
// replica that stays.
//
// It still acknowledges, confirms reads and is sealed like any voter, so durability is the same.
// It replays its log if it is read, if a client waits on it, if the shard's slots change, or if the
// replacement or that other replica fails. See journal/file-shipping.md.
#pragma once

#include "cluster/membership/copy_context.h"

namespace pinkv {

// Runs as long as the copy is open.
Task<> DeferApplyWhileReplaced(CopyContext& context);

}  // namespace pinkv

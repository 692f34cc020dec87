// Reports a key whose content is in the range index as changes, in bounded memory.
#pragma once

#include "storage/log/key_info.h"
#include "storage/store/store.h"
#include "streaming/changes/change.h"

namespace pinkv::changes {

// `key` has the slot, key, type and deadline of the changes. `store` owns that slot, has no time,
// and applies nothing meanwhile.
Task<Status> ScanCollection(Store& store, Change key, KeyInfo info, ChangeSink& sink);

}  // namespace pinkv::changes

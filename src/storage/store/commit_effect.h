// Something that a transaction causes outside the store, such as a message to subscribers.
#pragma once

#include <functional>

namespace pinkv {

// It outlives its transaction and possibly its client, so it owns what it uses.
using CommitEffect = std::move_only_function<void()>;

}  // namespace pinkv

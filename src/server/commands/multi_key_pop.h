// What the pops of lists and sorted sets share: the choice among several keys, and the wait.
#pragma once

#include <array>
#include <optional>

#include "server/commands/command.h"
#include "server/commands/errors.h"
#include "server/commands/ready_or_task.h"
#include "storage/range/entry.h"

namespace pinkv {

inline constexpr KeyCountErrors kPopKeyCountErrors{kInvalidKeyCountError, kInvalidKeyCountError};
// Of LMPOP and ZMPOP, of BLMPOP and BZMPOP, and of the commands that end with their timeout.
inline constexpr KeyPositions kMultiPopKeys{.count_index = 1, .count_errors = &kPopKeyCountErrors};
inline constexpr KeyPositions kBlockingMultiPopKeys{.count_index = 2,
                                                    .count_errors = &kPopKeyCountErrors};
inline constexpr KeyPositions kKeysBeforeTimeout{1, -2};

// The lower-case keywords for the end at which each Direction starts.
using EndNames = std::array<std::string_view, 2>;

Result<Direction> ParseEnd(std::string_view argument, const EndNames& names);

struct MultiPopOptions {
  Direction direction = Direction::kAscending;
  uint64_t count = 1;
  std::optional<Duration> timeout;  // Set if the command blocks.
};

// For LMPOP and ZMPOP, or if `is_blocking`, for BLMPOP and BZMPOP.
Result<MultiPopOptions> ParseMultiPopOptions(const CommandContext& context, const EndNames& names,
                                             bool is_blocking);

// The first of the context's first `key_count` keys that exists. Fails with WRONGTYPE unless it has
// `type`, but a client that has waited ignores such keys. Without one it writes a null array,
// blocks if there is a `timeout`, and returns null.
ReadyOrTask<Result<const Key*>> SelectPoppedKey(CommandContext& context, size_t key_count,
                                                ValueType type, std::optional<Duration> timeout);

}  // namespace pinkv

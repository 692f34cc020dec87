// Expiry arguments.
#pragma once

#include "server/commands/command.h"
#include "server/commands/ready_or_task.h"

namespace pinkv {

struct ExpiryFormat {
  int64_t unit_millis = 1;
  bool is_absolute = false;

  bool operator==(const ExpiryFormat&) const = default;
};

inline constexpr ExpiryFormat kRelativeSeconds{1000, false};
inline constexpr ExpiryFormat kRelativeMillis{1, false};
inline constexpr ExpiryFormat kAbsoluteSeconds{1000, true};
inline constexpr ExpiryFormat kAbsoluteMillis{1, true};

// Converts an integer argument of at least `minimum` to an absolute time, which may be in the past.
Result<UnixMillis> ParseExpiry(const CommandContext& context, std::string_view argument,
                               ExpiryFormat format, int64_t minimum);

// The format of the option EX, PX, EXAT or PXAT.
std::optional<ExpiryFormat> FindExpiryFormat(std::string_view option);
// The reply of TTL and its variants.
int64_t FormatDeadline(Transaction& transaction, UnixMillis deadline, ExpiryFormat format);

struct ExpireConditions {
  bool if_persistent = false;
  bool if_volatile = false;
  bool if_later = false;
  bool if_earlier = false;

  // A persistent key counts as expiring infinitely late.
  bool AllowChange(UnixMillis current, UnixMillis requested) const {
    if (current == kNoExpiry) return !if_volatile && !if_later;
    return !if_persistent && (!if_later || requested > current) &&
           (!if_earlier || requested < current);
  }
};

Result<ExpireConditions> ParseExpireConditions(Arguments options);

// Both take an existing key and its `info`, and suspend only if that has field deadlines.
// ExpireKeyAt deletes the key if `deadline` has passed.
ReadyOrTask<Status> SetKeyDeadline(Transaction& transaction, const Key& key, const KeyInfo& info,
                                   UnixMillis deadline);
ReadyOrTask<Status> ExpireKeyAt(Transaction& transaction, const Key& key, const KeyInfo& info,
                                UnixMillis deadline);

}  // namespace pinkv

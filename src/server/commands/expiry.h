// Expiry arguments.
#pragma once

#include "server/commands/command.h"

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

// Sets the expiry of an existing key, or deletes the key if that time has passed.
void ExpireKeyAt(Transaction& transaction, const Key& key, UnixMillis expiry);

}  // namespace pinkv

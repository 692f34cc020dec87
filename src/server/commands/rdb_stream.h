// A stream in Redis' serialization. See docs/formats/dump-payload.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "server/commands/command.h"
#include "server/commands/dump_payload.h"

namespace pinkv {

// The RDB types of streams. Each adds to the one before it.
struct RdbStreamType {
  enum : uint8_t {
    kBasic = 15,
    kWithCounters = 19,
    kWithActiveTimes = 21,
    kWithProducers = 26,
    kWithReleasedEntries = 27,
  };
};

// The flags of an entry in a node.
inline constexpr uint64_t kDeletedEntryFlag = 1;
inline constexpr uint64_t kSameFieldsFlag = 2;

// The first RDB version that has kWithActiveTimes, which DUMP writes.
inline constexpr uint16_t kRdbStreamVersion = 11;

// Appends the type and the value of the stream in context.keys[0] to the reply. Fails as soon as
// `check_size` does.
Task<Status> WriteRdbStream(CommandContext& context, absl::FunctionRef<Status()> check_size);

// Replaces context.keys[0]. It validates the whole payload before the first write.
Task<Status> RestoreRdbStream(CommandContext& context, DumpPayload payload);

}  // namespace pinkv

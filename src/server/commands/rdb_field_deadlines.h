// The encodings of a hash with field deadlines. See docs/formats/dump-payload.md.
#pragma once

#include "server/commands/command.h"
#include "server/commands/dump_payload.h"

namespace pinkv {

// Valkey 9 and Redis 7.4 have given the same type numbers different meanings. Valkey's versions
// start here.
inline constexpr uint16_t kValkeyRdbVersion = 80;

// Nullopt unless `rdb_type` is such an encoding in `version`.
std::optional<DumpPayload> ParseHashWithDeadlines(uint8_t rdb_type, uint16_t version,
                                                  std::string_view body);

// Writes the first key, in Valkey's encoding and with its version. `check_size` follows each field.
Task<Status> WriteRdbHashWithDeadlines(CommandContext& context,
                                       absl::FunctionRef<Status()> check_size);

}  // namespace pinkv

// The lengths and strings of Redis' serialization. See docs/formats/dump-payload.md.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/encoding.h"
#include "server/commands/dump_payload.h"
#include "server/resp/reply_writer.h"

namespace pinkv {

// The bytes of `value` in memory.
void WriteRdbFixed(ReplyWriter& reply, auto value) {
  reply.WriteEncoded({reinterpret_cast<const char*>(&value), sizeof(value)});
}
void WriteRdbLength(ReplyWriter& reply, uint64_t length);
void WriteRdbString(ReplyWriter& reply, std::string_view bytes);

// In these, invalid input clears reader.ok().
uint64_t ReadRdbLength(ByteReader& reader);
// The result points into the input, or into `storage` if it had to be decoded. The growth of
// `storage` is charged to `memory`.
Result<std::string_view> ReadRdbString(ByteReader& reader, std::string& storage,
                                       PayloadMemory& memory);
void SkipRdbString(ByteReader& reader);

}  // namespace pinkv

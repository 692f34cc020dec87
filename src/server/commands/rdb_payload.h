// Redis' serialization of one value, as DUMP returns it. See docs/formats/dump-payload.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "server/commands/dump_payload.h"
#include "server/resp/reply_writer.h"

namespace pinkv {

// CRC-64 with the Jones polynomial. It covers the rest of the payload, and ends it. Returns the
// checksum of the bytes that have `checksum`, followed by `bytes`. That of no bytes is 0.
uint64_t ExtendRdbChecksum(uint64_t checksum, std::string_view bytes);
inline constexpr size_t kRdbChecksumBytes = sizeof(uint64_t);

// These append the parts of a payload, in this order, to the content of a bulk string. `length` is
// the size of a string, whose bytes the caller appends, or the number of members.
void WriteRdbHeader(ReplyWriter& reply, ValueType type, uint64_t length);
void WriteRdbMember(ReplyWriter& reply, ValueType type, const CollectionMember& member);
void WriteRdbVersion(ReplyWriter& reply, ValueType type);

// `content` is a payload without its checksum, which the caller has verified. A failure is a user
// error, which names an unsupported type or encoding.
Result<DumpPayload> ParseRdbPayload(std::string_view content);
// The same for a value of the RDB type `id`, with which `body` starts.
Result<DumpPayload> ParseRdbValue(uint8_t id, uint16_t version, std::string_view body);

}  // namespace pinkv

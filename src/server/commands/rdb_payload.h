// Redis' serialization of one value, as DUMP returns it. See docs/formats/dump-payload.md.
#pragma once

#include <boost/crc.hpp>

#include <cstdint>
#include <string_view>

#include "server/commands/dump_payload.h"
#include "server/resp/reply_writer.h"

namespace pinkv {

// CRC-64 with the Jones polynomial. It covers the rest of the payload, and ends it.
using RdbChecksum = boost::crc_optimal<64, 0xad93d23594c935a9, 0, 0, true, true>;
inline constexpr size_t kRdbChecksumBytes = sizeof(uint64_t);

// These append the parts of a payload, in this order, to the content of a bulk string. `length` is
// the size of a string, whose bytes the caller appends, or the number of members.
void WriteRdbHeader(ReplyWriter& reply, ValueType type, uint64_t length);
void WriteRdbMember(ReplyWriter& reply, ValueType type, const CollectionMember& member);
void WriteRdbVersion(ReplyWriter& reply);

// `content` is a payload without its checksum, which the caller has verified. A failure is a user
// error, which names an unsupported type or encoding.
Result<DumpPayload> ParseRdbPayload(std::string_view content);

}  // namespace pinkv

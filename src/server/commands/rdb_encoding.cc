#include "server/commands/rdb_encoding.h"

#include <bit>

#include "server/commands/errors.h"
#include "server/commands/rdb_compact.h"
#include "server/resp/request_parser.h"

namespace pinkv {
namespace {

// The first byte of a length. Below kTwoByteLength it is the length.
constexpr uint8_t kTwoByteLength = 0x40;
constexpr uint8_t kFourByteLength = 0x80;
constexpr uint8_t kEightByteLength = 0x81;
// These replace the length of a string.
constexpr uint8_t kInt8String = 0xc0;
constexpr uint8_t kInt16String = 0xc1;
constexpr uint8_t kInt32String = 0xc2;
constexpr uint8_t kCompressedString = 0xc3;

Result<std::string_view> ReadCompressedString(ByteReader& reader, std::string& storage,
                                              PayloadMemory& memory) {
  reader.ReadBytes(1);
  const uint64_t compressed_size = ReadRdbLength(reader);
  const uint64_t size = ReadRdbLength(reader);
  const std::string_view compressed = reader.ReadBytes(compressed_size);
  if (size > kMaxBulkBytes) {
    return MakeUserError(fmt::format(
        "ERR DUMP payload has a compressed string of {} bytes, which exceeds the limit of {}", size,
        kMaxBulkBytes));
  }
  if (size > storage.capacity()) {
    RETURN_IF_ERROR(memory.ReserveGrowth(size - storage.capacity()));
    // A string that grows would double its capacity.
    std::string().swap(storage);
  }
  if (!DecompressLzf(compressed, size, storage)) reader.MarkInvalid();
  return storage;
}

}  // namespace

void WriteRdbLength(ReplyWriter& reply, uint64_t length) {
  if (length < kTwoByteLength) return WriteRdbFixed(reply, static_cast<uint8_t>(length));
  if (length < kTwoByteLength << 8) {
    return WriteRdbFixed(reply, std::byteswap(static_cast<uint16_t>(kTwoByteLength << 8 | length)));
  }
  if (length > UINT32_MAX) {
    WriteRdbFixed(reply, kEightByteLength);
    return WriteRdbFixed(reply, std::byteswap(length));
  }
  WriteRdbFixed(reply, kFourByteLength);
  WriteRdbFixed(reply, std::byteswap(static_cast<uint32_t>(length)));
}

void WriteRdbString(ReplyWriter& reply, std::string_view bytes) {
  WriteRdbLength(reply, bytes.size());
  reply.WriteEncoded(bytes);
}

uint64_t ReadRdbLength(ByteReader& reader) {
  const auto first = reader.ReadFixed<uint8_t>();
  if (first < kTwoByteLength) return first;
  if (first < kFourByteLength) return (first - kTwoByteLength) << 8 | reader.ReadFixed<uint8_t>();
  if (first == kFourByteLength) return std::byteswap(reader.ReadFixed<uint32_t>());
  if (first == kEightByteLength) return std::byteswap(reader.ReadFixed<uint64_t>());
  reader.MarkInvalid();
  return 0;
}

Result<std::string_view> ReadRdbString(ByteReader& reader, std::string& storage,
                                       PayloadMemory& memory) {
  const auto read_integer = [&]<typename Integer>(Integer) -> std::string_view {
    reader.ReadBytes(1);
    return storage = fmt::to_string(int64_t{reader.ReadFixed<Integer>()});
  };
  switch (ByteReader(reader).ReadFixed<uint8_t>()) {
    case kInt8String:
      return read_integer(int8_t{});
    case kInt16String:
      return read_integer(int16_t{});
    case kInt32String:
      return read_integer(int32_t{});
    case kCompressedString:
      return ReadCompressedString(reader, storage, memory);
    default:
      return reader.ReadBytes(ReadRdbLength(reader));
  }
}

void SkipRdbString(ByteReader& reader) {
  const auto first = ByteReader(reader).ReadFixed<uint8_t>();
  if (first < kInt8String || first > kCompressedString) {
    reader.ReadBytes(ReadRdbLength(reader));
    return;
  }
  reader.ReadBytes(1);
  const uint64_t size =
      first == kCompressedString ? ReadRdbLength(reader) : uint64_t{1} << (first - kInt8String);
  if (first == kCompressedString) ReadRdbLength(reader);
  reader.ReadBytes(size);
}

}  // namespace pinkv

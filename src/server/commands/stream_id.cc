#include "server/commands/stream_id.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>

#include "server/commands/errors.h"

namespace pinkv {
namespace {

constexpr size_t kMaxIdTextBytes = 127;
constexpr std::string_view kInvalidIdError =
    "ERR Invalid stream ID specified as stream command argument";

// Like Valkey, it accepts leading whitespace, a plus sign and leading zeros.
std::optional<uint64_t> ParseIdPart(std::string_view text) {
  while (!text.empty() && absl::ascii_isspace(text.front())) text.remove_prefix(1);
  if (text.starts_with('+')) text.remove_prefix(1);
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

struct RangeEnd {
  StreamId id;
  bool is_excluded = false;
};

Result<RangeEnd> ParseRangeEnd(std::string_view text, uint64_t default_sequence) {
  const bool is_excluded = text.size() > 1 && text.front() == '(';
  ASSIGN_OR_RETURN(const StreamId id, is_excluded ? ParseStreamId(text.substr(1), default_sequence)
                                                  : ParseStreamBound(text, default_sequence));
  return RangeEnd{id, is_excluded};
}

uint64_t ReadOrderedInteger(ByteReader& reader) {
  uint64_t value = 0;
  for (const char byte : reader.ReadBytes(reader.ReadFixed<uint8_t>())) {
    value = value << 8 | static_cast<uint8_t>(byte);
  }
  return value;
}

}  // namespace

std::optional<StreamId> StreamId::GetNext() const {
  if (*this == kMaxStreamId) return std::nullopt;
  return StreamId{millis + (sequence == UINT64_MAX), sequence + 1};
}

std::optional<StreamId> StreamId::GetPrevious() const {
  if (*this == kMinStreamId) return std::nullopt;
  return StreamId{millis - (sequence == 0), sequence - 1};
}

Result<StreamId> ParseStreamId(std::string_view text, uint64_t default_sequence) {
  if (text.size() > kMaxIdTextBytes) return MakeUserError(kInvalidIdError);
  const size_t separator = text.find('-');
  const std::optional<uint64_t> millis = ParseIdPart(text.substr(0, separator));
  const std::optional<uint64_t> sequence = separator == std::string_view::npos
                                               ? default_sequence
                                               : ParseIdPart(text.substr(separator + 1));
  if (!millis || !sequence) return MakeUserError(kInvalidIdError);
  return StreamId{*millis, *sequence};
}

Result<StreamId> ParseStreamBound(std::string_view text, uint64_t default_sequence) {
  if (text == "-") return kMinStreamId;
  if (text == "+") return kMaxStreamId;
  return ParseStreamId(text, default_sequence);
}

Result<StreamIdRange> ParseStreamIdRange(std::string_view first, std::string_view last) {
  ASSIGN_OR_RETURN(const RangeEnd lower, ParseRangeEnd(first, 0));
  const std::optional<StreamId> first_id = lower.is_excluded ? lower.id.GetNext() : lower.id;
  if (!first_id) return MakeUserError("ERR invalid start ID for the interval");
  ASSIGN_OR_RETURN(const RangeEnd upper, ParseRangeEnd(last, UINT64_MAX));
  const std::optional<StreamId> last_id = upper.is_excluded ? upper.id.GetPrevious() : upper.id;
  if (!last_id) return MakeUserError("ERR invalid end ID for the interval");
  return StreamIdRange{*first_id, *last_id};
}

void WriteStreamId(ReplyWriter& reply, StreamId id) {
  constexpr size_t kMaxDigitCount = 20;
  std::array<char, 2 * kMaxDigitCount + 1> text;
  char* end = std::to_chars(text.data(), text.data() + kMaxDigitCount, id.millis).ptr;
  *end++ = '-';
  end = std::to_chars(end, end + kMaxDigitCount, id.sequence).ptr;
  reply.WriteBulkString({text.data(), end});
}

void AppendOrderedInteger(std::string& key, uint64_t value) {
  const size_t byte_count = (std::bit_width(value) + 7) / 8;
  std::array<char, 1 + sizeof(value)> bytes;
  StoreFixed(&bytes[1], std::byteswap(value));
  bytes[sizeof(value) - byte_count] = static_cast<char>(byte_count);
  key.append(&bytes[sizeof(value) - byte_count], 1 + byte_count);
}

std::string EncodeStreamKey(StreamId id, std::string_view prefix) {
  std::string key(prefix);
  AppendOrderedInteger(key, id.millis);
  AppendOrderedInteger(key, id.sequence);
  return key;
}

StreamId DecodeStreamKey(std::string_view key) {
  ByteReader reader(key);
  return {ReadOrderedInteger(reader), ReadOrderedInteger(reader)};
}

}  // namespace pinkv

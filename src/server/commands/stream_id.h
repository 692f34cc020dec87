// The ID of a stream entry: its syntax in requests and replies, and its form in a key space.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/encoding.h"
#include "base/result.h"
#include "server/resp/reply_writer.h"

namespace pinkv {

struct StreamId {
  auto operator<=>(const StreamId&) const = default;

  // Both return nullopt at the end of the ID range.
  std::optional<StreamId> GetNext() const;
  std::optional<StreamId> GetPrevious() const;

  uint64_t millis = 0;
  uint64_t sequence = 0;
};

inline constexpr StreamId kMinStreamId{};
inline constexpr StreamId kMaxStreamId{UINT64_MAX, UINT64_MAX};

// Includes both ends. It is empty if `first` is above `last`.
struct StreamIdRange {
  StreamId first = kMinStreamId;
  StreamId last = kMaxStreamId;
};

// The parsers fail with a user error.
// "MILLIS-SEQUENCE", or "MILLIS" with `default_sequence`.
Result<StreamId> ParseStreamId(std::string_view text, uint64_t default_sequence = 0);
// Also accepts "-" and "+", for the lowest and the highest ID.
Result<StreamId> ParseStreamBound(std::string_view text, uint64_t default_sequence = 0);
// Each is a bound, or "(" and an ID that the range excludes.
Result<StreamIdRange> ParseStreamIdRange(std::string_view first, std::string_view last);

// As a bulk string.
void WriteStreamId(ReplyWriter& reply, StreamId id);

// A byte count, and that many big-endian bytes. The encodings order like their numbers, none is a
// prefix of another, and each sorts below kAboveOrderedIntegers.
void AppendOrderedInteger(std::string& key, uint64_t value);
inline constexpr char kAboveOrderedIntegers = 9;

// Returns `prefix`, followed by two ordered integers.
std::string EncodeStreamKey(StreamId id, std::string_view prefix = {});
// `key` has no prefix.
StreamId DecodeStreamKey(std::string_view key);

}  // namespace pinkv

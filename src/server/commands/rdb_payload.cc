#include "server/commands/rdb_payload.h"

#include <algorithm>
#include <array>
#include <bit>
#include <string>

#include "server/commands/errors.h"
#include "server/commands/rdb_compact.h"
#include "server/commands/rdb_encoding.h"
#include "server/commands/rdb_field_deadlines.h"
#include "server/commands/rdb_stream.h"
#include "server/resp/numbers.h"

namespace pinkv {
namespace {

// Redis 5 and every later Redis and Valkey accept it.
constexpr uint16_t kWrittenVersion = 9;

std::unexpected<Error> MakeUnsupportedError(std::string_view encoding_name) {
  return MakeUserError(
      fmt::format("ERR DUMP payload has the unsupported encoding '{}'", encoding_name));
}

// A string, or a member count followed by each member's strings and binary score.
class PlainReader final : public PayloadReader {
 public:
  PlainReader(ValueType type, std::string_view body)
      : PayloadReader(body),
        type_(type),
        remaining_count_(type == ValueType::kString ? 1 : ReadRdbLength(reader_)) {}

  Result<std::optional<CollectionMember>> ReadNextMember() override {
    if (remaining_count_ == 0) {
      if (!IsAtValidEnd()) return MakeUserError(kBadPayloadError);
      return std::nullopt;
    }
    --remaining_count_;
    CollectionMember member;
    const bool has_name = type_ != ValueType::kString && type_ != ValueType::kList;
    if (has_name) {
      ASSIGN_OR_RETURN(member.name, ReadRdbString(reader_, decoded_name_, *this));
    }
    if (!has_name || type_ == ValueType::kHash) {
      ASSIGN_OR_RETURN(member.value, ReadRdbString(reader_, decoded_value_, *this));
    }
    if (type_ == ValueType::kSortedSet) member.score = reader_.ReadFixed<double>();
    if (!reader_.ok()) return MakeUserError(kBadPayloadError);
    return member;
  }

 private:
  ValueType type_;
  uint64_t remaining_count_;
  std::string decoded_name_;
  std::string decoded_value_;
};

std::unique_ptr<PayloadReader> CreatePlainReader(ValueType type, std::string_view body) {
  return std::make_unique<PlainReader>(type, body);
}

// One string that encodes a sequence: each member's name, and then its value or its score.
template <CompactEncoding Encoding>
class SequenceReader final : public PayloadReader {
 public:
  SequenceReader(ValueType type, std::string_view body) : PayloadReader(body), type_(type) {}

  Result<std::optional<CollectionMember>> ReadNextMember() override {
    if (!elements_) {
      ASSIGN_OR_RETURN(const std::string_view bytes, ReadRdbString(reader_, decompressed_, *this));
      if (!IsAtValidEnd()) return MakeUserError(kBadPayloadError);
      elements_.emplace(Encoding, bytes);
    }
    const std::optional<std::string_view> name = elements_->ReadElement(decoded_name_);
    if (!elements_->ok()) return MakeUserError(kBadPayloadError);
    if (!name) return std::nullopt;
    if (type_ == ValueType::kSet) return CollectionMember{.name = *name};
    if (type_ == ValueType::kList) return CollectionMember{.value = *name};
    const std::optional<std::string_view> value = elements_->ReadElement(decoded_value_);
    if (!value) return MakeUserError(kBadPayloadError);
    if (type_ == ValueType::kHash) return CollectionMember{.name = *name, .value = *value};
    const std::optional<double> score = ParseSaturatingDouble(*value);
    if (!score) return MakeUserError(kBadPayloadError);
    return CollectionMember{.name = *name, .score = *score};
  }

 private:
  ValueType type_;
  std::string decompressed_;
  std::optional<CompactReader> elements_;
  std::string decoded_name_;
  std::string decoded_value_;
};

template <CompactEncoding Encoding>
std::unique_ptr<PayloadReader> CreateSequenceReader(ValueType type, std::string_view body) {
  return std::make_unique<SequenceReader<Encoding>>(type, body);
}

// A node count, followed by each node as one string. With listpacks, a number precedes each node
// and tells whether it is a sequence or one plain element.
template <CompactEncoding Encoding>
class QuicklistReader final : public PayloadReader {
 public:
  explicit QuicklistReader(std::string_view body)
      : PayloadReader(body), node_count_(ReadRdbLength(reader_)) {}

  Result<std::optional<CollectionMember>> ReadNextMember() override {
    if (elements_) {
      if (const auto element = elements_->ReadElement(decoded_element_)) {
        return CollectionMember{.value = *element};
      }
      if (!elements_->ok()) return MakeUserError(kBadPayloadError);
      elements_.reset();
    }
    if (node_count_ == 0) {
      if (!IsAtValidEnd()) return MakeUserError(kBadPayloadError);
      return std::nullopt;
    }
    --node_count_;
    const uint64_t container =
        Encoding == CompactEncoding::kListpack ? ReadRdbLength(reader_) : kPacked;
    ASSIGN_OR_RETURN(std::optional<std::string_view> value,
                     ReadRdbString(reader_, decompressed_, *this));
    // No Redis writes an empty node, and skipping many would be one long step.
    if (container == kPacked)
      value = elements_.emplace(Encoding, *value).ReadElement(decoded_element_);
    if (!reader_.ok() || !value || (container != kPacked && container != kPlain)) {
      return MakeUserError(kBadPayloadError);
    }
    return CollectionMember{.value = *value};
  }

 private:
  static constexpr uint64_t kPlain = 1;
  static constexpr uint64_t kPacked = 2;

  uint64_t node_count_;  // Of those that it has not begun.
  std::string decompressed_;
  std::optional<CompactReader> elements_;
  std::string decoded_element_;
};

template <CompactEncoding Encoding>
std::unique_ptr<PayloadReader> CreateQuicklistReader(ValueType /*type*/, std::string_view body) {
  return std::make_unique<QuicklistReader<Encoding>>(body);
}

// RESTORE refuses those without a reader, apart from streams. Redis 6 and later do not write 3
// and 9.
struct RdbEncoding {
  uint8_t id;
  std::string_view name;
  ValueType type = ValueType::kString;
  decltype(DumpPayload::create_reader) create_reader = nullptr;
};

constexpr RdbEncoding kEncodings[] = {
    {0, "string", ValueType::kString, CreatePlainReader},
    {1, "list", ValueType::kList, CreatePlainReader},
    {2, "set", ValueType::kSet, CreatePlainReader},
    {3, "zset with text scores"},
    {4, "hash", ValueType::kHash, CreatePlainReader},
    {5, "zset", ValueType::kSortedSet, CreatePlainReader},
    {6, "module"},
    {7, "module"},
    {9, "hash zipmap"},
    {10, "list ziplist", ValueType::kList, CreateSequenceReader<CompactEncoding::kZiplist>},
    {11, "set intset", ValueType::kSet, CreateSequenceReader<CompactEncoding::kIntset>},
    {12, "zset ziplist", ValueType::kSortedSet, CreateSequenceReader<CompactEncoding::kZiplist>},
    {13, "hash ziplist", ValueType::kHash, CreateSequenceReader<CompactEncoding::kZiplist>},
    {14, "list quicklist", ValueType::kList, CreateQuicklistReader<CompactEncoding::kZiplist>},
    {RdbStreamType::kBasic, "stream", ValueType::kStream},
    {16, "hash listpack", ValueType::kHash, CreateSequenceReader<CompactEncoding::kListpack>},
    {17, "zset listpack", ValueType::kSortedSet, CreateSequenceReader<CompactEncoding::kListpack>},
    {18, "list quicklist", ValueType::kList, CreateQuicklistReader<CompactEncoding::kListpack>},
    {RdbStreamType::kWithCounters, "stream", ValueType::kStream},
    {20, "set listpack", ValueType::kSet, CreateSequenceReader<CompactEncoding::kListpack>},
    {RdbStreamType::kWithActiveTimes, "stream", ValueType::kStream},
    {22, "hash with field TTLs of a Redis release candidate"},
    {23, "hash listpack with field TTLs of a Redis release candidate"},
    {RdbStreamType::kWithProducers, "stream", ValueType::kStream},
    {RdbStreamType::kWithReleasedEntries, "stream", ValueType::kStream},
};

// Element [n][value] is the checksum of the byte `value`, followed by n zero bytes.
constexpr auto kChecksumTables = [] {
  constexpr uint64_t kReflectedPolynomial = 0x95ac9329ac4bc9b5;
  std::array<std::array<uint64_t, 256>, 16> tables{};
  for (uint64_t value = 0; value < 256; ++value) {
    uint64_t checksum = value;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) {
        checksum = checksum >> 1 ^ (checksum & 1) * kReflectedPolynomial;
      }
      table[value] = checksum;
    }
  }
  return tables;
}();

// The checksum of the eight bytes of `word`, followed by `zero_count` zero bytes.
uint64_t ComputeWordChecksum(uint64_t word, size_t zero_count) {
  uint64_t checksum = 0;
#pragma unroll
  for (size_t index = 0; index < 8; ++index) {
    checksum ^= kChecksumTables[zero_count + 7 - index][word >> 8 * index & 0xff];
  }
  return checksum;
}

}  // namespace

uint64_t ExtendRdbChecksum(uint64_t checksum, std::string_view bytes) {
  for (; bytes.size() >= 16; bytes.remove_prefix(16)) {
    checksum = ComputeWordChecksum(checksum ^ LoadFixed<uint64_t>(bytes.begin()), 8) ^
               ComputeWordChecksum(LoadFixed<uint64_t>(bytes.begin() + 8), 0);
  }
  for (const char byte : bytes) {
    checksum = checksum >> 8 ^ kChecksumTables[0][(checksum ^ static_cast<uint8_t>(byte)) & 0xff];
  }
  return checksum;
}

void WriteRdbHeader(ReplyWriter& reply, ValueType type, uint64_t length) {
  const RdbEncoding* encoding = std::ranges::find_if(kEncodings, [&](const RdbEncoding& other) {
    return other.type == type && other.create_reader == CreatePlainReader;
  });
  WriteRdbFixed(reply, encoding->id);
  WriteRdbLength(reply, length);
}

void WriteRdbMember(ReplyWriter& reply, ValueType type, const CollectionMember& member) {
  if (type != ValueType::kList) WriteRdbString(reply, member.name);
  if (type == ValueType::kHash || type == ValueType::kList) WriteRdbString(reply, member.value);
  if (type == ValueType::kSortedSet) WriteRdbFixed(reply, member.score);
}

void WriteRdbVersion(ReplyWriter& reply, ValueType type) {
  WriteRdbFixed(reply, type == ValueType::kStream ? kRdbStreamVersion : kWrittenVersion);
}

Result<DumpPayload> ParseRdbPayload(std::string_view content) {
  if (content.size() < sizeof(kWrittenVersion)) return MakeUserError(kPayloadChecksumError);
  // A later version only adds types, so the type decides whether the payload is readable.
  content.remove_suffix(sizeof(kWrittenVersion));
  if (content.empty()) return MakeUserError(kBadPayloadError);
  return ParseRdbValue(content.front(), LoadFixed<uint16_t>(content.end()), content.substr(1));
}

Result<DumpPayload> ParseRdbValue(uint8_t id, uint16_t version, std::string_view body) {
  if (auto hash = ParseHashWithDeadlines(id, version, body)) return *hash;
  const RdbEncoding* encoding = std::ranges::find(kEncodings, id, &RdbEncoding::id);
  if (encoding == std::end(kEncodings)) return MakeUnsupportedError(fmt::format("RDB type {}", id));
  if (encoding->create_reader == nullptr && encoding->type != ValueType::kStream) {
    return MakeUnsupportedError(encoding->name);
  }
  return DumpPayload{encoding->type, body, encoding->create_reader,
                     /*allows_duplicates=*/false, id};
}

}  // namespace pinkv

// DUMP and RESTORE. The payload format is in docs/formats/inline-values.md.
#include <cmath>
#include <string>
#include <utility>

#include "base/checksum.h"
#include "commands/collection.h"
#include "commands/expiry.h"
#include "commands/families.h"
#include "commands/handler_support.h"
#include "resp/request_parser.h"

namespace pinkv {
namespace {

constexpr uint8_t kPayloadVersion = 1;
constexpr size_t kHeaderBytes = 2;
constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr std::string_view kBadDataError = "ERR Bad data format";

struct Payload {
  ValueType type = ValueType::kString;
  std::string_view body;
};

struct RestoreOptions {
  bool replaces = false;
  ExpiryFormat expiry_format = kRelativeMillis;
};

// A larger payload could not be sent back.
bool IsRestorable(std::string_view payload) {
  return payload.size() + kChecksumBytes <= kMaxBulkBytes;
}

Task<Status> AppendMembers(CommandContext& context, ValueType type, std::string& payload) {
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
  const auto append = [&](const CollectionMember& member) {
    const size_t offset = payload.size();
    payload.resize(offset + GetEncodedSize(type, member));
    EncodeMember(type, member, payload.data() + offset);
    return IsRestorable(payload);
  };
  co_return co_await collection.ScanRanks({0, member_count}, Direction::kAscending, append);
}

Task<Status> HandleDump(CommandContext& context) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  if (!info) {
    context.reply.WriteNull();
    co_return {};
  }
  std::string payload;
  AppendFixed(payload, kPayloadVersion);
  AppendFixed(payload, info->type);
  if (info->type == ValueType::kString) {
    CO_ASSIGN_OR_RETURN(const auto value, co_await ReadValue(context.transaction, context.keys[0]));
    payload.append(value);
  } else {
    CO_RETURN_IF_ERROR(co_await AppendMembers(context, info->type, payload));
  }
  if (!IsRestorable(payload)) {
    co_return MakeUserError(
        fmt::format("ERR DUMP payload exceeds the limit of {} bytes", kMaxBulkBytes));
  }
  AppendFixed(payload, ComputeChecksum(payload));
  context.reply.WriteBulkString(payload);
  co_return {};
}

// IDLETIME and FREQ are validated and have no effect, as in Valkey without an eviction policy.
Result<RestoreOptions> ParseRestoreOptions(Arguments arguments) {
  RestoreOptions options;
  std::optional<int64_t> idle_time;
  std::optional<int64_t> frequency;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_operand = index + 1 < arguments.size();
    if (IsKeyword(option, "replace")) {
      options.replaces = true;
    } else if (IsKeyword(option, "absttl")) {
      options.expiry_format = kAbsoluteMillis;
    } else if (IsKeyword(option, "idletime") && has_operand && !frequency) {
      ASSIGN_OR_RETURN(idle_time, ParseIntegerArgument(arguments[++index]));
      if (idle_time < 0) return MakeUserError("ERR Invalid IDLETIME value, must be >= 0");
    } else if (IsKeyword(option, "freq") && has_operand && !idle_time) {
      ASSIGN_OR_RETURN(frequency, ParseIntegerArgument(arguments[++index]));
      if (!std::in_range<uint8_t>(*frequency)) {
        return MakeUserError("ERR Invalid FREQ value, must be >= 0 and <= 255");
      }
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  return options;
}

// A client can compute the checksum, so every member is validated before the first write.
Task<Result<Payload>> ValidatePayload(CommandContext& context, std::string_view bytes) {
  const std::string_view content = bytes.substr(0, bytes.size() - kChecksumBytes);
  if (bytes.size() < kHeaderBytes + kChecksumBytes || content[0] != kPayloadVersion ||
      LoadFixed<uint64_t>(content.end()) != ComputeChecksum(content)) {
    co_return MakeUserError("ERR DUMP payload version or checksum are wrong");
  }
  const Payload payload{LoadFixed<ValueType>(&content[1]), content.substr(kHeaderBytes)};
  if (payload.type == ValueType::kString) co_return payload;
  if (payload.type > ValueType::kSortedSet || payload.body.empty()) {
    co_return MakeUserError(kBadDataError);
  }
  for (ByteReader reader(payload.body); !reader.empty();) {
    const CollectionMember member = ReadMember(payload.type, reader);
    if (!reader.ok() || std::isnan(member.score) || member.name.size() > kMaxMemberNameBytes) {
      co_return MakeUserError(kBadDataError);
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return payload;
}

Task<Status> RestoreMembers(CommandContext& context, Payload payload) {
  Collection collection(context.transaction, context.keys[0], payload.type);
  for (ByteReader reader(payload.body); !reader.empty();) {
    const CollectionMember member = ReadMember(payload.type, reader);
    CO_ASSIGN_OR_RETURN(const auto duplicate, co_await collection.Find(member.name));
    CO_RETURN_IF_ERROR(collection.Write(duplicate, member));
    CO_RETURN_IF_ERROR(co_await collection.SpillMembers());
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return co_await collection.Save();
}

Task<Status> HandleRestore(CommandContext& context) {
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const auto options, ParseRestoreOptions(context.arguments.subspan(4)));
  if (!options.replaces && context.transaction.Find(key)) co_return MakeUserError(kBusyKeyError);
  CO_ASSIGN_OR_RETURN(const int64_t ttl, ParseIntegerArgument(context.arguments[2]));
  if (ttl < 0) co_return MakeUserError("ERR Invalid TTL value, must be >= 0");
  CO_ASSIGN_OR_RETURN(const UnixMillis expiry,
                      ParseExpiry(context, context.arguments[2], options.expiry_format, 0));
  CO_ASSIGN_OR_RETURN(const auto payload, co_await ValidatePayload(context, context.arguments[3]));
  if (payload.type == ValueType::kString) {
    context.transaction.Put(key, {}, payload.body);
  } else {
    CO_RETURN_IF_ERROR(co_await RestoreMembers(context, payload));
  }
  if (ttl != 0) ExpireKeyAt(context.transaction, key, expiry);
  context.reply.WriteOk();
  co_return {};
}

constexpr Command kCommands[] = {
    {"dump", 2, kSlowRead, kOneKey, 0, HandleDump},
    {"restore", -4, kSlowInsert, kOneKey, AclCategory::kDangerous, HandleRestore},
};

}  // namespace

std::span<const Command> GetDumpCommands() { return kCommands; }

}  // namespace pinkv

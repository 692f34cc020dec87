// DUMP and RESTORE. The payload format is in docs/formats/dump-payload.md.
#include <cmath>
#include <string>
#include <utility>

#include "server/commands/collection.h"
#include "server/commands/expiry.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/list.h"
#include "server/commands/rdb_field_deadlines.h"
#include "server/commands/rdb_payload.h"
#include "server/commands/rdb_stream.h"
#include "server/resp/request_parser.h"

namespace pinkv {
namespace {

// Their checksum takes as long as an iteration.
constexpr size_t kChecksumBytesPerIteration = 2048;
constexpr size_t kChecksumBytesPerStep = kIterationsPerYield * kChecksumBytesPerIteration;

struct RestoreOptions {
  bool replaces = false;
  ExpiryFormat expiry_format = kRelativeMillis;
};

// A larger payload could not be sent back.
Status CheckPayloadSize(size_t size) {
  if (size + kRdbChecksumBytes <= kMaxBulkBytes) return {};
  return MakeError(ErrorCode::kLimitExceeded, "DUMP payload exceeds the limit of {} bytes",
                   kMaxBulkBytes);
}

// `bytes` stay valid across a suspension.
Task<Result<uint64_t>> ComputeRdbChecksum(CommandContext& context, std::string_view bytes) {
  uint64_t checksum = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += kChecksumBytesPerStep) {
    const std::string_view part = bytes.substr(offset, kChecksumBytesPerStep);
    checksum = ExtendRdbChecksum(checksum, part);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, part.size() / kChecksumBytesPerIteration));
  }
  co_return checksum;
}

Task<Status> WriteStringPayload(CommandContext& context) {
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const auto value, co_await ReadValue(context.transaction, key));
  WriteRdbHeader(context.reply, ValueType::kString, value.size());
  co_return co_await AppendValueInSteps(context, key, value, 0, value.size());
}

// Stops early if the payload or the reply is too large.
Task<Status> WriteCollectionPayload(CommandContext& context, KeyInfo info) {
  const ValueType type = info.type;
  ReplyWriter& reply = context.reply;
  const size_t offset = reply.size();
  const auto check_size = [&]() -> Status {
    RETURN_IF_ERROR(CheckPayloadSize(reply.size() - offset));
    return reply.CheckSize();
  };
  if (type == ValueType::kStream) co_return co_await WriteRdbStream(context, check_size);
  if (!info.field_deadlines.empty())
    co_return co_await WriteRdbHashWithDeadlines(context, check_size);
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
  WriteRdbHeader(reply, type, member_count);
  const auto write_member = [&](const CollectionMember& member) {
    WriteRdbMember(reply, type, member);
    return check_size().has_value();
  };
  co_return co_await collection.ScanRanks({0, member_count}, Direction::kAscending, write_member);
}

Task<Status> WriteListPayload(CommandContext& context) {
  ReplyWriter& reply = context.reply;
  const size_t offset = reply.size();
  List list(context, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await list.Open());
  WriteRdbHeader(reply, ValueType::kList, list.size());
  const auto write_element = [&](std::string_view element) {
    WriteRdbMember(reply, ValueType::kList, {.value = element});
    return CheckPayloadSize(reply.size() - offset) && reply.CheckSize();
  };
  co_return co_await list.Scan(list.ranks(), Direction::kAscending, write_element);
}

Task<Status> WritePayloadBody(CommandContext& context, const KeyInfo& info) {
  const ValueType type = info.type;
  if (type == ValueType::kString) return WriteStringPayload(context);
  if (type == ValueType::kList) return WriteListPayload(context);
  return WriteCollectionPayload(context, info);
}

// The payload is built in the reply, where it is charged to the client memory.
Task<Status> HandleDump(CommandContext& context) {
  ReplyWriter& reply = context.reply;
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  if (!info) {
    reply.WriteNull();
    co_return {};
  }
  const size_t offset = reply.size();
  CO_RETURN_IF_ERROR(co_await WritePayloadBody(context, *info));
  if (info->field_deadlines.empty()) WriteRdbVersion(reply, info->type);
  CO_RETURN_IF_ERROR(CheckPayloadSize(reply.size() - offset));
  // A later call at the same size does not move the reply.
  CO_RETURN_IF_ERROR(reply.CheckSize());
  CO_ASSIGN_OR_RETURN(const uint64_t checksum,
                      co_await ComputeRdbChecksum(context, reply.GetBytesFrom(offset)));
  std::string encoded_checksum;
  AppendFixed(encoded_checksum, checksum);
  reply.WriteEncoded(encoded_checksum);
  const size_t payload_end = reply.size();
  reply.WriteBulkHeader(payload_end - offset);
  co_await reply.MoveHeader(context.transaction.runtime(), payload_end, offset);
  reply.WriteStringEnd();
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

Task<Result<DumpPayload>> ParsePayload(CommandContext& context, std::string_view bytes) {
  if (std::optional<Result<DumpPayload>> legacy = ParseLegacyPayload(bytes)) co_return *legacy;
  if (bytes.size() < kRdbChecksumBytes) co_return MakeUserError(kPayloadChecksumError);
  bytes.remove_suffix(kRdbChecksumBytes);
  CO_ASSIGN_OR_RETURN(const uint64_t checksum, co_await ComputeRdbChecksum(context, bytes));
  if (checksum != LoadFixed<uint64_t>(bytes.end())) co_return MakeUserError(kPayloadChecksumError);
  co_return ParseRdbPayload(bytes);
}

// A client can compute the checksum, so every member is validated before the first write.
Task<Status> ValidateMembers(CommandContext& context, DumpPayload payload) {
  const std::unique_ptr<PayloadReader> reader = payload.CreateReader(context.reply.quota());
  for (bool is_empty = true;; is_empty = false) {
    CO_ASSIGN_OR_RETURN(const auto member, reader->ReadNextMember());
    if (!member && !is_empty) co_return {};
    if (!member || std::isnan(member->score) || member->name.size() > kMaxMemberNameBytes) {
      co_return MakeUserError(kBadPayloadError);
    }
    // The reader may have decompressed it.
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(member->value)));
  }
}

Task<Status> RestoreList(CommandContext& context, PayloadReader& reader) {
  List list(context, context.keys[0]);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto element, reader.ReadNextMember());
    if (!element) break;
    CO_RETURN_IF_ERROR(co_await list.AppendAndSpill(element->value));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(element->value)));
  }
  CO_RETURN_IF_ERROR(co_await list.EndAppends());
  list.Save();
  co_return {};
}

Task<Status> RestoreValue(CommandContext& context, DumpPayload payload) {
  const std::unique_ptr<PayloadReader> reader = payload.CreateReader(context.reply.quota());
  if (payload.type == ValueType::kString) {
    CO_ASSIGN_OR_RETURN(const auto string, reader->ReadNextMember());
    context.transaction.Put(context.keys[0], {}, string.value_or(CollectionMember{}).value);
    co_return {};
  }
  if (payload.type == ValueType::kList) co_return co_await RestoreList(context, *reader);
  Collection collection(context.transaction, context.keys[0], payload.type);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto member, reader->ReadNextMember());
    if (!member) co_return co_await collection.Save();
    if (member->expiry != kNoExpiry && member->expiry <= context.transaction.GetExpiryTime()) {
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto duplicate, co_await collection.Find(member->name));
    if (duplicate && !payload.allows_duplicates) {
      // Not a user error, because the earlier members must be rolled back.
      co_return MakeError(ErrorCode::kMalformed, "Bad data format");
    }
    CO_RETURN_IF_ERROR(collection.Write(duplicate, *member));
    CO_RETURN_IF_ERROR(co_await collection.SpillMembers());
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(member->value)));
  }
}

Task<Status> HandleRestore(CommandContext& context) {
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const auto options, ParseRestoreOptions(context.arguments.subspan(4)));
  if (!options.replaces && context.transaction.Find(key)) co_return MakeUserError(kBusyKeyError);
  CO_ASSIGN_OR_RETURN(const int64_t ttl, ParseIntegerArgument(context.arguments[2]));
  if (ttl < 0) co_return MakeUserError("ERR Invalid TTL value, must be >= 0");
  CO_ASSIGN_OR_RETURN(const UnixMillis expiry,
                      ParseExpiry(context, context.arguments[2], options.expiry_format, 0));
  CO_ASSIGN_OR_RETURN(const auto payload, co_await ParsePayload(context, context.arguments[3]));
  if (payload.type == ValueType::kStream) {
    CO_RETURN_IF_ERROR(co_await RestoreRdbStream(context, payload));
  } else {
    CO_RETURN_IF_ERROR(co_await ValidateMembers(context, payload));
    CO_RETURN_IF_ERROR(co_await RestoreValue(context, payload));
  }
  // All fields of a hash may have expired.
  if (const auto info = ttl != 0 ? context.transaction.Find(key) : std::nullopt) {
    CO_RETURN_IF_ERROR(co_await ExpireKeyAt(context.transaction, key, *info, expiry));
  }
  context.reply.WriteOk();
  co_return {};
}

constexpr Command kCommands[] = {
    {"dump", 2, kSlowRead, kOneKey, 0, HandleDump},
    {"restore", -4, kSlowInsert | CommandTrait::kUsesTime | CommandTrait::kWritesMembers, kOneKey,
     AclCategory::kDangerous, HandleRestore},
};

}  // namespace

std::span<const Command> GetDumpCommands() { return kCommands; }

}  // namespace pinkv

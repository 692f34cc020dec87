#include "tools/import/page_copier.h"

#include <algorithm>
#include <cmath>

#include "server/commands/rdb_payload.h"
#include "server/resp/numbers.h"

namespace pinkv {

struct PageCopier::CollectionCommands {
  std::string_view type_name;
  ValueType type;
  std::string_view size_command;
  std::string_view page_command;  // Empty if the type is always dumped.
};

namespace {

// A larger collection is read in pages, so that the source neither stalls nor doubles it.
constexpr uint64_t kMaxDumpedMemberCount = 20'000;
constexpr uint64_t kPageMemberCount = 1000;
// These bound the replies that the source buffers.
constexpr uint64_t kEstimatedMemberBytes = 64;
constexpr uint64_t kMaxPipelinedDumpBytes = 8 * kMiB;
constexpr size_t kPayloadFramingBytes = 1 + sizeof(uint16_t) + kRdbChecksumBytes;
constexpr int64_t kNoDeadlineReply = -1;

// The replies of Redis and Valkey to a command that an older version lacks.
bool IsUnknownCommand(ReplyView reply) {
  return reply.type() == ReplyType::kError && reply.text().contains("unknown command");
}

}  // namespace

const PageCopier::CollectionCommands* PageCopier::FindCommands(std::string_view type_name) {
  static constexpr CollectionCommands kCommands[] = {
      {"hash", ValueType::kHash, "HLEN", "HSCAN"},
      {"list", ValueType::kList, "LLEN", "LRANGE"},
      {"set", ValueType::kSet, "SCARD", "SSCAN"},
      {"stream", ValueType::kStream, "XLEN", ""},
      {"string", ValueType::kString, "STRLEN", ""},
      {"zset", ValueType::kSortedSet, "ZCARD", "ZSCAN"}};
  const auto* commands = std::ranges::find(kCommands, type_name, &CollectionCommands::type_name);
  return commands != std::end(kCommands) ? commands : nullptr;
}

Task<Status> PageCopier::CopyKeys(std::vector<std::string> names) {
  std::vector<ScannedKey> keys;
  for (std::string& name : names) {
    CO_ASSIGN_OR_RETURN(const SlotId slot, scope_.FindSlot(name));
    const Status status = CheckImportedSize("its name", name.size(), kMaxKeyBytes);
    status ? keys.push_back({std::move(name), slot}) : problems_.Add(name, status.error().message);
  }
  if (keys.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await ReadTypesAndDeadlines(keys));
  std::erase_if(keys, [](const ScannedKey& key) { return !key.exists; });
  CO_RETURN_IF_ERROR(co_await ReadSizes(keys));

  std::vector<ScannedKey> dumped_keys;
  uint64_t dumped_bytes = 0;
  for (ScannedKey& key : keys) {
    if (key.size > kMaxDumpedMemberCount && !key.commands->page_command.empty()) {
      CO_RETURN_IF_ERROR(co_await CopyInParts(key));
      continue;
    }
    const bool is_string = key.commands != nullptr && key.commands->type == ValueType::kString;
    dumped_bytes += is_string ? key.size : key.size * kEstimatedMemberBytes;
    dumped_keys.push_back(std::move(key));
    if (dumped_bytes < kMaxPipelinedDumpBytes) continue;
    CO_RETURN_IF_ERROR(co_await CopyDumps(dumped_keys));
    dumped_keys.clear();
    dumped_bytes = 0;
  }
  co_return co_await CopyDumps(dumped_keys);
}

Task<Status> PageCopier::ReadTypesAndDeadlines(std::vector<ScannedKey>& keys) {
  if (!has_absolute_deadlines_) {
    connection_.Send({"PEXPIRETIME", keys.front().name});
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection_.ReceiveReply());
    has_absolute_deadlines_ = !IsUnknownCommand(reply);
  }
  const bool is_absolute = *has_absolute_deadlines_;
  for (const ScannedKey& key : keys) {
    connection_.Send({"TYPE", key.name});
    connection_.Send({is_absolute ? "PEXPIRETIME" : "PTTL", key.name});
  }
  for (ScannedKey& key : keys) {
    CO_ASSIGN_OR_RETURN(const ReplyView type, co_await connection_.ReceiveSuccess());
    key.commands = FindCommands(type.text());
    CO_ASSIGN_OR_RETURN(const ReplyView time, co_await connection_.ReceiveSuccess());
    key.exists = time.integer() >= kNoDeadlineReply;
    if (time.integer() >= 0) {
      key.deadline = time.integer() + (is_absolute ? 0 : runtime_.GetUnixTime());
    }
  }
  co_return {};
}

Task<Status> PageCopier::ReadSizes(std::vector<ScannedKey>& keys) {
  for (const ScannedKey& key : keys) {
    if (key.commands != nullptr) connection_.Send({key.commands->size_command, key.name});
  }
  for (ScannedKey& key : keys) {
    if (key.commands == nullptr) continue;
    CO_ASSIGN_OR_RETURN(const ReplyView size, co_await connection_.ReceiveSuccess());
    key.size = size.integer();
  }
  co_return {};
}

Task<Status> PageCopier::CopyDumps(std::span<const ScannedKey> keys) {
  for (const ScannedKey& key : keys) connection_.Send({"DUMP", key.name});
  for (const ScannedKey& key : keys) {
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection_.ReceiveReply());
    if (const Status status = CheckReply(reply); !status) {
      if (status.error().code != ErrorCode::kUserError) co_return status;
      problems_.Add(key.name, fmt::format("DUMP has failed: {}", status.error()));
    } else if (reply.type() != ReplyType::kNull) {
      CO_RETURN_IF_ERROR(co_await LoadPayload(key, reply.text()));
    }
  }
  co_return {};
}

Task<Status> PageCopier::LoadPayload(const ScannedKey& key, std::string_view payload) {
  const std::string_view content = payload.substr(0, payload.size() - kRdbChecksumBytes);
  if (payload.size() < kPayloadFramingBytes ||
      LoadFixed<uint64_t>(content.end()) != ExtendRdbChecksum(0, content)) {
    problems_.Add(key.name, "its DUMP does not match its checksum");
    co_return {};
  }
  const std::string_view value = payload.substr(1, payload.size() - kPayloadFramingBytes);
  converter_.Begin({.name = key.name,
                    .deadline = key.deadline,
                    .rdb_type = static_cast<uint8_t>(payload.front()),
                    .rdb_version = LoadFixed<uint16_t>(value.end()),
                    .bytes = value});
  const auto load_command = [&](Arguments arguments) { writer_.LoadCommand(key.slot, arguments); };
  if (key.commands == nullptr || key.commands->type != ValueType::kString) {
    EmitCommand(load_command, {"DEL", key.name});
  }
  for (bool is_complete = false; !is_complete;) {
    const Result<bool> result = converter_.ConvertPart(load_command);
    if (!result) problems_.Add(key.name, result.error().message);
    is_complete = result.value_or(true);
    if (!writer_.HasLoadCapacity()) {
      CO_RETURN_IF_ERROR(co_await writer_.WaitForLoadCapacity());
    }
  }
  co_return {};
}

Task<Status> PageCopier::CopyInParts(const ScannedKey& key) {
  const auto load_command = [&](Arguments arguments) { writer_.LoadCommand(key.slot, arguments); };
  EmitCommand(load_command, {"DEL", key.name});
  const std::string_view command = key.commands->page_command;
  const bool is_list = key.commands->type == ValueType::kList;
  std::string cursor = "0";
  for (uint64_t index = 0; index == 0 || (is_list ? index < key.size : cursor != "0");
       index += kPageMemberCount) {
    is_list
        ? connection_.Send({command, key.name, fmt::to_string(index),
                            fmt::to_string(index + kPageMemberCount - 1)})
        : connection_.Send({command, key.name, cursor, "COUNT", fmt::to_string(kPageMemberCount)});
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection_.ReceiveSuccess());
    if (!is_list && reply.size() != 2) {
      co_return MakeError(ErrorCode::kMalformed, "{} returned {}", command, reply.ToString());
    }
    if (!is_list) cursor = reply[0].text();
    std::vector<std::string> page;
    for (const ReplyView element : is_list ? reply : reply[1]) page.emplace_back(element.text());
    CO_ASSIGN_OR_RETURN(const auto field_deadlines, co_await ReadFieldDeadlines(key, page));
    if (const Status status = LoadPage(key, page, field_deadlines); !status) {
      problems_.Add(key.name, status.error().message);
      co_return {};
    }
    CO_RETURN_IF_ERROR(co_await writer_.WaitForLoadCapacity());
  }
  EmitDeadline(load_command, key.name, key.deadline);
  co_return {};
}

// Empty unless the key is a hash, on a server with field deadlines.
Task<Result<std::vector<UnixMillis>>> PageCopier::ReadFieldDeadlines(
    const ScannedKey& key, const std::vector<std::string>& page) {
  std::vector<UnixMillis> deadlines;
  if (key.commands->type != ValueType::kHash || page.empty()) co_return deadlines;
  const std::string count = fmt::to_string(page.size() / 2);
  std::vector<std::string_view> arguments = {"HPEXPIRETIME", key.name, "FIELDS", count};
  for (size_t index = 0; index < page.size(); index += 2) arguments.push_back(page[index]);
  connection_.Send(arguments);
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection_.ReceiveReply());
  if (IsUnknownCommand(reply)) co_return deadlines;
  CO_RETURN_IF_ERROR(CheckReply(reply));
  for (const ReplyView time : reply) {
    // A field that has expired since the page was read gets a deadline in the past.
    deadlines.push_back(time.integer() == kNoDeadlineReply ? kNoExpiry
                                                           : std::max<int64_t>(time.integer(), 1));
  }
  co_return deadlines;
}

Status PageCopier::LoadPage(const ScannedKey& key, const std::vector<std::string>& page,
                            const std::vector<UnixMillis>& field_deadlines) {
  const auto load_command = [&](Arguments arguments) { writer_.LoadCommand(key.slot, arguments); };
  const ValueType type = key.commands->type;
  const size_t step = type == ValueType::kHash || type == ValueType::kSortedSet ? 2 : 1;
  batch_.Reset(key.name, type);
  for (size_t index = 0; index + step <= page.size(); index += step) {
    CollectionMember member;
    if (type != ValueType::kList) member.name = page[index];
    if (type == ValueType::kList || type == ValueType::kHash) member.value = page[index + step - 1];
    if (type == ValueType::kSortedSet) {
      member.score = ParseSaturatingDouble(page[index + 1]).value_or(NAN);
    }
    if (index / step < field_deadlines.size()) member.expiry = field_deadlines[index / step];
    RETURN_IF_ERROR(batch_.Add(member));
    if (batch_.IsFull()) batch_.Emit(load_command);
  }
  batch_.Emit(load_command);
  return {};
}

}  // namespace pinkv

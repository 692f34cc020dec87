// The commands on a stream's entries, apart from XREAD.
#include <algorithm>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/stream.h"

namespace pinkv {
namespace {

constexpr uint64_t kDefaultTrimLimit = 100 * kStreamNodeEntryCount;

constexpr std::string_view kIdTooSmallError =
    "ERR The ID specified in XADD is equal or smaller than the target stream top item";

struct TrimOptions {
  bool has_strategy() const { return max_length || min_id; }

  std::optional<uint64_t> max_length;
  std::optional<StreamId> min_id;
  bool is_approximate = false;
  std::optional<uint64_t> limit;  // 0 means none.
};

// An absent part is generated.
struct RequestedId {
  std::optional<uint64_t> millis;
  std::optional<uint64_t> sequence;
};

struct AddOptions {
  TrimOptions trim;
  bool creates_stream = true;
  RequestedId id;
  Arguments fields;
};

// If a trimming option starts at `index`, moves `index` to its last argument and returns true.
Result<bool> ParseTrimOption(Arguments arguments, size_t& index, TrimOptions& options) {
  if (index + 1 >= arguments.size()) return false;
  if (IsKeyword(arguments[index], "limit")) {
    ASSIGN_OR_RETURN(const int64_t limit, ParseIntegerArgument(arguments[++index]));
    if (limit < 0) return MakeUserError("ERR The LIMIT argument must be >= 0.");
    options.limit = limit;
    return true;
  }
  const bool is_by_length = IsKeyword(arguments[index], "maxlen");
  if (!is_by_length && !IsKeyword(arguments[index], "minid")) return false;
  if (options.has_strategy()) {
    return MakeUserError(
        "ERR syntax error, MAXLEN and MINID options at the same time are not compatible");
  }
  if (index + 2 < arguments.size() &&
      (arguments[index + 1] == "~" || arguments[index + 1] == "=")) {
    options.is_approximate = arguments[++index] == "~";
  }
  if (!is_by_length) {
    ASSIGN_OR_RETURN(options.min_id, ParseStreamId(arguments[++index]));
    return true;
  }
  ASSIGN_OR_RETURN(const int64_t max_length, ParseIntegerArgument(arguments[++index]));
  if (max_length < 0) return MakeUserError("ERR The MAXLEN argument must be >= 0.");
  options.max_length = max_length;
  return true;
}

Status CheckTrimOptions(const TrimOptions& options, bool requires_strategy) {
  if (!options.has_strategy() && options.limit > 0) {
    return MakeUserError(
        "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy");
  }
  if (!options.has_strategy() && requires_strategy) {
    return MakeUserError("ERR syntax error, XTRIM must be called with a trimming strategy");
  }
  if (options.limit && !options.is_approximate) {
    return MakeUserError("ERR syntax error, LIMIT cannot be used without the special ~ option");
  }
  return {};
}

Result<RequestedId> ParseRequestedId(std::string_view text) {
  if (text == "*") return RequestedId{};
  const bool has_sequence = !text.ends_with("-*") || text.find('-') != text.size() - 2;
  ASSIGN_OR_RETURN(const StreamId id,
                   ParseStreamId(has_sequence ? text : text.substr(0, text.size() - 2)));
  return RequestedId{id.millis, has_sequence ? std::optional(id.sequence) : std::nullopt};
}

Result<AddOptions> ParseAddOptions(Arguments arguments) {
  AddOptions options;
  for (size_t index = 2; index < arguments.size(); ++index) {
    RETURN_IF_ERROR(CheckOptionCount(index));
    ASSIGN_OR_RETURN(const bool is_trim_option, ParseTrimOption(arguments, index, options.trim));
    if (is_trim_option) continue;
    if (IsKeyword(arguments[index], "nomkstream")) {
      options.creates_stream = false;
      continue;
    }
    ASSIGN_OR_RETURN(options.id, ParseRequestedId(arguments[index]));
    options.fields = arguments.subspan(index + 1);
    break;
  }
  RETURN_IF_ERROR(CheckTrimOptions(options.trim, /*requires_strategy=*/false));
  if (options.fields.empty() || options.fields.size() % 2 != 0) return MakeArityError("xadd");
  if (options.id.millis == 0 && options.id.sequence == 0) {
    return MakeUserError("ERR The ID specified in XADD must be greater than 0-0");
  }
  return options;
}

// A generated ID follows `last_id` even if the shard's time has gone back.
Result<StreamId> ChooseId(Transaction& transaction, const RequestedId& requested,
                          StreamId last_id) {
  const std::optional<StreamId> next_id = last_id.GetNext();
  if (!next_id) {
    return MakeUserError(
        "ERR The stream has exhausted the last possible ID, unable to add more items");
  }
  if (!requested.millis) {
    return std::max(*next_id, StreamId{static_cast<uint64_t>(transaction.now()), 0});
  }
  const uint64_t free_sequence = *requested.millis == next_id->millis ? next_id->sequence : 0;
  const StreamId id{*requested.millis, requested.sequence.value_or(free_sequence)};
  if (id <= last_id) return MakeUserError(kIdTooSmallError);
  return id;
}

Task<Result<std::string>> EncodeFields(CommandContext& context, Arguments fields) {
  constexpr size_t kMaxLengthBytes = 4;
  uint64_t byte_count = 0;
  for (const std::string_view text : fields) byte_count += text.size() + 1;
  CO_RETURN_IF_ERROR(CheckStreamEntrySize(byte_count));
  std::string encoded;
  encoded.reserve(byte_count + byte_count / 128 + 2 * kMaxLengthBytes);
  AppendVarint(encoded, fields.size());
  for (size_t paced_bytes = 0; const std::string_view text : fields) {
    AppendLengthPrefixed(encoded, text);
    if (encoded.size() - paced_bytes < kBytesPerIteration) continue;
    paced_bytes = encoded.size();
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(text)));
  }
  CO_RETURN_IF_ERROR(CheckStreamEntrySize(encoded.size()));
  co_return encoded;
}

// Rounds down to whole nodes, as if all entries had the size of the last one.
uint64_t ApproximateTrimCount(const Stream& stream, uint64_t excess_count, uint64_t limit) {
  if (limit != 0) excess_count = std::min(excess_count, limit);
  if (excess_count == stream.CountEntries()) return excess_count;
  const uint64_t unit_count = std::clamp<uint64_t>(
      kStreamNodeBytes / (stream.metadata().last_entry_bytes + 1), 1, kStreamNodeEntryCount);
  return excess_count / unit_count * unit_count;
}

// Returns the number of removed entries.
Task<Result<uint64_t>> TrimStream(CommandContext& context, Stream& stream, TrimOptions options) {
  KeySpaceView entries = stream.GetSpace(StreamSpace::kEntries);
  uint64_t removed_count = 0;
  if (options.min_id) {
    CO_ASSIGN_OR_RETURN(removed_count,
                        co_await entries.CountBelow(EncodeStreamKey(*options.min_id)));
  } else {
    const uint64_t length = entries.CountKeys();
    removed_count = length - std::min(length, *options.max_length);
  }
  if (removed_count > 0 && options.is_approximate) {
    removed_count =
        ApproximateTrimCount(stream, removed_count, options.limit.value_or(kDefaultTrimLimit));
  }
  if (removed_count == 0) co_return 0;
  CO_RETURN_IF_ERROR(co_await entries.RemoveRanks(context, {0, removed_count}));
  co_return removed_count;
}

Task<Status> HandleAdd(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const AddOptions options, ParseAddOptions(context.arguments));
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  if (!stream.exists() && !options.creates_stream) {
    context.reply.WriteNull();
    co_return {};
  }
  if (!stream.exists()) stream.Create();
  CO_ASSIGN_OR_RETURN(const StreamId id,
                      ChooseId(context.transaction, options.id, stream.metadata().last_id));
  CO_ASSIGN_OR_RETURN(const std::string fields, co_await EncodeFields(context, options.fields));
  CO_RETURN_IF_ERROR(stream.Append({id, fields}));
  stream.Save();
  WriteStreamId(context.reply, id);
  if (!options.trim.has_strategy()) co_return {};
  CO_ASSIGN_OR_RETURN(const uint64_t removed_count,
                      co_await TrimStream(context, stream, options.trim));
  if (removed_count > 0) ReportSideEffect(context, context.keys[0]);
  co_return {};
}

Task<Status> HandleTrim(CommandContext& context) {
  TrimOptions options;
  for (size_t index = 2; index < context.arguments.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const bool is_option, ParseTrimOption(context.arguments, index, options));
    if (!is_option) co_return MakeUserError(kSyntaxError);
  }
  CO_RETURN_IF_ERROR(CheckTrimOptions(options, /*requires_strategy=*/true));
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  uint64_t removed_count = 0;
  if (stream.exists()) {
    CO_ASSIGN_OR_RETURN(removed_count, co_await TrimStream(context, stream, options));
  }
  context.reply.WriteInteger(removed_count);
  co_return {};
}

Task<Status> HandleDelete(CommandContext& context) {
  const DrainingScope draining(context.transaction);
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  const Arguments ids = stream.exists() ? context.arguments.subspan(2) : Arguments();
  CO_RETURN_IF_ERROR(co_await CheckStreamIds(context, ids));
  uint64_t removed_count = 0;
  for (const std::string_view text : ids) {
    const StreamId id = *ParseStreamId(text);
    CO_ASSIGN_OR_RETURN(const auto fields, co_await stream.FindEntry(id));
    if (fields) stream.Remove(id);
    removed_count += fields.has_value();
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  stream.Save();
  context.reply.WriteInteger(removed_count);
  co_return {};
}

Task<Status> HandleLength(CommandContext& context) {
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(stream.Open());
  context.reply.WriteInteger(stream.exists() ? stream.CountEntries() : 0);
  co_return {};
}

Task<Status> HandleRange(CommandContext& context, Direction direction) {
  const Arguments arguments = context.arguments;
  const bool is_ascending = direction == Direction::kAscending;
  CO_ASSIGN_OR_RETURN(const StreamIdRange ids, ParseStreamIdRange(arguments[is_ascending ? 2 : 3],
                                                                  arguments[is_ascending ? 3 : 2]));
  int64_t max_count = INT64_MAX;
  for (size_t index = 4; index < arguments.size(); index += 2) {
    if (!IsKeyword(arguments[index], "count") || index + 1 == arguments.size()) {
      co_return MakeUserError(kSyntaxError);
    }
    CO_ASSIGN_OR_RETURN(max_count, ParseIntegerArgument(arguments[index + 1]));
  }
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(stream.Open());
  if (!stream.exists() || max_count <= 0) {
    stream.exists() ? context.reply.WriteNullArray() : context.reply.WriteArrayHeader(0);
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(auto selection, co_await stream.SelectEntries(ids));
  co_return co_await stream.WriteEntries(context.reply, std::move(selection), direction, max_count);
}

struct SetIdOptions {
  StreamId last_id;
  std::optional<uint64_t> added_count;
  StreamId max_deleted_id;
};

Result<SetIdOptions> ParseSetIdOptions(Arguments arguments) {
  SetIdOptions options;
  ASSIGN_OR_RETURN(options.last_id, ParseStreamId(arguments[2]));
  for (size_t index = 3; index < arguments.size(); index += 2) {
    const bool has_operand = index + 1 < arguments.size();
    if (has_operand && IsKeyword(arguments[index], "entriesadded")) {
      ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(arguments[index + 1]));
      if (count < 0) return MakeUserError("ERR entries_added must be positive");
      options.added_count = count;
    } else if (has_operand && IsKeyword(arguments[index], "maxdeletedid")) {
      ASSIGN_OR_RETURN(options.max_deleted_id, ParseStreamId(arguments[index + 1]));
      if (options.last_id < options.max_deleted_id) {
        return MakeUserError(
            "ERR The ID specified in XSETID is smaller than the provided max_deleted_entry_id");
      }
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  return options;
}

Task<Status> HandleSetId(CommandContext& context) {
  CO_ASSIGN_OR_RETURN(const SetIdOptions options, ParseSetIdOptions(context.arguments));
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  if (!stream.exists()) co_return MakeUserError(kNoSuchKeyError);
  if (options.last_id < stream.metadata().max_deleted_id) {
    co_return MakeUserError(
        "ERR The ID specified in XSETID is smaller than current max_deleted_entry_id");
  }
  CO_ASSIGN_OR_RETURN(const StreamId top_id, co_await stream.ReadEdgeId(Direction::kDescending));
  if (options.last_id < top_id) {
    co_return MakeUserError(
        "ERR The ID specified in XSETID is smaller than the target stream top item");
  }
  if (options.added_count && *options.added_count < stream.CountEntries()) {
    co_return MakeUserError(
        "ERR The entries_added specified in XSETID is smaller than the target stream length");
  }
  StreamMetadata& metadata = stream.EditMetadata();
  metadata.last_id = options.last_id;
  metadata.added_count = options.added_count.value_or(metadata.added_count);
  if (options.max_deleted_id != kMinStreamId) metadata.max_deleted_id = options.max_deleted_id;
  stream.Save();
  context.reply.WriteOk();
  co_return {};
}

constexpr Command kCommands[] = {
    {"xadd", -5, kFastInsert | CommandTrait::kUsesTime | CommandTrait::kVariadic, kOneKey, 0,
     HandleAdd},
    {"xtrim", -4, kSlowWrite, kOneKey, 0, HandleTrim},
    {"xdel", -3, kFastWrite | CommandTrait::kVariadic, kOneKey, 0, HandleDelete},
    {"xlen", 2, kFastRead, kOneKey, 0, HandleLength},
    {"xrange", -4, kSlowRead, kOneKey, 0, Bind<HandleRange, Direction::kAscending>},
    {"xrevrange", -4, kSlowRead, kOneKey, 0, Bind<HandleRange, Direction::kDescending>},
    {"xsetid", -3, kFastInsert, kOneKey, 0, HandleSetId},
};

}  // namespace

std::span<const Command> GetStreamCommands() { return kCommands; }

}  // namespace pinkv

// Commands on keys of any type.
#include "server/commands/expiry.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"
#include "server/commands/key_space.h"
#include "server/commands/member_list.h"
#include "server/commands/scan_options.h"
#include "server/resp/numbers.h"
#include "storage/keys/key_entry.h"
#include "storage/store/paged_string.h"

namespace pinkv {
namespace {

// Valkey's threshold between its "embstr" and "raw" encodings.
constexpr size_t kMaxEmbeddedStringBytes = 44;
// For MEMORY USAGE. So many members usually share a disk block.
constexpr int64_t kDefaultSampleCount = 32;

Task<Status> HandleDelete(CommandContext& context) {
  uint64_t deleted_count = 0;
  for (const Key& key : context.keys) {
    deleted_count += DeleteIfPresent(context.transaction, key);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  context.reply.WriteInteger(deleted_count);
  co_return {};
}

Task<Status> HandleExists(CommandContext& context) {
  uint64_t existing_count = 0;
  for (const Key& key : context.keys) {
    existing_count += context.transaction.Find(key).has_value();
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  context.reply.WriteInteger(existing_count);
  co_return {};
}

Task<Status> HandleType(CommandContext& context) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  context.reply.WriteSimpleString(info ? GetTypeName(info->type) : "none");
  co_return {};
}

// A collection in the range index keeps its id, so no member is rewritten.
Task<Status> HandleRename(CommandContext& context, bool replaces) {
  Transaction& transaction = context.transaction;
  const Key& source = context.keys[0];
  const Key& destination = context.keys[1];
  const std::optional<KeyInfo> info = transaction.Find(source);
  if (!info) co_return MakeUserError(kNoSuchKeyError);
  const bool is_renamed =
      source.name != destination.name && (replaces || !transaction.Find(destination));
  if (is_renamed && info->collection.value != 0) {
    transaction.RenameCollection(source, destination, *info);
  } else if (is_renamed) {
    CO_ASSIGN_OR_RETURN(const std::string_view value, co_await ReadValue(transaction, source));
    transaction.Put(destination, *info, value);
    transaction.Delete(source);
  }
  replaces ? context.reply.WriteOk() : context.reply.WriteInteger(is_renamed);
  co_return {};
}

struct CopyOptions {
  bool replaces = false;
  // The copy fails if a field's deadline is not later. Only an outside source may ask for it.
  std::optional<UnixMillis> unexpired_time;
};

Result<CopyOptions> ParseCopyOptions(Arguments options, bool is_following) {
  CopyOptions parsed;
  for (size_t index = 0; index < options.size(); ++index) {
    if (IsKeyword(options[index], "replace")) {
      parsed.replaces = true;
    } else if (is_following && IsKeyword(options[index], "unexpiredat") &&
               index + 1 < options.size()) {
      ASSIGN_OR_RETURN(parsed.unexpired_time, ParseIntegerArgument(options[++index]));
    } else if (IsKeyword(options[index], "db") && index + 1 < options.size()) {
      ASSIGN_OR_RETURN(const int64_t database, ParseIntegerArgument(options[++index]));
      if (database != 0) return MakeUserError("ERR DB index is out of range");
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  return parsed;
}

Task<Status> CopyIndexedCollection(CommandContext& context, KeyInfo info) {
  if (HasOpaqueKeySpaces(info.type))
    co_return co_await CopyKeySpaces(context, info, context.keys[1]);
  Collection source(context.transaction, context.keys[0], info.type);
  CO_RETURN_IF_ERROR(co_await source.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await source.CountMembers());
  CO_RETURN_IF_ERROR(co_await CopyRanks(context, source, {0, member_count}, context.keys[1]));
  const std::optional<KeyInfo> copy = context.transaction.Find(context.keys[1]);
  if (!copy || source.expiry() == kNoExpiry) co_return {};
  co_return co_await SetKeyDeadline(context.transaction, context.keys[1], *copy, source.expiry());
}

Task<Status> HandleCopy(CommandContext& context) {
  Transaction& transaction = context.transaction;
  const Key& source = context.keys[0];
  const Key& destination = context.keys[1];
  CO_ASSIGN_OR_RETURN(const CopyOptions options,
                      ParseCopyOptions(context.arguments.subspan(3), transaction.is_following()));
  if (source.name == destination.name) {
    co_return MakeUserError("ERR source and destination objects are the same");
  }
  const std::optional<KeyInfo> info = transaction.Find(source);
  if (options.unexpired_time && info && !info->field_deadlines.empty() &&
      info->field_deadlines.earliest <= *options.unexpired_time) {
    co_return MakeUserError(
        "ERR the hash has an expired field, which the source may have omitted from its copy");
  }
  const bool is_copied = info && (options.replaces || !transaction.Find(destination));
  context.reply.WriteInteger(is_copied);
  if (!is_copied) co_return {};
  if (info->collection.value != 0 && !info->IsPagedString()) {
    co_return co_await CopyIndexedCollection(context, *info);
  }
  CO_ASSIGN_OR_RETURN(const std::string_view value, co_await ReadValue(transaction, source));
  transaction.Put(
      destination,
      {.type = info->type, .expiry = info->expiry, .field_deadlines = info->field_deadlines},
      value);
  co_return {};
}

// Reports the name of the Valkey encoding with the closest costs.
Task<Status> HandleObjectEncoding(CommandContext& context) {
  const std::optional<KeyInfo> info = context.transaction.Find(context.keys[0]);
  std::optional<std::string_view> encoding;
  if (info && info->type == ValueType::kString) {
    CO_ASSIGN_OR_RETURN(const auto value, co_await ReadValue(context.transaction, context.keys[0]));
    encoding = value.size() <= kMaxEmbeddedStringBytes ? "embstr" : "raw";
    if (ParseInteger(value)) encoding = "int";
  } else if (info && info->type == ValueType::kStream) {
    encoding = "stream";
  } else if (info && info->collection.value == 0) {
    encoding = "listpack";
  } else if (info && info->type == ValueType::kList) {
    encoding = "quicklist";
  } else if (info) {
    encoding = info->type == ValueType::kSortedSet ? "skiplist" : "hashtable";
  }
  context.reply.WriteBulkStringOrNull(encoding);
  co_return {};
}

Task<Status> HandleObjectReferenceCount(CommandContext& context) {
  const bool exists = context.transaction.Find(context.keys[0]).has_value();
  exists ? context.reply.WriteInteger(1) : context.reply.WriteNull();
  co_return {};
}

Task<Status> HandleObjectAccessStatistic(CommandContext& context) {
  if (context.transaction.Find(context.keys[0])) {
    co_return MakeUserError("ERR access time and frequency are not tracked: pinkv never evicts");
  }
  context.reply.WriteNull();
  co_return {};
}

// Returns the argument of the last SAMPLES. 0 means every member.
Result<uint64_t> ParseSampleCount(Arguments options) {
  int64_t sample_count = kDefaultSampleCount;
  for (size_t index = 0; index < options.size(); index += 2) {
    if (!IsKeyword(options[index], "samples") || index + 1 == options.size()) {
      return MakeUserError(kSyntaxError);
    }
    ASSIGN_OR_RETURN(sample_count, ParseIntegerArgument(options[index + 1]));
    if (sample_count < 0) return MakeUserError(kSyntaxError);
  }
  return sample_count;
}

// Field order is by hash, so the first members are a random sample.
Task<Result<uint64_t>> EstimateMemberBytes(CommandContext& context, ValueType type,
                                           uint64_t sample_count) {
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  collection.UseFieldOrder();
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
  if (sample_count == 0 || sample_count > member_count) sample_count = member_count;
  uint64_t sampled_bytes = 0;
  const auto add_member = [&](const CollectionMember& member) {
    sampled_bytes += GetEncodedSize(type, member);
    return true;
  };
  CO_RETURN_IF_ERROR(
      co_await collection.ScanRanks({0, sample_count}, Direction::kAscending, add_member));
  // A sorted set is stored by member and by score.
  const uint64_t entry_count = member_count * (type == ValueType::kSortedSet ? 2 : 1);
  co_return static_cast<uint64_t>(static_cast<unsigned __int128>(sampled_bytes) * entry_count /
                                  std::max<uint64_t>(sample_count, 1));
}

// Reports the bytes that one copy stores for the key, in memory or on disk.
Task<Status> HandleMemoryUsage(CommandContext& context) {
  Transaction& transaction = context.transaction;
  const Key& key = context.keys[0];
  CO_ASSIGN_OR_RETURN(const uint64_t sample_count, ParseSampleCount(context.arguments.subspan(3)));
  const std::optional<KeyInfo> info = transaction.Find(key);
  if (!info) {
    context.reply.WriteNull();
    co_return {};
  }
  uint64_t value_bytes = 0;
  if (info->IsPagedString()) {
    CO_ASSIGN_OR_RETURN(const auto string,
                        co_await PagedString::Open(transaction, info->collection));
    value_bytes = string.size();
  } else if (info->collection.value != 0 && HasOpaqueKeySpaces(info->type)) {
    CO_ASSIGN_OR_RETURN(value_bytes,
                        co_await EstimateKeySpaceBytes(transaction, *info, sample_count));
  } else if (info->collection.value != 0) {
    CO_ASSIGN_OR_RETURN(value_bytes,
                        co_await EstimateMemberBytes(context, info->type, sample_count));
  } else {
    CO_ASSIGN_OR_RETURN(const std::string_view value, co_await ReadValue(transaction, key));
    value_bytes = value.size();
  }
  context.reply.WriteInteger(sizeof(KeyEntry) + key.name.size() + value_bytes);
  co_return {};
}

constexpr Command kCommands[] = {
    {"del", -2, kSlowWrite | CommandTrait::kIndependentKeys, kAllKeys, 0, HandleDelete},
    {"unlink", -2, kFastWrite | CommandTrait::kIndependentKeys, kAllKeys, 0, HandleDelete},
    {"exists", -2, kFastRead, kAllKeys, 0, HandleExists},
    {"touch", -2, kFastRead, kAllKeys, 0, HandleExists},
    {"type", 2, kFastRead, kOneKey, 0, HandleType},
    {"rename", 3, kSlowWrite, kTwoKeys, 0, Bind<HandleRename, /*replaces=*/true>},
    {"renamenx", 3, kFastWrite, kTwoKeys, 0, Bind<HandleRename, /*replaces=*/false>},
    {"copy", -3, kSlowInsert | CommandTrait::kWritesMembers, kTwoKeys, 0, HandleCopy},
    {"memory|usage", -3, kSlowRead, kSubcommandKey, 0, HandleMemoryUsage},
    {"object|encoding", 3, kSlowRead, kSubcommandKey, 0, HandleObjectEncoding},
    {"object|refcount", 3, kSlowRead, kSubcommandKey, 0, HandleObjectReferenceCount},
    {"object|freq", 3, kSlowRead, kSubcommandKey, 0, HandleObjectAccessStatistic},
    {"object|idletime", 3, kSlowRead, kSubcommandKey, 0, HandleObjectAccessStatistic},
};

}  // namespace

std::span<const Command> GetKeyCommands() { return kCommands; }

}  // namespace pinkv

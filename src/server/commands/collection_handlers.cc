#include "server/commands/collection_handlers.h"

#include <absl/container/btree_set.h>

#include <limits>

#include "server/commands/glob.h"
#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"
#include "server/commands/member_writer.h"
#include "server/commands/scan_options.h"
#include "server/resp/numbers.h"

namespace pinkv {
namespace {

constexpr int64_t kMaxRepeatedSampleCount = 1 << 20;
// A seek by rank costs about as much as scanning this many members.
constexpr uint64_t kMembersPerSeek = 128;
// And as much as this many ordinary loop iterations.
constexpr uint64_t kIterationsPerSeek = 8;

struct SampleOptions {
  int64_t count = 0;  // If negative, members may repeat.
  MemberParts parts = MemberParts::kName;
};

// `arguments` start at the count.
Result<SampleOptions> ParseSampleOptions(Arguments arguments, ValueType type) {
  if (type == ValueType::kSet && arguments.size() > 1) return MakeUserError(kSyntaxError);
  SampleOptions options;
  ASSIGN_OR_RETURN(options.count, ParseIntegerArgument(arguments[0]));
  if (options.count < -kMaxRepeatedSampleCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "value is out of range, value must between {} and {}",
                     -kMaxRepeatedSampleCount, std::numeric_limits<int64_t>::max());
  }
  if (arguments.size() == 1) return options;
  const bool is_hash = type == ValueType::kHash;
  if (arguments.size() > 2 || !IsKeyword(arguments[1], is_hash ? "withvalues" : "withscores")) {
    return MakeUserError(kSyntaxError);
  }
  options.parts = is_hash ? MemberParts::kNameAndValue : MemberParts::kNameAndScore;
  return options;
}

ReadyOrTask<Status> WriteFieldValue(CommandContext& context, std::string_view value) {
  if (value.size() > kBytesPerStep) [[unlikely]]
    return WriteBulkStringInSteps(context, value);
  context.reply.WriteBulkString(value);
  return Status();
}

uint64_t GetRandomBelow(CommandContext& context, uint64_t bound) {
  return context.transaction.runtime().GetRandom() % bound;
}

Task<Status> SampleWithRepetition(CommandContext& context, Collection& collection,
                                  uint64_t member_count, uint64_t sample_count,
                                  MemberWriter writer) {
  for (uint64_t index = 0; index < sample_count; ++index) {
    const uint64_t rank = GetRandomBelow(context, member_count);
    CO_RETURN_IF_ERROR(
        co_await collection.ScanRanks({rank, rank + 1}, Direction::kAscending, writer));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, kIterationsPerSeek));
  }
  co_return {};
}

}  // namespace

Task<Status> WriteLostMemberCount(CommandContext& context, Error error) {
  if (error.code != ErrorCode::kDataLoss) co_return std::unexpected(std::move(error));
  const KeyInfo info = context.transaction.Find(context.keys[0]).value_or(KeyInfo{});
  if (!info.field_deadlines.empty()) {
    // It is unknown how many fields have expired.
    CO_ASSIGN_OR_RETURN(const bool has_due_fields, context.transaction.HasDueFields(info));
    if (has_due_fields) co_return std::unexpected(std::move(error));
  }
  CO_ASSIGN_OR_RETURN(const std::optional<uint64_t> lost_count,
                      co_await context.transaction.ReadLostMemberCount(context.keys[0]));
  if (!lost_count) co_return std::unexpected(std::move(error));
  context.reply.WriteInteger(*lost_count);
  co_return {};
}

Task<Status> HandleMemberCount(CommandContext& context, ValueType type) {
  Collection collection(context.transaction, context.keys[0], type);
  if (const Status status = co_await collection.Open(); !status) [[unlikely]] {
    co_return co_await WriteLostMemberCount(context, status.error());
  }
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
  context.reply.WriteInteger(member_count);
  co_return {};
}

Task<Status> HandleMemberLookup(CommandContext& context, ValueType type) {
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  const Arguments names = context.arguments.subspan(2);
  for (size_t index = 0; const std::string_view name : names) {
    collection.PrefetchNames(names, index++);
    CO_ASSIGN_OR_RETURN(const auto member, co_await collection.Find(name));
    if (type == ValueType::kSet) {
      context.reply.WriteInteger(member.has_value());
    } else if (!member) {
      context.reply.WriteNull();
    } else if (type == ValueType::kHash) {
      CO_RETURN_IF_ERROR(co_await WriteFieldValue(context, member->value));
    } else {
      context.reply.WriteDouble(member->score);
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

Task<Status> HandleMultiMemberLookup(CommandContext& context, ValueType type) {
  context.reply.WriteArrayHeader(context.arguments.size() - 2);
  co_return co_await HandleMemberLookup(context, type);
}

Task<Status> HandleAllMembers(CommandContext& context, ValueType type, MemberParts parts) {
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
  if (type == ValueType::kSet) {
    context.reply.WriteSetHeader(member_count);
  } else if (parts == MemberParts::kNameAndValue) {
    context.reply.WriteMapHeader(member_count);
  } else {
    context.reply.WriteArrayHeader(member_count);
  }
  const MemberWriter writer(context.reply, parts);
  co_return co_await collection.ScanRanks({0, member_count}, Direction::kAscending, writer);
}

Task<Status> HandleMemberRemoval(CommandContext& context, ValueType type) {
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  uint64_t removed_count = 0;
  const Arguments names = context.arguments.subspan(2);
  for (size_t index = 0; const std::string_view name : names) {
    collection.PrefetchNames(names, index++);
    CO_ASSIGN_OR_RETURN(const auto member, co_await collection.Find(name));
    if (member) collection.Remove(*member);
    removed_count += member.has_value();
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  context.reply.WriteInteger(removed_count);
  co_return co_await collection.Save();
}

Task<Status> HandleMemberScan(CommandContext& context, ValueType type) {
  CO_ASSIGN_OR_RETURN(uint64_t cursor, ParseScanCursor(context.arguments[2]));
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  // Valkey ignores the options for an absent key.
  const Arguments arguments = collection.exists() ? context.arguments.subspan(3) : Arguments();
  CO_ASSIGN_OR_RETURN(const ScanOptions options, ParseScanOptions(arguments, type));
  MemberList page(context.reply.quota());
  const auto add = [&](const CollectionMember& member) { return page.Add(member); };
  CO_ASSIGN_OR_RETURN(cursor, co_await collection.ScanFromCursor(cursor, options.count, add));
  CO_RETURN_IF_ERROR(page.CheckSize());
  std::deque<CollectionMember>& members = page.members();
  if (options.pattern != "*") {
    size_t match_count = 0;
    for (const CollectionMember& member : members) {
      std::optional<bool> is_match = TryMatchGlob(options.pattern, member.name);
      if (!is_match) {
        CO_ASSIGN_OR_RETURN(is_match, co_await MatchGlob(context, options.pattern, member.name));
      }
      if (*is_match) members[match_count++] = member;
    }
    members.resize(match_count);
  }

  ReplyWriter& reply = context.reply;
  const bool has_values = type != ValueType::kSet && !options.omits_values;
  reply.WriteArrayHeader(2);
  reply.WriteBulkString(fmt::to_string(cursor));
  reply.WriteArrayHeader(members.size() * (has_values ? 2 : 1));
  for (const CollectionMember& member : members) {
    reply.WriteBulkString(member.name);
    if (!has_values) continue;
    if (type == ValueType::kHash) {
      CO_RETURN_IF_ERROR(co_await WriteFieldValue(context, member.value));
    } else {
      DoubleBuffer buffer;
      reply.WriteBulkString(FormatDouble(member.score, buffer));
    }
  }
  co_return {};
}

Task<Status> HandleRandomMembers(CommandContext& context, ValueType type) {
  const bool has_count = context.arguments.size() > 2;
  SampleOptions options{.count = -1};
  if (has_count) {
    CO_ASSIGN_OR_RETURN(options, ParseSampleOptions(context.arguments.subspan(2), type));
  }
  Collection collection(context.transaction, context.keys[0], type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
  const bool is_distinct = options.count >= 0 || member_count == 0;
  uint64_t sample_count = std::abs(options.count);
  if (is_distinct) sample_count = std::min(sample_count, member_count);
  if (sample_count != member_count) collection.UseFieldOrder();

  const MemberWriter writer(context.reply, options.parts, context.reply.is_resp3());
  if (has_count) {
    writer.WriteArrayHeader(sample_count);
  } else if (sample_count == 0) {
    context.reply.WriteNull();
  }
  if (!is_distinct) {
    co_return co_await SampleWithRepetition(context, collection, member_count, sample_count,
                                            writer);
  }
  co_return co_await SampleDistinctMembers(context, collection, member_count, sample_count, writer);
}

Result<std::optional<uint64_t>> ParsePopCount(Arguments arguments) {
  if (arguments.size() > 3) return MakeUserError(kSyntaxError);
  if (arguments.size() == 2) return std::nullopt;
  ASSIGN_OR_RETURN(const uint64_t count, ParseCountArgument(arguments[2]));
  return count;
}

Task<Status> SampleDistinctMembers(CommandContext& context, Collection& collection,
                                   uint64_t member_count, uint64_t sample_count,
                                   Collection::Visitor visit) {
  const auto visit_sample = [&](const CollectionMember& member) {
    sample_count = visit(member) ? sample_count - 1 : 0;
    return sample_count > 0;
  };
  if (sample_count > 1 && sample_count * kMembersPerSeek >= member_count) {
    // Selection sampling, in one scan.
    uint64_t remaining_count = member_count;
    const auto select = [&](const CollectionMember& member) {
      return GetRandomBelow(context, remaining_count--) >= sample_count || visit_sample(member);
    };
    co_return co_await collection.ScanRanks({0, member_count}, Direction::kAscending, select);
  }
  absl::btree_set<uint64_t> sampled_ranks;
  while (sample_count > 0) {
    const uint64_t rank = GetRandomBelow(context, member_count);
    if (!sampled_ranks.insert(rank).second) continue;
    CO_RETURN_IF_ERROR(
        co_await collection.ScanRanks({rank, rank + 1}, Direction::kAscending, visit_sample));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, kIterationsPerSeek));
  }
  co_return {};
}

}  // namespace pinkv

// The commands on the pending entries of a consumer group.
#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "server/commands/consumer_group.h"
#include "server/commands/deferred_array.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

constexpr int64_t kDefaultAutoClaimCount = 100;
constexpr int64_t kMaxAutoClaimCount = INT64_MAX / 16;
// XAUTOCLAIM examines up to this many pending entries for each one that it may claim.
constexpr uint64_t kAttemptsPerClaim = 10;
constexpr size_t kMaxQuotedOptionBytes = 1024;

Task<Status> HandleAcknowledge(CommandContext& context) {
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(stream.Open());
  CO_ASSIGN_OR_RETURN(auto group, co_await ConsumerGroup::Find(stream, context.arguments[2]));
  const Arguments ids = group ? context.arguments.subspan(3) : Arguments();
  CO_RETURN_IF_ERROR(co_await CheckStreamIds(context, ids));
  uint64_t acknowledged_count = 0;
  for (const std::string_view text : ids) {
    const StreamId id = *ParseStreamId(text);
    CO_ASSIGN_OR_RETURN(const auto delivery, co_await group->FindDelivery(id));
    if (delivery) group->RemoveDelivery(id, *delivery);
    acknowledged_count += delivery.has_value();
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  context.reply.WriteInteger(acknowledged_count);
  co_return {};
}

struct PendingQuery {
  int64_t min_idle_time = 0;
  StreamIdRange ids;
  uint64_t max_count = 0;
  std::optional<std::string_view> consumer_name;
};

// `arguments` follow the group's name, and are not empty.
Result<PendingQuery> ParsePendingQuery(Arguments arguments) {
  if (arguments.size() < 3 || arguments.size() > 6) return MakeUserError(kSyntaxError);
  PendingQuery query;
  if (IsKeyword(arguments[0], "idle")) {
    ASSIGN_OR_RETURN(query.min_idle_time, ParseIntegerArgument(arguments[1]));
    arguments = arguments.subspan(2);
    if (arguments.size() < 3) return MakeUserError(kSyntaxError);
  }
  ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(arguments[2]));
  query.max_count = std::max<int64_t>(count, 0);
  ASSIGN_OR_RETURN(query.ids, ParseStreamIdRange(arguments[0], arguments[1]));
  if (arguments.size() > 3) query.consumer_name = arguments[3];
  return query;
}

Task<Status> WritePendingSummary(CommandContext& context, const ConsumerGroup& group) {
  ReplyWriter& reply = context.reply;
  CO_ASSIGN_OR_RETURN(const uint64_t total_count, co_await group.CountPending(nullptr));
  reply.WriteArrayHeader(4);
  reply.WriteInteger(total_count);
  if (total_count == 0) {
    reply.WriteNull();
    reply.WriteNull();
    reply.WriteNullArray();
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const StreamIdRange bounds, co_await group.ReadPendingBounds());
  WriteStreamId(reply, bounds.first);
  WriteStreamId(reply, bounds.last);
  DeferredArray owners(context);
  CO_ASSIGN_OR_RETURN(KeySelection selection, co_await group.SelectConsumers());
  for (uint64_t remaining_count = total_count; remaining_count > 0 && selection.ranks.size() > 0;) {
    CO_ASSIGN_OR_RETURN(const auto consumers, co_await group.ReadConsumers(selection));
    for (const Consumer& consumer : consumers) {
      // The last consumer has the rest.
      uint64_t count = remaining_count;
      if (count > 0 && (selection.ranks.size() > 0 || &consumer != &consumers.back())) {
        CO_ASSIGN_OR_RETURN(count, co_await group.CountPending(&consumer));
      }
      remaining_count -= count;
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
      if (count == 0) continue;
      owners.CountElement();
      reply.WriteArrayHeader(2);
      reply.WriteBulkString(consumer.name);
      reply.WriteBulkString(fmt::to_string(count));
    }
  }
  co_await owners.WriteHeader();
  co_return {};
}

Task<Status> WritePendingEntries(CommandContext& context, const ConsumerGroup& group,
                                 PendingQuery query) {
  ReplyWriter& reply = context.reply;
  Consumer consumer;
  if (query.consumer_name) {
    CO_ASSIGN_OR_RETURN(consumer, co_await group.FindConsumer(*query.consumer_name));
  }
  const UnixMillis now = context.transaction.ReadDisplayTime();
  DeferredArray array(context);
  while (array.size() < query.max_count) {
    // With a filter, the batch that completes the reply has an unknown size.
    const uint64_t batch_count =
        query.min_idle_time > 0 ? UINT64_MAX : query.max_count - array.size();
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await group.ReadPending(query.consumer_name ? &consumer : nullptr,
                                                   query.ids, batch_count));
    if (entries.empty()) break;
    for (const auto& [id, delivery] : entries) {
      const int64_t idle_time = ComputeIdleTime(now, delivery.time);
      if (idle_time < query.min_idle_time || array.size() == query.max_count) continue;
      array.CountElement();
      reply.WriteArrayHeader(4);
      WriteStreamId(reply, id);
      reply.WriteBulkString(delivery.consumer_name);
      reply.WriteInteger(idle_time);
      reply.WriteInteger(delivery.count);
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, entries.size() / kScannedEntriesPerIteration));
  }
  co_await array.WriteHeader();
  co_return {};
}

Task<Status> HandlePending(CommandContext& context) {
  const Arguments arguments = context.arguments;
  std::optional<PendingQuery> query;
  if (arguments.size() > 3) {
    CO_ASSIGN_OR_RETURN(query, ParsePendingQuery(arguments.subspan(3)));
  }
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(stream.Open());
  CO_ASSIGN_OR_RETURN(const auto group,
                      co_await FindRequiredGroup(stream, arguments[1], arguments[2]));
  co_return co_await (query ? WritePendingEntries(context, group, *query)
                            : WritePendingSummary(context, group));
}

struct ClaimOptions {
  int64_t min_idle_time = 0;
  bool returns_only_ids = false;
  bool creates_pending_entries = false;
  bool claims_deleted_entries = false;  // Only an outside source may ask for it.
  UnixMillis delivery_time = 0;
  std::optional<uint64_t> delivery_count;
  StreamId last_id;
};

// Gives pending entries to one consumer, and writes the array of those entries.
class ClaimWriter {
 public:
  enum class Outcome { kClaimed, kSkipped, kEntryDeleted };

  ClaimWriter(CommandContext& context, Stream& stream, ConsumerGroup& group, Consumer consumer,
              const ClaimOptions& options)
      : context_(context),
        stream_(stream),
        group_(group),
        consumer_(std::move(consumer)),
        options_(options),
        array_(context),
        draining_(context.transaction) {}

  // `current` is the result of FindDelivery. A pending entry whose stream entry is gone is removed.
  Task<Result<Outcome>> ClaimEntry(StreamId id, const std::optional<Delivery>& current) {
    if (!current && !options_.creates_pending_entries) co_return Outcome::kSkipped;
    CO_ASSIGN_OR_RETURN(const auto fields, co_await stream_.FindEntry(id));
    if (!fields && !options_.claims_deleted_entries) {
      if (current) group_.RemoveDelivery(id, *current);
      co_return Outcome::kEntryDeleted;
    }
    const UnixMillis now = context_.transaction.now();
    if (current && ComputeIdleTime(now, current->time) < options_.min_idle_time) {
      co_return Outcome::kSkipped;
    }
    const uint64_t next_count = (current ? current->count : 1) + !options_.returns_only_ids;
    CO_RETURN_IF_ERROR(
        group_.WriteDelivery(id, current,
                             {consumer_.state.number, consumer_.name, options_.delivery_time,
                              options_.delivery_count.value_or(next_count)}));
    consumer_.state.active_time = now;
    array_.CountElement();
    fields && !options_.returns_only_ids ? WriteStreamEntry(context_.reply, {id, *fields})
                                         : WriteStreamId(context_.reply, id);
    co_return Outcome::kClaimed;
  }

  // Saves the consumer, the group and the stream, and completes the array.
  Task<> SaveClaims() {
    if (!consumer_.is_stored) ReportSideEffect(context_, context_.keys[0]);
    consumer_.state.seen_time = context_.transaction.now();
    group_.SaveConsumer(consumer_);
    group_.Save();
    stream_.Save();
    return array_.WriteHeader();
  }

 private:
  CommandContext& context_;
  Stream& stream_;
  ConsumerGroup& group_;
  Consumer consumer_;
  const ClaimOptions& options_;
  DeferredArray array_;
  DrainingScope draining_;
};

Status ParseClaimOptions(Arguments arguments, Transaction& transaction, ClaimOptions& options) {
  const UnixMillis now = transaction.now();
  RETURN_IF_ERROR(CheckOptionCount(arguments.size()));
  options.delivery_time = now;
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string_view option = arguments[index];
    const bool has_operand = index + 1 < arguments.size();
    if (IsKeyword(option, "force")) {
      options.creates_pending_entries = true;
    } else if (IsKeyword(option, "justid")) {
      options.returns_only_ids = true;
    } else if (transaction.is_following() && IsKeyword(option, "deleted")) {
      options.claims_deleted_entries = true;
    } else if (has_operand && IsKeyword(option, "idle")) {
      ASSIGN_OR_RETURN(
          const int64_t idle_time,
          ParseIntegerArgument(arguments[++index], "ERR Invalid IDLE option argument for XCLAIM"));
      options.delivery_time = idle_time >= 0 && idle_time <= now ? now - idle_time : now;
    } else if (has_operand && IsKeyword(option, "time")) {
      ASSIGN_OR_RETURN(
          const int64_t time,
          ParseIntegerArgument(arguments[++index], "ERR Invalid TIME option argument for XCLAIM"));
      options.delivery_time = time >= 0 && time <= now ? time : now;
    } else if (has_operand && IsKeyword(option, "retrycount")) {
      ASSIGN_OR_RETURN(const int64_t count,
                       ParseIntegerArgument(arguments[++index],
                                            "ERR Invalid RETRYCOUNT option argument for XCLAIM"));
      options.delivery_count = count >= 0 ? std::optional<uint64_t>(count) : std::nullopt;
    } else if (has_operand && IsKeyword(option, "lastid")) {
      ASSIGN_OR_RETURN(options.last_id, ParseStreamId(arguments[++index]));
    } else {
      return MakeUserError(fmt::format("ERR Unrecognized XCLAIM option '{}'",
                                       option.substr(0, kMaxQuotedOptionBytes)));
    }
  }
  return {};
}

Task<Status> HandleClaim(CommandContext& context) {
  const Arguments arguments = context.arguments;
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  CO_ASSIGN_OR_RETURN(auto group, co_await FindRequiredGroup(stream, arguments[1], arguments[2]));
  ClaimOptions options;
  CO_ASSIGN_OR_RETURN(
      options.min_idle_time,
      ParseIntegerArgument(arguments[4], "ERR Invalid min-idle-time argument for XCLAIM"));
  const Arguments operands = arguments.subspan(5);
  CO_ASSIGN_OR_RETURN(const size_t id_count, co_await CountLeadingStreamIds(context, operands));
  CO_RETURN_IF_ERROR(ParseClaimOptions(operands.subspan(id_count), context.transaction, options));
  CO_ASSIGN_OR_RETURN(Consumer consumer, co_await group.FindOrCreateConsumer(arguments[3]));
  if (options.last_id > group.state().last_id) group.EditState().last_id = options.last_id;
  ClaimWriter claims(context, stream, group, std::move(consumer), options);
  for (const std::string_view text : operands.first(id_count)) {
    const StreamId id = *ParseStreamId(text);
    CO_ASSIGN_OR_RETURN(const auto delivery, co_await group.FindDelivery(id));
    CO_RETURN_IF_ERROR(co_await claims.ClaimEntry(id, delivery));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_await claims.SaveClaims();
  co_return {};
}

struct AutoClaimOptions {
  ClaimOptions claim;
  StreamIdRange ids;
  uint64_t max_count = kDefaultAutoClaimCount;
};

Result<AutoClaimOptions> ParseAutoClaimOptions(Arguments arguments) {
  constexpr std::string_view kCountError = "ERR COUNT must be > 0";
  AutoClaimOptions options;
  ASSIGN_OR_RETURN(
      options.claim.min_idle_time,
      ParseIntegerArgument(arguments[4], "ERR Invalid min-idle-time argument for XAUTOCLAIM"));
  ASSIGN_OR_RETURN(options.ids, ParseStreamIdRange(arguments[5], "+"));
  for (size_t index = 6; index < arguments.size(); ++index) {
    if (IsKeyword(arguments[index], "count") && index + 1 < arguments.size()) {
      ASSIGN_OR_RETURN(options.max_count, ParseCountArgument(arguments[++index], 1, kCountError));
      if (options.max_count > kMaxAutoClaimCount) return MakeUserError(kCountError);
    } else if (IsKeyword(arguments[index], "justid")) {
      options.claim.returns_only_ids = true;
    } else {
      return MakeUserError(kSyntaxError);
    }
  }
  return options;
}

Task<Status> HandleAutoClaim(CommandContext& context) {
  const Arguments arguments = context.arguments;
  ReplyWriter& reply = context.reply;
  CO_ASSIGN_OR_RETURN(AutoClaimOptions options, ParseAutoClaimOptions(arguments));
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  CO_ASSIGN_OR_RETURN(auto group, co_await FindRequiredGroup(stream, arguments[1], arguments[2]));
  CO_ASSIGN_OR_RETURN(Consumer consumer, co_await group.FindOrCreateConsumer(arguments[3]));
  options.claim.delivery_time = context.transaction.now();

  const size_t reply_offset = reply.size();
  ClaimWriter claims(context, stream, group, std::move(consumer), options.claim);
  std::vector<StreamId> deleted_ids;
  std::optional<StreamId> cursor;
  uint64_t remaining_count = std::min(options.max_count, kMaxDeliveryCount);
  for (uint64_t attempt_count = options.max_count * kAttemptsPerClaim; !cursor;) {
    // One more entry gives the cursor.
    const uint64_t batch_count =
        (options.claim.min_idle_time > 0 ? attempt_count : remaining_count) + 1;
    CO_ASSIGN_OR_RETURN(auto entries,
                        co_await group.ReadPending(nullptr, options.ids, batch_count));
    if (entries.empty()) cursor = kMinStreamId;
    for (PendingEntry& entry : entries) {
      if (remaining_count == 0 || attempt_count-- == 0) {
        cursor = entry.id;
        break;
      }
      CO_ASSIGN_OR_RETURN(const auto outcome,
                          co_await claims.ClaimEntry(entry.id, std::move(entry.delivery)));
      if (outcome == ClaimWriter::Outcome::kEntryDeleted) deleted_ids.push_back(entry.id);
      remaining_count -= outcome != ClaimWriter::Outcome::kSkipped;
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
  }
  co_await claims.SaveClaims();

  const size_t header_offset = reply.size();
  reply.WriteArrayHeader(3);
  WriteStreamId(reply, *cursor);
  co_await reply.MoveHeader(context.transaction.runtime(), header_offset, reply_offset);
  reply.WriteArrayHeader(deleted_ids.size());
  for (const StreamId id : deleted_ids) {
    WriteStreamId(reply, id);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, 0));
  }
  co_return {};
}

constexpr uint32_t kClaimFlags = kFastWrite | CommandTrait::kUsesTime;

constexpr Command kCommands[] = {
    {"xack", -4, kFastWrite | CommandTrait::kVariadic, kOneKey, 0, HandleAcknowledge},
    {"xpending", -3, kSlowRead, kOneKey, 0, HandlePending},
    {"xclaim", -6, kClaimFlags | CommandTrait::kVariadic, kOneKey, 0, HandleClaim},
    {"xautoclaim", -6, kClaimFlags, kOneKey, 0, HandleAutoClaim},
};

}  // namespace

std::span<const Command> GetStreamPendingCommands() { return kCommands; }

}  // namespace pinkv

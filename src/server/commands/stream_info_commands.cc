// XINFO.
#include <algorithm>
#include <optional>
#include <string_view>

#include "server/commands/consumer_group.h"
#include "server/commands/families.h"
#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

constexpr uint64_t kDefaultFullCount = 10;

void WriteField(ReplyWriter& reply, std::string_view name, std::optional<int64_t> value) {
  reply.WriteBulkString(name);
  value ? reply.WriteInteger(*value) : reply.WriteNull();
}

void WriteField(ReplyWriter& reply, std::string_view name, StreamId id) {
  reply.WriteBulkString(name);
  WriteStreamId(reply, id);
}

void WriteName(ReplyWriter& reply, std::string_view name) {
  reply.WriteBulkString("name");
  reply.WriteBulkString(name);
}

// Three fields.
void WriteProgress(ReplyWriter& reply, const StreamExtent& extent, const GroupState& group) {
  WriteField(reply, "last-delivered-id", group.last_id);
  WriteField(reply, "entries-read", group.read_count);
  WriteField(reply, "lag", extent.ComputeLag(group));
}

// Seven fields. Clients require the two that describe Valkey's tree.
void WriteExtent(ReplyWriter& reply, const StreamExtent& extent) {
  const uint64_t tree_key_count =
      (extent.length + kStreamNodeEntryCount - 1) / kStreamNodeEntryCount;
  WriteField(reply, "length", extent.length);
  WriteField(reply, "radix-tree-keys", tree_key_count);
  WriteField(reply, "radix-tree-nodes", tree_key_count + 1);
  WriteField(reply, "last-generated-id", extent.metadata.last_id);
  WriteField(reply, "max-deleted-entry-id", extent.metadata.max_deleted_id);
  WriteField(reply, "entries-added", extent.metadata.added_count);
  WriteField(reply, "recorded-first-entry-id", extent.first_id);
}

Task<Status> OpenStream(Stream& stream) {
  CO_RETURN_IF_ERROR(co_await stream.OpenWithMetadata());
  co_return stream.exists() ? Status() : MakeUserError(kNoSuchKeyError);
}

// Two fields, for one consumer or, if that is null, for the group.
Task<Status> WritePendingFields(CommandContext& context, const ConsumerGroup& group,
                                const Consumer* consumer, uint64_t max_count) {
  ReplyWriter& reply = context.reply;
  CO_ASSIGN_OR_RETURN(const uint64_t pending_count, co_await group.CountPending(consumer));
  WriteField(reply, "pel-count", pending_count);
  reply.WriteBulkString("pending");
  reply.WriteArrayHeader(std::min(pending_count, max_count));
  co_return co_await group.VisitPending(context, consumer, std::min(pending_count, max_count),
                                        [&](const PendingEntry& entry) {
                                          reply.WriteArrayHeader(consumer == nullptr ? 4 : 3);
                                          WriteStreamId(reply, entry.id);
                                          if (consumer == nullptr)
                                            reply.WriteBulkString(entry.delivery.consumer_name);
                                          reply.WriteInteger(entry.delivery.time);
                                          reply.WriteInteger(entry.delivery.count);
                                        });
}

Task<Status> WriteFullGroup(CommandContext& context, const StreamExtent& extent,
                            const ConsumerGroup& group, uint64_t max_count) {
  ReplyWriter& reply = context.reply;
  reply.WriteMapHeader(7);
  WriteName(reply, group.name());
  WriteProgress(reply, extent, group.state());
  CO_RETURN_IF_ERROR(co_await WritePendingFields(context, group, nullptr, max_count));
  CO_ASSIGN_OR_RETURN(KeySelection selection, co_await group.SelectConsumers());
  reply.WriteBulkString("consumers");
  reply.WriteArrayHeader(selection.ranks.size());
  while (selection.ranks.size() > 0) {
    CO_ASSIGN_OR_RETURN(const auto consumers, co_await group.ReadConsumers(selection));
    for (const Consumer& consumer : consumers) {
      reply.WriteMapHeader(5);
      WriteName(reply, consumer.name);
      WriteField(reply, "seen-time", consumer.state.seen_time);
      WriteField(reply, "active-time", consumer.state.active_time.value_or(-1));
      CO_RETURN_IF_ERROR(co_await WritePendingFields(context, group, &consumer, max_count));
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
  }
  co_return {};
}

Task<Status> WriteFullStream(CommandContext& context, Stream& stream, const StreamExtent& extent,
                             uint64_t max_count) {
  ReplyWriter& reply = context.reply;
  reply.WriteMapHeader(9);
  WriteExtent(reply, extent);
  reply.WriteBulkString("entries");
  CO_RETURN_IF_ERROR(co_await stream.WriteEntries(reply, {.ranks = {0, extent.length}},
                                                  Direction::kAscending, max_count));
  const uint64_t group_count = stream.CountGroups();
  reply.WriteBulkString("groups");
  reply.WriteArrayHeader(group_count);
  for (uint64_t rank = 0; rank < group_count; ++rank) {
    CO_ASSIGN_OR_RETURN(const auto group, co_await ConsumerGroup::ReadAtRank(stream, rank));
    CO_RETURN_IF_ERROR(co_await WriteFullGroup(context, extent, group, max_count));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

// Returns the limit on each list of entries, if the options have FULL.
Result<std::optional<uint64_t>> ParseFullCount(Arguments arguments) {
  const Arguments options = arguments.subspan(3);
  if (options.empty()) return std::nullopt;
  const bool has_count = options.size() == 3 && IsKeyword(options[1], "count");
  if (!IsKeyword(options[0], "full") || (options.size() > 1 && !has_count)) {
    return MakeSubcommandSyntaxError("XINFO", arguments[1]);
  }
  if (!has_count) return kDefaultFullCount;
  ASSIGN_OR_RETURN(const int64_t count, ParseIntegerArgument(options[2]));
  if (count == 0) return UINT64_MAX;
  return count < 0 ? kDefaultFullCount : count;
}

Task<Status> HandleStreamInfo(CommandContext& context) {
  ReplyWriter& reply = context.reply;
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await OpenStream(stream));
  CO_ASSIGN_OR_RETURN(const auto full_count, ParseFullCount(context.arguments));
  CO_ASSIGN_OR_RETURN(const StreamExtent extent, co_await ReadStreamExtent(stream));
  if (full_count) co_return co_await WriteFullStream(context, stream, extent, *full_count);
  reply.WriteMapHeader(10);
  WriteExtent(reply, extent);
  WriteField(reply, "groups", stream.CountGroups());
  const auto write_entry = [&](const StreamEntry& entry) {
    WriteStreamEntry(reply, entry);
    return false;
  };
  for (const Direction direction : {Direction::kAscending, Direction::kDescending}) {
    reply.WriteBulkString(direction == Direction::kAscending ? "first-entry" : "last-entry");
    if (extent.length == 0) reply.WriteNull();
    CO_RETURN_IF_ERROR(
        co_await stream.ScanEntries({.ranks = {0, extent.length}}, direction, 1, write_entry));
  }
  co_return {};
}

Task<Status> HandleGroupInfo(CommandContext& context) {
  ReplyWriter& reply = context.reply;
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await OpenStream(stream));
  CO_ASSIGN_OR_RETURN(const StreamExtent extent, co_await ReadStreamExtent(stream));
  const uint64_t group_count = stream.CountGroups();
  reply.WriteArrayHeader(group_count);
  for (uint64_t rank = 0; rank < group_count; ++rank) {
    CO_ASSIGN_OR_RETURN(const auto group, co_await ConsumerGroup::ReadAtRank(stream, rank));
    CO_ASSIGN_OR_RETURN(const auto consumers, co_await group.SelectConsumers());
    CO_ASSIGN_OR_RETURN(const uint64_t pending_count, co_await group.CountPending(nullptr));
    reply.WriteMapHeader(6);
    WriteName(reply, group.name());
    WriteField(reply, "consumers", consumers.ranks.size());
    WriteField(reply, "pending", pending_count);
    WriteProgress(reply, extent, group.state());
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

Task<Status> HandleConsumerInfo(CommandContext& context) {
  ReplyWriter& reply = context.reply;
  Stream stream(context.transaction, context.keys[0]);
  CO_RETURN_IF_ERROR(co_await OpenStream(stream));
  CO_ASSIGN_OR_RETURN(const auto group, co_await ConsumerGroup::Find(stream, context.arguments[3]));
  if (!group) co_return MakeNoSuchGroupError(context.arguments[2], context.arguments[3]);
  const UnixMillis now = context.transaction.ReadDisplayTime();
  CO_ASSIGN_OR_RETURN(KeySelection selection, co_await group->SelectConsumers());
  reply.WriteArrayHeader(selection.ranks.size());
  while (selection.ranks.size() > 0) {
    CO_ASSIGN_OR_RETURN(const auto consumers, co_await group->ReadConsumers(selection));
    for (const Consumer& consumer : consumers) {
      CO_ASSIGN_OR_RETURN(const uint64_t pending_count, co_await group->CountPending(&consumer));
      const std::optional<UnixMillis> active_time = consumer.state.active_time;
      reply.WriteMapHeader(4);
      WriteName(reply, consumer.name);
      WriteField(reply, "pending", pending_count);
      WriteField(reply, "idle", ComputeIdleTime(now, consumer.state.seen_time));
      WriteField(reply, "inactive", active_time ? ComputeIdleTime(now, *active_time) : -1);
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
  }
  co_return {};
}

constexpr Command kCommands[] = {
    {"xinfo|stream", -3, kSlowRead, kSubcommandKey, 0, HandleStreamInfo},
    {"xinfo|groups", 3, kSlowRead, kSubcommandKey, 0, HandleGroupInfo},
    {"xinfo|consumers", 4, kSlowRead, kSubcommandKey, 0, HandleConsumerInfo},
};

}  // namespace

std::span<const Command> GetStreamInfoCommands() { return kCommands; }

}  // namespace pinkv

// CLUSTER SLOT-STATS and LATENCY. Like INFO, they describe this port, and are not confirmed.
#include <algorithm>

#include "server/commands/arguments.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

constexpr auto kSlotMetrics = std::to_array<std::string_view>(
    {"key-count", "cpu-usec", "network-bytes-in", "network-bytes-out"});

struct SlotQuery {
  SlotSet slots = SlotSet::All();
  std::optional<size_t> metric_index;  // Without one, the order is by slot.
  bool is_ascending = false;
  size_t limit = kSlotCount;
};

struct SlotRow {
  SlotId slot;
  std::array<int64_t, kSlotMetrics.size()> values{};
};

Result<SlotId> ParseSlot(std::string_view argument) {
  constexpr std::string_view kSlotError = "ERR Invalid or out of range slot";
  ASSIGN_OR_RETURN(const uint64_t slot, ParseCountArgument(argument, 0, kSlotError));
  if (slot >= kSlotCount) return MakeUserError(kSlotError);
  return SlotId{static_cast<uint16_t>(slot)};
}

Result<SlotQuery> ParseSlotRange(Arguments bounds) {
  ASSIGN_OR_RETURN(const SlotId first, ParseSlot(bounds[0]));
  ASSIGN_OR_RETURN(const SlotId last, ParseSlot(bounds[1]));
  if (first <= last) return SlotQuery{.slots = SlotSet(first, last)};
  return MakeUserError(
      fmt::format("ERR Start slot number {} is greater than end slot number {}", first, last));
}

// `arguments` are METRIC [LIMIT count] [ASC | DESC].
Result<SlotQuery> ParseSlotOrder(Arguments arguments) {
  constexpr std::string_view kLimitError =
      "ERR Limit has to lie in between 1 and 16384 (maximum number of slots).";
  const auto* metric = std::ranges::find_if(
      kSlotMetrics, [&](std::string_view name) { return IsKeyword(arguments[0], name); });
  if (metric == kSlotMetrics.end())
    return MakeUserError("ERR Unrecognized sort metric for ORDERBY.");
  SlotQuery query{.metric_index = static_cast<size_t>(metric - kSlotMetrics.begin()), .limit = 16};
  int limit_count = 0;
  int direction_count = 0;
  for (size_t index = 1; index < arguments.size(); ++index) {
    if (IsKeyword(arguments[index], "limit") && index + 1 < arguments.size()) {
      ASSIGN_OR_RETURN(query.limit, ParseCountArgument(arguments[++index], 1, kLimitError));
      if (query.limit > kSlotCount) return MakeUserError(kLimitError);
      ++limit_count;
    } else if (IsKeyword(arguments[index], "asc") || IsKeyword(arguments[index], "desc")) {
      query.is_ascending = IsKeyword(arguments[index], "asc");
      ++direction_count;
    } else {
      return MakeUserError(kSyntaxError);
    }
    if (limit_count > 1 || direction_count > 1) {
      return MakeUserError("ERR Multiple filters of the same type are disallowed.");
    }
  }
  return query;
}

Result<SlotQuery> ParseSlotQuery(Arguments arguments) {
  if (IsKeyword(arguments[2], "orderby")) return ParseSlotOrder(arguments.subspan(3));
  if (IsKeyword(arguments[2], "slotsrange") && arguments.size() == 5) {
    return ParseSlotRange(arguments.subspan(3));
  }
  return MakeSubcommandSyntaxError("CLUSTER", arguments[1]);
}

Task<Status> HandleSlotStatistics(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const SlotQuery query, ParseSlotQuery(request.arguments));
  const ClientPort& port = request.session.port;
  const Store* store = port.FindStore();
  const SlotSet slots = store != nullptr ? store->owned_slots() & query.slots : SlotSet();
  std::vector<SlotRow> rows;
  for (const SlotId slot : slots.ToVector()) {
    const SlotStatistics usage = port.statistics.GetSlotStatistics(slot);
    rows.push_back(
        {slot,
         {static_cast<int64_t>(store->CountKeys(slot)), usage.execution_time / 1us,
          static_cast<int64_t>(usage.input_bytes), static_cast<int64_t>(usage.output_bytes)}});
    CO_RETURN_IF_ERROR(co_await PaceLoop(request));
  }
  const size_t row_count = std::min(rows.size(), query.limit);
  if (query.metric_index) {
    const auto get_rank = [&](const SlotRow& row) {
      return std::pair(row.values[*query.metric_index] * (query.is_ascending ? 1 : -1), row.slot);
    };
    std::ranges::partial_sort(rows, rows.begin() + static_cast<ptrdiff_t>(row_count), {}, get_rank);
  }
  ReplyWriter& reply = request.reply;
  reply.WriteArrayHeader(row_count);
  for (const SlotRow& row : std::span(rows).first(row_count)) {
    reply.WriteArrayHeader(2);
    reply.WriteInteger(row.slot.value);
    reply.WriteMapHeader(kSlotMetrics.size());
    for (size_t index = 0; index < kSlotMetrics.size(); ++index) {
      WriteMapEntry(reply, kSlotMetrics[index], row.values[index]);
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(request));
  }
  co_return {};
}

// Cumulative counts at the bounds of LatencyHistogram. An empty bucket is omitted.
void WriteHistogram(ReplyWriter& reply, const RequestLatencies& latencies) {
  std::vector<std::pair<Duration, uint64_t>> buckets;
  uint64_t total_count = 0;
  for (size_t bucket = 0; bucket < RequestLatencies::kBucketCount; ++bucket) {
    total_count += latencies.counts[bucket];
    if ((bucket + 1) % RequestLatencies::kBucketsPerDoubling == 0 &&
        total_count > (buckets.empty() ? 0 : buckets.back().second)) {
      buckets.emplace_back(RequestLatencies::GetUpperBound(bucket), total_count);
    }
  }
  reply.WriteMapHeader(2);
  WriteMapEntry(reply, "calls", total_count);
  reply.WriteBulkString("histogram_usec");
  reply.WriteMapHeader(buckets.size());
  for (const auto& [bound, count] : buckets) {
    reply.WriteInteger(bound / 1us);
    reply.WriteInteger(count);
  }
}

// The name of a command also selects its subcommands.
Task<Status> HandleLatencyHistogram(ServerRequest& request) {
  const Arguments names = request.arguments.subspan(2);
  std::vector<CommandStatistics> commands;
  for (const CommandStatistics& statistics : request.session.port.statistics.ListCommands()) {
    const std::string_view full_name = statistics.command->name;
    const std::string_view parent_name = full_name.substr(0, full_name.find('|'));
    const auto selects_command = [&](std::string_view name) {
      return IsKeyword(name, full_name) || IsKeyword(name, parent_name);
    };
    if (statistics.latencies.GetCount() > 0 &&
        (names.empty() || std::ranges::any_of(names, selects_command))) {
      commands.push_back(statistics);
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(request, names.size() + 1));
  }
  request.reply.WriteMapHeader(commands.size());
  for (const CommandStatistics& statistics : commands) {
    request.reply.WriteBulkString(statistics.command->name);
    WriteHistogram(request.reply, statistics.latencies);
  }
  co_return {};
}

// As in Valkey with its default settings, no latency event is recorded.
Task<Status> HandleLatestLatencyEvents(ServerRequest& request) {
  request.reply.WriteArrayHeader(0);
  co_return {};
}

constexpr ServerCommand kCommands[] = {
    {"cluster|slot-stats", -4, kAnyRoleFlags, 0, HandleSlotStatistics},
    {"latency|histogram", -2, kAnyRoleFlags, 0, HandleLatencyHistogram},
    {"latency|latest", 2, kAnyRoleFlags, 0, HandleLatestLatencyEvents},
};

}  // namespace

std::span<const ServerCommand> GetStatisticsCommands() { return kCommands; }

}  // namespace pinkv

// CONFIG, SLOWLOG, TIME and PINKV.
#include "server/commands/arguments.h"
#include "server/commands/glob.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

constexpr std::string_view kKeyspaceEventsParameter = "notify-keyspace-events";

Task<Status> HandleConfigGet(ServerRequest& request) {
  const ClientContext& context = request.context;
  using Parameters = std::vector<std::pair<std::string_view, std::string>>;
  Parameters parameters = {
      {"appendfsync", "always"},
      {"appendonly", "yes"},
      {"cluster-enabled", "yes"},
      {"cluster-require-full-coverage", "no"},
      {"databases", "1"},
      {"maxclients", fmt::to_string(context.node.max_connection_count.load())},
      {"maxmemory", fmt::to_string(context.node.memory_limit_bytes.load())},
      {"maxmemory-policy", "noeviction"},
      {kKeyspaceEventsParameter, GetKeyEventClasses(context).ToString()},
      {"port", fmt::to_string(context.endpoint.port)},
      {"proto-max-bulk-len", fmt::to_string(kMaxBulkBytes)},
      {"replica-read-only", "yes"},
      {"save", ""},
      {"slowlog-log-slower-than", fmt::to_string(kSlowLogThreshold / 1us)},
      {"slowlog-max-len", fmt::to_string(kMaxSlowLogEntryCount)},
      {"timeout", "0"},
  };
  Parameters matches;
  for (const std::string_view argument : request.arguments.subspan(2)) {
    const std::string pattern = absl::AsciiStrToLower(std::string(argument));
    for (auto entry = parameters.begin(); entry != parameters.end();) {
      CO_ASSIGN_OR_RETURN(const bool is_match, co_await MatchGlob(request, pattern, entry->first));
      // An exact name is returned in the client's spelling.
      if (is_match)
        matches.emplace_back(pattern == entry->first ? argument : entry->first, entry->second);
      entry = is_match ? parameters.erase(entry) : entry + 1;
    }
  }
  request.reply.WriteMapHeader(matches.size());
  for (const auto& [name, value] : matches) WriteMapEntry(request.reply, name, value);
  co_return {};
}

// Libraries repeat it at each start, which needs no etcd if the value stays the same.
Task<Status> HandleConfigSet(ServerRequest& request) {
  const Arguments arguments = request.arguments.subspan(2);
  if (arguments.size() % 2 != 0) co_return MakeUserError(kSyntaxError);
  for (size_t index = 0; index < arguments.size(); index += 2) {
    if (IsKeyword(arguments[index], kKeyspaceEventsParameter)) continue;
    co_return MakeUserError(fmt::format(
        "ERR CONFIG SET supports only '{}', not '{:.128}'; edit the node's file instead",
        kKeyspaceEventsParameter, arguments[index]));
  }
  const auto make_error = [](const Error& error) {
    return MakeUserError(
        fmt::format("ERR CONFIG SET failed (possibly related to argument '{}') - {}",
                    kKeyspaceEventsParameter, error.message));
  };
  const auto classes = KeyEventClasses::Parse(arguments.back());
  if (!classes) co_return make_error(classes.error());
  const ClientContext& context = request.context;
  const auto is_stored = [&] {
    const std::optional<ClusterRecord>& cluster = context.cluster.view()->cluster;
    return cluster && cluster->keyspace_events == classes->ToString();
  };
  if (!is_stored()) {
    const auto stored =
        co_await context.execute_admin_command({"set-keyspace-events", classes->ToString()});
    if (!stored) co_return make_error(stored.error());
  }
  // Another client may have changed it again.
  const MonotonicTime deadline = context.runtime.Now() + 2s;
  while (!is_stored() && co_await context.cluster.changed().Wait(deadline)) {
  }
  request.session.port.observer.UpdateEventClasses();
  request.reply.WriteOk();
  co_return {};
}

Task<Status> HandleSlowLogGet(ServerRequest& request) {
  constexpr std::string_view kCountError = "ERR count should be greater than or equal to -1";
  if (request.arguments.size() > 3) co_return MakeArityError(request.command->name);
  int64_t count = 10;
  if (request.arguments.size() == 3) {
    CO_ASSIGN_OR_RETURN(count, ParseIntegerArgument(request.arguments[2], kCountError));
    if (count < -1) co_return MakeUserError(kCountError);
  }
  const auto& entries = request.session.port.slow_log.entries();
  if (count == -1 || count > std::ssize(entries)) count = std::ssize(entries);
  ReplyWriter& reply = request.reply;
  reply.WriteArrayHeader(count);
  for (int64_t index = 0; index < count; ++index) {
    const SlowLog::Entry& entry = entries[index];
    reply.WriteArrayHeader(6);
    reply.WriteInteger(entry.id);
    reply.WriteInteger(entry.finished_at / 1000);
    reply.WriteInteger(entry.duration / 1us);
    reply.WriteArrayHeader(entry.arguments.size());
    for (const std::string& argument : entry.arguments) reply.WriteBulkString(argument);
    reply.WriteBulkString(entry.client_address);
    reply.WriteBulkString(entry.client_name);
  }
  co_return {};
}

Task<Status> HandleSlowLogLength(ServerRequest& request) {
  request.reply.WriteInteger(request.session.port.slow_log.entries().size());
  co_return {};
}

Task<Status> HandleSlowLogReset(ServerRequest& request) {
  ApplyOnCommit(request.session, [&port = request.session.port] { port.slow_log.Clear(); });
  return HandleNoOperation(request);
}

std::unexpected<Error> MakeTimeError(std::string_view code) {
  return MakeError(ErrorCode::kUnavailable,
                   "{} no other machine has confirmed the clock of this shard copy", code);
}

Task<Result<UnixMillis>> WaitForTime(ServerRequest& request) {
  ClientSession& session = request.session;
  if (session.fixed_time && session.unchecked_time_version == 0) co_return *session.fixed_time;
  // A script or an EXEC may hold locks, and a client must not repeat its other commands.
  const bool is_nested = IsWithinExec(request);
  const std::string_view error_code = is_nested ? "ERR" : "TRYAGAIN";
  // No acknowledgement precedes this reply, so only a vote can reveal clocks that have stood still.
  if (request.context.copy != nullptr) {
    ShardClock& clock = request.context.copy->store.clock();
    if (clock.is_confirmed() && !co_await clock.WaitForVote()) co_return MakeTimeError(error_code);
  }
  const MonotonicTime deadline = request.context.runtime.Now() + (is_nested ? 100ms : 1s);
  do {
    if (const std::optional<UnixMillis> time = session.port.ReadClock()) {
      if (!is_nested) co_return *time;
      const uint64_t version = std::exchange(session.unchecked_time_version, 0);
      if (!session.fixed_time || version != request.context.copy->store.clock().time_version()) {
        session.fixed_time = time;
      }
      co_return *session.fixed_time;
    }
  } while (co_await request.context.copy->store.clock().changed().Wait(deadline));
  co_return MakeTimeError(error_code);
}

Task<Status> HandleTime(ServerRequest& request) {
  CO_ASSIGN_OR_RETURN(const UnixMillis now, co_await WaitForTime(request));
  request.reply.WriteArrayHeader(2);
  request.reply.WriteBulkString(fmt::to_string(now / 1000));
  request.reply.WriteBulkString(fmt::to_string(now % 1000 * 1000));
  co_return {};
}

Task<Status> HandleAdministration(ServerRequest& request) {
  // A verification keeps files open on every copy, so it ends when its client has left.
  request.session.may_request_write = !IsKeyword(request.arguments[1], "verify");
  std::vector<std::string> arguments(request.arguments.begin() + 1, request.arguments.end());
  const auto json = co_await request.context.execute_admin_command(std::move(arguments));
  if (!json) {
    const bool is_in_progress = json.error().code == ErrorCode::kInProgress;
    co_return MakeUserError((is_in_progress ? "INPROGRESS " : "ERR ") + json.error().message);
  }
  request.reply.WriteBulkString(*json);
  co_return {};
}

constexpr uint32_t kAdminFlags = kAnyRoleFlags | CommandFlag::kAdmin;

constexpr ServerCommand kCommands[] = {
    {"config|get", -3, kAdminFlags | CommandFlag::kNoScript, 0, HandleConfigGet},
    {"config|set", -4, kAdminFlags | CommandFlag::kNoScript | CommandFlag::kNoMulti, 0,
     HandleConfigSet},
    {"slowlog|get", -2, kAdminFlags, 0, HandleSlowLogGet},
    {"slowlog|len", 2, kAdminFlags, 0, HandleSlowLogLength},
    {"slowlog|reset", 2, kAdminFlags, 0, HandleSlowLogReset},
    {"time", 1,
     kAnyRoleFlags | CommandFlag::kFast | CommandTrait::kScriptCallable |
         CommandTrait::kReportsTime,
     0, HandleTime},
    {"pinkv", -2,
     kAdminFlags | CommandFlag::kNoScript | CommandFlag::kNoMulti | CommandFlag::kSkipSlowLog |
         CommandTrait::kConditionalWrite,
     0, HandleAdministration},
};

}  // namespace

std::span<const ServerCommand> GetManagementCommands() { return kCommands; }

}  // namespace pinkv

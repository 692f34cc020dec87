#include "tools/import/source_info.h"

#include <algorithm>
#include <charconv>
#include <ranges>
#include <set>
#include <tuple>

#include "base/checksum.h"
#include "base/serialization.h"
#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

constexpr size_t kMaxConcurrentCheckCount = 16;

// 0 unless `text` starts with digits.
uint64_t ParseLeadingNumber(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

// Of each line "`prefix`NAME`infix`NUMBER...".
CallCounts ParseCountLines(std::string_view info, std::string_view prefix, std::string_view infix) {
  CallCounts counts;
  for (const auto part : std::views::split(info, '\n')) {
    const std::string_view line(part.begin(), part.end());
    const size_t index = line.find(infix);
    if (!line.starts_with(prefix) || index == std::string_view::npos) continue;
    if (const uint64_t count = ParseLeadingNumber(line.substr(index + infix.size())); count > 0) {
      counts.emplace(line.substr(prefix.size(), index - prefix.size()), count);
    }
  }
  return counts;
}

Task<Result<ReplyView>> CallSource(RedisConnection& connection,
                                   std::vector<std::string_view> arguments) {
  const Result<ReplyView> reply = co_await connection.Call(arguments);
  if (reply || IsTransientError(reply.error())) co_return reply;
  co_return MakeError(reply.error().code, "{} refuses {}: {}", connection.endpoint().ToString(),
                      arguments[0], reply.error());
}

// A command that the server does not describe has been renamed.
bool MayWrite(ReplyView description) {
  if (description.size() < 3) return true;
  for (const ReplyView flag : description[2]) {
    if (flag.text() == "write") return true;
  }
  return false;
}

Task<Status> CheckPrimaryFeatures(const RedisCluster& source, Endpoint primary,
                                  bool allows_unusable_types) {
  CO_ASSIGN_OR_RETURN(RedisConnection connection, co_await source.Connect(primary));
  CO_ASSIGN_OR_RETURN(const auto key_counts, co_await FetchKeyCounts(connection));
  for (const auto& [database, key_count] : key_counts) {
    if (database == 0 || source.location().database) continue;
    co_return MakeError(ErrorCode::kLimitExceeded,
                        "{} has {} keys in db{}, and pinkv has only one database. End the URL with "
                        "the database to import, such as /0, to leave out the others",
                        primary.ToString(), key_count, database);
  }
  CO_RETURN_IF_ERROR(co_await CheckHasNoFunctions(connection));
  // A geospatial index is a sorted set, so only the commands that the source has run reveal one.
  CO_ASSIGN_OR_RETURN(const CallCounts call_counts, co_await FetchCallCounts(connection));
  for (const auto& [name, count] : call_counts) {
    if (allows_unusable_types || !name.starts_with("geo")) continue;
    co_return MakeError(ErrorCode::kLimitExceeded,
                        "{} uses geospatial indexes ({} calls of {}), and pinkv lacks their "
                        "commands. Add --allow-unusable-types to import them as sorted sets",
                        primary.ToString(), count, name);
  }
  co_return {};
}

}  // namespace

Status CheckSlotCoverage(const RedisTopology& topology) {
  const SlotSet slots = ~topology.GetAssignedSlots();
  if (slots.empty()) return {};
  return MakeError(ErrorCode::kUnavailable, "slots {:.200} of the source have no owner",
                   slots.ToString());
}

bool ReplicationInfo::CanContinue(std::string_view id, uint64_t resume_offset,
                                  uint64_t required_offset) const {
  const bool has_history =
      id == replication_id ||
      (id == previous_id && std::max(resume_offset, required_offset) < previous_end_offset);
  return has_history && backlog_offset && *backlog_offset <= resume_offset + 1;
}

Task<Result<ReplicationInfo>> FetchReplicationInfo(RedisConnection& connection) {
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await CallSource(connection, {"INFO"}));
  const auto get_field = [&](std::string_view name) {
    return FindInfoField(reply.text(), name).value_or("");
  };
  ReplicationInfo info{.is_primary = get_field("role") == "master",
                       .replication_id = std::string(get_field("master_replid")),
                       .offset = ParseLeadingNumber(get_field("master_repl_offset")),
                       .previous_id = std::string(get_field("master_replid2")),
                       .previous_end_offset = ParseLeadingNumber(get_field("second_repl_offset"))};
  info.version = {.redis = ParseLeadingNumber(get_field("redis_version")),
                  .valkey = ParseLeadingNumber(get_field("valkey_version"))};
  info.is_shutting_down = !get_field("shutdown_in_milliseconds").empty();
  if (get_field("repl_backlog_active") == "1") {
    info.backlog_offset = ParseLeadingNumber(get_field("repl_backlog_first_byte_offset"));
  }
  co_return info;
}

Task<Result<std::map<uint64_t, uint64_t>>> FetchKeyCounts(RedisConnection& connection) {
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await CallSource(connection, {"INFO", "keyspace"}));
  std::map<uint64_t, uint64_t> counts;
  for (const auto& [database, count] : ParseCountLines(reply.text(), "db", ":keys=")) {
    counts.emplace(ParseLeadingNumber(database), count);
  }
  co_return counts;
}

Task<Result<uint64_t>> FetchKeyCount(RedisConnection& connection) {
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await CallSource(connection, {"DBSIZE"}));
  co_return reply.integer();
}

Task<Result<CallCounts>> FetchCallCounts(RedisConnection& connection) {
  CO_RETURN_IF_ERROR(co_await CallSource(connection, {"PING"}));  // So there is a line.
  CO_ASSIGN_OR_RETURN(const ReplyView reply,
                      co_await CallSource(connection, {"INFO", "commandstats"}));
  CallCounts counts = ParseCountLines(reply.text(), "cmdstat_", ":calls=");
  if (!counts.empty()) co_return counts;
  co_return MakeError(ErrorCode::kUnsupportedVersion,
                      "{} has no INFO commandstats, so its writes cannot be detected",
                      connection.endpoint().ToString());
}

uint64_t WriteStatistics::ComputeDigest() const {
  return ComputeChecksum(Encode(std::tuple(run_id, call_counts)));
}

Task<Result<WriteStatistics>> FetchWriteStatistics(RedisConnection& connection) {
  CO_ASSIGN_OR_RETURN(const ReplyView server, co_await CallSource(connection, {"INFO", "server"}));
  WriteStatistics statistics{.run_id =
                                 std::string(FindInfoField(server.text(), "run_id").value_or(""))};
  CO_ASSIGN_OR_RETURN(const CallCounts counts, co_await FetchCallCounts(connection));
  std::vector<std::string_view> arguments = {"COMMAND", "INFO"};
  for (const auto& [name, count] : counts) arguments.push_back(name);
  CO_ASSIGN_OR_RETURN(const ReplyView descriptions, co_await CallSource(connection, arguments));
  for (size_t index = 0; const auto& entry : counts) {
    if (index >= descriptions.size() || MayWrite(descriptions[index])) {
      statistics.call_counts.insert(entry);
    }
    ++index;
  }
  co_return statistics;
}

Task<Status> CheckNoWrites(RedisConnection& connection, const WriteStatistics& earlier) {
  CO_ASSIGN_OR_RETURN(const WriteStatistics current, co_await FetchWriteStatistics(connection));
  const std::string address = connection.endpoint().ToString();
  if (current.run_id != earlier.run_id) {
    co_return MakeError(ErrorCode::kConflict, "{} has restarted, or is a new primary", address);
  }
  std::vector<std::pair<std::string, uint64_t>> changes;
  std::ranges::set_symmetric_difference(current.call_counts, earlier.call_counts,
                                        std::back_inserter(changes));
  std::set<std::string_view> names;
  for (const auto& [name, count] : changes) names.insert(name);
  if (names.empty()) co_return {};
  co_return MakeError(ErrorCode::kConflict, "{} has run write commands ({})", address,
                      fmt::join(names, ", "));
}

Task<Status> CheckHasNoFunctions(RedisConnection& connection) {
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await CallSource(connection, {"INFO", "memory"}));
  const uint64_t library_count =
      ParseLeadingNumber(FindInfoField(reply.text(), "number_of_libraries").value_or(""));
  if (library_count == 0) co_return {};
  co_return MakeError(ErrorCode::kLimitExceeded,
                      "{} has {} function libraries, and pinkv lacks FCALL. Delete them with "
                      "FUNCTION FLUSH",
                      connection.endpoint().ToString(), library_count);
}

Task<Status> CheckSourceFeatures(const RedisCluster& source, const RedisTopology& topology,
                                 bool allows_unusable_types) {
  CO_RETURN_IF_ERROR(CheckSlotCoverage(topology));
  co_return co_await RunConcurrently(
      source.runtime(), topology.shards.size(), kMaxConcurrentCheckCount, [&](size_t index) {
        return CheckPrimaryFeatures(source, topology.shards[index].primary, allows_unusable_types);
      });
}

}  // namespace pinkv

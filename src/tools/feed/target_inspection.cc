#include "tools/feed/target_inspection.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstdlib>

namespace pinkv {
namespace {

std::string GetServerId(std::string_view info) {
  return std::string(FindInfoField(info, "run_id").value_or(""));
}

// No position shows an eviction.
Status CheckEvictionPolicy(const Endpoint& server, std::string_view info) {
  const auto policy = FindInfoField(info, "maxmemory_policy").value_or("noeviction");
  if (policy == "noeviction" || FindInfoField(info, "maxmemory") == "0") return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} has maxmemory-policy {}, so it may drop exported keys; set noeviction, also "
                   "on the replicas",
                   server.ToString(), policy);
}

// The import would repeat the export's deletions in pinkv. The error is transient, because a
// finished importer takes a moment to leave. A server that refuses CLIENT LIST passes.
Task<Status> CheckHasNoImport(RedisConnection& connection) {
  connection.Send({"CLIENT", "LIST", "TYPE", "replica"});
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await connection.ReceiveReply());
  if (!reply.text().contains(fmt::format(" name={} ", kImportClientName))) co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "{} is the source of a running `pinkv import`; finish or stop that first",
                      connection.endpoint().ToString());
}

// From the lines "cmdstat_NAME:calls=COUNT,...".
std::map<std::string, uint64_t> ParseCallCounts(std::string_view statistics) {
  constexpr std::string_view kPrefix = "cmdstat_";
  std::map<std::string, uint64_t> counts;
  for (const absl::string_view line :
       absl::StrSplit(absl::string_view(statistics.data(), statistics.size()), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(":=,"));
    if (uint64_t count = 0; fields.size() > 2 && fields[0].starts_with(kPrefix) &&
                            absl::SimpleAtoi(fields[2], &count)) {
      counts[fields[0].substr(kPrefix.size())] = count;
    }
  }
  return counts;
}

// See kCountWriteFunction. Nullopt if the server does not tell.
Task<Result<std::optional<uint64_t>>> CountForeignWrites(RedisConnection& connection) {
  connection.Send({"INFO", "commandstats"});
  CO_ASSIGN_OR_RETURN(const ReplyView statistics, co_await connection.ReceiveReply());
  const std::map<std::string, uint64_t> call_counts = ParseCallCounts(statistics.text());
  if (call_counts.empty()) co_return std::nullopt;
  std::vector<std::string_view> request = {"COMMAND", "INFO"};
  for (const auto& [name, count] : call_counts) request.push_back(name);
  connection.Send(request);
  CO_ASSIGN_OR_RETURN(const ReplyView commands, co_await connection.ReceiveReply());
  if (commands.size() != call_counts.size()) co_return std::nullopt;
  uint64_t write_count = 0;
  auto command = commands.begin();
  for (const auto& [name, count] : call_counts) {
    // [name, arity, flags, ...], or null for a renamed command, which may be a write.
    bool is_write = (*command).size() < 3;
    if (!is_write) {
      for (const ReplyView flag : (*command)[2]) is_write |= flag.text() == "write";
    }
    if (is_write) write_count += count;
    if (name == "substr") write_count -= count;
    ++command;
  }
  co_return write_count;
}

Task<Status> InspectPrimary(RedisConnection& connection, TargetDescription& target) {
  const Endpoint& server = connection.endpoint();
  CO_ASSIGN_OR_RETURN(const ReplyView info, co_await connection.Call({"INFO"}));
  if (FindInfoField(info.text(), "pinkv_version")) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "{} is pinkv, but --to must be a Redis or Valkey; see `pinkv restore`",
                        server.ToString());
  }
  const std::string version(FindInfoField(info.text(), "redis_version").value_or(""));
  const double number = std::strtod(version.c_str(), nullptr);
  if (number < 6.2) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "{} has version {:?}, but an export needs Redis 6.2 or later, or Valkey",
                        server.ToString(), version);
  }
  target.features.has_stream_counters &= number >= 7;
  CO_RETURN_IF_ERROR(CheckEvictionPolicy(server, info.text()));
  const std::string id = GetServerId(info.text());
  CO_RETURN_IF_ERROR(co_await CheckHasNoImport(connection));
  CO_ASSIGN_OR_RETURN(const ReplyView size, co_await connection.Call({"DBSIZE"}));
  target.key_count += size.integer();
  CO_ASSIGN_OR_RETURN(const auto write_count, co_await CountForeignWrites(connection));
  if (!write_count || id.empty()) {
    target.foreign_write_counts.reset();
  } else if (target.foreign_write_counts) {
    (*target.foreign_write_counts)[id] += *write_count;
  }
  co_return {};
}

}  // namespace

Task<Result<TargetDescription>> InspectTarget(TargetConnections& connections) {
  CO_ASSIGN_OR_RETURN(const RedisTopology* topology, co_await connections.GetTopology());
  TargetDescription target{.features = {topology->is_cluster, /*has_stream_counters=*/true},
                           .foreign_write_counts = ServerCounts()};
  for (const RedisShard& shard : topology->shards) {
    CO_ASSIGN_OR_RETURN(RedisConnection * connection, co_await connections.Connect(shard.primary));
    CO_RETURN_IF_ERROR(co_await InspectPrimary(*connection, target));
  }
  co_return target;
}

Task<Result<ServerCounts>> FetchEvictionCounts(TargetConnections& connections) {
  CO_ASSIGN_OR_RETURN(const RedisTopology* topology, co_await connections.GetTopology());
  ServerCounts counts;
  for (const RedisShard& shard : topology->shards) {
    CO_ASSIGN_OR_RETURN(RedisConnection * connection, co_await connections.Connect(shard.primary));
    CO_ASSIGN_OR_RETURN(const ReplyView info, co_await connection->Call({"INFO"}));
    CO_RETURN_IF_ERROR(CheckEvictionPolicy(shard.primary, info.text()));
    const std::string count(FindInfoField(info.text(), "evicted_keys").value_or("0"));
    counts[GetServerId(info.text())] += std::strtoull(count.c_str(), nullptr, 10);
  }
  co_return counts;
}

}  // namespace pinkv

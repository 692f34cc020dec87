#include "tools/feed/export_control.h"

#include <cstdlib>
#include <tuple>

#include "base/serialization.h"

namespace pinkv {
namespace {

constexpr Duration kClaimTimeout = 5s;
constexpr Duration kFinishPollInterval = 50ms;
constexpr std::string_view kRequested = "requested";
constexpr std::string_view kFinished = "finished";
// A killed `--finish` must not end the export later.
constexpr std::string_view kRequestLifetimeMillis = "2000";
constexpr std::string_view kResultLifetimeMillis = "10000";

Task<Result<std::optional<ExportState>>> ReadState(TargetConnections& connections) {
  CO_ASSIGN_OR_RETURN(const ReplyView reply,
                      co_await connections.Call(kExportStateKey, {"GET", kExportStateKey}));
  Result<ExportState> state = Decode<ExportState>(reply.text());
  co_return state ? std::optional(std::move(*state)) : std::nullopt;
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

// Clients use the target of an unfinished export too, if its cluster was lost before the finish.
Status CheckReplacement(ReplacementPolicy policy, uint64_t key_count, bool has_unfinished_export) {
  const uint64_t state_key_count = has_unfinished_export ? 1 : 0;
  if (key_count <= state_key_count || policy == ReplacementPolicy::kAlways) return {};
  if (policy == ReplacementPolicy::kNever) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "the target has {} keys{}; add --replace to delete them", key_count,
                     has_unfinished_export ? " and an unfinished export" : "");
  }
  if (has_unfinished_export) return {};
  return MakeError(ErrorCode::kAlreadyExists,
                   "an export of this archive to this target has finished, so clients may have "
                   "written its {} keys; to export again, empty it with FLUSHDB",
                   key_count);
}

}  // namespace

Task<Result<TargetFeatures>> ExportControl::InspectTarget(uint64_t& key_count) {
  CO_ASSIGN_OR_RETURN(const RedisTopology* topology, co_await connections_.GetTopology());
  TargetFeatures features{topology->is_cluster, /*has_stream_counters=*/true};
  for (const RedisShard& shard : topology->shards) {
    CO_ASSIGN_OR_RETURN(RedisConnection * connection, co_await connections_.Connect(shard.primary));
    CO_ASSIGN_OR_RETURN(const ReplyView info, co_await connection->Call({"INFO"}));
    if (FindInfoField(info.text(), "pinkv_version")) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "{} is pinkv, but --to must be a Redis or Valkey; see `pinkv restore`",
                          shard.primary.ToString());
    }
    const std::string version(FindInfoField(info.text(), "redis_version").value_or(""));
    const double number = std::strtod(version.c_str(), nullptr);
    if (number < 6.2) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "{} has version {:?}, but an export needs Redis 6.2 or later, or Valkey",
                          shard.primary.ToString(), version);
    }
    features.has_stream_counters &= number >= 7;
    // No position shows an eviction.
    if (const auto policy = FindInfoField(info.text(), "maxmemory_policy").value_or("noeviction");
        policy != "noeviction" && FindInfoField(info.text(), "maxmemory") != "0") {
      co_return MakeError(
          ErrorCode::kInvalidArgument,
          "{} has maxmemory-policy {}, so it may drop exported keys; set noeviction",
          shard.primary.ToString(), policy);
    }
    CO_RETURN_IF_ERROR(co_await CheckHasNoImport(*connection));
    CO_ASSIGN_OR_RETURN(const ReplyView size, co_await connection->Call({"DBSIZE"}));
    key_count += size.integer();
  }
  co_return features;
}

Task<Result<TargetFeatures>> ExportControl::Claim(ReplacementPolicy policy) {
  TargetFeatures features;
  const auto claim = [&]() -> Task<Status> {
    uint64_t key_count = 0;
    CO_ASSIGN_OR_RETURN(features, co_await InspectTarget(key_count));
    CO_ASSIGN_OR_RETURN(const std::optional<ExportState> previous,
                        co_await ReadState(connections_));
    CO_RETURN_IF_ERROR(CheckReplacement(policy, key_count, previous.has_value()));
    state_ = {previous ? previous->generation + 1 : 1, connections_.runtime().GetRandom(),
              "starting"};
    CO_ASSIGN_OR_RETURN(const ReplyView request,
                        co_await connections_.Call(kExportFinishKey, {"GET", kExportFinishKey}));
    if (request.text() == kFinished) {
      CO_RETURN_IF_ERROR(co_await connections_.Call(kExportFinishKey, {"DEL", kExportFinishKey}));
    }
    CO_RETURN_IF_ERROR(
        co_await connections_.Call(kExportStateKey, {"SET", kExportStateKey, Encode(state_)}));
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await connections_.Retry(claim, connections_.runtime().Now() + kClaimTimeout));
  co_return features;
}

Task<Result<bool>> ExportControl::Poll(std::string progress) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  bool is_finish_requested = false;
  const auto poll = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const std::optional<ExportState> stored, co_await ReadState(connections_));
    // Clients may be writing to a target that another export has finished.
    if (!stored) {
      co_return MakeError(ErrorCode::kConflict,
                          "the target lacks the key {}: it has lost data, or another export has "
                          "finished there",
                          kExportStateKey);
    }
    if (std::tie(stored->generation, stored->run_id) > std::tie(state_.generation, state_.run_id)) {
      co_return MakeError(ErrorCode::kConflict, "another export has taken the target over");
    }
    if (!progress.empty()) {
      state_.progress = progress;
      CO_RETURN_IF_ERROR(co_await connections_.Call(
          kExportStateKey, {"SET", kExportStateKey, Encode(state_), "XX"}));
    }
    CO_ASSIGN_OR_RETURN(const ReplyView request,
                        co_await connections_.Call(kExportFinishKey, {"GET", kExportFinishKey}));
    is_finish_requested = request.text() == kRequested;
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await connections_.Retry(poll));
  co_return is_finish_requested;
}

// A target that has the state key may be loaded again, so that goes before any client writes.
Task<Status> ExportControl::Release(bool is_finished) {
  constexpr std::string_view kScript = R"(
    redis.call('DEL', KEYS[1])
    if ARGV[1] == '' then return redis.call('DEL', KEYS[2]) end
    return redis.call('SET', KEYS[2], ARGV[1], 'XX', 'PX', ARGV[2]))";
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  co_return co_await connections_.Retry([&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await connections_.Call(
        kExportStateKey, {"EVAL", kScript, "2", kExportStateKey, kExportFinishKey,
                          is_finished ? kFinished : "", kResultLifetimeMillis}));
    co_return {};
  });
}

Task<Status> RequestExportFinish(RedisCluster& cluster, Duration timeout) {
  // Returns the result, or else the export's state, which is nil if there is none.
  constexpr std::string_view kScript = R"(
    if redis.call('GET', KEYS[2]) == ARGV[1] then return redis.call('DEL', KEYS[2]) end
    local state = redis.call('GET', KEYS[1])
    if state then redis.call('SET', KEYS[2], ARGV[2], 'PX', ARGV[3]) end
    return state)";
  Runtime& runtime = cluster.runtime();
  TargetConnections connections(cluster);
  const MonotonicTime deadline = runtime.Now() + timeout;
  std::optional<ExportState> state;
  bool is_finished = false;
  const auto poll = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        const ReplyView reply,
        co_await connections.Call(
            kExportStateKey, {"EVAL", kScript, "2", kExportStateKey, kExportFinishKey, kFinished,
                              kRequested, kRequestLifetimeMillis}));
    is_finished = reply.type() == ReplyType::kInteger;
    if (is_finished) co_return {};
    if (reply.type() == ReplyType::kNull) {
      co_return MakeError(ErrorCode::kNotFound,
                          "the target belongs to no export: none has started, or it has finished");
    }
    CO_ASSIGN_OR_RETURN(state, Decode<ExportState>(reply.text()));
    co_return {};
  };
  while (true) {
    CO_RETURN_IF_ERROR(co_await connections.Retry(poll, deadline));
    if (is_finished) co_return {};
    if (runtime.Now() >= deadline) break;
    co_await runtime.Sleep(kFinishPollInterval);
  }
  // After a failure the request expires.
  (void)co_await connections.Call(kExportFinishKey, {"DEL", kExportFinishKey});
  co_return MakeError(ErrorCode::kTimeout,
                      "the export has not finished within {} s, so do not write to the target. "
                      "Check that it runs. Its last report: {}",
                      timeout / 1s, state.value_or(ExportState{}).progress);
}

}  // namespace pinkv

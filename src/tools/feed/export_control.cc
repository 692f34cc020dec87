#include "tools/feed/export_control.h"

#include <tuple>

#include "base/serialization.h"

namespace pinkv {
namespace {

constexpr Duration kClaimTimeout = 5s;
constexpr Duration kFinishPollInterval = 50ms;
// The id of the request follows each.
constexpr std::string_view kRequestPrefix = "requested:";
constexpr std::string_view kResultPrefix = "finished:";
// A killed `--finish` must not end the export later.
constexpr std::string_view kRequestLifetimeMillis = "2000";
constexpr std::string_view kResultLifetimeMillis = "10000";

// KEYS[1] is the state key, and KEYS[2] the finish key.
std::string MakeControlScript(std::string_view body) {
  return fmt::format("{}local function write(...) count_write() return redis.call(...) end{}",
                     kCountWriteFunction, body);
}

// A state that cannot be decoded has the lowest generation, and no counts.
ExportState DecodeState(std::string_view encoded) {
  return Decode<ExportState>(encoded).value_or(ExportState{});
}

// Clients use the target of an unfinished export too, if its cluster was lost before the finish.
Status CheckReplacement(ReplacementPolicy policy, const TargetDescription& target,
                        std::string_view stored_state) {
  const bool has_unfinished_export = !stored_state.empty();
  const uint64_t state_key_count = has_unfinished_export ? 1 : 0;
  if (target.key_count <= state_key_count || policy == ReplacementPolicy::kAlways) return {};
  if (policy == ReplacementPolicy::kNever) {
    return MakeError(ErrorCode::kAlreadyExists,
                     "the target has {} keys{}; add --replace to delete them", target.key_count,
                     has_unfinished_export ? " and an unfinished export" : "");
  }
  std::string_view cause;
  if (has_unfinished_export) {
    const std::optional<ServerCounts> counts = DecodeState(stored_state).foreign_write_counts;
    if (counts && counts == target.foreign_write_counts) return {};
    cause =
        "the target has had other writes, a restart or a failover since its unfinished export "
        "began, or does not report its commands";
  } else {
    if (policy == ReplacementPolicy::kUnlessUsedSinceExport) return {};
    cause = "an export of this archive to this target has finished";
  }
  return MakeError(ErrorCode::kAlreadyExists,
                   "{}, so clients may have written its {} keys; to export again, empty it with "
                   "FLUSHDB",
                   cause, target.key_count);
}

}  // namespace

Task<Status> ExportControl::ReadState() {
  CO_ASSIGN_OR_RETURN(const ReplyView reply,
                      co_await connections_.Call(kExportStateKey, {"GET", kExportStateKey}));
  stored_state_ = reply.text();
  co_return {};
}

Task<Status> ExportControl::WriteState() {
  static const std::string kScript = MakeControlScript(R"(
    if (redis.call('GET', KEYS[1]) or '') ~= ARGV[1] then return 0 end
    write('SET', KEYS[1], ARGV[2])
    return 1)");
  CO_ASSIGN_OR_RETURN(
      const ReplyView reply,
      co_await connections_.Call(
          kExportStateKey, {"EVAL", kScript, "1", kExportStateKey, stored_state_, Encode(state_)}));
  if (reply.integer() == 1) co_return {};
  co_return MakeError(ErrorCode::kUnavailable, "another export has changed {}", kExportStateKey);
}

Task<Result<TargetDescription>> ExportControl::InspectAndCheck(ReplacementPolicy policy) {
  CO_ASSIGN_OR_RETURN(TargetDescription target, co_await InspectTarget(connections_));
  CO_RETURN_IF_ERROR(co_await ReadState());
  CO_RETURN_IF_ERROR(CheckReplacement(policy, target, stored_state_));
  co_return target;
}

Task<Result<TargetFeatures>> ExportControl::CheckTarget(ReplacementPolicy policy) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  TargetFeatures features;
  const auto check = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const TargetDescription target, co_await InspectAndCheck(policy));
    features = target.features;
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await connections_.Retry(check, connections_.runtime().Now() + kClaimTimeout));
  co_return features;
}

Task<Status> ExportControl::Claim(ReplacementPolicy policy) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  // The download may have taken minutes, so it outlasts a failover, like every later step.
  CO_RETURN_IF_ERROR(co_await connections_.Retry([&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const TargetDescription target, co_await InspectAndCheck(policy));
    state_.generation = DecodeState(stored_state_).generation + 1;
    state_.progress = "starting";
    state_.foreign_write_counts = target.foreign_write_counts;
    co_return co_await WriteState();
  }));
  owns_target_ = true;
  co_return {};
}

Task<Status> ExportControl::CheckOwnership() {
  CO_RETURN_IF_ERROR(co_await ReadState());
  // Clients may be writing to a target that another export has finished.
  if (stored_state_.empty()) {
    co_return MakeError(ErrorCode::kConflict,
                        "the target lacks the key {}: it has lost data, or another export has "
                        "finished there",
                        kExportStateKey);
  }
  const ExportState stored = DecodeState(stored_state_);
  if (std::tie(stored.generation, stored.run_id) <= std::tie(state_.generation, state_.run_id)) {
    co_return {};
  }
  co_return MakeError(ErrorCode::kConflict, "another export has taken the target over");
}

Task<Result<std::string>> ExportControl::Poll(std::string progress) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  std::string request_id;
  if (!owns_target_) co_return request_id;
  const auto poll = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await CheckOwnership());
    if (!progress.empty()) {
      state_.progress = progress;
      CO_RETURN_IF_ERROR(co_await WriteState());
    }
    CO_ASSIGN_OR_RETURN(const ReplyView request,
                        co_await connections_.Call(kExportFinishKey, {"GET", kExportFinishKey}));
    if (request.text().starts_with(kRequestPrefix)) {
      request_id = request.text().substr(kRequestPrefix.size());
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await connections_.Retry(poll));
  co_return request_id;
}

Task<Result<bool>> ExportControl::Release(std::string request_id) {
  static const std::string kScript = MakeControlScript(R"(
    if redis.call('GET', KEYS[1]) ~= ARGV[1] then return 0 end
    if ARGV[2] == '' then
      write('DEL', KEYS[1], KEYS[2])
      return 1
    end
    if redis.call('GET', KEYS[2]) ~= ARGV[3] .. ARGV[2] then return 0 end
    write('DEL', KEYS[1])
    write('SET', KEYS[2], ARGV[4] .. ARGV[2], 'PX', ARGV[5])
    return 1)");
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const auto release = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await CheckOwnership());
    CO_ASSIGN_OR_RETURN(const ReplyView reply,
                        co_await connections_.Call(
                            kExportStateKey,
                            {"EVAL", kScript, "2", kExportStateKey, kExportFinishKey, stored_state_,
                             request_id, kRequestPrefix, kResultPrefix, kResultLifetimeMillis}));
    owns_target_ = reply.integer() != 1;
    co_return {};
  };
  const Status status = co_await connections_.Retry(release, connections_.runtime().Now());
  if (!status && !IsTransientError(status.error())) CO_RETURN_IF_ERROR(status);
  co_return !owns_target_;
}

Task<Status> RequestExportFinish(RedisCluster& cluster, Duration timeout) {
  // Returns 1 for this request's result and 0 for a later request. Otherwise it returns the
  // export's state, which is nil if there is none. The steps are `begin`, `renew` and `withdraw`.
  static const std::string kScript = MakeControlScript(R"(
    local step, request, current = ARGV[1], ARGV[3] .. ARGV[2], redis.call('GET', KEYS[2])
    if current == ARGV[4] .. ARGV[2] then return write('DEL', KEYS[2]) end
    if step ~= 'begin' and current and current ~= request then return 0 end
    local state = redis.call('GET', KEYS[1])
    if step == 'withdraw' then
      write('DEL', KEYS[2])
    elseif state then
      write('SET', KEYS[2], request, 'PX', ARGV[5])
    end
    return state)");
  Runtime& runtime = cluster.runtime();
  TargetConnections connections(cluster);
  const MonotonicTime deadline = runtime.Now() + timeout;
  const std::string request_id = fmt::format("{:016x}", runtime.GetRandom());
  std::string_view step = "begin";
  std::string progress;
  bool is_finished = false;
  const auto poll = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(
        const ReplyView reply,
        co_await connections.Call(
            kExportStateKey, {"EVAL", kScript, "2", kExportStateKey, kExportFinishKey, step,
                              request_id, kRequestPrefix, kResultPrefix, kRequestLifetimeMillis}));
    if (reply.type() == ReplyType::kNull) {
      co_return MakeError(ErrorCode::kNotFound,
                          "the target belongs to no export: none has begun to load it, or it has "
                          "finished and has none of the later writes");
    }
    is_finished = reply.integer() == 1;
    if (reply.type() == ReplyType::kInteger && !is_finished) {
      co_return MakeError(ErrorCode::kConflict, "a later `--finish` has replaced this one");
    }
    if (!is_finished) progress = DecodeState(reply.text()).progress;
    co_return {};
  };
  while (true) {
    CO_RETURN_IF_ERROR(co_await connections.Retry(poll, deadline));
    if (is_finished) co_return {};
    if (step == "withdraw") break;
    co_await runtime.Sleep(kFinishPollInterval);
    step = runtime.Now() < deadline ? "renew" : "withdraw";
  }
  co_return MakeError(ErrorCode::kTimeout,
                      "the export has not finished within {} s, so do not write to the target. "
                      "Check that it runs. Its last report: {}",
                      timeout / 1s, progress);
}

}  // namespace pinkv

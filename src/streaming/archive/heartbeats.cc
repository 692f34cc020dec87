#include "streaming/archive/heartbeats.h"

#include <algorithm>

#include "runtime/async/combinators.h"

namespace pinkv::archive {
namespace {

constexpr std::string_view kHeartbeatsDirectory = "heartbeats/";
constexpr Duration kPollInterval = 250ms;
constexpr Duration kHeartbeatInterval = 1s;
// A request that hangs, or that the store keeps refusing, must not prevent later heartbeats.
constexpr Duration kRequestTimeout = 5s;

std::string GetNamePrefix(ShardId shard) {
  return fmt::format("{}{}.", kHeartbeatsDirectory, shard);
}

// Both writers of a shard use the same order, so they cannot delete each other's newest heartbeat.
Task<Status> DeleteEarlierHeartbeats(Archive& archive, ShardId shard, std::string newest_name) {
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names, co_await ListHeartbeats(archive));
  std::erase_if(names, [&](const std::string& name) {
    return !name.starts_with(GetNamePrefix(shard)) || name >= newest_name;
  });
  co_return co_await archive.DeleteObjects(std::move(names));
}

}  // namespace

// The uploader reports the store's errors, and each round repeats what has failed.
Task<> WriteHeartbeats(Runtime& runtime, ObjectStoreFactory open_store, ObjectLocation location,
                       uint64_t archive_id, ShardId shard, std::function<bool()> is_log_delayed) {
  std::unique_ptr<Archive> archive;
  for (MonotonicTime next_time = runtime.Now();; co_await runtime.SleepUntil(next_time)) {
    while (!is_log_delayed()) co_await runtime.Sleep(kPollInterval);
    next_time = runtime.Now() + kHeartbeatInterval;
    if (archive == nullptr) {
      archive = (co_await WithTimeout(runtime, kRequestTimeout,
                                      Archive::Open(runtime, open_store, location, archive_id)))
                    .value_or(nullptr);
    }
    if (archive == nullptr) continue;
    const std::string name = fmt::format("{}{:015}.{:016x}", GetNamePrefix(shard),
                                         runtime.GetUnixTime(), runtime.GetRandom());
    if (!co_await WithTimeout(runtime, kRequestTimeout, archive->WriteObject(name, {}))) continue;
    runtime.ReachProbe("archive.heartbeat_written");
    (void)co_await WithTimeout(runtime, kHeartbeatInterval,
                               DeleteEarlierHeartbeats(*archive, shard, name));
  }
}

Task<Result<std::vector<std::string>>> ListHeartbeats(Archive& archive) {
  CO_ASSIGN_OR_RETURN(std::vector<std::string> names,
                      co_await archive.ListChildren(std::string(kHeartbeatsDirectory)));
  for (std::string& name : names) name.insert(0, kHeartbeatsDirectory);
  co_return names;
}

bool HasNewHeartbeat(const std::vector<std::string>& earlier, const std::vector<std::string>& later,
                     ShardId shard) {
  const std::string prefix = GetNamePrefix(shard);
  return std::ranges::any_of(later, [&](const std::string& name) {
    return name.starts_with(prefix) && !std::ranges::binary_search(earlier, name);
  });
}

}  // namespace pinkv::archive

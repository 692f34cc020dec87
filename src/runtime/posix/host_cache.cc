#include "runtime/posix/host_cache.h"

#include <algorithm>
#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <utility>

#include "runtime/async/job_queue.h"

namespace pinkv {
namespace {

using Clock = std::chrono::steady_clock;

// How long the result of a successful lookup is used without another.
constexpr Duration kFreshTime = 1s;
// How long a lookup may delay a caller who could use older addresses.
constexpr Duration kMaxRefreshWait = 50ms;
constexpr size_t kMaxThreadCount = 16;
// The other threads are for names without addresses.
constexpr size_t kMaxRefreshCount = kMaxThreadCount / 2;
constexpr Duration kMinPollInterval = 200us;
constexpr Duration kMaxPollInterval = 5ms;

// It is never destroyed, which would wait for the lookups.
JobQueue& GetLookupQueue() {
  static JobQueue& queue = *new JobQueue(kMaxThreadCount);
  return queue;
}

}  // namespace

struct HostCache::State : std::enable_shared_from_this<State> {
  struct Entry {
    Result<Addresses> addresses = std::unexpected(Error{});
    Clock::time_point result_time;
    std::optional<Clock::time_point> lookup_start_time;  // Of the running lookup.
  };

  void StartLookupIfDue(const std::string& host) {
    std::unique_lock lock(mutex);
    Entry& entry = entries[host];
    if (entry.lookup_start_time) return;
    if (entry.addresses &&
        (Clock::now() - entry.result_time < kFreshTime || lookup_count >= kMaxRefreshCount)) {
      return;
    }
    entry.lookup_start_time = Clock::now();
    ++lookup_count;
    lock.unlock();
    GetLookupQueue().Submit([state = shared_from_this(), host] { state->RunLookup(host); });
  }

  void RunLookup(const std::string& host) {
    Result<Addresses> addresses = lookup(host);
    const std::lock_guard lock(mutex);
    Entry& entry = entries[host];
    if (addresses || !entry.addresses || addresses.error().code == ErrorCode::kNotFound) {
      entry.addresses = std::move(addresses);
    }
    entry.result_time = Clock::now();
    entry.lookup_start_time.reset();
    --lookup_count;
  }

  // Returns nullopt if the caller should wait.
  std::optional<Result<Addresses>> PollResult(const std::string& host) {
    const std::lock_guard lock(mutex);
    const Entry& entry = entries[host];
    if (entry.lookup_start_time &&
        (!entry.addresses || Clock::now() - *entry.lookup_start_time < kMaxRefreshWait)) {
      return std::nullopt;
    }
    if (entry.addresses) return entry.addresses;
    return std::unexpected(Error{ErrorCode::kUnavailable, entry.addresses.error().message});
  }

  LookupFunction lookup;
  std::mutex mutex;
  std::map<std::string, Entry> entries;
  size_t lookup_count = 0;
};

HostCache::HostCache(LookupFunction lookup) : state_(std::make_shared<State>()) {
  state_->lookup = std::move(lookup);
}

// A lookup may outlive the event loops that wait for it, so they poll.
Task<Result<HostCache::Addresses>> HostCache::ResolveHost(Executor& executor, std::string host) {
  state_->StartLookupIfDue(host);
  for (Duration delay = kMinPollInterval;; delay = std::min(2 * delay, kMaxPollInterval)) {
    if (auto addresses = state_->PollResult(host)) co_return std::move(*addresses);
    co_await executor.Sleep(delay);
  }
}

void HostCache::PrefetchHost(const std::string& host) { state_->StartLookupIfDue(host); }

}  // namespace pinkv

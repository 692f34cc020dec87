#include "server/connection/request_prefetcher.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>

#include "runtime/async/combinators.h"
#include "server/commands/member_prefetch.h"
#include "storage/range/range_index.h"

namespace pinkv {
namespace {

// So many lookups overlap their cache misses by themselves. If such batches waited for each other,
// they would evict what they have prefetched.
constexpr size_t kMinUnstagedLookupCount = 12;
constexpr size_t kLookupsPerPrefetch = 64;
constexpr size_t kMinMemberSeriesLength = 3;
constexpr size_t kMaxConcurrentLoads = 16;

// Calls Store::PrefetchMembers for each series of requests for members of the same key.
class MemberPrefetcher {
 public:
  explicit MemberPrefetcher(Store& store) : store_(store) {}

  void AddRequests(const RequestList& requests) {
    for (size_t index = 0; index < requests.size(); ++index) {
      const Request request = requests.GetRequest(index);
      const MemberAccess access = request.command->member_access;
      if (access.argument_index == 0) continue;
      if (request.keys.front().digest != digest_ || lookups_.size() == lookups_.capacity()) {
        FinishSeries();
        slot_ = request.slot;
        digest_ = request.keys.front().digest;
      }
      lookups_.push_back({request.arguments[access.argument_index], access.reads_rank});
    }
  }

  void FinishSeries() {
    if (lookups_.size() >= kMinMemberSeriesLength) store_.PrefetchMembers(slot_, digest_, lookups_);
    lookups_.clear();
  }

 private:
  Store& store_;
  SlotId slot_;
  KeyDigest digest_;
  MemberLookups lookups_;
};

void PrefetchMembers(Store& store, const RequestList& requests) {
  MemberPrefetcher prefetcher(store);
  prefetcher.AddRequests(requests);
  prefetcher.FinishSeries();
}

// What one batch has to read from the disk.
struct Loads {
  size_t size() const { return values.size() + member_requests.size(); }

  absl::InlinedVector<const KeyLookup*, 8> values;
  absl::InlinedVector<size_t, 8> member_requests;  // Indexes of requests.
};

Loads ListLoads(Store& store, const RequestList& requests) {
  Loads loads;
  for (const KeyLookup& lookup : requests.lookups()) {
    if (lookup.reads_value && store.IsValueLoadable(lookup) &&
        std::ranges::count(loads.values, lookup.digest, &KeyLookup::digest) == 0) {
      loads.values.push_back(&lookup);
    }
  }
  for (size_t index = 0; index < requests.size(); ++index) {
    const Request request = requests.GetRequest(index);
    const MemberAccess access = request.command->member_access;
    if (access.argument_index != 0 &&
        IsMemberLoadable(store, request.slot, request.keys.front(), request.arguments, access)) {
      loads.member_requests.push_back(index);
    }
  }
  return loads;
}

Task<Status> RunLoad(Store& store, const RequestList& requests, const Loads& loads, size_t index) {
  if (index < loads.values.size()) {
    co_await store.LoadValue(*loads.values[index]);
  } else {
    const Request request = requests.GetRequest(loads.member_requests[index - loads.values.size()]);
    co_await PrefetchMember(store, request.slot, request.keys.front(), request.arguments,
                            request.command->member_access);
  }
  co_return {};
}

}  // namespace

struct RequestPrefetcher::StagedBatch : Waiter {
  StagedBatch(RequestPrefetcher& stager, const RequestList& requests)
      : Waiter(stager.runtime_, &stager.staged_batches_), requests(requests) {}

  const RequestList& requests;
};

RequestPrefetcher::RequestPrefetcher(Runtime& runtime, Store& store, SchedulingGroup& group)
    : runtime_(runtime),
      store_(store),
      batch_staged_(runtime),
      submitted_(runtime),
      scope_(runtime, &group) {
  scope_.Spawn(RunStages());
}

Task<> RequestPrefetcher::PrepareRequests(const RequestList& requests) {
  const std::span<const KeyLookup> lookups = requests.lookups();
  const bool is_staged = lookups.size() < kMinUnstagedLookupCount;
  lookup_count_ += lookups.size();
  batch_staged_.NotifyAll();
  if (is_staged) {
    co_await StagedBatch(*this, requests);
  } else {
    store_.PrefetchKeys(lookups);
    PrefetchMembers(store_, requests);
  }

  if (const Loads loads = ListLoads(store_, requests); loads.size() > 0) {
    has_unsubmitted_reads_ = true;
    const auto run_load = [&](size_t index) { return RunLoad(store_, requests, loads, index); };
    std::ignore =
        co_await (loads.size() == 1 ? run_load(0)
                                    : RunConcurrently(runtime_, loads.size(), kMaxConcurrentLoads,
                                                      std::ref(run_load)));
  } else if (is_staged && had_reads_) {
    has_cached_batch_ = true;
    co_await submitted_.Wait();
  }
}

Task<> RequestPrefetcher::RunStages() {
  while (true) {
    while (lookup_count_ == 0) co_await batch_staged_.Wait();
    lookup_count_ = 0;
    PrefetchStagedBatches();
    // First the connections spawn their loads, and then those prepare their reads.
    co_await runtime_.WaitForWokenTasks();
    co_await runtime_.WaitForWokenTasks();
    had_reads_ = std::exchange(has_unsubmitted_reads_, false);
    if (std::exchange(has_cached_batch_, false) && had_reads_) runtime_.SubmitDiskOperations();
    submitted_.NotifyAll();
  }
}

void RequestPrefetcher::PrefetchStagedBatches() {
  MemberPrefetcher members(store_);
  while (!staged_batches_.empty()) {
    auto& batch = static_cast<StagedBatch&>(staged_batches_.front());
    runtime_.Wake(batch);
    members.AddRequests(batch.requests);
    std::ranges::copy(batch.requests.lookups(), std::back_inserter(lookups_));
    if (lookups_.size() < kLookupsPerPrefetch && !staged_batches_.empty()) continue;
    store_.PrefetchKeys(lookups_);
    lookups_.clear();
  }
  members.FinishSeries();
}

}  // namespace pinkv

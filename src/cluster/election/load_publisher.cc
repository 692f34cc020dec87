#include "cluster/election/load_publisher.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr uint64_t kColdReadWeight = 10;
// A lower load is published as 0, so that a nearly idle cluster writes nothing to etcd.
constexpr uint64_t kMinLoad = 500;
constexpr uint64_t kMinDeviationPercent = 120;
constexpr uint64_t kLargeDeviationPercent = 150;
constexpr size_t kMinSampleCount = 3;
// For a decrease, which may be only a pause, and for a small increase soon after a publication.
constexpr size_t kLongSampleCount = 15;
constexpr Duration kRepeatInterval = 60s;
// The time in which a new primary's cache fills.
constexpr Duration kWarmUpTime = 4min;

bool Deviates(uint64_t load, uint64_t other_load, uint64_t percent) {
  return std::max(load, other_load) * 100 >
         std::max(std::min(load, other_load), kMinLoad) * percent;
}

const Versioned<PlacementRecord>* FindPlacement(const CopyContext& context) {
  const ClusterView& view = *context.cluster.view();
  const auto placement = view.placements.find(context.shard);
  return placement == view.placements.end() ? nullptr : &placement->second;
}

Task<> PublishDuringEpoch(CopyContext& context, Replicator& replicator,
                          const uint64_t& request_count) {
  const auto count_read_work = [&] {
    return kColdReadWeight * context.store.context().cold_read_count;
  };
  const auto count_work = [&] {
    return request_count + count_read_work() + context.store.log().end().address.value / kKiB;
  };
  const Epoch epoch = replicator.epoch();
  const Versioned<PlacementRecord>* placement = FindPlacement(context);
  LoadFilter filter(placement != nullptr ? placement->record.primary_load : 0);
  while (true) {
    const uint64_t start_count = count_work();
    const uint64_t start_read_count = count_read_work();
    const MonotonicTime start_time = context.runtime.Now();
    co_await context.runtime.Sleep(LoadFilter::kSampleInterval);
    if (replicator.epoch() != epoch || !context.store.is_writing()) co_return;
    placement = FindPlacement(context);
    if (placement == nullptr) continue;
    const int64_t elapsed_ms = (context.runtime.Now() - start_time) / 1ms;
    const std::optional<uint64_t> new_load = filter.AddSample(
        (count_work() - start_count) * 1000 / elapsed_ms,
        (count_read_work() - start_read_count) * 1000 / elapsed_ms, placement->record.primary_load);
    if (!new_load) continue;
    PlacementRecord record = placement->record;
    record.primary_load = *new_load;
    // After a failure the samples go on deviating.
    (void)co_await SwapRecord(context.metadata, record, placement->revision);
    context.runtime.ReachProbe("balance.load_published");
  }
}

}  // namespace

std::optional<uint64_t> LoadFilter::AddSample(uint64_t load, uint64_t read_load,
                                              uint64_t published_load) {
  age_ += kSampleInterval;
  if (inherited_load_ > 0 && age_ <= kWarmUpTime) {
    load = std::min(load, std::max(inherited_load_, load - read_load));
  }
  if (load < kMinLoad) load = 0;
  const bool is_higher = load > published_load;
  if (!deviations_.empty() && (deviations_.back() > published_load) != is_higher) {
    deviations_.clear();
  }
  if (!Deviates(load, published_load, kMinDeviationPercent)) {
    deviations_.clear();
    return std::nullopt;
  }
  deviations_.push_back(load);
  if (deviations_.size() < kMinSampleCount) return std::nullopt;
  // The first sample may cover the change only in part.
  const uint64_t recent_load = (load + deviations_[deviations_.size() - 2]) / 2;
  const bool is_repeated = publication_age_ && age_ - *publication_age_ < kRepeatInterval;
  const bool is_prompt =
      is_higher && (!is_repeated || Deviates(recent_load, published_load, kLargeDeviationPercent));
  if (!is_prompt && deviations_.size() < kLongSampleCount) return std::nullopt;
  deviations_.clear();
  publication_age_ = age_;
  return recent_load;
}

Task<> PublishPrimaryLoad(CopyContext& context, Replicator& replicator,
                          const uint64_t& request_count) {
  while (true) {
    while (replicator.role() != ServingRole::kPrimary) co_await replicator.role_changed().Wait();
    co_await PublishDuringEpoch(context, replicator, request_count);
  }
}

}  // namespace pinkv

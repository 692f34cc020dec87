#include "node/admin/saturation_monitor.h"

#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "base/condition.h"
#include "node/admin/node_activity.h"
#include "runtime/pacing/input_tick.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

// A shard with less load is slow for another reason than its requests.
constexpr uint64_t kMinLoad = 5000;
// Background work fills a thread too, so a busy one counts only at this load.
constexpr uint64_t kMinCpuBoundLoad = 25'000;
constexpr double kMaxThreadUtilization = 0.9;
constexpr double kMaxRefusedShare = 0.01;
constexpr Duration kMaxMedianLatency = 20ms;
// At kMinCpuBoundLoad. A thread under a CPU quota, or beside other processes, never looks busy.
constexpr Duration kMaxCpuBoundMedianLatency = 10ms;

constexpr size_t kRecentSampleCount = 5;
constexpr size_t kMinRecentSaturatedCount = 4;
constexpr size_t kMinLastingSaturatedCount = 20;

// Clients repeat refused requests, so those overstate the demand. The limit is below the ratio at
// which a relief starts, so a shard that serves no more than the others is not relieved.
constexpr double kMaxDemandRatio = 1.6;
constexpr double kMinHotSlotShare = 0.5;
// With less load beside its hottest slot, a shard has nothing to give.
constexpr double kMinMovableLoad = 500;
constexpr Duration kMinPublicationInterval = 5s;

// Empty if `sample` shows no saturation.
std::string FindCause(const SaturationSample& sample) {
  if (sample.load < kMinLoad) return {};
  if (sample.refused_share >= kMaxRefusedShare) {
    return fmt::format("it refuses {:.0f}% of its requests", 100 * sample.refused_share);
  }
  if (sample.thread_utilization >= kMaxThreadUtilization && sample.load >= kMinCpuBoundLoad) {
    return fmt::format("its thread is {:.0f}% busy", 100 * sample.thread_utilization);
  }
  if (sample.median_latency >=
      (sample.load >= kMinCpuBoundLoad ? kMaxCpuBoundMedianLatency : kMaxMedianLatency)) {
    return fmt::format("its median latency is {} ms", sample.median_latency / 1ms);
  }
  return sample.is_node_overloaded ? "its node is overloaded" : "";
}

// Cumulative.
struct PortCounters {
  uint64_t received_count = 0;
  uint64_t executed_count = 0;
  uint64_t refused_count = 0;
  RequestLatencies latencies{};
  Duration yielded_time{};
};

PortCounters ReadCounters(const ClientPort& port) {
  const CopyActivity activity = DescribeCopyActivity(port);
  return {port.request_count, activity.request_count, port.context.copy->overload_refusal_count,
          activity.latencies, port.request_group.yielded_time()};
}

class SaturationMonitor {
 public:
  SaturationMonitor(NodeLoop& loop, ServedCopy& copy) : loop_(loop), copy_(copy) {}

  Task<> Run() {
    Runtime& runtime = loop_.runtime;
    TaskScope publication(runtime);
    publication.Spawn(PublishChanges());
    while (true) {
      const MonotonicTime start_time = runtime.Now();
      co_await runtime.Sleep(SlotLoadMeter::kInterval);
      const auto port = std::ranges::find(
          loop_.client_ports, &copy_, [](const ClientPort* other) { return other->context.copy; });
      if (port == loop_.client_ports.end()) continue;
      const SaturationSample sample = TakeSample(**port, runtime.Now() - start_time);
      const bool is_primary = copy_.replicator.role() == ServingRole::kPrimary;
      const Epoch epoch = is_primary ? copy_.replicator.epoch() : Epoch{};
      if (std::exchange(epoch_, epoch) != epoch) detector_ = {};
      copy_.slot_loads.SetSlots(is_primary ? copy_.store.owned_slots() : SlotSet());
      if (is_primary) detector_.AddSample(sample);
      Report(**port, sample.load);
    }
  }

 private:
  SaturationSample TakeSample(const ClientPort& port, Duration interval) {
    SaturationSample sample{.is_node_overloaded = loop_.node.is_overloaded};
    if (const InputTick* tick = loop_.runtime.FindInputTick()) {
      sample.thread_utilization = tick->thread_load();
    }
    const PortCounters previous = counters_;
    if (port.request_count != previous.received_count) counters_ = ReadCounters(port);
    RequestLatencies latencies = counters_.latencies;
    for (size_t bucket = 0; bucket < RequestLatencies::kBucketCount; ++bucket) {
      latencies.counts[bucket] -= previous.latencies.counts[bucket];
    }
    sample.median_latency = latencies.EstimateQuantile(0.5).value_or(Duration{});
    // A request counts as executed until it is refused.
    const auto executed_count = static_cast<double>(
        counters_.executed_count - std::min(counters_.executed_count, previous.executed_count));
    const auto refused_count =
        static_cast<double>(counters_.refused_count - previous.refused_count);
    if (refused_count > 0) sample.refused_share = refused_count / (executed_count + refused_count);
    sample.load =
        copy_.slot_loads.EndInterval(interval, counters_.yielded_time - previous.yielded_time,
                                     1 / std::max(1 - sample.refused_share, 1 / kMaxDemandRatio));
    return sample;
  }

  void Report(const ClientPort& port, uint64_t load) {
    is_steady_ = false;
    if (!detector_.is_saturated()) {
      copy_.saturation.reset();
      saturated_.Clear();
      hot_slot_.Clear();
      return;
    }
    copy_.saturation = {.cause = detector_.cause()};
    saturated_.Raise(fmt::format("{} at a load of {}", detector_.cause(), load));
    const std::vector<double> loads = copy_.slot_loads.ComputeMeanLoads(kRecentSampleCount);
    const double total_load = std::reduce(loads.begin(), loads.end());
    const auto hottest = std::ranges::max_element(loads);
    is_steady_ = detector_.IsLasting() && total_load - *hottest >= kMinMovableLoad &&
                 copy_.slot_loads.IsDistributionSteady();
    if (*hottest > total_load * kMinHotSlotShare) {
      ReportHotSlot(port, {static_cast<uint16_t>(hottest - loads.begin())}, *hottest / total_load);
    } else if (total_load > 0) {
      hot_slot_.Clear();
    }
    changed_.NotifyAll();
  }

  // The detail of a condition needs no login, so it lacks the key.
  void ReportHotSlot(const ClientPort& port, SlotId slot, double load_share) {
    copy_.saturation->hot_slot = slot;
    const HotSpots spots = port.statistics.key_samples().FindHotSpots(loop_.runtime.Now());
    const auto key = std::ranges::find(spots.keys, slot, &HotSpot::slot);
    if (key != spots.keys.end()) copy_.saturation->hot_key = key->key;
    hot_slot_.Raise(fmt::format("slot {} has {:.0f}% of the shard's load and cannot be split", slot,
                                100 * load_share));
  }

  // A report ends with its epoch, so only the current primary writes.
  Task<> PublishChanges() {
    while (true) {
      co_await changed_.Wait();
      bool is_published = false;
      do {
        is_published = co_await PublishOnce();
        co_await loop_.runtime.Sleep(is_published ? kMinPublicationInterval
                                                  : SlotLoadMeter::kInterval);
      } while (detector_.is_saturated() || IsPublishedAsSaturated());
    }
  }

  bool IsPublishedAsSaturated() const {
    const auto& placements = loop_.cluster.view()->placements;
    return epoch_ != Epoch{} && placements.contains(copy_.shard) &&
           placements.at(copy_.shard).record.saturated_epoch == epoch_;
  }

  // Returns whether it has sent a write that may take effect.
  Task<bool> PublishOnce() {
    const ClusterView& view = *loop_.cluster.view();
    if (epoch_ == Epoch{} || !view.IsFormatLevel5Enabled() ||
        !view.placements.contains(copy_.shard)) {
      co_return false;
    }
    Versioned<PlacementRecord> placement = view.placements.at(copy_.shard);
    PlacementRecord& record = placement.record;
    const Epoch saturated_epoch = detector_.is_saturated() ? epoch_ : Epoch{};
    if (record.saturated_epoch > epoch_ ||
        (record.saturated_epoch == saturated_epoch && record.is_saturation_steady == is_steady_)) {
      co_return false;
    }
    record.saturated_epoch = saturated_epoch;
    record.is_saturation_steady = is_steady_;
    const auto revision = co_await SwapRecord(*loop_.metadata, record, placement.revision);
    co_return revision || revision.error().code != ErrorCode::kConflict;
  }

  NodeLoop& loop_;
  ServedCopy& copy_;
  Condition saturated_{copy_.store.conditions(), "shard_saturated", Severity::kWarning};
  Condition hot_slot_{copy_.store.conditions(), "hot_slot", Severity::kWarning};
  Notifier changed_{loop_.runtime};
  PortCounters counters_;
  SaturationDetector detector_;
  Epoch epoch_;  // 0 unless the copy is the primary.
  bool is_steady_ = false;
};

}  // namespace

void SaturationDetector::AddSample(const SaturationSample& sample) {
  std::string cause = FindCause(sample);
  samples_ <<= 1;
  samples_[0] = !cause.empty();
  const size_t recent_count = (samples_ << (samples_.size() - kRecentSampleCount)).count();
  if (recent_count == 0 ||
      (samples_[0] && (is_saturated() || recent_count >= kMinRecentSaturatedCount))) {
    cause_ = std::move(cause);
  }
}

bool SaturationDetector::IsLasting() const {
  return is_saturated() && samples_.count() >= kMinLastingSaturatedCount;
}

Task<> MonitorSaturation(NodeLoop& loop, ServedCopy& copy) {
  SaturationMonitor monitor(loop, copy);
  co_await monitor.Run();
}

}  // namespace pinkv

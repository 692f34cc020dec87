#include "server/execution/slot_load_meter.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

namespace pinkv {
namespace {

// Each of these counts as one request.
constexpr Duration kCpuTimePerRequest = 5us;
constexpr double kLinkBytesPerRequest = kKiB;
constexpr double kRequestsPerDiskRead = 10;
// Below this, the execution time mostly reflects the state of the CPU's caches.
constexpr Duration kOrdinaryExecutionTime = 20us;
// A request that takes longer without yielding was preempted.
constexpr Duration kMaxUnsuspendedTime = 500us;

// At 256 samples per second or more, a group then has at least 24 in each window.
constexpr size_t kGroupCount = 32;
constexpr size_t kIntervalsPerWindow = 3;
constexpr double kMinSteadyShare = 0.5;
// The mean load in this many intervals at each end is at least that fraction of the overall mean.
constexpr size_t kEdgeIntervalCount = 3;
constexpr double kMinEdgeLoadFraction = 0.5;

double CountExtraRequests(Duration execution_time) {
  return 1.0 * std::max(execution_time - kOrdinaryExecutionTime, Duration{}) / kCpuTimePerRequest;
}

// Divides the slots into ranges of about equal load. Returns the index of each slot's range.
std::vector<uint8_t> GroupSlots(const std::vector<double>& loads) {
  const double group_load = std::reduce(loads.begin(), loads.end()) / kGroupCount;
  std::vector<uint8_t> group_indexes(kSlotCount);
  double preceding_load = 0;
  for (size_t slot = 0; slot < kSlotCount && group_load > 0; ++slot) {
    const auto index = static_cast<size_t>((preceding_load + loads[slot] / 2) / group_load);
    group_indexes[slot] = static_cast<uint8_t>(std::min(index, kGroupCount - 1));
    preceding_load += loads[slot];
  }
  return group_indexes;
}

}  // namespace

void SlotLoadMeter::AddRequest(const SampledRequest& request) {
  Usage& usage = usages_[request.slot.value];
  double equivalents = 1 + static_cast<double>(request.link_bytes) / kLinkBytesPerRequest;
  if (request.has_suspended) {
    usage.suspended_time += request.execution_time * request.weight;
  } else {
    equivalents += CountExtraRequests(std::min(request.execution_time, kMaxUnsuspendedTime));
  }
  usage.request_equivalents += equivalents * request.weight;
}

void SlotLoadMeter::AddDiskRead(SlotId slot) {
  usages_[slot.value].request_equivalents += kRequestsPerDiskRead;
}

uint64_t SlotLoadMeter::EndInterval(Duration length, Duration yielded_time, double demand_ratio) {
  Duration suspended_time{};
  for (const auto& [slot, usage] : usages_) suspended_time += usage.suspended_time;
  const double running_share =
      suspended_time > yielded_time ? 1.0 * yielded_time / suspended_time : 1;
  if (intervals_.size() == kIntervalCount) intervals_.pop_front();
  std::vector<IntervalLoad>& loads = intervals_.emplace_back();
  loads.reserve(usages_.size());
  for (const auto& [slot, usage] : std::exchange(usages_, {})) {
    const double equivalents =
        usage.request_equivalents + running_share * usage.suspended_time / kCpuTimePerRequest;
    loads.push_back({{slot}, static_cast<float>(equivalents * demand_ratio * 1s / length)});
  }
  usages_.reserve(loads.size());
  std::ranges::sort(loads, {}, &IntervalLoad::slot);
  double total_load = 0;
  for (const IntervalLoad& entry : loads) total_load += entry.load;
  return static_cast<uint64_t>(total_load);
}

void SlotLoadMeter::SetSlots(const SlotSet& slots) {
  if (slots != slots_ || slots.empty()) intervals_.clear();
  slots_ = slots;
}

std::vector<double> SlotLoadMeter::ComputeMeanLoads(size_t max_interval_count) const {
  const size_t count = std::min(max_interval_count, intervals_.size());
  std::vector<double> loads(kSlotCount);
  for (size_t index = intervals_.size() - count; index < intervals_.size(); ++index) {
    for (const auto [slot, load] : intervals_[index])
      loads[slot.value] += load / static_cast<double>(count);
  }
  return loads;
}

// The windows are compared by shares, because the throughput of a saturated shard varies with its
// background work.
bool SlotLoadMeter::IsDistributionSteady() const {
  if (intervals_.size() < kIntervalCount) return false;
  const auto compute_mean = [&](size_t first, size_t count) {
    double sum = 0;
    for (size_t index = first; index < first + count; ++index) {
      for (const IntervalLoad& entry : intervals_[index]) sum += entry.load;
    }
    return sum / static_cast<double>(count);
  };
  // A node stays overloaded after a hot spot, while its background work catches up.
  if (std::min(compute_mean(0, kEdgeIntervalCount),
               compute_mean(kIntervalCount - kEdgeIntervalCount, kEdgeIntervalCount)) <
      kMinEdgeLoadFraction * compute_mean(0, kIntervalCount)) {
    return false;
  }
  const std::vector<uint8_t> group_indexes = GroupSlots(ComputeMeanLoads());
  std::vector<double> min_shares(kGroupCount, 1);
  for (size_t first = 0; first < kIntervalCount; first += kIntervalsPerWindow) {
    std::array<double, kGroupCount> group_loads{};
    for (size_t index = first; index < first + kIntervalsPerWindow; ++index) {
      for (const auto [slot, load] : intervals_[index])
        group_loads[group_indexes[slot.value]] += load;
    }
    const double total_load = std::reduce(group_loads.begin(), group_loads.end());
    // A stall says nothing about the distribution.
    for (size_t group = 0; group < kGroupCount && total_load > 0; ++group) {
      min_shares[group] = std::min(min_shares[group], group_loads[group] / total_load);
    }
  }
  return std::reduce(min_shares.begin(), min_shares.end()) >= kMinSteadyShare;
}

}  // namespace pinkv

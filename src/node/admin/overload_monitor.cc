#include "node/admin/overload_monitor.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/condition.h"
#include "cluster/metadata/failure_domains.h"
#include "node/loops/node_loop.h"

namespace pinkv {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr Duration kMaxLogWriteTime = 150ms;
constexpr double kMaxCpuUtilization = 0.9;
// Well above the utilization at which cold reads spill to other copies.
constexpr double kMaxDiskUtilization = 0.98;
// The learned cap stays low for a while after a disk has recovered. A disk that really is this slow
// shows in its log writes.
constexpr double kMinReadCap = 500;
// A disk at its cap counts only if the node's own clients cause this share of that rate. A node
// that mostly reads for other copies would relieve them by taking over a primary.
constexpr double kMinOwnReadRatio = 0.75;
// It spans several periods of a throttle.
constexpr Duration kOwnReadSampleTime = 400ms;
// Three failed samples in a row set the flag. It clears 9 to 15 s after the last one.
constexpr int kFailedSampleScore = 3;
constexpr int kOverloadScore = 9;
constexpr int kMaxScore = 15;
// With this much more steal time, the p99 of a primary is several times that of the others.
constexpr uint32_t kStarvedExcessPercent = 25;
// In that time the other nodes publish an increase that affects them too.
constexpr uint64_t kMinStarvedSampleCount = 5;
constexpr uint32_t kPublishedPercentStep = 10;
// Each return of the primaries costs their caches, so the machine has to stay below it for long.
constexpr uint32_t kRecoveredExcessPercent = 15;
constexpr Duration kStarvationRecoveryTime = 2min;

// Fails if a copy does not store within kMaxLogWriteTime what it has appended now.
Task<Status> CheckLogWrites(NodeLoop& loop) {
  std::map<ShardId, LogAddress> pending_ends;
  for (const auto& [shard, copy] : loop.open_copies) {
    const RecordLog& log = copy->store.log();
    if (log.durable_address() < log.end().address) pending_ends[shard] = log.end().address;
  }
  if (!pending_ends.empty()) co_await loop.runtime.Sleep(kMaxLogWriteTime);
  for (const auto& [shard, end] : pending_ends) {
    if (!loop.open_copies.contains(shard)) continue;
    const RecordLog& log = loop.open_copies.at(shard)->store.log();
    if (log.durable_address() < std::min(end, log.end().address)) {
      co_return MakeError(ErrorCode::kTimeout, "log writes take over {} ms",
                          kMaxLogWriteTime / 1ms);
    }
  }
  co_return {};
}

Task<uint64_t> CountColdReadsOfLoop(NodeLoop& loop) {
  uint64_t count = 0;
  for (const auto& [shard, copy] : loop.open_copies) count += copy->store.context().cold_read_count;
  co_return count;
}

Task<uint64_t> CountColdReads(NodeLoop& loop) {
  const auto counts = co_await loop.CallOnAllLoops<uint64_t>(CountColdReadsOfLoop);
  co_return std::reduce(counts.begin(), counts.end());
}

// Per second, for the node's own clients and from any disk.
Task<double> MeasureColdReadRate(NodeLoop& loop) {
  const MonotonicTime start_time = loop.runtime.Now();
  const uint64_t start_count = co_await CountColdReads(loop);
  co_await loop.runtime.Sleep(kOwnReadSampleTime);
  // The sum falls when a copy closes.
  const uint64_t count = std::max(co_await CountColdReads(loop), start_count) - start_count;
  co_return static_cast<double>(count) / ToFractionalSeconds(loop.runtime.Now() - start_time);
}

// Takes at least kSampleInterval.
Task<Status> TakeSample(NodeLoop& loop) {
  const MonotonicTime start_time = loop.runtime.Now();
  const Duration start_cpu_time = loop.node.cpu_time_per_core;
  co_await loop.runtime.Sleep(kSampleInterval);
  if (loop.node.cpu_time_per_core.load() - start_cpu_time >=
      (loop.runtime.Now() - start_time) * kMaxCpuUtilization) {
    co_return MakeError(ErrorCode::kLimitExceeded, "the CPU is saturated");
  }
  for (const Status& status : co_await loop.CallOnAllLoops<Status>(CheckLogWrites)) {
    CO_RETURN_IF_ERROR(status);
  }
  const ReadLoad reads = loop.node.read_load.GetLoad(loop.runtime.Now());
  if (reads.cap >= kMinReadCap && reads.reads_per_second >= reads.cap * kMaxDiskUtilization &&
      co_await MeasureColdReadRate(loop) >= reads.cap * kMinOwnReadRatio) {
    co_return MakeError(ErrorCode::kLimitExceeded, "reads are at the disk's IOPS cap");
  }
  co_return {};
}

// The median NodeRecord::stolen_cpu_percent of the live nodes on other hosts, if any reports one.
std::optional<uint32_t> ComputeUsualStolenPercent(const ClusterView& view,
                                                  const std::string& name) {
  const auto own = view.nodes.find(name);
  if (own == view.nodes.end() || !view.IsFormatLevel5Enabled()) return std::nullopt;
  const NodeLocation location = GetLocation(view, own->second.record);
  std::vector<uint32_t> percentages;
  for (const auto& [other_name, other] : view.nodes) {
    if (other.record.is_retired || other.record.is_down ||
        ShareDomain(FailureDomain::kHost, location, GetLocation(view, other.record))) {
      continue;
    }
    percentages.push_back(other.record.stolen_cpu_percent);
  }
  if (percentages.empty()) return std::nullopt;
  const auto median = percentages.begin() + std::ssize(percentages) / 2;
  std::ranges::nth_element(percentages, median);
  return *median;
}

// A move helps only if other machines are faster, so a node compares its steal time with theirs.
class StarvationMonitor {
 public:
  explicit StarvationMonitor(NodeLoop& loop)
      : loop_(loop),
        condition_(loop.node.conditions.GetNodeScope(), "cpu_starved", Severity::kWarning) {}

  void TakeSample(MonotonicTime now) {
    const auto percent = static_cast<uint32_t>(std::lround(100 * loop_.node.stolen_cpu_ratio));
    UpdatePublishedPercent(percent, now);
    const uint32_t usual_percent =
        ComputeUsualStolenPercent(*loop_.cluster.view(), loop_.node.options.name).value_or(percent);
    if (percent >= usual_percent + kRecoveredExcessPercent) {
      recovery_time_ = now + kStarvationRecoveryTime;
    }
    const bool is_starved = percent >= usual_percent + kStarvedExcessPercent;
    starved_sample_count_ = is_starved ? starved_sample_count_ + 1 : 0;
    if (starved_sample_count_ >= kMinStarvedSampleCount) {
      condition_.Raise(
          fmt::format("the hypervisor withholds {}% of the CPU time, and under {}% on at least "
                      "half of the other machines, so the node's primaries move away",
                      percent, usual_percent + kPublishedPercentStep));
    } else if (now >= recovery_time_) {
      condition_.Clear();
    }
    loop_.node.is_cpu_starved = condition_.is_raised();
  }

 private:
  // The value is coarse and falls late, because each change is a write to etcd.
  void UpdatePublishedPercent(uint32_t percent, MonotonicTime now) {
    const uint32_t rounded_percent = percent - percent % kPublishedPercentStep;
    if (rounded_percent < loop_.node.stolen_cpu_percent && now < decrease_time_) return;
    loop_.node.stolen_cpu_percent = rounded_percent;
    decrease_time_ = now + kStarvationRecoveryTime;
  }

  NodeLoop& loop_;
  Condition condition_;
  uint64_t starved_sample_count_ = 0;
  MonotonicTime recovery_time_;
  MonotonicTime decrease_time_;
};

}  // namespace

Task<> MonitorOverload(NodeLoop& control_loop) {
  Condition condition(control_loop.node.conditions.GetNodeScope(), "overloaded",
                      Severity::kWarning);
  StarvationMonitor starvation(control_loop);
  int score = 0;
  while (true) {
    const Status status = co_await TakeSample(control_loop);
    score = std::clamp(score + (status ? -1 : kFailedSampleScore), 0, kMaxScore);
    if (score == 0) {
      condition.Clear();
    } else if (!status && score >= kOverloadScore) {
      condition.Raise(status.error().message + ", so the node gets no further primary");
    }
    control_loop.node.is_overloaded = condition.is_raised();
    starvation.TakeSample(control_loop.runtime.Now());
  }
}

}  // namespace pinkv

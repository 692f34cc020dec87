#include "node/admin/overload_monitor.h"

#include "base/condition.h"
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
// Three failed samples in a row set the flag. It clears 9 to 15 s after the last one.
constexpr int kFailedSampleScore = 3;
constexpr int kOverloadScore = 9;
constexpr int kMaxScore = 15;
// Above this ratio of steal time, the p99 of a primary is several times that of the others.
constexpr double kStarvedRatio = 0.25;
// Each return of the primaries costs their caches, so the machine has to stay below it for long.
constexpr double kRecoveredRatio = 0.15;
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

// Takes kSampleInterval.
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
  if (reads.cap >= kMinReadCap && reads.reads_per_second >= reads.cap * kMaxDiskUtilization) {
    co_return MakeError(ErrorCode::kLimitExceeded, "reads are at the disk's IOPS cap");
  }
  co_return {};
}

class StarvationMonitor {
 public:
  explicit StarvationMonitor(NodeState& node)
      : node_(node),
        condition_(node.conditions.GetNodeScope(), "cpu_starved", Severity::kWarning) {}

  void TakeSample(MonotonicTime now) {
    const double ratio = node_.stolen_cpu_ratio;
    if (ratio >= kRecoveredRatio) recovery_time_ = now + kStarvationRecoveryTime;
    if (ratio >= kStarvedRatio) {
      condition_.Raise(
          fmt::format("the hypervisor withholds {:.0f}% of the CPU time, so the "
                      "node's primaries move away",
                      100 * ratio));
    } else if (now >= recovery_time_) {
      condition_.Clear();
    }
    node_.is_cpu_starved = condition_.is_raised();
  }

 private:
  NodeState& node_;
  Condition condition_;
  MonotonicTime recovery_time_;
};

}  // namespace

Task<> MonitorOverload(NodeLoop& control_loop) {
  Condition condition(control_loop.node.conditions.GetNodeScope(), "overloaded",
                      Severity::kWarning);
  StarvationMonitor starvation(control_loop.node);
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

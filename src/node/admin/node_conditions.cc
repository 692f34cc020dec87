#include "node/admin/node_conditions.h"

#include <algorithm>
#include <iterator>

#include "base/debounced_condition.h"
#include "cluster/membership/timeouts.h"
#include "cluster/placement/copy_moves.h"
#include "node/admin/disk_loss.h"
#include "node/admin/node_report.h"
#include "node/admin/secret_proof.h"
#include "node/loops/node_loop.h"
#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 1s;
// Applies while the free space approaches the reserve.
constexpr Duration kShortPollInterval = 50ms;
constexpr Duration kRemoteSampleInterval = 30s;
// `is_disk_full` also clears once the reserve has been free for this long. The node's learners get
// no log until then, so its free space may never rise by a quarter.
constexpr Duration kDiskFullClearingDelay = 30s;
// Voters take the log that `is_disk_full` has withheld all at once, whereas learners check the free
// space. So the flag stays until they are demoted, unless a shard needs this node to commit.
constexpr Duration kMinDiskFullDuration = kDemotionLag + 2s;

struct DiskFlagTimes {
  MonotonicTime shortage_time;  // When the reserve was last in use.
  MonotonicTime marking_time;   // When `is_disk_full` was last set.
};

bool CanShardsCommitWithout(const ClusterView& view, const std::string& node) {
  return std::ranges::all_of(view.shards, [&](const auto& entry) {
    const std::vector<Member>& members = entry.second.record.members;
    const auto can_commit = [&](const Member& member) {
      return member.is_voter && member.node != node &&
             !view.HasNodeFlag(member.node, &NodeRecord::is_down) &&
             !view.HasNodeFlag(member.node, &NodeRecord::is_disk_full);
    };
    return std::ranges::count(members, node, &Member::node) == 0 ||
           std::ranges::count_if(members, can_commit) >= 2;
  });
}

void UpdateDiskFlagsOverTime(NodeLoop& loop, NodeRecord& record, uint64_t available_bytes,
                             DiskDemand demand, DiskFlagTimes& times) {
  const MonotonicTime now = loop.runtime.Now();
  const bool was_full = record.is_disk_full;
  if (available_bytes < demand.reserve_bytes) times.shortage_time = now;
  if (!was_full) times.marking_time = now;
  if (now - times.shortage_time >= kDiskFullClearingDelay) record.is_disk_full = false;
  UpdateDiskFlags(record, available_bytes, demand);
  record.is_disk_full |= was_full && now - times.marking_time < kMinDiskFullDuration &&
                         CanShardsCommitWithout(*loop.cluster.view(), record.name);
}

// The largest copy on a random node that has copies; 0 if it does not answer.
Task<uint64_t> SampleRemoteCopyBytes(NodeLoop& loop) {
  const ClusterView& view = *loop.cluster.view();
  if (view.placements.empty()) co_return 0;
  const auto index = static_cast<ptrdiff_t>(loop.runtime.GetRandom() % view.placements.size());
  const std::vector<std::string>& names =
      std::next(view.placements.begin(), index)->second.record.nodes;
  if (names.empty() || !view.nodes.contains(names.front())) co_return 0;
  const auto report = co_await FetchNodeReport(loop.runtime, view.nodes.at(names.front()).record,
                                               loop.GetNodeCredentials());
  if (!report) co_return 0;
  uint64_t copy_bytes = 0;
  for (const CopyReport& copy : report->copies)
    copy_bytes = std::max(copy_bytes, copy.store.disk_bytes);
  co_return copy_bytes;
}

// A node without copies has no size of its own with which to compare its free space.
Task<> EstimateCopyBytesWhileEmpty(NodeLoop& loop, uint64_t& copy_bytes) {
  while (loop.cluster.view()->placements.empty()) co_await loop.cluster.changed().Wait();
  while (true) {
    copy_bytes = loop.closed_copy_details.empty() ? co_await SampleRemoteCopyBytes(loop) : 0;
    co_await loop.runtime.Sleep(kRemoteSampleInterval);
  }
}

Status CheckDiskFlag(const NodeRecord& node, uint64_t free_bytes, DiskDemand demand) {
  if (!node.is_disk_full) return {};
  if (demand.has_failed_allocation && free_bytes >= demand.reserve_bytes) {
    return MakeError(ErrorCode::kNoSpace,
                     "the file system reports no space although {} bytes are free; check its "
                     "inodes and quotas",
                     free_bytes);
  }
  return MakeError(
      ErrorCode::kNoSpace,
      "{} bytes are free and {} are reserved, so the node's copies accept no more data", free_bytes,
      demand.reserve_bytes);
}

size_t CountPlacedCopies(const ClusterView& view, const std::string& node) {
  return std::ranges::count_if(
      view.placements, [&](const auto& entry) { return entry.second.record.HasNode(node); });
}

// A hung disk must not keep the node from publishing is_disk_failed.
Task<Result<DiskSpace>> MeasureDisk(NodeLoop& loop) {
  if (loop.runtime.file_system().MeasureOldestOperation() >= kDiskStallTimeout) {
    co_return MakeError(ErrorCode::kTimeout, "the disk is stalled");
  }
  co_return co_await WithTimeout(loop.runtime, kDiskStallTimeout,
                                 loop.node.disk_space.Measure(loop.runtime));
}

// Returns the time until the next call.
Task<Duration> UpdateOwnRecord(NodeLoop& loop, uint64_t remote_copy_bytes, bool is_stopping,
                               DebouncedCondition& disk_full, DiskFlagTimes& flag_times) {
  NodeState& node = loop.node;
  const Result<DiskSpace> measured = co_await MeasureDisk(loop);
  const DiskSpace space = measured ? *measured : node.disk_space.GetSpace();
  DiskDemand demand = space.demand;
  demand.copy_bytes = std::max(demand.copy_bytes, remote_copy_bytes);
  // A copy that cannot be created or opened needs the minimum reserve too.
  if (demand.reserve_bytes == 0 && CountPlacedCopies(*loop.cluster.view(), node.options.name) > 0) {
    demand.reserve_bytes = kReservedSegmentCount * space.segment_size_bytes;
  }

  const auto& nodes = loop.cluster.view()->nodes;
  if (!nodes.contains(node.options.name)) co_return kShortPollInterval;
  const Versioned<NodeRecord>& stored = nodes.at(node.options.name);
  NodeRecord record = stored.record;
  // Another process has taken over the name.
  if (record.seed_endpoint != node.info.seed_endpoint) co_return kPollInterval;
  // For any other copy, the node was only paused or cut off.
  const std::vector<ConditionReport> conditions = node.conditions.ListRaised();
  const std::vector<CopyId> missing_copies =
      ListMissingCopies(*loop.cluster.view(), record.name, conditions);
  std::erase_if(record.lost_copies,
                [&](CopyId copy) { return std::ranges::count(missing_copies, copy) == 0; });
  std::erase_if(record.unawaited_shards, [&](ShardId shard) {
    return std::ranges::none_of(conditions, [&](const ConditionReport& condition) {
      return condition.name == kMissingCopyCondition && condition.shard == shard;
    });
  });
  record.stop_id = 0;
  record.is_stopping = is_stopping;
  record.is_disk_failed = node.is_disk_failed;
  record.is_overloaded = node.is_overloaded;
  if (loop.cluster.view()->IsFormatLevel5Enabled()) {
    record.max_copy_count = node.max_copy_count;
    record.stolen_cpu_percent = node.stolen_cpu_percent;
  }
  record.is_memory_low =
      record.max_copy_count > 0 &&
      CountPlacedCopies(*loop.cluster.view(), record.name) >= record.max_copy_count;
  record.is_cpu_starved = node.is_cpu_starved;
  // The secret may have been rotated.
  record.secret_proof = ComputeSecretProof(loop.GetNodeCredentials().cluster_secret);
  // Version 0.4 drops these when it sets a flag.
  record.host_id = node.options.host_id;
  record.boot_id = node.options.boot_id;
  if (measured) UpdateDiskFlagsOverTime(loop, record, space.GetUsableBytes(), demand, flag_times);
  disk_full.AddSample(loop.runtime.Now(), CheckDiskFlag(record, space.free_bytes, demand));
  if (record != stored.record) (void)co_await SwapRecord(*loop.metadata, record, stored.revision);
  const bool is_near_reserve = space.free_bytes < kLowSpaceFactor * demand.reserve_bytes;
  co_return is_near_reserve && !record.is_disk_full ? kShortPollInterval : kPollInterval;
}

}  // namespace

void UpdateDiskFlags(NodeRecord& node, uint64_t free_bytes, DiskDemand demand) {
  const auto update_flag = [&](bool& flag, uint64_t limit_bytes) {
    flag = free_bytes < limit_bytes + (flag ? limit_bytes / 4 : 0);
  };
  update_flag(node.is_disk_full, demand.reserve_bytes);
  update_flag(node.is_disk_low, demand.reserve_bytes + kMaxIncomingCopies * (demand.reserve_bytes +
                                                                             demand.copy_bytes));
}

Task<> PublishNodeConditions(NodeLoop& control_loop, const bool& is_stopping) {
  uint64_t remote_copy_bytes = 0;
  DebouncedCondition disk_full(control_loop.node.conditions.GetNodeScope(), "disk_full",
                               Severity::kUnhealthy);
  DiskFlagTimes flag_times{.shortage_time = control_loop.runtime.Now()};
  TaskScope scope(control_loop.runtime);
  scope.Spawn(EstimateCopyBytesWhileEmpty(control_loop, remote_copy_bytes));
  while (true) {
    const bool was_stopping = is_stopping;
    const Duration delay = co_await UpdateOwnRecord(control_loop, remote_copy_bytes, was_stopping,
                                                    disk_full, flag_times);
    if (is_stopping == was_stopping) co_await control_loop.shutdown_changed.WaitFor(delay);
  }
}

}  // namespace pinkv

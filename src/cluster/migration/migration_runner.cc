#include "cluster/migration/migration_runner.h"

#include "base/condition.h"
#include "base/logging.h"
#include "cluster/metadata/failure_domains.h"
#include "cluster/migration/ownership_repair.h"
#include "cluster/migration/shard_removal.h"

namespace pinkv {
namespace {

constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 3s;
constexpr Duration kReportInterval = 500ms;
// Of all migrations together. Every node receives each report, and a resize runs hundreds at once.
constexpr int64_t kReportsPerInterval = 16;
// Longer than a failover of the source.
constexpr Duration kUnresolvedHandoffDelay = 3s;
// After a refusal for lack of memory, an older migration has priority for this many attempts, and
// delays each retry by at most this long.
constexpr uint32_t kMaxPriorityAttemptCount = 8;
constexpr Duration kMaxPriorityDelay = 1min;

int64_t CountMigrations(const ClusterView& view) {
  return std::ranges::count_if(view.operations, [](const auto& entry) {
    return entry.second.record.type == OperationType::kMigration &&
           !entry.second.record.IsFinished();
  });
}

bool DoShardsShareNode(const ClusterView& view, ShardId first, ShardId second) {
  const std::vector<Member>& members = GetShardRecord(view, first).members;
  return std::ranges::any_of(GetShardRecord(view, second).members, [&](const Member& member) {
    return std::ranges::count(members, member.node, &Member::node) > 0;
  });
}

// Imports that each fit alone can refuse each other, because each gets the memory of another node
// first. So they retry in the order of their ids. `first_attempts` has the attempt at which each
// older migration was first waited for.
Task<> WaitForOlderMigrations(CopyContext& context, OperationId id,
                              std::map<OperationId, uint32_t>& first_attempts) {
  const auto has_priority = [&](const auto& entry) {
    const OperationRecord& other = entry.second.record;
    if (other.type != OperationType::kMigration || other.state != OperationState::kRunning ||
        other.id >= id || other.shard == context.shard ||
        !DoShardsShareNode(*context.cluster.view(), context.shard, other.shard)) {
      return false;
    }
    const uint32_t first_attempt = first_attempts.emplace(other.id, other.attempt).first->second;
    return other.attempt < first_attempt + kMaxPriorityAttemptCount;
  };
  const MonotonicTime deadline = context.runtime.Now() + kMaxPriorityDelay;
  while (context.runtime.Now() < deadline &&
         std::ranges::any_of(context.cluster.view()->operations, has_priority)) {
    co_await context.cluster.changed().WaitFor(deadline - context.runtime.Now());
  }
}

// Whether a handoff of `slots` may have reached this shard without the routing map showing it.
bool MayHoldUnpublishedSlots(const OwnershipLog& log, const SlotSet& slots) {
  const Ownership& ownership = log.pending();
  if (ownership.state.incoming) return true;
  const SlotSet held_slots = ownership.owned_slots | ownership.state.GetHandedOffSlots();
  return std::ranges::any_of((slots & held_slots).ToVector(), [&](SlotId slot) {
    return log.context().cluster.view()->FindSlotOwner(slot) != log.context().shard;
  });
}

// Whether the operation `id` drains every host but one. Retired and failing nodes do not count.
bool DrainsToOneHost(const ClusterView& view, OperationId id) {
  const auto operation = view.operations.find(id);
  if (operation == view.operations.end()) return false;
  const std::vector<std::string>& drained_nodes = operation->second.record.drained_nodes;
  if (drained_nodes.empty()) return false;
  std::vector<std::string> remaining_nodes;
  for (const auto& [name, node] : view.nodes) {
    if (!node.record.is_retired && !node.record.is_down && !node.record.is_disk_failed &&
        std::ranges::count(drained_nodes, name) == 0) {
      remaining_nodes.push_back(name);
    }
  }
  return CountHosts(view, remaining_nodes) == 1;
}

// Slots that survive the loss of a host must not move to a shard that does not.
Status CheckTargetSpansHosts(const ClusterView& view, ShardId source, ShardId target,
                             OperationId parent) {
  const auto count_hosts = [&](ShardId id) {
    return CountDomains(FailureDomain::kHost, ListVoterLocations(view, GetShardRecord(view, id)));
  };
  if (count_hosts(target) != 1 || count_hosts(source) <= 1) return {};
  // The source leaves its other hosts too, but the drains of a resize wait for its migrations.
  if (DrainsToOneHost(view, parent)) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "all voters of shard {} are on one host, unlike those of shard {}; it takes the "
                   "slots once it has a voter on another host",
                   target, source);
}

// Sets `epoch` in each cancelled or failed migration to this shard that has left no unpublished
// handoff, so that a recovery of its source does not depend on this shard. No import may be
// running: a later one reads the finished record before it prepares.
Task<Status> MarkSettledMigrations(OwnershipLog& log) {
  CopyContext& context = log.context();
  std::vector<Versioned<OperationRecord>> migrations;
  for (const auto& [id, entry] : context.cluster.view()->operations) {
    const OperationRecord& record = entry.record;
    if (record.type == OperationType::kMigration && record.shard == context.shard &&
        record.state > OperationState::kSucceeded && record.epoch == Epoch{} &&
        !MayHoldUnpublishedSlots(log, record.slots)) {
      migrations.push_back(entry);
    }
  }
  if (migrations.empty()) co_return {};
  // Proves that no later primary had started when the operations finished.
  CO_RETURN_IF_ERROR(co_await log.WaitForCommit());
  for (Versioned<OperationRecord>& migration : migrations) {
    migration.record.epoch = GetShardRecord(*context.cluster.view(), context.shard).epoch;
    CO_RETURN_IF_ERROR(co_await SwapRecord(context.metadata, migration.record, migration.revision));
  }
  co_return {};
}

}  // namespace

MigrationRunner::MigrationRunner(OwnershipLog& log, std::multiset<ImportId>& active_imports)
    : log_(log), context_(log.context()), importer_(log, active_imports), scope_(context_.runtime) {
  scope_.Spawn(Run());
}

Task<> MigrationRunner::Run() {
  while (true) {
    co_await SettleImport();
    std::optional<OperationRecord> next;
    while (true) {
      // A failure is retried after the next change of the view.
      (void)co_await MarkSettledMigrations(log_);
      // The view that shows an orphaned claim may be late.
      while (!co_await AdoptOrphanedSlots(log_)) co_await context_.runtime.Sleep(kMinRetryDelay);
      co_await RunShardRemoval(log_);
      next = FindNextOperation();
      if (next) break;
      co_await context_.cluster.changed().Wait();
    }
    if (next->id != operation_.id) {
      operation_ = std::move(*next);
      operation_.bytes_done = 0;
    }
    progress_ = {};
    if (co_await Race(context_.runtime, ImportAllSlots(), ReportProgress())) {
      // If this write fails, the operation is found again, with nothing left to move.
      (void)co_await WriteOperation(OperationState::kSucceeded);
    }
    co_await context_.cluster.changed().WaitFor(kMinRetryDelay);
  }
}

// An operation waits for older ones that share a slot with it, whatever their target is.
std::optional<OperationRecord> MigrationRunner::FindNextOperation() const {
  SlotSet busy_slots;
  for (const auto& [id, versioned] : context_.cluster.view()->operations) {
    const OperationRecord& operation = versioned.record;
    if (operation.type != OperationType::kMigration || operation.IsFinished()) continue;
    if (operation.shard == context_.shard && (operation.slots & busy_slots).empty())
      return operation;
    busy_slots = busy_slots | operation.slots;
  }
  return {};
}

Task<> MigrationRunner::SettleImport() {
  Condition unresolved(context_.store.conditions(), "handoff_unresolved", Severity::kUnhealthy);
  const MonotonicTime report_time = context_.runtime.Now() + kUnresolvedHandoffDelay;
  while (true) {
    Status status = co_await AdoptOrphanedSlots(log_);
    if (status) status = co_await importer_.ResolvePendingImport();
    if (status) co_return;
    operation_.detail = fmt::format("waiting for the source's decision: {}", status.error());
    if (const auto& incoming = log_.pending().state.incoming;
        incoming && incoming->is_prepared && context_.runtime.Now() >= report_time) {
      unresolved.Raise(fmt::format("shard {} may have handed off slots {}, but does not answer: {}",
                                   incoming->source, incoming->slots.ToString(), status.error()));
    }
    co_await context_.runtime.Sleep(kMinRetryDelay);
  }
}

Task<Status> MigrationRunner::ImportAllSlots() {
  // A cancelled migration may be about to take the slots that this shard still owns.
  if (!(operation_.slots & log_.pending().owned_slots).empty()) log_.RevokeTailStreams();
  Duration retry_delay = kMinRetryDelay;
  std::map<OperationId, uint32_t> older_attempts;
  while (!(operation_.slots - log_.pending().owned_slots).empty()) {
    if (retry_delay != kMinRetryDelay || operation_.bytes_done == 0) ++operation_.attempt;
    const Status status =
        co_await ImportFromOneSource(operation_.slots - log_.pending().owned_slots);
    operation_.detail = status ? "" : status.error().message;
    const TransferProgress finished = std::exchange(progress_, {});
    if (status) {
      operation_.bytes_done += finished.bytes_total;
      retry_delay = kMinRetryDelay;
      older_attempts.clear();
      continue;
    }
    LogWarning("{}: attempt {} of migration {} failed: {}", context_.GetName(), operation_.attempt,
               operation_.id, status.error());
    co_await SettleImport();
    if (status.error().code == ErrorCode::kLimitExceeded) {
      co_await WaitForOlderMigrations(context_, operation_.id, older_attempts);
      // The jitter separates migrations that no longer have priority over each other.
      co_await context_.runtime.Sleep(1ms * (context_.runtime.GetRandom() % (retry_delay / 1ms)));
    }
    co_await context_.runtime.Sleep(retry_delay);
    retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
  }
  // Success means that clients can find the new owner.
  const std::vector<SlotId> slots = operation_.slots.ToVector();
  while (std::ranges::any_of(slots, [&](SlotId slot) {
    return context_.cluster.view()->FindSlotOwner(slot) != context_.shard;
  })) {
    if (!co_await context_.cluster.changed().WaitFor(kMaxRetryDelay)) {
      co_return MakeError(ErrorCode::kTimeout, "the routing map lacks the migrated slots");
    }
  }
  co_return {};
}

Task<Status> MigrationRunner::ImportFromOneSource(const SlotSet& missing_slots) {
  const SlotId first = missing_slots.ranges().front().first;
  const std::optional<ShardId> source = context_.cluster.view()->FindSlotOwner(first);
  if (!source || source == context_.shard) {
    co_return MakeError(ErrorCode::kUnavailable, "the routing map lacks the owner of slot {}",
                        first);
  }
  CO_RETURN_IF_ERROR(
      CheckTargetSpansHosts(*context_.cluster.view(), *source, context_.shard, operation_.parent));
  co_return co_await importer_.Import(operation_.id, *source, missing_slots, operation_.source_node,
                                      progress_);
}

Task<Status> MigrationRunner::ReportProgress() {
  while (true) {
    const Status status = co_await WriteOperation(progress_.is_queued ? OperationState::kQueued
                                                                      : OperationState::kRunning);
    if (!status && (status.error().code == ErrorCode::kAborted ||
                    status.error().code == ErrorCode::kNotFound)) {
      co_return status;
    }
    // A cancellation shows in the view, and ends the wait.
    const int64_t interval_count =
        1 + CountMigrations(*context_.cluster.view()) / kReportsPerInterval;
    for (int64_t index = 0; index < interval_count; ++index) {
      co_await context_.runtime.Sleep(kReportInterval);
      const auto& operations = context_.cluster.view()->operations;
      const auto stored = operations.find(operation_.id);
      if (stored == operations.end() || stored->second.record.IsFinished()) break;
    }
  }
}

Task<Status> MigrationRunner::WriteOperation(OperationState state) {
  co_return co_await UpdateOperation(
      context_.metadata, operation_.id, [&](OperationRecord& record) {
        record.state = state;
        record.source_node = operation_.source_node;
        record.attempt = operation_.attempt;
        record.bytes_done = operation_.bytes_done + progress_.bytes_done;
        record.bytes_total = operation_.bytes_done + progress_.bytes_total;
        record.detail = progress_.is_queued
                            ? fmt::format("{}: {}", operation_.source_node, progress_.queue_reason)
                            : operation_.detail;
        if (progress_.unverified_bytes > 0) record.detail = DescribeVerification(progress_);
        if (record.IsFinished()) record.finished_at = context_.runtime.GetUnixTime();
      });
}

}  // namespace pinkv

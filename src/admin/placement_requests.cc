#include "admin/placement_requests.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "admin/admin_client.h"
#include "admin/operation_requests.h"
#include "base/logging.h"
#include "base/serialization.h"
#include "placement/copy_moves.h"
#include "placement/recovery.h"
#include "placement/slot_balance.h"
#include "replication/seal_rule.h"

namespace pinkv {
namespace {

constexpr Duration kWriteSampleTime = 1s;
// It spans a failover, and is shorter than the timeout of the command line.
constexpr Duration kSlotLoadTimeout = 10s;
constexpr Duration kSlotLoadRetryDelay = 100ms;

std::optional<Member> FindPrimary(const ClusterView& view, ShardId id) {
  if (!view.shards.contains(id)) return std::nullopt;
  const ShardRecord& shard = view.shards.at(id).record;
  const Member* primary = shard.FindMember(shard.primary);
  return primary != nullptr ? std::optional(*primary) : std::nullopt;
}

Task<Result<std::string>> FailWhenPrimaryChanges(NodeLoop& loop, ShardId shard, Member primary) {
  while (FindPrimary(*loop.cluster.view(), shard) == primary)
    co_await loop.cluster.changed().Wait();
  co_return MakeError(ErrorCode::kUnavailable, "its primary left {}", primary.node);
}

Task<Result<std::string>> SampleCurrentPrimary(NodeLoop& loop, ShardId shard, Duration timeout) {
  const std::optional<Member> primary = FindPrimary(*loop.cluster.view(), shard);
  if (!primary) co_return MakeError(ErrorCode::kUnavailable, "it has no primary");
  co_return co_await Race(loop.runtime,
                          CallAdminCommand(loop.runtime, primary->GetClientEndpoint(),
                                           {"slot-load", fmt::format("{:016x}", primary->copy)},
                                           timeout, loop.GetNodeCredentials()),
                          FailWhenPrimaryChanges(loop, shard, *primary));
}

// If the primary fails, its successor is sampled.
Task<Result<std::vector<SlotLoad>>> FetchShardLoads(NodeLoop& loop, ShardId shard) {
  const MonotonicTime deadline = loop.runtime.Now() + kSlotLoadTimeout;
  while (true) {
    const auto reply = co_await SampleCurrentPrimary(loop, shard, deadline - loop.runtime.Now());
    if (reply) co_return Decode<std::vector<SlotLoad>>(*reply);
    co_await loop.runtime.Sleep(kSlotLoadRetryDelay);
    if (loop.runtime.Now() + kWriteSampleTime >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "cannot measure shard {}: {}", shard,
                          reply.error());
    }
  }
}

Task<Result<std::vector<SlotLoad>>> FetchSlotLoads(NodeLoop& loop, const ClusterView& view) {
  std::vector<SlotLoad> loads(kSlotCount);
  for (uint16_t slot = 0; slot < kSlotCount; ++slot) loads[slot].slot = {slot};
  auto next_shard = view.shards.begin();
  const auto fetch_loads = [&](size_t /*index*/) -> Task<Status> {
    const ShardId shard = (next_shard++)->first;
    CO_ASSIGN_OR_RETURN(const auto shard_loads, co_await FetchShardLoads(loop, shard));
    for (const SlotLoad& load : shard_loads) {
      if (load.slot.value < kSlotCount && view.FindSlotOwner(load.slot) == shard)
        loads[load.slot.value] = load;
    }
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(loop.runtime, view.shards.size(), view.shards.size(), fetch_loads));
  co_return loads;
}

Status CheckNoSlotMoves(const ClusterView& view) {
  for (const auto& [id, operation] : view.operations) {
    using enum OperationType;
    const OperationType type = operation.record.type;
    if (!operation.record.IsFinished() &&
        (type == kMigration || type == kRebalance || type == kRemoveShard)) {
      return MakeError(ErrorCode::kConflict,
                       "operation {} ({}) is still moving slots; wait for it or cancel it", id,
                       GetName(type));
    }
  }
  return {};
}

// Null unless the member's copy is open.
const CopyReport* FindMemberReport(const NodeReports& reports, const Member& member) {
  const auto report = reports.find(member.node);
  if (report == reports.end() || !report->second) return nullptr;
  const auto copy = std::ranges::find(report->second->copies, member.copy, &CopyReport::id);
  return copy == report->second->copies.end() ? nullptr : &*copy;
}

// The complete copy with the highest log. Fails if the shard can recover without losing data.
Result<CopyReport> SelectSurvivor(const ShardRecord& shard, const NodeReports& reports) {
  SealedMembers reachable_voters;
  std::vector<CopyReport> complete_copies;
  for (const Member& member : shard.members) {
    const CopyReport* copy = FindMemberReport(reports, member);
    if (copy == nullptr) continue;
    if (member.is_voter) reachable_voters[member.copy] = copy->is_trusted;
    if (copy->store.is_complete) complete_copies.push_back(*copy);
  }
  if (!reachable_voters.empty() && CheckSealRule(shard, reachable_voters)) {
    return MakeError(ErrorCode::kConflict,
                     "shard {} can seal, so it needs no recovery; to replace its unreachable "
                     "copies, use drain-node",
                     shard.id);
  }
  if (complete_copies.empty())
    return MakeError(ErrorCode::kUnavailable, "no complete copy of shard {} is reachable",
                     shard.id);
  return std::ranges::max(complete_copies, {}, [](const CopyReport& copy) {
    return std::pair(copy.store.end_epoch, copy.store.end_address);
  });
}

}  // namespace

Task<std::string> MeasureSlotLoads(Runtime& runtime, const ServedCopy& copy) {
  const std::vector<uint32_t> start_counts = copy.slot_write_counts;
  co_await runtime.Sleep(kWriteSampleTime);
  const std::vector<uint32_t> end_counts = copy.slot_write_counts;
  std::vector<uint64_t> slot_bytes(kSlotCount);
  const FileSet files = copy.store.leases().current_checkpoint().files;
  for (const FileSetEntry& entry : files) {
    for (const Section& section : entry.file->sections()) {
      if (!entry.dropped_slots.Contains(section.slot))
        slot_bytes[section.slot.value] += section.size;
    }
    co_await runtime.Yield();
  }
  std::vector<SlotLoad> loads;
  for (const SlotId slot : copy.store.owned_slots().ToVector()) {
    loads.push_back(
        {slot, slot_bytes[slot.value], end_counts[slot.value] - start_counts[slot.value]});
  }
  co_return Encode(loads);
}

Task<Result<OperationRecord>> PrepareResharding(NodeLoop& loop,
                                                std::optional<ShardId> removed_shard) {
  const auto view = loop.cluster.view();
  CO_RETURN_IF_ERROR(CheckNoSlotMoves(*view));
  if (view->shards.empty()) co_return MakeError(ErrorCode::kNotFound, "the cluster has no shards");
  if (removed_shard && view->shards.size() == 1) {
    co_return MakeError(ErrorCode::kConflict, "shard {} is the last shard", *removed_shard);
  }
  CO_ASSIGN_OR_RETURN(const auto loads, co_await FetchSlotLoads(loop, *view));
  OperationRecord operation{
      .type = removed_shard ? OperationType::kRemoveShard : OperationType::kRebalance,
      .shard = removed_shard.value_or(ShardId{}),
      .slot_moves = BalanceSlots(*view, loads, removed_shard)};
  if (!removed_shard) {
    const NodeReports reports =
        co_await FetchNodeReports(loop.runtime, *view, loop.GetNodeCredentials());
    operation.copy_moves = BalanceCopies(*view, ListUnreachableNodes(reports));
  }
  std::map<std::optional<ShardId>, uint64_t> shard_bytes;
  for (const SlotLoad& load : loads) shard_bytes[view->FindSlotOwner(load.slot)] += load.bytes;
  for (CopyMove& move : operation.copy_moves) {
    move.bytes = shard_bytes[move.shard];
    operation.bytes_total += move.bytes;
  }
  for (const SlotMove& move : operation.slot_moves) operation.bytes_total += move.bytes;
  CO_RETURN_IF_ERROR(CheckNoSlotMoves(*loop.cluster.view()));
  co_return operation;
}

Task<Result<std::string>> RecoverShard(NodeLoop& loop, ShardId id, bool accepts_data_loss) {
  const auto view = loop.cluster.view();
  if (!view->placements.contains(id))
    co_return MakeError(ErrorCode::kNotFound, "shard {} has no placement", id);
  const ShardRecord& shard = view->shards.at(id).record;
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, *view, loop.GetNodeCredentials());
  CO_ASSIGN_OR_RETURN(const CopyReport survivor, SelectSurvivor(shard, reports));
  CO_ASSIGN_OR_RETURN(PlanStep step,
                      PlanShardRecovery(*view, id, survivor.id, ListUnreachableNodes(reports)));
  std::vector<std::string> abandoned_nodes;
  for (const Member& member : shard.members) {
    if (FindMemberReport(reports, member) == nullptr) abandoned_nodes.push_back(member.node);
  }
  const std::string description = fmt::format(
      "shard {} restarts from its copy on {}, whose log ends at address {} of epoch {}. "
      "Acknowledged writes "
      "after that address, which only the copies on {} can hold, are lost, even if those copies "
      "return",
      id, shard.FindMember(survivor.id)->node, survivor.store.end_address, survivor.store.end_epoch,
      fmt::join(abandoned_nodes, ", "));
  if (!accepts_data_loss) {
    co_return MakeError(ErrorCode::kAborted, "nothing was changed. With --accept-data-loss, {}",
                        description);
  }
  CO_RETURN_IF_ERROR(co_await loop.metadata->Commit(std::move(step.transaction)));
  LogWarning("{}; {}", description, step.description);
  co_return description;
}

}  // namespace pinkv

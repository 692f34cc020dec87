#include "cluster/placement/slot_moves.h"

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "base/slot_ranges.h"
#include "cluster/placement/copy_moves.h"

namespace pinkv {
namespace {

// A parent and the operation counter are written with them.
constexpr size_t kMaxMigrationsPerStep = MetadataTransaction::kMaxOperations - 2;

bool IsUnstarted(const SlotMove& move) { return move.migration == OperationId{}; }

// The shards that still have to move a copy. Those that also give slots do that first, so each
// copy moves while it is smallest.
std::set<ShardId> ListShardsAwaitingCopyMoves(const ClusterView& view,
                                              const OperationRecord& operation) {
  std::set<ShardId> shards;
  for (const CopyMove& move : operation.copy_moves) {
    if (!move.is_started) shards.insert(move.shard);
  }
  for (const SlotMove& move : operation.slot_moves) {
    if (!IsMoveDone(view, move)) shards.erase(move.source);
  }
  return shards;
}

class MigrationScheduler {
 public:
  explicit MigrationScheduler(const PlanInputs& inputs)
      : view_(inputs.view),
        now_(inputs.now),
        counter_(view_.operation_counter),
        leaving_shards_(ListLeavingShards(view_)),
        incoming_copies_(CountIncomingCopies(view_)),
        incoming_counts_(incoming_copies_.counts) {
    for (const auto& [id, operation] : view_.operations) {
      if (operation.record.type == OperationType::kMigration && !operation.record.IsFinished()) {
        CountMigration(operation.record);
      }
    }
  }

  void ScheduleOperation(const Versioned<OperationRecord>& parent) {
    const std::set<ShardId> waiting_shards = ListShardsAwaitingCopyMoves(view_, parent.record);
    std::optional<OperationRecord> edited;
    for (size_t index = 0; index < parent.record.slot_moves.size() &&
                           step_.transaction.writes.size() < kMaxMigrationsPerStep;
         ++index) {
      const SlotMove& move = parent.record.slot_moves[index];
      if (!IsUnstarted(move) || export_counts_[move.source] >= kMaxExportsPerShard ||
          waiting_shards.contains(move.target) || !CanImport(parent.record, move.target)) {
        continue;
      }
      if (!edited) edited = parent.record;
      StartMigration(parent.record.id, edited->slot_moves[index]);
    }
    if (!edited) return;
    std::erase_if(edited->slot_moves, [](const SlotMove& move) { return move.slots.empty(); });
    AddSwap(step_.transaction, *edited, parent.revision);
    parent_ids_.push_back(parent.record.id);
  }

  std::optional<PlanStep> BuildStep() && {
    if (parent_ids_.empty()) return std::nullopt;
    step_.description = fmt::format("starts {} migrations for operation {}",
                                    step_.transaction.writes.size() - parent_ids_.size(),
                                    fmt::join(parent_ids_, ", "));
    AddSwap(step_.transaction, counter_.record, counter_.revision);
    return std::move(step_);
  }

 private:
  void CountMigration(const OperationRecord& migration) {
    importing_shards_.insert(migration.shard);
    ++exporter_counts_[migration.source_node];
    if (!migration.slots.empty()) {
      const auto source = view_.FindSlotOwner(migration.slots.ranges().back().last);
      if (source) ++export_counts_[*source];
    }
    if (!view_.placements.contains(migration.shard)) return;
    for (const std::string& node : view_.placements.at(migration.shard).record.nodes) {
      ++incoming_counts_[node];
    }
  }

  bool CanImport(const OperationRecord& parent, ShardId id) {
    if (importing_shards_.contains(id) || leaving_shards_.contains(id) ||
        !view_.shards.contains(id) || !view_.placements.contains(id)) {
      return false;
    }
    const ShardRecord& shard = view_.shards.at(id).record;
    const auto can_receive = [&](const std::string& node) {
      // Slots go from three copies to two only if no node can take the third.
      if (IsNodeUnreachable(view_, parent, node))
        return shard.HasVoterOn(node) || !CanRepair(parent);
      if (view_.HasNodeFlag(node, &NodeRecord::is_disk_full)) return true;
      const bool is_urgent = parent.type == OperationType::kRelieveShard;
      return shard.HasVoterOn(node) && !incoming_copies_.repair_nodes.contains(node) &&
             (is_urgent || incoming_counts_[node] < kMaxIncomingTransfers);
    };
    return shard.epoch != Epoch{} &&
           std::ranges::all_of(view_.placements.at(id).record.nodes, can_receive);
  }

  bool CanRepair(const OperationRecord& parent) {
    const auto [entry, is_new] = repair_possibilities_.try_emplace(parent.id);
    if (!is_new) return entry->second;
    const size_t node_count = std::ranges::count_if(view_.nodes, [&](const auto& node) {
      return IsNodeAvailable(view_, node.first) && !IsNodeUnreachable(view_, parent, node.first);
    });
    return entry->second = node_count >= kCopiesPerShard && CheckRepairAllowed(view_);
  }

  // The replica whose node has the fewest exports. If it is empty, the target chooses.
  std::string SelectExporter(ShardId source) {
    std::string best_node;
    const ShardRecord& shard = view_.shards.at(source).record;
    for (const Member& member : shard.members) {
      if (member.is_voter && member.copy != shard.primary && !IsNodeFailing(view_, member.node) &&
          view_.placements.at(source).record.HasNode(member.node) &&
          (best_node.empty() || exporter_counts_[member.node] < exporter_counts_[best_node])) {
        best_node = member.node;
      }
    }
    return best_node;
  }

  // Another operation may have taken some of the slots. If it has taken all, nothing starts.
  void StartMigration(OperationId parent, SlotMove& move) {
    move.slots = FilterSlots(move.slots,
                             [&](SlotId slot) { return view_.FindSlotOwner(slot) == move.source; });
    if (move.slots.empty()) return;
    move.migration = {++counter_.record.last_id.value};
    const OperationRecord migration{.id = move.migration,
                                    .type = OperationType::kMigration,
                                    .shard = move.target,
                                    .slots = move.slots,
                                    .source_node = SelectExporter(move.source),
                                    .created_at = now_,
                                    .parent = parent};
    AddSwap(step_.transaction, migration, 0);
    CountMigration(migration);
  }

  const ClusterView& view_;
  const UnixMillis now_;
  Versioned<OperationCounterRecord> counter_;
  const std::set<ShardId> leaving_shards_;
  const IncomingCopies incoming_copies_;
  std::map<std::string, size_t> incoming_counts_;  // Copies and imports, by node.
  std::map<std::string, size_t> exporter_counts_;  // By node.
  std::map<ShardId, size_t> export_counts_;
  std::set<ShardId> importing_shards_;
  std::map<OperationId, bool> repair_possibilities_;
  std::vector<OperationId> parent_ids_;
  PlanStep step_;
};

}  // namespace

const OperationRecord* FindMigration(const ClusterView& view, const SlotMove& move) {
  const auto entry = view.operations.find(move.migration);
  return entry == view.operations.end() ? nullptr : &entry->second.record;
}

bool IsMoveDone(const ClusterView& view, const SlotMove& move) {
  const OperationRecord* migration = FindMigration(view, move);
  return migration != nullptr ? migration->IsFinished() : !IsUnstarted(move);
}

bool HasLostTarget(const ClusterView& view, const SlotMove& move,
                   const std::set<ShardId>& leaving_shards) {
  const OperationRecord* migration = FindMigration(view, move);
  const bool has_succeeded =
      migration != nullptr ? migration->state == OperationState::kSucceeded : !IsUnstarted(move);
  return !has_succeeded &&
         (leaving_shards.contains(move.target) ||
          (!view.shards.contains(move.target) && view.IsShardRemoved(move.target)));
}

std::vector<std::optional<ShardId>> FindSlotDestinations(const ClusterView& view) {
  const std::set<ShardId> leaving_shards = ListLeavingShards(view);
  std::vector<std::optional<ShardId>> destinations(kSlotCount);
  for (const auto& [id, entry] : view.operations) {
    const OperationRecord& operation = entry.record;
    if (operation.IsFinished()) continue;
    if (operation.type == OperationType::kMigration && !leaving_shards.contains(operation.shard)) {
      for (const SlotId slot : operation.slots.ToVector())
        destinations[slot.value] = operation.shard;
    }
    // A repeated removal stays queued behind the first, which would wait for its moves for ever.
    if (operation.state != OperationState::kRunning) continue;
    for (const SlotMove& move : operation.slot_moves) {
      if (!IsUnstarted(move) || HasLostTarget(view, move, leaving_shards)) continue;
      for (const SlotId slot : move.slots.ToVector()) {
        if (view.FindSlotOwner(slot) == move.source) destinations[slot.value] = move.target;
      }
    }
  }
  return destinations;
}

std::optional<PlanStep> PlanMigrations(const PlanInputs& inputs) {
  std::optional<MigrationScheduler> scheduler;
  for (const bool is_relief : {true, false}) {
    for (const auto& [id, operation] : inputs.view.operations) {
      const OperationRecord& record = operation.record;
      if (record.state != OperationState::kRunning ||
          (record.type == OperationType::kRelieveShard) != is_relief ||
          std::ranges::none_of(record.slot_moves, IsUnstarted)) {
        continue;
      }
      if (!scheduler) scheduler.emplace(inputs);
      scheduler->ScheduleOperation(operation);
    }
  }
  return scheduler ? std::move(*scheduler).BuildStep() : std::nullopt;
}

}  // namespace pinkv

#include "cluster/migration/uncertain_handoffs.h"

#include "base/condition.h"
#include "base/logging.h"
#include "base/serialization.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/migration/generation.h"
#include "cluster/migration/ownership_repair.h"
#include "cluster/migration/source_shard.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 200ms;

const RecoveryRecord* FindRecovery(const CopyContext& context) {
  const auto& recoveries = context.cluster.view()->recoveries;
  const auto entry = recoveries.find(context.shard);
  return entry == recoveries.end() ? nullptr : &entry->second.record;
}

// A voter can turn out to be unreadable only when its node starts. The operator must have accepted
// that shard's loss in recover-etcd, because a salvage could still bring its slots back.
bool HasLostAllCopies(const ShardRecord& shard) {
  const bool is_loss_accepted =
      shard.recovery_epoch != Epoch{} && shard.recovery_epoch == shard.rebuilt_epoch;
  return std::ranges::none_of(shard.members, [&](const Member& member) {
    return member.is_voter && !(is_loss_accepted && IsSuperseded(shard, member));
  });
}

// Fails unless every shard has published its slots, or says that it has none: version 0.3 publishes
// no empty route. Returns false if that leaves out a shard that has lost all of its copies, and may
// never publish.
Task<Result<bool>> ConfirmClaimsArePublished(CopyContext& context, ImportId handoff_id) {
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
  const auto view = context.cluster.view();
  bool is_complete = true;
  for (const auto& [id, route] : view->routes) {
    if (route.record.IsPublished()) continue;
    if (HasLostAllCopies(GetShardRecord(*view, id))) {
      is_complete = false;
      continue;
    }
    const Result<ImportState> state =
        co_await SourceShard(context, id)
            .CallPrimary<ImportState>(ImportStateRequest{handoff_id, SlotSet::All()});
    if (!state || state->is_known) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "shard {} has not published its slots since recover-etcd", id);
    }
  }
  co_return is_complete;
}

std::string DescribeTarget(const CopyContext& context, ShardId target) {
  return target == context.shard ? "the rest of the cluster" : fmt::format("shard {}", target);
}

}  // namespace

void AddGenerationGap(Ownership& ownership, const SlotSet& slots) {
  const uint64_t base =
      (ownership.state.GetGeneration(slots) / kGenerationGap + 2) * kGenerationGap;
  for (const SlotClaim& claim : ownership.state.GetClaims(slots)) {
    const uint64_t offset = GetGenerationOffset(claim.generation);
    ownership.RaiseGeneration(claim.slots & slots, base + offset - claim.generation);
  }
}

bool IsGenerationGap(uint64_t earlier, uint64_t current) {
  return current / kGenerationGap > earlier / kGenerationGap &&
         current % kGenerationGap == GetGenerationOffset(earlier);
}

UncertainHandoffResolver::UncertainHandoffResolver(OwnershipLog& log)
    : log_(log), context_(log.context()), scope_(context_.runtime) {
  HandOffSlots();
  scope_.Spawn(Run());
}

// A failure, as while the target has no primary, is retried in the next pass.
Task<> UncertainHandoffResolver::Run() {
  Condition unserved(context_.store.conditions(), "recovered_slots_unserved", Severity::kUnhealthy);
  while (true) {
    std::string detail;
    for (const Handoff& handoff : std::vector(log_.pending().state.handoffs)) {
      if (handoff.generation != kUnconfirmableGeneration) continue;
      if (const Status status = co_await ResolveHandoff(handoff); !status) {
        detail = fmt::format("slots {} wait for {} to say whether it has taken them: {}",
                             handoff.slots.ToString(), DescribeTarget(context_, handoff.target),
                             status.error());
      }
    }
    if (detail.empty()) {
      unserved.Clear();
    } else {
      unserved.Raise(detail);
    }
    (void)co_await EraseResolvedEntries();
    const RecoveryRecord* recovery = FindRecovery(context_);
    const bool is_pending = (recovery != nullptr && !recovery->uncertain_handoffs.empty()) ||
                            std::ranges::count(log_.pending().state.handoffs,
                                               kUnconfirmableGeneration, &Handoff::generation) > 0;
    if (is_pending) {
      co_await context_.runtime.Sleep(kRetryDelay);
    } else {
      co_await context_.cluster.changed().Wait();
    }
    HandOffSlots();
  }
}

void UncertainHandoffResolver::HandOffSlots() {
  const RecoveryRecord* recovery = FindRecovery(context_);
  if (recovery == nullptr) return;
  for (const UncertainHandoff& entry : recovery->uncertain_handoffs) {
    const ImportId id{entry.operation_id};
    const SlotSet slots = FindUncheckedSlots(entry) & log_.pending().owned_slots;
    if (slots.empty()) continue;
    const auto hand_off = [&](Ownership& ownership) {
      // The resolution of another entry may return slots while this one is waiting.
      SlotSet all_slots = slots;
      if (const Handoff* waiting = ownership.state.FindHandoff(id)) {
        all_slots = all_slots | waiting->slots;
        ownership.RevertHandoff(id);
      }
      ShardChange change = ownership.HandOff(id, entry.target, all_slots);
      ownership.state.handoffs.back().generation = kUnconfirmableGeneration;
      change.migration_state = Encode(ownership.state);
      return change;
    };
    if (log_.Append(hand_off)) {
      LogWarning("{}: stops serving slots {} until {} says whether it has taken them",
                 context_.GetName(), slots.ToString(), DescribeTarget(context_, entry.target));
    }
  }
}

// A target that has passed slots on knows nothing of them either, but then a later generation was
// published before it answered.
Task<Status> UncertainHandoffResolver::ResolveHandoff(Handoff handoff) {
  const SlotSet slots = handoff.slots - FindSupersededSlots(log_, *context_.cluster.view());
  bool are_claims_complete = true;
  if (handoff.target == context_.shard) {
    CO_ASSIGN_OR_RETURN(are_claims_complete,
                        co_await ConfirmClaimsArePublished(context_, handoff.id));
  } else if (!slots.empty() && !context_.cluster.view()->IsShardRemoved(handoff.target)) {
    CO_ASSIGN_OR_RETURN(const ImportState state,
                        co_await SourceShard(context_, handoff.target)
                            .CallPrimary<ImportState>(ImportStateRequest{handoff.id, slots}));
    if (state.is_known) co_return {};
  }
  CO_ASSIGN_OR_RETURN(const ClusterView routes, co_await FetchRoutes(context_));
  const Handoff* current = log_.pending().state.FindHandoff(handoff.id);
  if (current == nullptr || current->slots != handoff.slots) co_return {};
  const SlotSet taken_slots = handoff.slots & FindSupersededSlots(log_, routes);
  CO_RETURN_IF_ERROR(log_.Append([&](Ownership& ownership) {
    ownership.RevertHandoff(handoff.id);
    // If a disk of the unpublished shard returns, its claims must not supersede the later writes.
    if (!are_claims_complete && !AreAllRoutesPublished(routes)) {
      AddGenerationGap(ownership, handoff.slots - taken_slots);
    }
    return ownership.DropSlots(taken_slots);
  }));
  LogWarning("{}: {} has taken {} of the slots {}", context_.GetName(),
             DescribeTarget(context_, handoff.target), taken_slots.size(),
             handoff.slots.ToString());
  checked_slots_[handoff.id.value] = checked_slots_[handoff.id.value] | handoff.slots;
  HandOffSlots();
  co_return {};
}

SlotSet UncertainHandoffResolver::FindUncheckedSlots(const UncertainHandoff& entry) {
  return (entry.slots - checked_slots_[entry.operation_id]) &
         (log_.pending().owned_slots | log_.pending().state.GetHandedOffSlots());
}

Task<Status> UncertainHandoffResolver::EraseResolvedEntries() {
  const RecoveryRecord* recovery = FindRecovery(context_);
  if (recovery == nullptr || recovery->uncertain_handoffs.empty()) co_return {};
  auto [record, revision] = context_.cluster.view()->recoveries.at(context_.shard);
  // A later recovery has deposed this primary.
  if (record.recovery_epoch > context_.store.log().end().epoch) co_return {};
  if (std::erase_if(record.uncertain_handoffs, [&](const UncertainHandoff& entry) {
        return FindUncheckedSlots(entry).empty();
      }) == 0) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  CO_RETURN_IF_ERROR(co_await SwapRecord(context_.metadata, record, revision));
  co_return {};
}

}  // namespace pinkv

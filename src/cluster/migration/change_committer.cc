#include "cluster/migration/change_committer.h"

#include <absl/cleanup/cleanup.h>

namespace pinkv {
namespace {

// Only frees the staged files of a requester that has disappeared. Safety does not depend on it.
constexpr Duration kCommitMessageTimeout = 10s;
constexpr Duration kProgressInterval = 200ms;

// Returns only an error.
Task<Status> SendCommitProgress(Runtime& runtime, PeerConnection& connection) {
  while (true) {
    co_await runtime.Sleep(kProgressInterval);
    connection.Send(CommitProgress{});
    CO_RETURN_IF_ERROR(co_await connection.WaitForOutput(0));
  }
}

}  // namespace

Status ChangeCommitter::CheckReplaceable(const SlotSet& slots) const {
  RETURN_IF_ERROR(log_.CheckPrimary());
  if (const SlotSet foreign = slots - log_.pending().owned_slots; !foreign.empty()) {
    return MakeError(ErrorCode::kUnavailable, "shard {} does not own slots {}",
                     log_.context().shard, foreign.ToString());
  }
  if (const Status status = log_.context().store.sources().CheckNotFollowing(slots); !status) {
    return MakeError(ErrorCode::kInvalidArgument, "{}", status.error());
  }
  return {};
}

Task<Status> ChangeCommitter::ReplaceSlots(PeerConnection& connection, SlotSet slots,
                                           std::optional<ImportId> import,
                                           std::function<Status()> check_precondition) {
  Runtime& runtime = log_.context().runtime;
  // A primary without a quorum fails here, while the requester still knows the outcome.
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  const PreparedChange change{runtime.GetRandom(), log_.pending().state.CountChanges(),
                              std::move(slots)};
  appendable_changes_.emplace(change.id, change.slots);
  const absl::Cleanup erase_id = [&] { appendable_changes_.erase(change.id); };
  connection.Send(change);
  CO_RETURN_IF_ERROR(
      co_await WithTimeout(runtime, kCommitMessageTimeout, connection.Receive<CommitChange>()));
  co_return co_await Race(runtime, AppendChange(change, import, check_precondition),
                          SendCommitProgress(runtime, connection));
}

Task<Status> ChangeCommitter::AppendChange(const PreparedChange& change,
                                           std::optional<ImportId> import,
                                           const std::function<Status()>& check_precondition) {
  CO_RETURN_IF_ERROR(CheckReplaceable(change.slots));
  const SlotHold hold(log_, change.slots);
  // A long command would keep every slot held.
  log_.context().store.AbortTransactions(change.slots);
  co_await log_.context().store.WaitForTransactions(change.slots);
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  // Nothing suspends between these checks and the append.
  CO_RETURN_IF_ERROR(CheckReplaceable(change.slots));
  if (check_precondition) CO_RETURN_IF_ERROR(check_precondition());
  if (!appendable_changes_.contains(change.id)) {
    co_return MakeError(ErrorCode::kConflict, "change {:016x} is fenced", change.id);
  }
  CO_RETURN_IF_ERROR(log_.Append([&](Ownership& ownership) {
    return ownership.ReplaceSlots(change.id, change.slots, import);
  }));
  std::erase_if(appendable_changes_,
                [&](const auto& entry) { return !(entry.second & change.slots).empty(); });
  co_return co_await log_.WaitForLastAppend();
}

// The confirmed epoch shows that no other primary can commit the change any more.
Task<Result<ChangeOutcome>> ChangeCommitter::ResolveChange(PreparedChange change) {
  appendable_changes_.erase(change.id);
  const Result<bool> is_logged =
      log_.pending().state.IsChangeLogged(change.id, change.preceding_change_count);
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  CO_RETURN_IF_ERROR(is_logged);
  co_return ChangeOutcome{*is_logged};
}

}  // namespace pinkv

#include "node/standby/session_repair.h"

#include "base/logging.h"
#include "base/slot_ranges.h"
#include "server/following/session_changes.h"

namespace pinkv::standby {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryDelay = 1s;

bool IsRunningStandby(const SourceSession& session) {
  return session.kind == SourceKind::kStandby && session.state == SessionState::kFollowing;
}

// The cluster's latest session, which counts as ended if it has ended on any slot. Its number is 0
// if there is none. A shard that does not answer matters only if no other one knows a standby.
Task<Result<SourceSession>> FetchLatestSession(CopyContext& context) {
  SourceSession latest;
  Status status;
  const auto add_sessions = [&](const std::vector<SessionSlots>& sessions) {
    for (const auto& [slots, session] : sessions) {
      if (std::pair(session.number, session.state) > std::pair(latest.number, latest.state)) {
        latest = session;
      }
    }
  };
  add_sessions(context.store.sources().sessions());
  const auto view = context.cluster.view();
  for (const auto& [id, shard] : view->shards) {
    const Member* primary = shard.record.FindMember(shard.record.primary);
    if (id == context.shard || primary == nullptr) continue;
    const auto reply = co_await context.peers.Call<following::StateReply>(
        primary->GetPeerAddress(), PeerService::kFollowing,
        following::FollowingRequest(following::StateRequest{SlotSet::All(), false}), kCallTimeout);
    if (reply) add_sessions(reply->state.sessions);
    if (!reply) status = std::unexpected(reply.error());
  }
  if (!IsRunningStandby(latest)) CO_RETURN_IF_ERROR(status);
  co_return latest;
}

}  // namespace

SlotSet SelectLostSlotsWithoutSource(const Store& store) {
  if (store.lost_slots().empty()) return {};
  return FilterSlots(store.lost_slots() & store.owned_slots(),
                     [&](SlotId slot) { return !store.sources().IsFollowing(slot); });
}

Task<> RepairStandbySessions(CopyContext& context, ServedCopy& copy) {
  for (;; co_await context.runtime.Sleep(kRetryDelay)) {
    if (SelectLostSlotsWithoutSource(context.store).empty()) co_return;
    if (!context.cluster.view()->IsFormatLevel5Enabled()) continue;
    const Result<SourceSession> session = co_await FetchLatestSession(context);
    if (!session) continue;
    if (!IsRunningStandby(*session)) co_return;
    const SlotSet slots = SelectLostSlotsWithoutSource(context.store);
    LogInfo("{}: the standby loads the lost slots {} again", context.GetName(), slots.ToString());
    (void)co_await following::ChangeSessions(
        copy, {following::SessionAction::kBeginReplacing, {slots, *session}});
  }
}

}  // namespace pinkv::standby

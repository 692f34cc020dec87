#include "tools/ingest/following.h"

#include "storage/store/source_table.h"
#include "tools/ingest/session_requests.h"

namespace pinkv {
namespace {

using following::SessionAction;

constexpr Duration kCallTimeout = 5s;
constexpr size_t kConcurrentShardCount = 64;

// Sends each shard the request for its part of `slots`. `handle_reply` returns the finished ones.
template <typename Reply>
Task<Status> CallOwners(const ClusterAccess& cluster, SlotSet slots,
                        std::function<following::FollowingRequest(SlotSet)> create_request,
                        std::function<Result<SlotSet>(Reply)> handle_reply) {
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await FetchLayoutWithRetry(cluster));
  PeerNetwork peers(cluster.runtime, /*listener=*/nullptr, layout.cluster_id, CopyId{},
                    cluster.security);
  const auto call_shard = [&](ClusterLayout::Shard shard, SlotSet part) -> Task<Result<SlotSet>> {
    CO_ASSIGN_OR_RETURN(Reply reply,
                        co_await peers.Call<Reply>(shard.voters.front(), PeerService::kFollowing,
                                                   create_request(std::move(part)), kCallTimeout));
    co_return handle_reply(std::move(reply));
  };
  co_return co_await ProcessSlotsByOwner(cluster, std::move(slots), kConcurrentShardCount,
                                         call_shard);
}

std::string_view GetKindName(SourceKind kind) {
  if (kind == SourceKind::kRetired) return "retirement";
  return kind == SourceKind::kImport ? "import" : "standby";
}

Task<Status> EndSession(const ClusterAccess& cluster, SourceKind kind, SessionState state,
                        std::optional<std::string> source) {
  CO_ASSIGN_OR_RETURN(const FollowingStatus status, co_await FetchFollowingStatus(cluster));
  std::optional<SourceSession> session = status.FindLatestSession();
  if (!session || session->kind != kind) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the cluster has no {}", GetKindName(kind));
  }
  const bool finishes = state == SessionState::kFinished;
  if (!status.GetSlots(finishes ? SessionState::kAborted : SessionState::kFinished).empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the {} has been {} already",
                        GetKindName(kind), finishes ? "aborted" : "finished");
  }
  const SlotSet unrelated_slots = ~status.GetSlots(SessionState::kFollowing);
  if (finishes && kind != SourceKind::kRetired && status.GetSlots(state).empty() &&
      !unrelated_slots.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "slots {} are not part of the {}; start it again",
                        unrelated_slots.ToString(), GetKindName(kind));
  }
  session->state = state;
  session->follower_id = 0;
  if (source) session->source = std::move(*source);
  co_return co_await ChangeSessionsByOwner(
      cluster,
      {finishes ? SessionAction::kFinish : SessionAction::kAbort, {SlotSet::All(), *session}});
}

}  // namespace

std::optional<SourceSession> FollowingStatus::FindLatestSession() const {
  const auto get_rank = [](const SessionSlots& entry) {
    return std::pair(entry.session.number, entry.session.state == SessionState::kFollowing);
  };
  if (sessions.empty()) return std::nullopt;
  return std::ranges::max_element(sessions, {}, get_rank)->session;
}

SlotSet FollowingStatus::GetSlots(SessionState state) const {
  const uint64_t number = FindLatestSession().value_or(SourceSession{}).number;
  SlotSet slots;
  for (const SessionSlots& entry : sessions) {
    if (entry.session.number == number && entry.session.state == state) slots = slots | entry.slots;
  }
  return slots;
}

Task<Result<FollowingStatus>> FetchFollowingStatus(const ClusterAccess& cluster, SlotSet slots,
                                                   bool has_positions) {
  FollowingStatus status;
  const auto add_reply = [&](following::StateReply reply) -> Result<SlotSet> {
    status.key_count += reply.key_count;
    status.slots_without_position = status.slots_without_position | reply.slots_without_position;
    if (reply.standby) status.standbys.push_back(std::move(*reply.standby));
    std::ranges::move(reply.state.sessions, std::back_inserter(status.sessions));
    for (SlotPosition& entry : reply.state.positions) {
      status.sequences[entry.slot] = entry.sequence;
      if (!entry.position.empty()) status.positions[entry.slot] = std::move(entry.position);
    }
    return reply.slots;
  };
  CO_RETURN_IF_ERROR(co_await CallOwners<following::StateReply>(
      cluster, std::move(slots),
      [&](SlotSet part) { return following::StateRequest{std::move(part), has_positions}; },
      add_reply));
  co_return status;
}

Task<Status> ChangeSessionsByOwner(const ClusterAccess& cluster, following::ChangeRequest request) {
  std::optional<Error> refusal;
  const auto create_request = [&](SlotSet part) {
    following::ChangeRequest shard_request = request;
    shard_request.change.slots = std::move(part);
    return shard_request;
  };
  const auto handle_reply = [&](const following::ChangeReply& reply) -> Result<SlotSet> {
    if (!reply.refusal) return reply.slots;
    refusal = reply.refusal;
    // This code ends the retries.
    return MakeError(ErrorCode::kInvalidArgument, "{}", *refusal);
  };
  const Status status = co_await CallOwners<following::ChangeReply>(cluster, request.change.slots,
                                                                    create_request, handle_reply);
  co_return refusal ? std::unexpected(*refusal) : status;
}

Task<Status> BeginFollowing(const ClusterAccess& cluster, SourceKind kind, std::string source,
                            bool replaces_keys) {
  CO_ASSIGN_OR_RETURN(const FollowingStatus status, co_await FetchFollowingStatus(cluster));
  const std::optional<SourceSession> latest = status.FindLatestSession();
  const bool joins = latest && latest->state == SessionState::kFollowing &&
                     (latest->kind != SourceKind::kRetired || !replaces_keys);
  if (joins && latest->kind != kind) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{}",
                        MakeFollowingError(latest->kind).error());
  }
  const bool is_finishing = !status.GetSlots(SessionState::kFinished).empty();
  if (joins && (is_finishing || !status.GetSlots(SessionState::kAborted).empty())) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the {} is partly {}; repeat the command that ends it", GetKindName(kind),
                        is_finishing ? "finished" : "aborted");
  }
  if (!joins && !replaces_keys && status.key_count > 0) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the {} needs an empty cluster, but this one has {} keys",
                        GetKindName(kind), status.key_count);
  }
  SourceSession session{.number = (latest ? latest->number : 0) + (joins ? 0 : 1),
                        .kind = kind,
                        .source = std::move(source)};
  if (joins) session.source = latest->source;
  const SessionAction action =
      replaces_keys ? SessionAction::kBeginReplacing : SessionAction::kBegin;
  const Status result =
      co_await ChangeSessionsByOwner(cluster, {action, {SlotSet::All(), session}});
  if (result || joins || replaces_keys || result.error().code != ErrorCode::kInvalidArgument)
    co_return result;
  // A client has written meanwhile. The slots that have closed were empty.
  session.state = SessionState::kAborted;
  CO_RETURN_IF_ERROR(
      co_await ChangeSessionsByOwner(cluster, {SessionAction::kAbort, {SlotSet::All(), session}}));
  co_return result;
}

Task<Status> FinishFollowing(const ClusterAccess& cluster, SourceKind kind,
                             std::optional<std::string> source) {
  return EndSession(cluster, kind, SessionState::kFinished, std::move(source));
}

Task<Status> AbortFollowing(const ClusterAccess& cluster, SourceKind kind) {
  return EndSession(cluster, kind, SessionState::kAborted, std::nullopt);
}

}  // namespace pinkv

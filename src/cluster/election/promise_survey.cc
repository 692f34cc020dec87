#include "cluster/election/promise_survey.h"

#include <algorithm>
#include <utility>

#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {

// After a common restart, the other members open within milliseconds.
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 2 * kHeartbeatInterval;

Task<Result<PromiseReply>> RequestPromise(RoleManager& role_manager, Member member,
                                          AnnouncementKind kind) {
  CopyContext& context = role_manager.context();
  IncarnationTable& table = role_manager.metadata().incarnations();
  PromiseRequest request;
  if (auto incarnations = table.Describe()) {
    request.announcement = {context.self.copy, kind, std::move(*incarnations)};
  }
  CO_ASSIGN_OR_RETURN(PromiseReply reply, co_await context.peers.Call<PromiseReply>(
                                              member.GetPeerAddress(), PeerService::kMembership,
                                              MembershipRequest(std::move(request)), kPeerTimeout));
  CO_RETURN_IF_ERROR(table.AcceptMessage(member.copy, reply.incarnations));
  co_return reply;
}

PromiseSurvey::PromiseSurvey(RoleManager& role_manager)
    : role_manager_(role_manager),
      context_(role_manager.context()),
      asked_copies_{context_.self.copy},
      changed_(context_.runtime),
      scope_(context_.runtime) {}

Result<Epoch> PromiseSurvey::Advance(bool is_record_confirmed) {
  const ShardRecord& record = role_manager_.metadata().record();
  is_registered_ = is_record_confirmed;
  DiscardOutdatedReplies();
  ASSIGN_OR_RETURN(replies_[context_.self.copy], role_manager_.DescribePromise());
  Epoch promise = is_record_confirmed ? record.reserved_epoch : record.epoch;
  std::vector<Member> members = record.members;
  for (const auto& [copy, reply] : replies_) {
    promise = std::max(promise, reply.promise);
    if (!reply.membership || reply.membership->epoch < record.epoch) continue;
    members.insert(members.end(), reply.membership->members.begin(),
                   reply.membership->members.end());
  }
  if (context_.inherited_state) return std::max(promise, context_.inherited_state->promise);
  if (context_.promise_at_stop) return std::max(promise, *context_.promise_at_stop);
  for (const Member& member : members) {
    if (HasLoggedMembership(record) && member.node != context_.self.node &&
        asked_copies_.insert(member.copy).second) {
      scope_.Spawn(AskMember(member));
    }
  }
  Status status = CheckPromiseIsRestored(record, is_record_confirmed, context_.self, replies_);
  if (status && is_registered_ && NeedsAnotherRound()) {
    DiscardReplies();
    return Advance(is_record_confirmed);
  }
  if (status) {
    // A superseded voter is not awaited. It may have won with this copy's vote, and may return.
    const bool may_lack_promise =
        AllowsUnreservedElections(record) && record.HasVoterOn(context_.self.node) &&
        std::ranges::any_of(record.members, [&](const Member& member) {
          return member.is_voter && member.node != context_.self.node &&
                 IsSuperseded(record, member) && !replies_.contains(member.copy);
        });
    return may_lack_promise ? std::max(promise, ChooseRecoveryEpoch(record)) : promise;
  }
  for (const auto& [node, error] : request_errors_) {
    status.error().message += fmt::format("; the request to {} failed: {}", node, error);
  }
  return std::unexpected(std::move(status).error());
}

void PromiseSurvey::DiscardOutdatedReplies() {
  const IncarnationTable& table = role_manager_.metadata().incarnations();
  if (std::exchange(announced_incarnation_, table.own()) != table.own()) {
    replied_incarnations_.clear();
    DiscardReplies();
  }
  replies_.erase(context_.self.copy);
  std::erase_if(replies_, [&](const auto& entry) {
    const auto& [copy, reply] = entry;
    const bool is_outdated = table.IsOutdated(copy, FindIncarnation(reply.incarnations, copy));
    if (is_outdated) asked_copies_.erase(copy);
    return is_outdated;
  });
}

void PromiseSurvey::DiscardReplies() {
  scope_.CancelAll();
  replies_.clear();
  asked_copies_ = {context_.self.copy};
}

// A member that restarts without etcd learns a registered incarnation only from the others, so all
// must have it in memory at one time. Two rounds with equal incarnations show that. So does one
// round in which no member has stored such a restart.
bool PromiseSurvey::NeedsAnotherRound() {
  bool is_repeated = true;
  bool has_unregistered_members = false;
  for (const auto& [copy, reply] : replies_) {
    if (copy == context_.self.copy) continue;
    const Incarnation incarnation = FindIncarnation(reply.incarnations, copy);
    is_repeated &=
        replied_incarnations_.contains(copy) && replied_incarnations_.at(copy) == incarnation;
    replied_incarnations_[copy] = incarnation;
    has_unregistered_members |= reply.has_unregistered_members.has_value();
  }
  return has_unregistered_members && !is_repeated;
}

Task<Status> PromiseSurvey::ReportRollback() {
  ShardMetadata& metadata = role_manager_.metadata();
  for (const auto& [copy, reply] : replies_) {
    if (!reply.membership || !FindRollbackEvidence(metadata.record(), *reply.membership)) continue;
    co_return co_await metadata.ReportRollback(*reply.membership);
  }
  co_return {};
}

Task<> PromiseSurvey::AskMember(Member member) {
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    if (const Member* listed = role_manager_.metadata().record().FindMember(member.copy)) {
      member = *listed;
    }
    const MonotonicTime next_attempt = context_.runtime.Now() + delay;
    Result<PromiseReply> reply = co_await RequestPromise(
        role_manager_, member,
        is_registered_ ? AnnouncementKind::kRegistered : AnnouncementKind::kUnregistered);
    if (reply) {
      replies_.emplace(member.copy, std::move(*reply));
      request_errors_.erase(member.node);
      changed_.NotifyAll();
      co_return;
    }
    request_errors_[member.node] = std::move(reply).error();
    co_await context_.runtime.SleepUntil(next_attempt);
  }
}

}  // namespace pinkv

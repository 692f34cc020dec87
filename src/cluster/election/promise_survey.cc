#include "cluster/election/promise_survey.h"

#include <algorithm>
#include <utility>

#include "cluster/membership/recovery_fence.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {

// After a common restart, the other members open within milliseconds.
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 2 * kHeartbeatInterval;

namespace {

// A copy that starts without etcd needs the reply of every member that could vouch for its disk.
Task<Result<PromiseReply>> RequestPromise(CopyContext& context, Member member) {
  CO_RETURN_IF_ERROR(co_await context.claim_last_stop(member.node));
  co_return co_await context.peers.Call<PromiseReply>(
      member.GetPeerAddress(), PeerService::kMembership, MembershipRequest(PromiseRequest{}),
      kPeerTimeout);
}

}  // namespace

PromiseSurvey::PromiseSurvey(RoleManager& role_manager)
    : role_manager_(role_manager),
      context_(role_manager.context()),
      asked_copies_{context_.self.copy},
      changed_(context_.runtime),
      scope_(context_.runtime) {}

Result<Epoch> PromiseSurvey::Advance(bool is_record_confirmed) {
  const ShardRecord& record = role_manager_.metadata().record();
  ASSIGN_OR_RETURN(replies_[context_.self.copy], role_manager_.DescribePromise());
  Epoch promise = is_record_confirmed ? record.reserved_epoch : record.epoch;
  std::vector<Member> members = record.members;
  for (const auto& [copy, reply] : replies_) {
    promise = std::max(promise, reply.promise);
    if (!reply.membership || reply.membership->epoch < record.epoch) continue;
    members.insert(members.end(), reply.membership->members.begin(),
                   reply.membership->members.end());
  }
  if (const auto known = std::max(context_.inherited_promise, context_.promise_at_stop)) {
    return std::max(promise, *known);
  }
  for (const Member& member : members) {
    if (HasLoggedMembership(record) && member.node != context_.self.node &&
        asked_copies_.insert(member.copy).second) {
      scope_.Spawn(AskMember(member));
    }
  }
  Status status = CheckPromiseIsRestored(record, is_record_confirmed, context_.self, replies_);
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
    Result<PromiseReply> reply = co_await RequestPromise(context_, member);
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

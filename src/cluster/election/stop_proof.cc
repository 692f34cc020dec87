#include "cluster/election/stop_proof.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/election/promise_survey.h"
#include "cluster/metadata/failure_domains.h"

namespace pinkv {
namespace {

// Most copies catch up sooner, and then ask no member.
constexpr Duration kProofInterval = 300ms;

std::vector<Member> ListVouchingMembers(const CopyContext& context, const ShardRecord& record) {
  std::vector<Member> members;
  for (const CopyId copy : context.unproven_stop->vouching_copies.value_or(std::vector<CopyId>{})) {
    if (const Member* member = record.FindMember(copy)) members.push_back(*member);
  }
  // The nodes of one host may be rolled back together.
  const auto shares_host = [&](const Member& member) {
    return ShareHost(*context.cluster.view(), member, context.self);
  };
  if (!std::ranges::all_of(members, shares_host)) std::erase_if(members, shares_host);
  return members;
}

}  // namespace

Task<> ProveOrderlyStop(RoleManager& role_manager) {
  CopyContext& context = role_manager.context();
  IncarnationTable& incarnations = role_manager.metadata().incarnations();
  std::vector<Member> members;
  const auto ask_member = [&](size_t index) -> Task<Status> {
    const Result<PromiseReply> reply =
        co_await RequestPromise(role_manager, members[index], AnnouncementKind::kAfterOrderlyStop);
    if (!reply || !reply->unregistered_incarnations || !context.unproven_stop) co_return {};
    const StoppedCopy stop = *std::exchange(context.unproven_stop, std::nullopt);
    if (incarnations.IsOutdated(context.self.copy, incarnations.own()) ||
        HasLaterIncarnation(stop, incarnations.own(), *reply->unregistered_incarnations)) {
      LogInfo("{}: has run since the orderly stop that its disk records", context.GetName());
      co_return {};
    }
    LogInfo("{}: its disk has not been used since an orderly stop", context.GetName());
    context.runtime.ReachProbe("node.orderly_stop_proven");
    incarnations.Finalize();
    context.promise_at_stop = stop.promised_epoch;
    co_return {};
  };
  while (true) {
    co_await context.runtime.Sleep(kProofInterval);
    if (!context.unproven_stop || role_manager.has_caught_up_since_restart()) co_return;
    members = ListVouchingMembers(context, role_manager.metadata().record());
    (void)co_await RunConcurrently(context.runtime, members.size(), members.size(), ask_member);
  }
}

std::optional<StoppedCopy> DescribeStoppedCopy(const RoleManager& role_manager) {
  const CopyContext& context = role_manager.context();
  const ShardMetadata& metadata = role_manager.metadata();
  const Incarnation& own = metadata.incarnations().own();
  if (context.store.failure() || context.store.state() != StoreState::kComplete ||
      !metadata.incarnations().CheckNotReplaced()) {
    return std::nullopt;
  }
  std::optional<StoppedCopy> stop;
  if (role_manager.is_trusted() && own.number != 0) {
    stop = StoppedCopy{.id = context.self.copy,
                       .promised_epoch = context.promise_at_stop.value_or(Epoch{}),
                       .incarnations = {own},
                       .registered_incarnation =
                           FindIncarnation(metadata.record().incarnations, context.self.copy)};
  } else if (context.unproven_stop) {
    stop = AddUnprovenIncarnation(*context.unproven_stop, own);
  }
  if (!stop) return std::nullopt;
  stop->durable_address = context.store.log().durable_address();
  stop->promised_epoch = std::max(stop->promised_epoch, role_manager.promised_epoch());
  return stop;
}

}  // namespace pinkv

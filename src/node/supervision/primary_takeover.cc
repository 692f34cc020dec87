#include "node/supervision/primary_takeover.h"

#include <utility>

#include "base/logging.h"
#include "cluster/election/election.h"
#include "cluster/membership/messages.h"
#include "cluster/membership/timeouts.h"
#include "runtime/security/tls_socket.h"

namespace pinkv {
namespace {

// Two checks in a row must fail, so a lost primary that can hand over its role goes first.
constexpr Duration kCheckInterval = 4s;

template <typename Reply>
Task<Result<Reply>> CallMember(CopyContext& context, const Member& member,
                               MembershipRequest request) {
  co_return co_await context.peers.Call<Reply>(member.GetPeerAddress(), PeerService::kMembership,
                                               request, kPeerTimeout);
}

Task<Status> CheckPrimary(CopyContext& context, const Member& primary, SharedTlsContext tls) {
  if (context.cluster.view()->HasNodeFlag(primary.node, &NodeRecord::is_lost)) {
    co_return MakeError(ErrorCode::kUnavailable, "its node is lost");
  }
  if (!tls || co_await CallMember<PollReply>(context, primary, PollRequest{})) co_return {};
  // Any other error may concern this link only, unlike a certificate, which clients reject too.
  const Status status = co_await WithTimeout(
      context.runtime, kPeerTimeout,
      CheckServerCertificate(context.runtime, primary.GetPeerAddress().endpoint, std::move(tls)));
  co_return status || status.error().code == ErrorCode::kTimeout ? Status() : status;
}

}  // namespace

Task<> ReplaceUnreachablePrimary(CopyContext& context, const Replicator& replicator,
                                 SharedTlsContext tls) {
  Epoch failed_epoch;  // That of the previous check, if it failed.
  while (true) {
    co_await context.runtime.Sleep(kCheckInterval);
    const Epoch previous_failed_epoch = std::exchange(failed_epoch, {});
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = context.cluster.view();
    if (replicator.role() != ServingRole::kReplica || !view->shards.contains(context.shard) ||
        view->HasNodeFlag(context.self.node, &NodeRecord::is_down)) {
      continue;
    }
    const ShardRecord& record = view->shards.at(context.shard).record;
    const Member* primary = record.FindMember(record.primary);
    if (primary == nullptr || record.epoch != replicator.epoch()) continue;
    const Status status = co_await CheckPrimary(context, *primary, tls);
    if (status) continue;
    failed_epoch = record.epoch;
    if (failed_epoch != previous_failed_epoch) continue;
    // This primary cannot open its log streams again, so the election must not wait for a learner.
    ShardRecord voters = record;
    std::erase_if(voters.members, [](const Member& member) { return !member.is_voter; });
    if (!co_await CanElectWithoutPrimary(context, std::move(voters),
                                         /*has_caught_up_since_restart=*/true))
      continue;
    // The request that the primary would send.
    if (co_await CallMember<TakeOverReply>(context, context.self, TakeOverRequest{record.epoch})) {
      LogWarning("{}: takes over from {}: {}", context.GetName(), primary->node, status.error());
    }
  }
}

}  // namespace pinkv

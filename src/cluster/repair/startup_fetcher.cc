#include "cluster/repair/startup_fetcher.h"

#include <algorithm>

#include "base/logging.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/repair/repair_messages.h"

namespace pinkv {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryDelay = 200ms;
// Each member waits this much longer than the one before it. If all of them are waiting, the first
// one closes, and its successor answers the others from the closed copy.
constexpr Duration kTimeoutPerMember = 15s;

std::vector<Member> ListMembers(const ClusterView& view, ShardId shard) {
  const auto entry = view.shards.find(shard);
  if (entry == view.shards.end()) return {};
  const ShardRecord& record = entry->second.record;
  std::vector<Member> members = record.members;
  std::erase_if(members, [&](const Member& member) { return IsSuperseded(record, member); });
  return members;
}

}  // namespace

Task<MemberCandidates> StartupFetcher::FetchCandidates(MemberInterval interval) {
  while (true) {
    const std::vector<Member> members = ListMembers(*cluster_.view(), shard_);
    MemberCandidates candidates{.interval = interval};
    bool have_all_answered = !members.empty();
    size_t answer_count = 0;
    for (const Member& peer : members) {
      if (peer.copy == self_) continue;
      Result<MemberCandidates> page = co_await FetchFromPeer(peer, interval);
      if (page && page->interval.Contains(interval.begin)) {
        candidates.AddPage(std::move(*page));
        ++answer_count;
      } else {
        have_all_answered = false;
      }
    }
    if (have_all_answered || (deadline_ && runtime_.Now() >= *deadline_)) co_return candidates;
    if (answer_count >= required_answer_count_) {
      lowest_answer_count_ = std::min(answer_count, lowest_answer_count_.value_or(answer_count));
      co_return candidates;
    }
    if (!deadline_) {
      const auto index =
          std::ranges::count_if(members, [&](const Member& member) { return member.copy < self_; });
      const Duration timeout = kTimeoutPerMember * (index + 1);
      deadline_ = runtime_.Now() + timeout;
      LogWarning("shard {}: waiting up to {} s for another copy to verify a block index of slot {}",
                 shard_, timeout / 1s, interval.slot);
    }
    co_await runtime_.Sleep(kRetryDelay);
  }
}

bool StartupFetcher::RequireMoreAnswers() {
  if (!lowest_answer_count_) return false;
  required_answer_count_ = *std::exchange(lowest_answer_count_, std::nullopt) + 1;
  return true;
}

// Any log matches an empty history. The caller trusts no version.
Task<Result<MemberCandidates>> StartupFetcher::FetchFromPeer(Member peer, MemberInterval interval) {
  RepairRequest request{.subject = CandidateRequest{std::move(interval)}};
  CO_ASSIGN_OR_RETURN(RepairReply reply,
                      co_await peers_.Call<RepairReply>(peer.GetPeerAddress(), PeerService::kRepair,
                                                        std::move(request), kRequestTimeout));
  if (reply.damage) co_return std::unexpected(*reply.damage);
  co_return Decode<MemberCandidates>(reply.bytes);
}

}  // namespace pinkv

#include "node/supervision/lost_voters.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/membership/logged_membership.h"
#include "node/admin/disk_loss.h"
#include "node/admin/node_report.h"

namespace pinkv {
namespace {

constexpr Duration kCheckInterval = 200ms;
constexpr size_t kMaxConcurrentShards = 16;

const Member* FindLostVoter(const ClusterView& view, const ShardRecord& shard) {
  const auto voter = std::ranges::find_if(shard.members, [&](const Member& member) {
    const auto node = view.nodes.find(member.node);
    return member.is_voter && node != view.nodes.end() &&
           std::ranges::count(node->second.record.lost_copies, member.copy) > 0 &&
           !IsSuperseded(shard, member);
  });
  return voter == shard.members.end() ? nullptr : &*voter;
}

// A primary has its own epoch record, and everything that it has committed. Fails with kDataLoss if
// it lacks either, because the lost disk may then have had the only instance of a write.
Status CheckPrimaryDisk(const ShardRecord& shard, const Member& primary,
                        const NodeReports& reports) {
  const CopyReport* report = FindMemberReport(reports, primary);
  if (report == nullptr || shard.epoch <= shard.rebuilt_epoch) return {};
  LogAddress committed_address;
  for (const Member& member : shard.members) {
    const CopyReport* other = FindMemberReport(reports, member);
    if (other != nullptr && other->store.end_epoch == shard.epoch) {
      committed_address = std::max(committed_address, other->store.applied_address);
    }
  }
  const StoreReport& log = report->store;
  if (report->has_caught_up_since_restart ||
      (log.end_epoch >= shard.epoch && log.end_address >= committed_address)) {
    return {};
  }
  return MakeError(ErrorCode::kDataLoss,
                   "the disk of {} is rolled back: its log ends at address {} of epoch {}, but as "
                   "the primary of epoch {} it has committed address {}",
                   primary.node, log.end_address, log.end_epoch, shard.epoch, committed_address);
}

Task<Status> SupersedeLostVoter(NodeLoop& loop, const ClusterView& view, ShardId id) {
  auto [shard, revision] = view.shards.at(id);
  Member placeholder = *FindLostVoter(view, shard);
  std::vector<NodeRecord> nodes;
  for (const Member& member : shard.members) {
    if (member.node != placeholder.node && view.nodes.contains(member.node)) {
      nodes.push_back(view.nodes.at(member.node).record);
    }
  }
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, std::move(nodes), loop.GetNodeCredentials());
  const auto has_replied = [&](const Member& member) {
    return HasRole(GetConfiguration(shard), member.copy) &&
           FindMemberReport(reports, member) != nullptr;
  };
  if (std::ranges::count_if(shard.members, has_replied) < 2) {
    co_return MakeError(ErrorCode::kUnavailable, "fewer than two copies are open");
  }
  if (const Member* primary = shard.FindMember(shard.primary)) {
    CO_RETURN_IF_ERROR(CheckPrimaryDisk(shard, *primary, reports));
  }
  placeholder.copy = GetPlaceholderId(placeholder.copy);
  placeholder.is_voter = false;
  // That of an earlier declaration.
  std::erase_if(shard.members,
                [&](const Member& member) { return member.copy == placeholder.copy; });
  shard.members.push_back(placeholder);
  MetadataTransaction transaction;
  AddSwap(transaction, shard, revision);
  // The declaration ends if the node returns.
  RequireUnchanged(transaction, view.nodes.at(placeholder.node));
  CO_RETURN_IF_ERROR(co_await loop.metadata->Commit(std::move(transaction)));
  LogWarning("shard {}: no longer waits for the lost disk of {}", id, placeholder.node);
  loop.runtime.ReachProbe("node.lost_voter_superseded");
  co_return {};
}

}  // namespace

Task<> SupersedeLostVoters(NodeLoop& control_loop) {
  Condition refused(control_loop.node.conditions.GetNodeScope(), "disk_loss_refused",
                    Severity::kUnhealthy);
  while (true) {
    const auto view = control_loop.cluster.view();
    std::vector<ShardId> shards;
    for (const auto& [id, detail] : control_loop.closed_copy_details) {
      const auto shard = view->shards.find(id);
      if (shard != view->shards.end() && FindLostVoter(*view, shard->second.record) != nullptr) {
        shards.push_back(id);
      }
    }
    std::string refusal;
    const auto supersede = [&](size_t index) -> Task<Status> {
      const Status status = co_await SupersedeLostVoter(control_loop, *view, shards[index]);
      if (!status && status.error().code == ErrorCode::kDataLoss) {
        refusal = fmt::format("{1}; bring the lost disk back, or use `pinkv recover-shard {0}`",
                              shards[index], status.error());
      }
      co_return {};
    };
    (void)co_await RunConcurrently(control_loop.runtime, shards.size(), kMaxConcurrentShards,
                                   supersede);
    refusal.empty() ? refused.Clear() : refused.Raise(refusal);
    co_await control_loop.runtime.Sleep(kCheckInterval);
  }
}

}  // namespace pinkv

#include "node/supervision/missing_voter.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/membership/seal_rule.h"
#include "node/admin/disk_loss.h"
#include "node/admin/node_report.h"

namespace pinkv {
namespace {

constexpr Duration kMinPollInterval = 20ms;
constexpr Duration kMaxPollInterval = 500ms;

using LogEnd = std::pair<Epoch, LogAddress>;

struct OtherCopies {
  bool can_seal = false;          // Without the missing voter.
  std::vector<LogEnd> log_ends;   // Of the complete copies, highest first.
  bool has_damaged_file = false;  // One of the complete copies.
};

Task<OtherCopies> InspectOtherCopies(NodeLoop& loop, ShardId id) {
  const auto view = loop.cluster.view();
  const ShardRecord& shard = view->shards.at(id).record;
  std::vector<NodeRecord> nodes;
  for (const Member& member : shard.members) {
    if (member.node != loop.node.options.name && view->nodes.contains(member.node)) {
      nodes.push_back(view->nodes.at(member.node).record);
    }
  }
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, std::move(nodes), loop.GetNodeCredentials());
  OtherCopies copies;
  SealedMembers voters;
  for (const Member& member : shard.members) {
    const CopyReport* copy = FindMemberReport(reports, member);
    if (copy == nullptr || !copy->store.is_complete) continue;
    if (member.is_voter) voters[member.copy] = copy->has_caught_up_since_restart;
    copies.log_ends.emplace_back(copy->store.end_epoch, copy->store.end_address);
    copies.has_damaged_file |= std::ranges::any_of(
        reports.at(member.node)->conditions, [&](const ConditionReport& condition) {
          return condition.name == "damaged_file" && condition.shard == id;
        });
  }
  std::ranges::sort(copies.log_ends, std::greater{});
  copies.can_seal = !voters.empty() && CheckSealRule(shard, voters);
  co_return copies;
}

bool IsDeclaredLost(const NodeLoop& loop, const Member* voter) {
  const auto& nodes = loop.cluster.view()->nodes;
  return voter != nullptr && nodes.contains(voter->node) &&
         std::ranges::count(nodes.at(voter->node).record.lost_copies, voter->copy) > 0;
}

// After a failure, the next poll repeats it.
Task<> MarkVoterAsUnawaited(NodeLoop& loop, ShardId shard) {
  const auto view = loop.cluster.view();
  const auto node = view->nodes.find(loop.node.options.name);
  if (node == view->nodes.end()) co_return;
  auto [record, revision] = node->second;
  if (std::ranges::count(record.unawaited_shards, shard) > 0) co_return;
  record.unawaited_shards.push_back(shard);
  (void)co_await SwapRecord(*loop.metadata, record, revision);
}

}  // namespace

const Member* FindMissingVoter(const NodeLoop& loop, ShardId shard,
                               const std::set<CopyId>& known_copies) {
  const auto& shards = loop.cluster.view()->shards;
  const auto entry = shards.find(shard);
  // With a waiver, the operator has given up the absent members.
  if (entry == shards.end() || entry->second.record.is_quorum_waived) return nullptr;
  const Member* voter = FindCurrentVoter(entry->second.record, loop.node.options.name);
  return voter != nullptr && !known_copies.contains(voter->copy) ? voter : nullptr;
}

Task<> WaitUntilMissingVoterIsReplaceable(NodeLoop& control_loop, ShardId shard,
                                          const std::set<CopyId>& known_copies) {
  const NodeOptions& node = control_loop.node.options;
  const std::string detail = fmt::format(
      "{0} lacks the node's copy, which may have writes that no two other copies have. Mount its "
      "volume, or correct data-dir; if that disk will never return, run `pinkv drain-node {1} "
      "--disk-lost`",
      node.data_directory, node.name);
  Condition missing(control_loop.node.conditions.GetCopyScope(shard),
                    std::string(kMissingCopyCondition), Severity::kUnhealthy);
  // A log that reaches it has every write that the missing voter has acknowledged.
  std::optional<LogEnd> required_end;
  for (Duration delay = kMinPollInterval;
       FindMissingVoter(control_loop, shard, known_copies) != nullptr;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    const OtherCopies others = co_await InspectOtherCopies(control_loop, shard);
    if (!others.can_seal) {
      required_end.reset();
    } else {
      required_end = std::min(required_end.value_or(others.log_ends[0]), others.log_ends[0]);
      if (others.log_ends.size() >= 2 && others.log_ends[1] >= *required_end) co_return;
      // SupersedeLostVoters needs two open copies, but here one has every write.
      if (IsDeclaredLost(control_loop, FindMissingVoter(control_loop, shard, known_copies)))
        co_return;
    }
    control_loop.closed_copy_details[shard] = detail;
    if (delay == kMaxPollInterval) {
      missing.Raise(detail);
      control_loop.runtime.ReachProbe("node.voter_missing");
      // The sync of a second copy waits for the repair, and that would wait for the missing voter.
      if (others.can_seal && others.log_ends.size() == 1 && others.has_damaged_file) {
        co_await MarkVoterAsUnawaited(control_loop, shard);
      }
    }
    co_await control_loop.runtime.Sleep(delay);
  }
}

}  // namespace pinkv

#include "node/admin/disk_loss.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "cluster/membership/seal_rule.h"
#include "node/admin/node_report.h"

namespace pinkv {
namespace {

// Other nodes set the flags of a node that is down.
constexpr int kMaxDeclarationAttempts = 5;

Task<Result<DiskLossDeclaration>> AttemptDeclaration(NodeLoop& loop, const std::string& name) {
  // A stale view could omit a copy, or name the address from before a restart.
  CO_ASSIGN_OR_RETURN(const ClusterView view, co_await FetchClusterView(*loop.metadata));
  if (!view.nodes.contains(name)) {
    co_return MakeError(ErrorCode::kNotFound, "no node named {:?} is registered", name);
  }
  if (!view.IsFormatLevel5Enabled()) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a disk can be declared lost only once every node has format level {}; "
                        "drain or replace {} without --disk-lost",
                        kVersion05FormatLevel, name);
  }
  auto [node, revision] = view.nodes.at(name);
  const std::vector<CopyId> declared_copies = node.lost_copies;
  const auto report = co_await FetchNodeReport(loop.runtime, node, loop.GetNodeCredentials());
  if (report) {
    node.lost_copies = ListMissingCopies(view, name, report->conditions);
    if (node.lost_copies.empty()) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "node {} is running at {}, so its disk is not lost; drain it without "
                          "--disk-lost, or stop it first",
                          name, node.seed_endpoint.ToString());
    }
  } else {
    for (const auto& [shard, copy] : ListExpectedCopies(view, node))
      node.lost_copies.push_back(copy);
  }
  const DiskLossDeclaration declaration{.copy_count = node.lost_copies.size(),
                                        .is_node_running = report.has_value()};
  if (node.lost_copies == declared_copies) co_return declaration;
  CO_RETURN_IF_ERROR(co_await SwapRecord(*loop.metadata, node, revision));
  LogWarning("an operator has declared the disk of node {} lost, with {} copies", name,
             node.lost_copies.size());
  co_return declaration;
}

}  // namespace

const Member* FindCurrentVoter(const ShardRecord& shard, std::string_view node) {
  const auto voter = std::ranges::find_if(shard.members, [&](const Member& member) {
    return member.is_voter && member.node == node && !IsSuperseded(shard, member);
  });
  return voter == shard.members.end() ? nullptr : &*voter;
}

std::vector<CopyId> ListMissingCopies(const ClusterView& view, std::string_view node,
                                      const std::vector<ConditionReport>& conditions) {
  std::vector<CopyId> copies;
  for (const ConditionReport& condition : conditions) {
    if (condition.name != kMissingCopyCondition || !condition.shard ||
        !view.shards.contains(*condition.shard)) {
      continue;
    }
    const Member* voter = FindCurrentVoter(view.shards.at(*condition.shard).record, node);
    if (voter != nullptr) copies.push_back(voter->copy);
  }
  return copies;
}

std::vector<std::pair<ShardId, CopyId>> ListExpectedCopies(const ClusterView& view,
                                                           const NodeRecord& node) {
  std::vector<std::pair<ShardId, CopyId>> copies;
  for (const auto& [id, shard] : view.shards) {
    for (const Member& member : shard.record.members) {
      if (member.node == node.name && std::ranges::count(node.lost_copies, member.copy) == 0 &&
          std::ranges::count(node.lost_copies, member.copy, GetPlaceholderId) == 0) {
        copies.emplace_back(id, member.copy);
      }
    }
  }
  return copies;
}

Task<Result<DiskLossDeclaration>> DeclareDiskLost(NodeLoop& loop, std::string name) {
  for (int attempt = 1;; ++attempt) {
    Result<DiskLossDeclaration> declaration = co_await AttemptDeclaration(loop, name);
    if (declaration || declaration.error().code != ErrorCode::kConflict ||
        attempt == kMaxDeclarationAttempts) {
      co_return declaration;
    }
  }
}

}  // namespace pinkv

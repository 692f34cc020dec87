#include "cluster/replication/synchronous_replica_assignment.h"

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>

#include <string_view>

#include "cluster/membership/domain_rule.h"

namespace pinkv {
namespace {

// In prompt replicas. A primary makes as many log writes as one, and also serves the clients.
constexpr int kPrimaryLoad = 2;
// The first pass assigns, and the others move roles to nodes with a lower load.
constexpr int kPassCount = 4;

struct Option {
  CopyId copy;
  int* node_load = nullptr;
};

struct Assignment {
  ShardId shard;
  absl::InlinedVector<Option, 2> options;
  Option chosen;
};

}  // namespace

CopyId AssignSynchronousReplica(const ClusterView& view, ShardId shard) {
  absl::node_hash_map<std::string_view, int> node_loads;
  std::vector<Assignment> assignments;
  for (const auto& [id, versioned] : view.shards) {
    const ShardRecord& record = versioned.record;
    const Member* primary = record.FindMember(record.primary);
    if (primary == nullptr) continue;
    node_loads[primary->node] += kPrimaryLoad;
    const std::set<CopyId> remote_voters = GetRemoteVoters(view, record, *primary);
    const std::set<CopyId> other_zone_voters =
        GetRemoteVoters(view, record, *primary, FailureDomain::kZone);
    Assignment assignment{.shard = id};
    for (const Member& member : record.members) {
      if (member.is_voter && &member != primary && CanCommitAlone(member.copy, remote_voters) &&
          CanCommitAlone(member.copy, other_zone_voters)) {
        assignment.options.push_back({member.copy, &node_loads[member.node]});
      }
    }
    if (!assignment.options.empty()) assignments.push_back(std::move(assignment));
  }
  for (int pass = 0; pass < kPassCount; ++pass) {
    for (Assignment& assignment : assignments) {
      if (pass > 0) --*assignment.chosen.node_load;
      // Alternating the direction moves a role between equal loads, which frees others to move.
      if (pass > 0) std::ranges::reverse(assignment.options);
      assignment.chosen = std::ranges::min(assignment.options, {},
                                           [](const Option& option) { return *option.node_load; });
      ++*assignment.chosen.node_load;
    }
  }
  const auto assignment = std::ranges::find(assignments, shard, &Assignment::shard);
  return assignment == assignments.end() ? CopyId{} : assignment->chosen.copy;
}

}  // namespace pinkv

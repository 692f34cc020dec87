#include "cluster/placement/liveness.h"

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <utility>

#include "base/logging.h"
#include "cluster/placement/copy_moves.h"
#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

constexpr int kProbesPerRepairDelay = 20;
constexpr size_t kMaxConcurrentProbes = 256;
constexpr size_t kMaxWitnessCount = 3;
// A node in a minority waits this long, plus a quarter of the repair delay, before it marks
// anybody. If the majority is running, it marks that node first.
constexpr Duration kMinorityDelay = 10s;
constexpr Duration kMinRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 5s;

using NodeNames = std::set<std::string>;

// The other nodes, in cyclic name order.
std::vector<const Versioned<NodeRecord>*> ListSuccessors(const ClusterView& view,
                                                         const std::string& name) {
  std::vector<const Versioned<NodeRecord>*> nodes;
  for (const auto& [other, node] : view.nodes) {
    if (other != name) nodes.push_back(&node);
  }
  std::ranges::rotate(nodes, std::ranges::upper_bound(nodes, name, {}, [](const auto* node) {
                        return node->record.name;
                      }));
  return nodes;
}

// The first nodes of the paths whose probes succeed.
Task<NodeNames> ProbePaths(const LivenessContext& context,
                           std::vector<std::vector<std::string>> paths) {
  NodeNames names;
  const auto probe_path = [&](size_t index) -> Task<Status> {
    if (co_await context.probe_path(paths[index])) names.insert(paths[index].front());
    co_return {};
  };
  (void)co_await RunConcurrently(context.runtime, paths.size(), kMaxConcurrentProbes, probe_path);
  co_return names;
}

// The other nodes that this one reaches, and that reach it.
Task<NodeNames> FindPeers(const LivenessContext& context, const ClusterView& view) {
  std::vector<std::vector<std::string>> paths;
  for (const auto& [name, node] : view.nodes) {
    if (name != context.node_name && !(node.record.is_retired && node.record.is_down)) {
      paths.push_back({name, context.node_name});
    }
  }
  return ProbePaths(context, std::move(paths));
}

// Either count suffices: dead nodes stay registered, and a majority may be marked as down.
bool IsInMajority(const ClusterView& view, const std::string& own_name, const NodeNames& peers) {
  const auto has_majority_without = [&](bool NodeRecord::* flag) {
    int64_t balance = 0;
    for (const auto& [name, node] : view.nodes) {
      if (!(node.record.*flag)) balance += name == own_name || peers.contains(name) ? 1 : -1;
    }
    return balance > 0;
  };
  return has_majority_without(&NodeRecord::is_down) ||
         has_majority_without(&NodeRecord::is_retired);
}

// Clearing a flag can end the suspension of repair. The lost nodes among `peers` are returning too,
// so they get more time, and their copies are not rebuilt.
MetadataTransaction PlanReturn(const ClusterView& view, const std::string& own_name,
                               const NodeNames& peers) {
  Versioned<NodeRecord> self = view.nodes.at(own_name);
  self.record.is_down = self.record.is_lost = false;
  MetadataTransaction transaction;
  AddSwap(transaction, self.record, self.revision);
  for (const std::string& name : peers) {
    Versioned<NodeRecord> peer = view.nodes.at(name);
    if (std::exchange(peer.record.is_lost, false) &&
        transaction.writes.size() < MetadataTransaction::kMaxOperations) {
      AddSwap(transaction, peer.record, peer.revision);
    }
  }
  return transaction;
}

struct PlacedReplica {
  const Versioned<ShardRecord>* shard;
  const Member* member;
};

// Of the shards whose primary is on `name`. The planner repairs the copies of failing nodes.
std::vector<PlacedReplica> ListPlacedReplicas(const ClusterView& view, const std::string& name) {
  std::vector<PlacedReplica> replicas;
  if (!view.nodes.contains(name) || view.nodes.at(name).record.is_down) return replicas;
  for (const auto& [id, shard] : view.shards) {
    const Member* primary = shard.record.FindMember(shard.record.primary);
    if (primary == nullptr || primary->node != name || !view.placements.contains(id)) continue;
    for (const Member& member : shard.record.members) {
      // A voter keeps its log stream behind a firewall that blocks only new connections.
      if (member.node != name && (member.is_voter || !shard.record.HasVoterOn(member.node)) &&
          view.placements.at(id).record.HasNode(member.node) && view.nodes.contains(member.node) &&
          !IsNodeFailing(view, member.node)) {
        replicas.push_back({&shard, &member});
      }
    }
  }
  return replicas;
}

// One round of probes in which a timer has expired.
class Escalation {
 public:
  Escalation(const LivenessContext& context, const ClusterView& view, NodeNames peers)
      : context_(context),
        view_(view),
        self_(view.nodes.at(context.node_name)),
        peers_(std::move(peers)),
        is_in_majority_(IsInMajority(view, context.node_name, peers_)) {}

  Task<> EscalateNode(const Versioned<NodeRecord>& node, Duration failure_duration) {
    if (peers_.empty()) co_return;
    if (!node.record.is_down) {
      if (peers_.contains(node.record.name)) co_return;
      if (co_await DoWitnessesReach(node.record.name)) {
        if (!is_in_majority_) co_await SetNextFlag(self_);
        co_return;
      }
    }
    if (is_in_majority_ || failure_duration >= context_.repair_delay * 3 / 4 + kMinorityDelay) {
      co_await SetNextFlag(node);
    }
  }

  // Returns whether it has moved the copy.
  Task<bool> EscalateCopy(PlacedReplica replica) {
    const std::string& node = replica.member->node;
    const ShardRecord& shard = replica.shard->record;
    if (!peers_.contains(node)) {
      if (!co_await DoWitnessesReach(node)) co_return false;
      if (!is_in_majority_) co_await SetNextFlag(self_);
    }
    const auto is_working_replica = [&](const Member& member) {
      return member.is_voter && peers_.contains(member.node);
    };
    if (!is_in_majority_ || std::ranges::none_of(shard.members, is_working_replica))
      co_return false;
    std::vector<std::string> unreachable_nodes;
    for (const auto& [name, other] : view_.nodes) {
      if (!peers_.contains(name)) unreachable_nodes.push_back(name);
    }
    auto step = PlanCopyRepair(view_, shard.id, node, std::move(unreachable_nodes));
    if (!step) co_return false;
    RequireUnchanged(step->transaction, self_);
    RequireUnchanged(step->transaction, *replica.shard);
    if (!co_await context_.metadata.Commit(std::move(step->transaction))) co_return false;
    LogWarning("a copy is unreachable from its primary, which {}", step->description);
    co_return true;
  }

 private:
  Task<bool> DoWitnessesReach(std::string name) {
    std::vector<std::vector<std::string>> paths;
    for (const auto* node : ListSuccessors(view_, context_.node_name)) {
      const NodeRecord& witness = node->record;
      if (paths.size() < kMaxWitnessCount && peers_.contains(witness.name) && !witness.is_down) {
        paths.push_back({witness.name, name, witness.name});
      }
    }
    const NodeNames successful_witnesses = co_await ProbePaths(context_, paths);
    co_return !paths.empty() && 2 * successful_witnesses.size() >= paths.size();
  }

  Task<> SetNextFlag(Versioned<NodeRecord> node) {
    node.record.is_lost = std::exchange(node.record.is_down, true);
    MetadataTransaction transaction;
    AddSwap(transaction, node.record, node.revision);
    // Of two nodes that mark each other, only the first succeeds.
    if (node.record.name != context_.node_name) RequireUnchanged(transaction, self_);
    if (co_await context_.metadata.Commit(std::move(transaction))) {
      LogWarning("node {} is {}", node.record.name, node.record.is_lost ? "lost" : "down");
    }
  }

  const LivenessContext& context_;
  const ClusterView& view_;
  const Versioned<NodeRecord>& self_;
  const NodeNames peers_;
  const bool is_in_majority_;
};

}  // namespace

Task<> MonitorSuccessors(LivenessContext context) {
  Runtime& runtime = context.runtime;
  const std::string& own_name = context.node_name;
  // Keyed by revision too, so any change of a NodeRecord restarts its timer.
  std::map<std::pair<std::string, Revision>, MonotonicTime> first_failure_times;
  while (true) {
    co_await runtime.Sleep(context.repair_delay / kProbesPerRepairDelay);
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = context.cluster.view();
    auto previous_times = std::exchange(first_failure_times, {});
    if (!view->nodes.contains(own_name) || view->nodes.at(own_name).record.is_down) continue;
    std::vector<std::pair<const Versioned<NodeRecord>*, Duration>> due_nodes;
    for (const auto* node : ListSuccessors(*view, own_name)) {
      const NodeRecord& record = node->record;
      if (record.is_lost) continue;
      if (!record.is_down && co_await context.probe_path({record.name, own_name})) {
        if (co_await context.can_delegate_writes(record.name)) break;
        continue;
      }
      const std::pair key(record.name, node->revision);
      first_failure_times[key] = previous_times.emplace(key, runtime.Now()).first->second;
      const Duration duration = runtime.Now() - first_failure_times[key];
      if (duration >= context.repair_delay / 2) due_nodes.emplace_back(node, duration);
    }
    if (due_nodes.empty()) continue;
    Escalation escalation(context, *view, co_await FindPeers(context, *view));
    const auto escalate_node = [&](size_t index) -> Task<Status> {
      co_await escalation.EscalateNode(*due_nodes[index].first, due_nodes[index].second);
      co_return {};
    };
    (void)co_await RunConcurrently(runtime, due_nodes.size(), kMaxConcurrentProbes, escalate_node);
  }
}

Task<> RepairUnreachableCopies(LivenessContext context) {
  Runtime& runtime = context.runtime;
  Condition unreachable(context.conditions, "copy_unreachable", Severity::kWarning);
  std::map<CopyId, MonotonicTime> first_failure_times;
  while (true) {
    co_await runtime.Sleep(context.repair_delay / kProbesPerRepairDelay);
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = context.cluster.view();
    const std::vector<PlacedReplica> replicas = ListPlacedReplicas(*view, context.node_name);
    auto previous_times = std::exchange(first_failure_times, {});
    std::map<ShardId, std::string> details;
    std::vector<PlacedReplica> due_replicas;
    const auto probe_replica = [&](size_t index) -> Task<Status> {
      const Member& member = *replicas[index].member;
      const ShardId shard = replicas[index].shard->record.id;
      const Status status = co_await context.probe_copy(member);
      if (status) co_return {};
      first_failure_times.insert(*previous_times.emplace(member.copy, runtime.Now()).first);
      const Duration duration = runtime.Now() - first_failure_times.at(member.copy);
      // By then a node that is unreachable as a whole is down.
      if (duration < context.repair_delay * 3 / 4) co_return {};
      details[shard] = fmt::format("the primary of shard {} cannot reach its copy on {}: {}", shard,
                                   member.node, status.error());
      if (duration >= context.repair_delay && PlanCopyRepair(*view, shard, member.node, {})) {
        due_replicas.push_back(replicas[index]);
      }
      co_return {};
    };
    (void)co_await RunConcurrently(runtime, replicas.size(), kMaxConcurrentProbes, probe_replica);
    if (details.empty()) {
      unreachable.Clear();
    } else {
      unreachable.Raise(
          fmt::format("{} (affected shards: {})", details.begin()->second, details.size()));
    }
    if (due_replicas.empty()) continue;
    Escalation escalation(context, *view, co_await FindPeers(context, *view));
    // A move outdates the counts of incoming copies in `view`.
    for (const PlacedReplica& replica : due_replicas) {
      if (co_await escalation.EscalateCopy(replica)) break;
    }
  }
}

Task<> ClearOwnDownFlags(LivenessContext context) {
  Condition isolated(context.conditions, "node_isolated", Severity::kUnhealthy);
  Duration delay = kMinRetryDelay;
  while (true) {
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): it is used across suspensions.
    const auto view = context.cluster.view();
    if (!view->HasNodeFlag(context.node_name, &NodeRecord::is_down)) {
      isolated.Clear();
      delay = kMinRetryDelay;
      co_await context.cluster.changed().Wait();
      continue;
    }
    const NodeNames peers = co_await FindPeers(context, *view);
    if (IsInMajority(*view, context.node_name, peers)) {
      (void)co_await context.metadata.Commit(PlanReturn(*view, context.node_name, peers));
      delay = kMinRetryDelay;
    } else if (delay > kMinRetryDelay) {
      // The first attempt may have run before the other nodes knew this node's address.
      isolated.Raise(fmt::format(
          "the node is marked as down: it reaches etcd, but has connections in both directions "
          "with only {} of the {} other nodes",
          peers.size(), view->nodes.size() - 1));
    }
    co_await context.runtime.Sleep(std::exchange(delay, std::min(2 * delay, kMaxRetryDelay)));
  }
}

}  // namespace pinkv

#include "cluster/placement/metadata_rebuild.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "cluster/metadata/port_reservations.h"
#include "cluster/placement/export_selection.h"
#include "cluster/placement/node_selection.h"
#include "cluster/placement/recovery.h"

namespace pinkv {
namespace {

// Far more than the epochs that a shard can reserve after the last save of the records.
constexpr uint64_t kEpochGap = 1'000'000;
constexpr UnixMillis kShardIdTimeOrigin = 1'767'225'600'000;  // 2026-01-01.

// A node may create a copy before it saves the shard's records. The other copies of such a shard
// are assumed to be on `missing_nodes`.
void AddUnsavedPlacements(ClusterView& view, std::span<const NodeExport> exports,
                          std::span<const std::string> missing_nodes) {
  std::map<ShardId, std::set<std::string>> nodes_by_shard;
  for (const NodeExport& node : exports) {
    for (const NodeExport::Copy& copy : node.copies) {
      if (view.placements.contains(copy.shard) || view.IsShardRemoved(copy.shard)) continue;
      nodes_by_shard[copy.shard].insert(node.name);
    }
  }
  for (auto& [id, nodes] : nodes_by_shard) {
    for (const std::string& name : missing_nodes) {
      if (nodes.size() < kCopiesPerShard && view.nodes.contains(name)) nodes.insert(name);
    }
    view.shards[id].record.id = id;
    view.placements[id].record = {.id = id, .nodes = {nodes.begin(), nodes.end()}};
  }
}

Status CheckExportsCoverShard(const ClusterView& view, const ShardRecord& shard,
                              std::span<const NodeExport> exports,
                              std::span<const std::string> missing_nodes) {
  std::set<std::string> nodes;
  for (const Member& member : shard.members) nodes.insert(member.node);
  if (const auto placement = view.placements.find(shard.id); placement != view.placements.end()) {
    nodes.insert(placement->second.record.nodes.begin(), placement->second.record.nodes.end());
  }
  for (const std::string& name : nodes) {
    const auto node = std::ranges::find(exports, name, &NodeExport::name);
    if (node == exports.end() && std::ranges::count(missing_nodes, name) == 0) {
      return MakeError(ErrorCode::kNotFound,
                       "node {0} has a copy of shard {1} but no export; if its disk is lost, pass "
                       "--missing-node {0}",
                       name, shard.id);
    }
  }
  return {};
}

struct MissingCopies {
  std::set<std::string> nodes;
  bool may_lose_writes = false;
  std::set<std::string> possible_voter_nodes{};  // Set if only outdated records imply a loss.
};

// The empty successor of a wiped copy is on the same node, so members are matched by copy id. The
// saved records may be stale, so a learner or a node that is only placed may have become a voter.
MissingCopies FindMissingCopies(const ClusterView& view, const ShardRecord& shard,
                                std::span<const NodeExport> exports,
                                std::span<const std::string> missing_nodes) {
  const auto has_copy = [&](const std::string& name, std::optional<CopyId> id) {
    const auto node = std::ranges::find(exports, name, &NodeExport::name);
    return node != exports.end() &&
           std::ranges::any_of(node->copies, [&](const NodeExport::Copy& copy) {
             return copy.shard == shard.id && copy.id == id.value_or(copy.id);
           });
  };
  bool has_voter = shard.epoch == Epoch{};  // Such a record has none to miss.
  std::set<std::string> nodes_without_copy;
  for (const Member& member : shard.members) {
    if (has_copy(member.node, member.copy)) {
      has_voter |= member.is_voter;
    } else {
      nodes_without_copy.insert(member.node);
    }
  }
  if (const auto placement = view.placements.find(shard.id); placement != view.placements.end()) {
    for (const std::string& name : placement->second.record.nodes) {
      if (!has_copy(name, std::nullopt)) nodes_without_copy.insert(name);
    }
  }
  if (!has_voter || nodes_without_copy.size() >= 2) return {nodes_without_copy, true};
  // While the exported nodes were down, a missing copy may have replaced theirs with copies on any
  // missing node. A name that the records lack shows that the cluster has changed since.
  const bool may_have_moved =
      !nodes_without_copy.empty() || std::ranges::any_of(missing_nodes, [&](const auto& name) {
        return !view.nodes.contains(name);
      });
  std::set<std::string> candidates = nodes_without_copy;
  candidates.insert(missing_nodes.begin(), missing_nodes.end());
  if (may_have_moved && candidates.size() >= 2) return {nodes_without_copy, true, candidates};
  return {nodes_without_copy};
}

// The newest membership that the copies of `shard` have logged, if it has a later recovery than the
// saved record. The logs on `diverged_nodes` belong to another history.
const LoggedMembership* FindUnsavedRecovery(const ShardRecord& shard,
                                            std::span<const NodeExport> exports,
                                            const std::set<std::string>& diverged_nodes) {
  const LoggedMembership* newest = nullptr;
  for (const NodeExport& node : exports) {
    for (const NodeExport::Copy& copy : node.copies) {
      if (copy.shard != shard.id || !copy.membership || diverged_nodes.contains(node.name))
        continue;
      if (newest == nullptr || std::tie(copy.membership->epoch, copy.membership->base) >
                                   std::tie(newest->epoch, newest->base)) {
        newest = &*copy.membership;
      }
    }
  }
  return newest != nullptr && newest->recovery_epoch > shard.recovery_epoch ? newest : nullptr;
}

void AdoptMembership(ShardRecord& shard, const LoggedMembership& membership) {
  shard.epoch = membership.epoch;
  shard.reserved_epoch = std::max(shard.reserved_epoch, membership.epoch);
  shard.primary = membership.primary;
  shard.members = membership.members;
  shard.recovery_epoch = membership.recovery_epoch;
  shard.abandoned_copies = membership.abandoned_copies;
}

// Such a copy has stored nothing since an accepted loss, and its checkpoint may hold the abandoned
// writes, which a voter would supply to backups, migrations and repairs. A copy with a damaged log
// may have rejoined since. As a voter, it counts as a lost one when it fails to open.
bool IsAbandoned(const ShardRecord& saved, const LoggedMembership* unsaved_recovery,
                 const NodeExport::Copy& copy) {
  if (!copy.end_epoch || copy.is_log_damaged) return false;
  if (unsaved_recovery != nullptr && *copy.end_epoch < unsaved_recovery->recovery_epoch &&
      std::ranges::count(unsaved_recovery->abandoned_copies, copy.id) > 0) {
    return true;
  }
  const Member* member = saved.FindMember(copy.id);
  return *copy.end_epoch < saved.recovery_epoch && (member == nullptr || !member->is_voter);
}

// The nodes whose copies of `shard` have served after a discarded recovery without some of its
// voters. Their logs have higher epochs, but may lack acknowledged writes.
std::set<std::string> FindDivergedNodes(const SelectedRecords& records, const ShardRecord& shard,
                                        std::span<const NodeExport> exports) {
  std::set<std::string> names;
  for (const DiscardedRecovery& recovery : records.discarded) {
    if (!recovery.view.shards.contains(shard.id)) continue;
    const ShardRecord& other = recovery.view.shards.at(shard.id).record;
    if (std::ranges::all_of(shard.members, [&](const Member& member) {
          return !member.is_voter || other.FindMember(member.copy) != nullptr;
        })) {
      continue;
    }
    for (const NodeExport& node : exports) {
      const auto copy = std::ranges::find(node.copies, shard.id, &NodeExport::Copy::shard);
      if (recovery.nodes.contains(node.name) && copy != node.copies.end() &&
          copy->end_epoch.value_or(other.epoch) > other.rebuilt_epoch) {
        names.insert(node.name);
      }
    }
  }
  return names;
}

// Whether the exports prove that `shard` has never served, however stale the saved records are.
// Serving takes a log on two nodes, so at most one node may be unverified. A node without records
// is unverified, because its disk may have been emptied.
bool HasNeverServed(const SelectedRecords& records, const ShardRecord& shard,
                    std::span<const NodeExport> exports,
                    std::span<const std::string> missing_nodes) {
  if (shard.epoch != Epoch{} || !records.discarded.empty()) return false;
  std::set<std::string> unverified_nodes(missing_nodes.begin(), missing_nodes.end());
  for (const auto& [name, node] : records.view.nodes) {
    if (!node.record.is_retired && std::ranges::count(exports, name, &NodeExport::name) == 0) {
      unverified_nodes.insert(name);
    }
  }
  for (const NodeExport& node : exports) {
    if (node.records.empty() || !node.retained_shards) unverified_nodes.insert(node.name);
    if (node.retained_shards && std::ranges::count(*node.retained_shards, shard.id) > 0) {
      return false;
    }
    for (const NodeExport::Copy& copy : node.copies) {
      if (copy.shard == shard.id && copy.state != NodeExport::CopyState::kUninitialized) {
        return false;
      }
    }
  }
  return unverified_nodes.size() < 2;
}

// The saved records may be older than the cluster's initial shards.
void AddUnsavedInitialShards(SelectedRecords& records, std::span<const NodeExport> exports,
                             std::span<const std::string> missing_nodes) {
  const ClusterRecord& cluster = records.view.cluster.value();
  for (ShardId id{cluster.created_shard_count}; id.value < cluster.initial_shard_count;
       ++id.value) {
    if (!HasNeverServed(records, {.id = id}, exports, missing_nodes)) {
      records.view.shards[id].record.id = id;
    }
  }
}

// The highest epoch that the exports show for `shard`.
Epoch FindHighestEpoch(const SelectedRecords& records, const ShardRecord& shard,
                       std::span<const NodeExport> exports) {
  Epoch epoch = shard.reserved_epoch;
  for (const DiscardedRecovery& recovery : records.discarded) {
    if (const auto other = recovery.view.shards.find(shard.id);
        other != recovery.view.shards.end()) {
      epoch = std::max(epoch, other->second.record.reserved_epoch);
    }
  }
  for (const NodeExport& node : exports) {
    for (const NodeExport::Copy& copy : node.copies) {
      if (copy.shard == shard.id) epoch = std::max(epoch, copy.end_epoch.value_or(epoch));
    }
  }
  return epoch;
}

ClusterRecord RebuildClusterRecord(const SelectedRecords& records, uint64_t recovery_id,
                                   std::span<const std::string> missing_nodes) {
  ClusterRecord cluster = records.view.cluster.value();
  cluster.recovery_source = {recovery_id,
                             records.view.revision,
                             {missing_nodes.begin(), missing_nodes.end()},
                             cluster.recovery_count};
  for (const DiscardedRecovery& recovery : records.discarded) {
    const RecordVersion version = GetRecordVersion(recovery.view);
    cluster.recovery_count = std::max(cluster.recovery_count, version.recovery_count);
    cluster.recovery_source.discarded_recovery_ids.push_back(version.recovery_id);
  }
  ++cluster.recovery_count;
  return cluster;
}

// The missing nodes may have copies of shards that no export knows, even from after an earlier
// recovery. Removing a higher id, one per second, keeps new shards from taking theirs. Such a copy
// is closed, but never deleted.
void SkipUnknownShardIds(ClusterRecord& cluster, ShardId highest_id, Epoch epoch, UnixMillis now) {
  for (const ShardId id : cluster.removed_shards) highest_id = std::max(highest_id, id);
  const auto elapsed_seconds =
      static_cast<uint32_t>((std::max(now, kShardIdTimeOrigin) - kShardIdTimeOrigin) / 1000);
  const ShardId id{std::max({kShardIdGap, highest_id.value + 1, elapsed_seconds})};
  cluster.removed_shards.push_back(id);
  cluster.removed_recoveries.push_back({id, epoch});
}

// Routes without claims, whose saved claims cover every slot.
std::map<ShardId, RoutingRecord> RebuildRoutes(const ClusterView& view) {
  std::map<ShardId, RoutingRecord> routes;
  SlotSet unclaimed_slots = SlotSet::All();
  for (const auto& [id, shard] : view.shards) {
    std::vector<SlotClaim>& claims = (routes[id] = {.id = id}).saved_claims;
    if (!view.routes.contains(id)) continue;
    const RoutingRecord& saved = view.routes.at(id).record;
    claims = saved.claims;
    claims.insert(claims.end(), saved.saved_claims.begin(), saved.saved_claims.end());
    for (const SlotClaim& claim : claims) unclaimed_slots = unclaimed_slots - claim.slots;
  }
  if (!unclaimed_slots.empty() && !routes.empty()) {
    routes.begin()->second.saved_claims.push_back({.slots = unclaimed_slots});
  }
  return routes;
}

// What the exports show about one shard.
struct ShardAssessment {
  ShardRecord record;  // With the exported copies as its members.
  // It has exported copies that would become voters, but none that could be elected.
  bool has_only_incomplete_voters = false;
  std::vector<RebuildLoss> losses;
};

void AddExportedMembers(ShardAssessment& shard, const ClusterView& view,
                        std::span<const NodeExport> exports,
                        const std::set<std::string>& diverged_nodes,
                        const LoggedMembership* unsaved_recovery) {
  const ShardRecord& saved = view.shards.at(shard.record.id).record;
  std::vector<Member> members;
  bool has_complete_voter = false;
  for (const NodeExport& node : exports) {
    // A copy corrects its own address when it starts.
    const std::string host =
        view.nodes.contains(node.name) ? view.nodes.at(node.name).record.seed_endpoint.host : "";
    for (const NodeExport::Copy& copy : node.copies) {
      if (copy.shard != saved.id) continue;
      const bool is_voter =
          !IsAbandoned(saved, unsaved_recovery, copy) && !diverged_nodes.contains(node.name);
      has_complete_voter |= is_voter && copy.state == NodeExport::CopyState::kMayBeComplete;
      members.push_back({copy.id, node.name, host, copy.client_port, copy.peer_port, is_voter});
    }
  }
  shard.has_only_incomplete_voters =
      !has_complete_voter && std::ranges::any_of(members, &Member::is_voter);
  for (Member& member : members) member.is_voter &= has_complete_voter;
  shard.record.members = std::move(members);
}

Result<ShardAssessment> AssessShard(const SelectedRecords& records, ShardRecord known,
                                    std::span<const NodeExport> exports,
                                    std::span<const std::string> missing_nodes) {
  const ClusterView& view = records.view;
  const std::set<std::string> diverged_nodes = FindDivergedNodes(records, known, exports);
  const LoggedMembership* unsaved_recovery = FindUnsavedRecovery(known, exports, diverged_nodes);
  if (unsaved_recovery != nullptr) AdoptMembership(known, *unsaved_recovery);
  RETURN_IF_ERROR(CheckExportsCoverShard(view, known, exports, missing_nodes));
  ShardAssessment shard{.record = known};
  ClearLoggedState(shard.record);
  AddExportedMembers(shard, view, exports, diverged_nodes, unsaved_recovery);
  // It keeps epoch 0, so its copies initialize themselves.
  if (HasNeverServed(records, known, exports, missing_nodes)) return shard;

  using enum RebuildLoss::Kind;
  const auto add_loss = [&](RebuildLoss::Kind kind, const std::set<std::string>& nodes) {
    shard.losses.push_back({known.id, kind, std::vector(nodes.begin(), nodes.end()),
                            view.cluster.value().recovery_count, view.revision});
  };
  const MissingCopies missing = FindMissingCopies(view, known, exports, missing_nodes);
  if (!missing.possible_voter_nodes.empty()) {
    add_loss(kPossibleMove, missing.possible_voter_nodes);
  } else if (missing.may_lose_writes &&
             !(missing.nodes.empty() && shard.has_only_incomplete_voters)) {
    add_loss(kMissingCopies, missing.nodes);
  } else if (shard.has_only_incomplete_voters || shard.record.members.empty()) {
    add_loss(kIncompleteCopies, {});
  }
  if (!diverged_nodes.empty()) add_loss(kDivergedCopies, diverged_nodes);
  // The records of an earlier rebuild omit the copies that it lacked.
  const size_t omitted_count = known.epoch == known.rebuilt_epoch ? known.missing_copy_count : 0;
  shard.record.missing_copy_count = std::max(omitted_count, missing.nodes.size());
  if (!shard.losses.empty() && view.IsFormatLevel5Enabled()) {
    for (const auto* members : {&known.members, &shard.record.members}) {
      for (const Member& member : *members) {
        const Member* rebuilt = shard.record.FindMember(member.copy);
        if (rebuilt == nullptr || !rebuilt->is_voter) AddAbandonedCopy(shard.record, member.copy);
      }
    }
  }
  return shard;
}

struct Assessment {
  SelectedRecords records;
  std::map<ShardId, ShardAssessment> shards;
  std::vector<RebuildLoss> losses;
};

// Removes the copies of `missing_nodes` from `exports`, which may be older than the loss of a disk.
Result<Assessment> AssessExports(std::vector<NodeExport>& exports,
                                 std::span<const std::string> missing_nodes) {
  for (NodeExport& node : exports) {
    if (std::ranges::count(missing_nodes, node.name) > 0) node.copies.clear();
  }
  Assessment assessment;
  ASSIGN_OR_RETURN(assessment.records, SelectRecords(exports, missing_nodes));
  AddUnsavedPlacements(assessment.records.view, exports, missing_nodes);
  AddUnsavedInitialShards(assessment.records, exports, missing_nodes);
  for (const auto& [id, saved] : assessment.records.view.shards) {
    ASSIGN_OR_RETURN(ShardAssessment shard,
                     AssessShard(assessment.records, saved.record, exports, missing_nodes));
    assessment.losses.insert(assessment.losses.end(), shard.losses.begin(), shard.losses.end());
    assessment.shards.emplace(id, std::move(shard));
  }
  return assessment;
}

std::string DescribeLoss(const RebuildLoss& loss) {
  const std::string nodes = fmt::to_string(fmt::join(loss.nodes, " and "));
  switch (loss.kind) {
    case RebuildLoss::Kind::kPossibleMove:
      return fmt::format(
          "if the exported nodes were down before etcd was lost, shard {} may have moved to {}, "
          "and only they may hold some acknowledged writes; --accept-data-loss continues without "
          "them",
          loss.shard, nodes);
    case RebuildLoss::Kind::kMissingCopies:
      return fmt::format(
          "the copies of shard {} on {} are missing, and only they may hold some acknowledged "
          "writes; --accept-data-loss continues without them",
          loss.shard, nodes);
    case RebuildLoss::Kind::kIncompleteCopies:
      return fmt::format(
          "no exported copy of shard {} is complete, and it may have acknowledged writes; "
          "--accept-data-loss continues without it",
          loss.shard);
    case RebuildLoss::Kind::kDivergedCopies:
      return fmt::format(
          "the copies of shard {} on {} have served since a recovery from outdated exports, and "
          "may lack earlier writes; --accept-data-loss abandons their writes and returns to the "
          "records of recovery {}. If those are the obsolete ones, pass --missing-node for each "
          "node that exits with `outdated exports`",
          loss.shard, nodes, loss.recovery_count);
  }
  std::unreachable();
}

}  // namespace

Result<std::vector<RebuildLoss>> ListRebuildLosses(std::vector<NodeExport> exports,
                                                   std::span<const std::string> missing_nodes) {
  ASSIGN_OR_RETURN(Assessment assessment, AssessExports(exports, missing_nodes));
  return std::move(assessment.losses);
}

std::string DescribeLosses(std::span<const RebuildLoss> losses) {
  std::vector<std::string> lines;
  std::ranges::transform(losses, std::back_inserter(lines), DescribeLoss);
  return fmt::to_string(fmt::join(lines, "\n"));
}

Result<std::vector<MetadataTransaction::Write>> RebuildMetadata(
    std::vector<NodeExport> exports, std::span<const std::string> missing_nodes,
    bool accepts_data_loss, uint64_t recovery_id, UnixMillis now) {
  ASSIGN_OR_RETURN(Assessment assessment, AssessExports(exports, missing_nodes));
  auto& [records, shards, losses] = assessment;
  if (!losses.empty() && !accepts_data_loss) {
    return MakeError(ErrorCode::kUnavailable, "{}", DescribeLosses(losses));
  }
  const ClusterView& view = records.view;
  std::vector<MetadataTransaction::Write> writes;
  const auto add_record = [&](const auto& record) {
    writes.push_back({GetRecordKey(record), EncodeRecord(record)});
  };
  for (const auto& [name, node] : view.nodes) {
    NodeRecord record = node.record;
    record.stop_id = 0;  // Revokes a stop of version 0.5. ApplyRegistration revokes later ones.
    add_record(record);
  }
  std::ranges::for_each(PortReservations::BuildMemberRecords(view), add_record);
  const std::map<ShardId, RoutingRecord> routes = RebuildRoutes(view);
  ClusterRecord cluster = RebuildClusterRecord(records, recovery_id, missing_nodes);
  // A primary of version 0.4 would serve lost slots as empty.
  if (!losses.empty())
    cluster.min_format_level = std::max(cluster.min_format_level, kVersion05FormatLevel);
  // The missing nodes may have seen any number of recoveries that no export shows. Only the time
  // orders this one after them: each took over a second, and added at most kEpochGap.
  Epoch min_epoch;
  if (!losses.empty() && !missing_nodes.empty()) {
    min_epoch = {std::max<UnixMillis>(now / 1000, 1) * kEpochGap};
    SkipUnknownShardIds(cluster, shards.rbegin()->first, min_epoch, now);
  }
  NodeSelector selector(view, missing_nodes);
  for (auto& [id, assessed] : shards) {
    ShardRecord& shard = assessed.record;
    // Also without a voter, so that a later `pinkv recover-shard` reuses no epoch.
    shard.reserved_epoch =
        std::max(min_epoch, Epoch{FindHighestEpoch(records, shard, exports).value + kEpochGap});
    if (const auto voter = std::ranges::find_if(shard.members, &Member::is_voter);
        voter != shard.members.end()) {
      shard.primary = shard.reserved_by = voter->copy;
      shard.epoch = shard.rebuilt_epoch = shard.reserved_epoch;
      if (!assessed.losses.empty()) shard.recovery_epoch = shard.epoch;
    } else if (!assessed.losses.empty() &&
               (assessed.has_only_incomplete_voters || shard.epoch == Epoch{})) {
      // The saved epoch may be 0, in which the copies would initialize themselves as empty.
      shard.epoch = shard.rebuilt_epoch = shard.reserved_epoch;
    }
    add_record(shard);
    if (shard.recovery_epoch != Epoch{} || shard.missing_copy_count > 0) {
      RecoveryRecord recovery{.id = id,
                              .recovery_epoch = shard.recovery_epoch,
                              .absent_nodes = {missing_nodes.begin(), missing_nodes.end()}};
      // The uncertain handoffs of an earlier recovery are lost too.
      if (shard.recovery_epoch != Epoch{}) {
        recovery.uncertain_handoffs = {MakeHandoffToUnknownTarget(cluster, id)};
      }
      add_record(recovery);
    }
    add_record(routes.at(id));
    if (!view.placements.contains(id)) continue;
    PlacementRecord placement{.id = id, .nodes = view.placements.at(id).record.nodes};
    // The planner only replaces the nodes of a placement.
    while (placement.nodes.size() < kCopiesPerShard) {
      const std::optional<std::string> node = selector.SelectNode(placement.nodes);
      if (!node) break;
      placement.nodes.push_back(*node);
    }
    add_record(placement);
  }
  add_record(OperationCounterRecord{{cluster.recovery_count * kOperationIdGap}});
  add_record(cluster);
  return writes;
}

}  // namespace pinkv

#include "node/admin/shard_recovery.h"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/membership/log_rollback.h"
#include "cluster/membership/logged_membership.h"
#include "cluster/placement/recovery.h"
#include "node/admin/admin_client.h"
#include "node/admin/operation_requests.h"
#include "node/admin/recovery_fencing.h"
#include "storage/store/copy_directory.h"
#include "tools/salvage/salvage.h"

namespace pinkv {
namespace {

// It is shorter than the timeout of the command line.
constexpr Duration kListingTimeout = 10s;
constexpr Duration kHeldSlotsTimeout = 3s;
// Most logs are read within one request.
constexpr Duration kMaxLogScanWait = 2s;
constexpr Duration kLogScanPollInterval = 10ms;
// The successors of damaged copies register at about the same time.
constexpr int kMaxAttemptCount = 5;
constexpr Duration kRetryDelay = 200ms;

// A copy with a checkpoint.
struct Candidate {
  std::string node;
  CopyId id;
  Epoch end_epoch;
  LogAddress end_address;
  bool is_damaged = false;
  std::string path;                     // Empty if the copy is open.
  std::optional<SlotSet> held_slots{};  // Unknown if the log is slow to read.
  bool has_io_error = false;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Candidate, node, id, end_epoch, end_address,
                                                is_damaged, path, held_slots, has_io_error)

// The nodes of the members whose copies are unreachable or not open.
std::set<std::string> ListAbsentNodes(const ShardRecord& shard, const NodeReports& reports) {
  std::set<std::string> nodes;
  for (const Member& member : shard.members) {
    if (FindMemberReport(reports, member) == nullptr) nodes.insert(member.node);
  }
  return nodes;
}

// What the reachable members of a shard report.
struct OpenCopies {
  std::vector<Candidate> candidates;
  bool can_seal = false;   // They have every acknowledged write.
  bool can_elect = false;  // They are a quorum too.
};

OpenCopies InspectOpenCopies(const ClusterView& view, const ShardRecord& shard,
                             const NodeReports& reports) {
  OpenCopies copies;
  SealedMembers members;
  SealedMembers voters;
  std::vector<VoterConfiguration> pending;
  std::pair<Epoch, LogAddress> highest_end;  // Among the members that an election seals.
  bool has_complete_voter = false;
  bool has_serving_primary = false;
  for (const Member& member : shard.members) {
    const CopyReport* copy = FindMemberReport(reports, member);
    if (copy == nullptr) continue;
    // An incomplete learner counts for no quorum, and its sync may never end.
    if (member.is_voter || copy->store.is_complete) {
      members[member.copy] = copy->has_caught_up_since_restart;
    }
    if (member.is_voter) voters[member.copy] = copy->has_caught_up_since_restart;
    if (copy->pending_configuration) pending.push_back(*copy->pending_configuration);
    has_serving_primary |= copy->is_primary;
    if (!copy->store.is_complete) continue;
    has_complete_voter |= member.is_voter;
    if (HasRole(GetConfiguration(shard), member.copy)) {
      highest_end = std::max(highest_end, {copy->store.end_epoch, copy->store.end_address});
    }
    copies.candidates.push_back(
        {member.node, copy->id, copy->store.end_epoch, copy->store.end_address, false, ""});
  }
  copies.can_seal = has_complete_voter && CheckSealRule(shard, voters) &&
                    CheckLogIsNotRolledBack(view, shard, highest_end.first, highest_end.second);
  copies.can_elect =
      copies.can_seal && (has_serving_primary ||
                          CheckElectionRule(shard, members, view.IsFormatLevel5Enabled(), pending));
  return copies;
}

Status CheckNoMemberFollowsPrimary(const ShardRecord& shard, const NodeReports& reports) {
  std::set<Epoch> reachable_primary_epochs;
  for (const Member& member : shard.members) {
    const CopyReport* copy = FindMemberReport(reports, member);
    if (copy != nullptr && copy->has_primary_role) reachable_primary_epochs.insert(copy->epoch);
  }
  for (const Member& member : shard.members) {
    const CopyReport* copy = FindMemberReport(reports, member);
    if (copy == nullptr || !copy->follows_primary ||
        reachable_primary_epochs.contains(copy->epoch)) {
      continue;
    }
    return MakeError(ErrorCode::kConflict,
                     "nothing was changed: the copy on {} still hears a primary of shard {}, "
                     "although this node does not reach it. Repair the network, or stop that "
                     "primary's node",
                     member.node, shard.id);
  }
  return {};
}

// Skipping a node that does not answer could abandon the best copy.
Task<Status> AddRetainedCandidates(NodeLoop& loop, const ClusterView& view, ShardId shard,
                                   const NodeReports& reports, std::vector<Candidate>& candidates) {
  std::vector<const NodeRecord*> nodes;
  for (const auto& [name, node] : view.nodes) {
    if (reports.at(name)) nodes.push_back(&node.record);
  }
  std::vector<const NodeRecord*> unreliable_nodes;
  const auto fetch_copies = [&](size_t index) -> Task<Status> {
    const auto reply = co_await CallAdminCommand(loop.runtime, nodes[index]->seed_endpoint,
                                                 {"retained-copies", std::to_string(shard.value)},
                                                 kListingTimeout, loop.GetNodeCredentials());
    if (!reply && reply.error().code == ErrorCode::kInProgress) {
      co_return std::unexpected(reply.error());
    }
    if (!reply) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "cannot list the retained copies on {}; try again or stop that node: {}",
                          nodes[index]->name, reply.error());
    }
    CO_ASSIGN_OR_RETURN(const auto copies, ParseJson<std::vector<Candidate>>(*reply));
    candidates.insert(candidates.end(), copies.begin(), copies.end());
    if (std::ranges::any_of(copies, &Candidate::has_io_error))
      unreliable_nodes.push_back(nodes[index]);
    co_return {};
  };
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(loop.runtime, nodes.size(), nodes.size(), fetch_copies));
  // Not before every node has answered, or two slow reads could keep restarting in turn.
  for (const NodeRecord* node : unreliable_nodes) {
    CO_RETURN_IF_ERROR(co_await CallAdminCommand(loop.runtime, node->seed_endpoint,
                                                 {"forget-log-ends"}, kListingTimeout,
                                                 loop.GetNodeCredentials()));
  }
  co_return {};
}

std::string DescribeCandidate(const Candidate& copy) {
  const std::string_view state = copy.is_damaged ? "damaged " : "retained ";
  return fmt::format(
      "{}copy on {}{}{}, whose log ends at address {} of epoch {}{}",
      copy.path.empty() ? "" : state, copy.node, copy.path.empty() ? "" : " in ", copy.path,
      copy.end_address, copy.end_epoch,
      copy.has_io_error
          ? " (it had read errors, so it may end later; check the disk and repeat this)"
          : "");
}

// The first of `candidates` is the survivor. A salvage on its node reads that node's closed copies.
OtherClosedCopies ClassifyOtherClosedCopies(std::span<const Candidate> candidates) {
  const Candidate& survivor = candidates.front();
  OtherClosedCopies result = OtherClosedCopies::kNone;
  for (const Candidate& other : candidates.subspan(1)) {
    if (other.path.empty() || (survivor.is_damaged && other.node == survivor.node)) continue;
    if (std::pair(other.end_epoch, other.end_address) >
        std::pair(survivor.end_epoch, survivor.end_address)) {
      return OtherClosedCopies::kLater;
    }
    if (survivor.is_damaged) result = OtherClosedCopies::kNotLater;
  }
  return result;
}

// The first of `candidates` is the survivor.
std::string DescribeLoss(const ShardRecord& shard, const NodeReports& reports,
                         std::span<const Candidate> candidates) {
  const std::set<std::string> abandoned_nodes = ListAbsentNodes(shard, reports);
  std::string text =
      fmt::format("shard {} restarts from its {}. Acknowledged writes after that address", shard.id,
                  DescribeCandidate(candidates.front()));
  if (abandoned_nodes.empty()) {
    text += " are lost, even if a copy with them returns";
  } else {
    text +=
        fmt::format(", which only the copies on {} can hold, are lost, even if those copies return",
                    fmt::join(abandoned_nodes, ", "));
  }
  if (candidates.front().is_damaged) {
    text += fmt::format(". So is everything that is unreadable on {}, whose log will list it",
                        candidates.front().node);
  }
  for (const Candidate& other : candidates.subspan(1)) {
    if (!other.path.empty()) text += ". There is also a " + DescribeCandidate(other);
  }
  if (const auto others = ClassifyOtherClosedCopies(candidates);
      others != OtherClosedCopies::kNone) {
    text += fmt::format(
        ". A `pinkv salvage` of all closed copies may have more, so {} fail until you restore it "
        "or run `pinkv accept-loss`",
        others == OtherClosedCopies::kLater ? "all slots" : "the slots with unreadable data");
  }
  return text;
}

Task<std::optional<SlotSet>> FetchHeldSlots(NodeLoop& loop, Member member) {
  const auto reply = co_await CallAdminCommand(loop.runtime, member.GetClientEndpoint(),
                                               {"held-slots", fmt::format("{:016x}", member.copy)},
                                               kHeldSlotsTimeout, loop.GetNodeCredentials());
  if (!reply) co_return std::nullopt;
  const Result<SlotSet> slots = ParseJson<SlotSet>(*reply);
  co_return slots ? std::optional(*slots) : std::nullopt;
}

std::set<ShardId> ListServingShards(const NodeReports& reports) {
  std::set<ShardId> shards;
  for (const auto& [name, report] : reports) {
    if (!report) continue;
    for (const CopyReport& copy : report->copies) {
      if (copy.is_primary) shards.insert(copy.shard);
    }
  }
  return shards;
}

std::string DescribeMigrationLoss(const ClusterView& view, ShardId shard, const Candidate& survivor,
                                  const SlotSet& endangered_slots) {
  std::string text;
  const SlotSet missed_slots =
      FindMissedSlots(view, shard, survivor.held_slots.value_or(SlotSet::All()));
  if (!missed_slots.empty()) {
    text += fmt::format(
        ". That copy has missed the migration of slots {}, so their keys may be lost, including "
        "those from before the migration",
        missed_slots.ToString());
  }
  for (const UncertainHandoff& handoff : FindUncertainHandoffs(view, shard)) {
    if (handoff.target == shard) {
      text += ". It serves only once each shard with a voter has had a primary since recover-etcd";
      continue;
    }
    text += fmt::format(". Slots {} are served only once shard {} has said whether it took them",
                        handoff.slots.ToString(), handoff.target);
  }
  if (!endangered_slots.empty()) {
    text += fmt::format(
        ". It may hold the last instance of slots {}, which have migrated to a shard that may lose "
        "them, so {} writes a new copy from it and keeps its directory for `pinkv salvage`",
        endangered_slots.ToString(), survivor.node);
  }
  return text;
}

struct RecoveryPlan {
  RecoveryChoice choice;
  std::string survivor_description;
  std::string description;
  PlanStep step;
  // Their copies could serve without knowing of the recovery, so the step must wait.
  std::set<std::string> fenced_nodes{};
};

// Whether `choice` loses no more than the dry run that `named` it has described.
bool IsCoveredBy(const RecoveryChoice& choice, const RecoveryChoice& named) {
  if (choice.is_lossless || named.is_lossless) return choice.is_lossless;
  // A longer log may have followed a primary since, so that the dry run described another event.
  return choice.end_epoch == named.end_epoch && choice.end_address == named.end_address &&
         (!choice.is_damaged || (named.is_damaged && choice.node == named.node));
}

// The operator has accepted the loss that the last dry run described. Its copy may be silent now.
Status CheckChoice(const std::optional<RecoveryChoice>& named, const RecoveryPlan& plan,
                   const ShardRecoveryRequest& request) {
  if (!named || named->shard_epoch != plan.choice.shard_epoch ||
      (!plan.choice.is_lossless && request.source_node.value_or(named->node) != named->node)) {
    return MakeError(ErrorCode::kAborted,
                     "nothing was changed: no dry run has named this loss. Run the same command "
                     "without --accept-data-loss first, and read what it would lose");
  }
  if (IsCoveredBy(plan.choice, *named)) return {};
  return MakeError(ErrorCode::kAborted,
                   "nothing was changed: the last dry run named the copy on {}, whose log ends at "
                   "address {} of epoch {}, but the choice is now the {}. Try again once {} "
                   "answers, or repeat the dry run to see the new loss",
                   named->node, named->end_address, named->end_epoch, plan.survivor_description,
                   named->node);
}

// For members that can seal, but lack a quorum.
Result<RecoveryPlan> PlanLosslessRecovery(const ClusterView& view, const ShardRecord& shard,
                                          const NodeReports& reports,
                                          std::span<const Candidate> candidates) {
  const Candidate& survivor = *std::ranges::max_element(candidates, {}, [&](const Candidate& copy) {
    return std::tuple(shard.FindMember(copy.id)->is_voter, copy.end_epoch, copy.end_address);
  });
  ASSIGN_OR_RETURN(PlanStep step,
                   PlanQuorumWaiver(view, shard.id, survivor.node, ListUnreachableNodes(reports)));
  return RecoveryPlan{
      .choice = {shard.epoch, survivor.node, survivor.end_epoch, survivor.end_address,
                 /*is_damaged=*/false, /*is_lossless=*/true},
      .survivor_description = DescribeCandidate(survivor),
      .description = fmt::format(
          "shard {} continues from its {}, without a quorum of its members. That loses no "
          "acknowledged write, unless two of its disks are lost, or etcd has been rolled back or "
          "restored. The copies on {} could then elect a second primary, so they must never meet "
          "an older etcd",
          shard.id, DescribeCandidate(survivor), fmt::join(ListAbsentNodes(shard, reports), ", ")),
      .step = std::move(step)};
}

// Version 0.4 serves lost data as absent: in its salvage of the survivor, and as any later primary
// of a shard that has missed a migration. Every node that is not drained may get a copy of the
// shard, also one that is down now.
Status CheckNodesCanMarkLosses(const ClusterView& view, ShardId shard, const NodeReports& reports,
                               const Candidate& survivor, OtherClosedCopies other_copies) {
  const SlotSet missed_slots =
      FindMissedSlots(view, shard, survivor.held_slots.value_or(SlotSet()));
  const bool has_salvage_loss = survivor.is_damaged || other_copies != OtherClosedCopies::kNone;
  std::vector<std::string> old_nodes;
  for (const auto& [name, report] : reports) {
    const NodeRecord& node = view.nodes.at(name).record;
    const bool is_needed = name == survivor.node ? has_salvage_loss || !missed_slots.empty()
                                                 : !node.is_retired && !missed_slots.empty();
    if (is_needed && node.format_level < kVersion05FormatLevel) old_nodes.push_back(name);
  }
  if (old_nodes.empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "nothing was changed: shard {} would restart from its {}, which may lack keys, "
                   "and version 0.4 would serve those as absent. First upgrade {}. For a node that "
                   "is gone, run `pinkv drain-node NAME` instead",
                   shard, DescribeCandidate(survivor), fmt::join(old_nodes, ", "));
}

Task<Result<RecoveryPlan>> PlanRecovery(NodeLoop& loop, const ClusterView& view,
                                        const NodeReports& reports,
                                        const ShardRecoveryRequest& request) {
  const ShardRecord& shard = view.shards.at(request.shard).record;
  auto [candidates, can_seal, can_elect] = InspectOpenCopies(view, shard, reports);
  if (can_elect) {
    co_return MakeError(ErrorCode::kConflict,
                        "shard {} can seal, so it needs no recovery; to replace its unreachable "
                        "copies, use replace-node or drain-node",
                        shard.id);
  }
  if (can_seal) co_return PlanLosslessRecovery(view, shard, reports, candidates);
  CO_RETURN_IF_ERROR(CheckNoMemberFollowsPrimary(shard, reports));
  CO_RETURN_IF_ERROR(co_await AddRetainedCandidates(loop, view, shard.id, reports, candidates));
  const auto is_eligible = [&](const Candidate& copy) {
    return copy.node == request.source_node.value_or(copy.node);
  };
  // An intact copy has a state that the shard once had, so it goes before a later, damaged one.
  std::ranges::sort(candidates, std::greater{}, [&](const Candidate& copy) {
    return std::tuple(is_eligible(copy), !copy.is_damaged, copy.end_epoch, copy.end_address,
                      copy.path.empty(), copy.node);
  });
  if (candidates.empty() || !is_eligible(candidates.front())) {
    co_return MakeError(ErrorCode::kUnavailable, "no complete copy of shard {} is reachable{}",
                        shard.id, request.source_node ? " on " + *request.source_node : "");
  }
  Candidate& survivor = candidates.front();
  if (survivor.path.empty()) {
    survivor.held_slots = co_await FetchHeldSlots(loop, *shard.FindMember(survivor.id));
  }
  const SlotSet endangered_slots =
      FindEndangeredSlots(view, shard.id, survivor.held_slots, ListServingShards(reports));
  const OtherClosedCopies other_copies = ClassifyOtherClosedCopies(candidates);
  CO_RETURN_IF_ERROR(CheckNodesCanMarkLosses(view, shard.id, reports, survivor, other_copies));
  // Under a new id the node salvages the copy, and retains the original.
  const bool is_salvaged =
      survivor.is_damaged || !endangered_slots.empty() || other_copies == OtherClosedCopies::kLater;
  const CopyId id = is_salvaged ? CopyId{loop.runtime.GetRandom() | 1} : survivor.id;
  CO_ASSIGN_OR_RETURN(
      PlanStep step,
      PlanShardRecovery(view, shard.id,
                        {id, survivor.node, survivor.path.empty() && !is_salvaged, other_copies},
                        ListUnreachableNodes(reports)));
  CO_ASSIGN_OR_RETURN(auto fenced_nodes, co_await FindNodesToFence(loop, view, shard.id, reports));
  co_return RecoveryPlan{
      .choice = {shard.epoch, survivor.node, survivor.end_epoch, survivor.end_address,
                 survivor.is_damaged},
      .survivor_description = DescribeCandidate(survivor),
      .description = DescribeLoss(shard, reports, candidates) +
                     DescribeMigrationLoss(view, shard.id, survivor, endangered_slots),
      .step = std::move(step),
      .fenced_nodes = std::move(fenced_nodes)};
}

// Returns nullopt if a record has changed meanwhile.
Task<Result<std::optional<std::string>>> AttemptRecovery(NodeLoop& loop,
                                                         ShardRecoveryRequest request) {
  const auto view = loop.cluster.view();
  if (!view->placements.contains(request.shard)) {
    co_return MakeError(ErrorCode::kNotFound, "shard {} has no placement", request.shard);
  }
  const NodeReports reports =
      co_await FetchNodeReports(loop.runtime, *view, loop.GetNodeCredentials());
  CO_ASSIGN_OR_RETURN(RecoveryPlan plan, co_await PlanRecovery(loop, *view, reports, request));
  CO_ASSIGN_OR_RETURN(auto recovery,
                      co_await FetchRecordOr(*loop.metadata, RecoveryRecord{.id = request.shard}));
  MetadataTransaction transaction;
  if (request.accepts_data_loss) {
    CO_RETURN_IF_ERROR(CheckChoice(recovery.record.choice, plan, request));
    if (!plan.fenced_nodes.empty()) {
      const Error error =
          co_await AnnounceRecoveryToVoters(loop, *view, request.shard, plan.fenced_nodes);
      if (error.code == ErrorCode::kConflict) co_return std::nullopt;
      co_return std::unexpected(error);
    }
    transaction = std::move(plan.step.transaction);
    RequireUnchanged(transaction, recovery);
  } else {
    recovery.record.choice = plan.choice;
    AddSwap(transaction, recovery.record, recovery.revision);
  }
  const auto committed = co_await loop.metadata->Commit(std::move(transaction));
  if (!committed && committed.error().code == ErrorCode::kConflict) co_return std::nullopt;
  if (!committed && request.accepts_data_loss) {
    co_return MakeError(committed.error().code,
                        "the recovery may or may not have started; check `pinkv status`: {}",
                        committed.error());
  }
  CO_RETURN_IF_ERROR(committed);
  if (!request.accepts_data_loss) {
    co_return MakeError(ErrorCode::kAborted, "nothing was changed. With --accept-data-loss, {}",
                        plan.description);
  }
  LogWarning("{}; {}", plan.description, plan.step.description);
  co_return plan.description;
}

Task<Result<std::string>> DescribeCopiesOnControlLoop(NodeLoop& loop, ShardId shard) {
  const auto view = loop.cluster.view();
  if (!view->cluster) co_return MakeError(ErrorCode::kUnavailable, "etcd has not answered yet");
  const NodeOptions& node = loop.node.options;
  CO_ASSIGN_OR_RETURN(const auto directories,
                      co_await ListRetainedCopies(loop.runtime, node.data_directory, shard));
  const auto poll_end = [&](const CopyDirectory& directory) {
    return loop.retained_log_ends.PollEnd(directory.GetPath(), view->cluster->hash_seed);
  };
  const MonotonicTime deadline = loop.runtime.Now() + kMaxLogScanWait;
  while (true) {
    const auto pending = std::ranges::find_if(
        directories, [&](const CopyDirectory& directory) { return !poll_end(directory); });
    if (pending == directories.end()) break;
    if (loop.runtime.Now() >= deadline) {
      co_return MakeError(ErrorCode::kInProgress, "{} is still reading the log of {}", node.name,
                          pending->GetPath());
    }
    co_await loop.runtime.Sleep(kLogScanPollInterval);
  }
  std::vector<Candidate> copies;
  for (const CopyDirectory& directory : directories) {
    const std::string path = directory.GetPath();
    const Result<ReadableEnd> end = poll_end(directory).value();
    if (!end) {
      loop.retained_log_ends.InvalidateEnd(path);
      LogWarning("shard {}: recover-shard cannot use {}: {}", shard, path, end.error());
      if (end.error().code == ErrorCode::kIo || end.error().code == ErrorCode::kResourceExhausted) {
        copies.push_back({.node = node.name,
                          .id = directory.id,
                          .is_damaged = true,
                          .path = path,
                          .has_io_error = true});
      }
      continue;
    }
    copies.push_back({node.name, directory.id, end->position.epoch, end->position.address,
                      directory.kind == CopyDirectoryKind::kDamaged, path, end->held_slots,
                      end->has_io_error});
  }
  co_return FormatJson(copies);
}

}  // namespace

Task<Result<std::string>> DescribeRetainedCopies(NodeLoop& loop, ShardId shard) {
  return loop.CallOnLoop<Result<std::string>>(kControlLoopIndex, [shard](NodeLoop& control_loop) {
    return DescribeCopiesOnControlLoop(control_loop, shard);
  });
}

Task<Result<std::string>> RecoverShard(NodeLoop& loop, ShardRecoveryRequest request) {
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    CO_ASSIGN_OR_RETURN(const auto description, co_await AttemptRecovery(loop, request));
    if (description) co_return *description;
    co_await loop.runtime.Sleep(kRetryDelay);
  }
  co_return MakeError(ErrorCode::kConflict, "the records of shard {} keep changing; try again",
                      request.shard);
}

}  // namespace pinkv

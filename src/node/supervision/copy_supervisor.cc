#include "node/supervision/copy_supervisor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "cluster/membership/seal_rule.h"
#include "cluster/metadata/record_access.h"
#include "node/supervision/listen_retry.h"
#include "node/supervision/memory_budget.h"
#include "node/supervision/missing_voter.h"
#include "tools/salvage/salvage.h"

namespace pinkv {
namespace {

constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 10s;
// A copy that has stopped with kAborted leaves the others this long to elect a primary without it.
constexpr Duration kWithdrawalDelay = 2s;
// Voters that have restarted cannot do that, unless the copy is replaced.
constexpr int kMaxWithdrawalCount = 3;
// A new copy follows a closed one of its shard within this time.
constexpr Duration kPlacementCheckInterval = 250ms;
// With the delays above, these many failures take at least 22 s and 82 s.
constexpr int kMaxIoFailuresOfLearner = 9;
constexpr int kMaxIoFailuresOfVoter = 15;
// A copy that has run for this long starts counting again.
constexpr Duration kFailureMemory = 1h;

Task<> AcceptProbes(NodeLoop& loop, std::unique_ptr<Listener> listener) {
  LogInfo("the node listens for probes on port {}", listener->port());
  loop.open_peer_ports.insert(listener->port());
  const absl::Cleanup unregister = [&] { loop.open_peer_ports.erase(listener->port()); };
  while (true) (void)co_await listener->Accept();
}

// An election may be waiting for `voter`, and the seal rule can do without one lost disk. Voters
// that fail in step must not all conclude that, so each first registers a learner in its place by
// compare-and-swap. The node's next copy supersedes that learner, as does `voter` if it reopens.
Task<bool> SupersedeVoter(NodeLoop& loop, Versioned<ShardRecord> shard, Member voter) {
  ShardRecord& record = shard.record;
  if (std::ranges::any_of(record.members, [&](const Member& member) {
        return member.is_voter && member.copy != voter.copy && IsSuperseded(record, member);
      })) {
    co_return false;
  }
  if (IsSuperseded(record, voter)) co_return true;
  Member& successor = record.members.emplace_back(std::move(voter));
  successor.copy = CopyId{loop.runtime.GetRandom() | 1};
  successor.is_voter = false;
  co_return (co_await SwapRecord(*loop.metadata, record, shard.revision)).has_value();
}

bool HasAddressChanged(NodeLoop& loop, const CopyIdentity& copy) {
  const auto& shards = loop.cluster.view()->shards;
  const auto shard = shards.find(copy.shard);
  const Member* member = shard == shards.end() ? nullptr : shard->second.record.FindMember(copy.id);
  return member != nullptr && member->host != loop.node.options.advertised_host;
}

bool IsInvariantFailure(const Error& error) {
  return error.code == ErrorCode::kInternal || error.code == ErrorCode::kMalformed;
}

ReusePolicy GetReusePolicy(CopyExit exit) {
  if (exit == CopyExit::kOversized) return ReusePolicy::kIfDeletionIsBlocked;
  return exit == CopyExit::kOutdated ? ReusePolicy::kForbidden : ReusePolicy::kAllowed;
}

}  // namespace

CopySupervisor::CopySupervisor(NodeLoop& loop, DataDirectory& directory, ClusterRecord cluster,
                               const DataDirectoryContents& contents)
    : loop_(loop),
      directory_(directory),
      cluster_(std::move(cluster)),
      retained_(loop, cluster_.hash_seed),
      disk_(loop),
      ports_(loop, contents.copies),
      probe_listener_scope_(loop.runtime),
      scope_(loop.runtime) {
  for (const CopyDirectory& copy : contents.retained_copies) known_copies_.insert(copy.id);
  for (const auto& [shard, identity] : contents.copies) {
    loop_.node.disk_space.lease_budget().ExpectCopy(directory_.GetCopyPath(identity));
    HostedCopy& copy = StartCopy(identity, /*is_saved=*/identity.client_port != 0);
    copy.has_directory = true;
  }
  for (const CopyDirectory& copy : contents.retained_copies) retained_.Add(copy);
  for (const std::string& path : contents.removed_paths) retained_.FinishDeletion(path);
}

Task<Error> CopySupervisor::Run() {
  while (!fatal_error_) {
    const ClusterView& view = *loop_.cluster.view();
    for (const auto& [shard, placement] : view.placements) {
      if (loop_.has_provisional_view) break;
      if (copies_.contains(shard) || !view.shards.contains(shard)) continue;
      StartMissingCopy(view.shards.at(shard).record, placement.record);
    }
    UpdateProbeListener();
    co_await loop_.cluster.changed().WaitFor(kPlacementCheckInterval);
  }
  co_return *fatal_error_;
}

void CopySupervisor::StartMissingCopy(const ShardRecord& shard, const PlacementRecord& placement) {
  const std::string& node = loop_.node.options.name;
  if (!placement.HasNode(node) && !HasCurrentRoleOn(shard, node)) return;
  const Member* unopened = FindUnopenedMember(shard, node);
  if (unopened == nullptr && retained_.IsReplacementPending(shard.id)) return;
  const CopyId id =
      unopened != nullptr
          ? unopened->copy
          : retained_.FindReusable(shard.id).value_or(CopyId{loop_.runtime.GetRandom() | 1});
  const CopyDirectory* retained = retained_.Find(id);
  // Opening it has revealed damage, whose loss the operator has not accepted yet.
  if (retained != nullptr && retained->kind == CopyDirectoryKind::kDamaged) return;
  HostedCopy& copy = StartCopy({shard.id, id}, /*is_saved=*/false);
  copy.needs_salvage = unopened != nullptr && retained == nullptr;
  if (retained != nullptr) copy.source_path = retained_.Take(id).GetPath();
}

CopySupervisor::HostedCopy& CopySupervisor::StartCopy(CopyIdentity identity, bool is_saved) {
  const size_t loop_index = SelectLoop();
  known_copies_.insert(identity.id);
  HostedCopy& copy = copies_[identity.shard] = {
      .identity = identity, .loop_index = loop_index, .is_saved = is_saved};
  loop_.closed_copy_details[identity.shard] = "recovering its data from disk";
  scope_.Spawn(SuperviseCopy(copy));
  return copy;
}

// Among equally loaded loops, the control loop is selected last.
size_t CopySupervisor::SelectLoop() const {
  std::vector<size_t> copy_counts(loop_.node.loops.size());
  for (const auto& [shard, copy] : copies_) ++copy_counts[copy.loop_index];
  return copy_counts.rend() - std::min_element(copy_counts.rbegin(), copy_counts.rend()) - 1;
}

// Probes must still find a blocked port range once the copies have moved away or are closed, so the
// node listens on the lowest free peer port.
void CopySupervisor::UpdateProbeListener() {
  if (!copies_.empty() &&
      !loop_.cluster.view()->HasNodeFlag(loop_.node.options.name, &NodeRecord::is_down)) {
    probe_listener_scope_.CancelAll();
    return;
  }
  if (!probe_listener_scope_.empty() || ports_.is_allocating()) return;
  const Result<uint16_t> client_port = ports_.FindFreePorts([&](uint16_t port) {
    return std::ranges::none_of(
        copies_, [&](const auto& entry) { return entry.second.identity.client_port == port; });
  });
  if (!client_port) return;
  if (auto listener = loop_.ListenOnPort(*client_port + 1)) {
    probe_listener_scope_.Spawn(AcceptProbes(loop_, std::move(*listener)));
  }
}

Task<> CopySupervisor::SuperviseCopy(HostedCopy& copy) {
  const ShardId shard = copy.identity.shard;
  const std::string path = directory_.GetCopyPath(copy.identity);
  std::string& detail = loop_.closed_copy_details[shard];
  Duration delay = kMinRetryDelay;
  while (true) {
    const MonotonicTime start_time = loop_.runtime.Now();
    const Result<CopyExit> exit = co_await RunCopyOnce(copy);
    if (!co_await CheckDirectories(copy)) co_return;
    if (exit) {
      const bool is_outdated = *exit != CopyExit::kRemoved;
      detail = is_outdated ? "needs a full sync" : "removed from the shard";
      loop_.runtime.ReachProbe(is_outdated ? "node.copy_outdated" : "node.copy_removed");
      co_await RetainCopy(copy, CopyDirectoryKind::kRetained, GetReusePolicy(*exit));
      break;
    }
    LogError("shard {}: copy {} stopped: {}", shard, path, exit.error());
    detail = fmt::format("reopening after an error: {}", exit.error());
    if (exit.error().code == ErrorCode::kUnsupportedVersion) {
      fatal_error_ = exit.error();
      co_return;
    }
    const Duration run_time = loop_.runtime.Now() - start_time;
    if (run_time > kMaxRetryDelay) delay = kMinRetryDelay;
    if (run_time > kFailureMemory)
      copy.io_failure_count = copy.invariant_failure_count = copy.withdrawal_count = 0;
    if (const auto kind = co_await HandleFailure(copy, exit.error())) {
      co_await RetainCopy(copy, *kind, ReusePolicy::kAllowed);
      break;
    }
    // The limits on io_failure_count assume that the delay starts with the count.
    if (exit.error().code == ErrorCode::kIo && copy.io_failure_count == 1) delay = kMinRetryDelay;
    if (exit.error().code == ErrorCode::kAborted) delay = std::max(delay, kWithdrawalDelay);
    co_await loop_.runtime.Sleep(std::exchange(delay, std::min(2 * delay, kMaxRetryDelay)));
    loop_.runtime.ReachProbe("node.copy_reopened");
  }
  loop_.node.disk_space.lease_budget().ForgetCopy(path);
  loop_.closed_copy_details.erase(shard);
  copies_.erase(shard);
  probe_listener_scope_.CancelAll();  // A lower port may be free now.
}

Task<std::optional<CopyDirectoryKind>> CopySupervisor::HandleFailure(HostedCopy& copy,
                                                                     Error error) {
  const bool is_installed = !copy.source_path && !copy.needs_salvage;
  if (is_installed && error.code == ErrorCode::kCorruption) {
    loop_.runtime.ReachProbe("node.copy_damaged");
    co_return CopyDirectoryKind::kDamaged;
  }
  if (IsInvariantFailure(error)) ++copy.invariant_failure_count;
  // The files of a disk that fails as a whole are probably intact when it returns.
  if (error.code == ErrorCode::kIo) {
    copy.io_failure_count = co_await disk_.TestDisk() ? copy.io_failure_count + 1 : 0;
  }
  const ClusterView& view = *loop_.cluster.view();
  const ShardId id = copy.identity.shard;
  if (view.IsShardRemoved(id) || (copy.source_path && error.code == ErrorCode::kNotFound)) {
    co_return CopyDirectoryKind::kRetained;
  }
  if (!view.shards.contains(id) || !view.placements.contains(id)) co_return std::nullopt;
  const ShardRecord& shard = view.shards.at(id).record;
  const std::string& node = loop_.node.options.name;
  const bool is_needed = shard.FindMember(copy.identity.id) != nullptr ||
                         (!copy.needs_salvage && (view.placements.at(id).record.HasNode(node) ||
                                                  HasCurrentRoleOn(shard, node)));
  const Member* unopened = FindUnopenedMember(shard, node);
  if (!is_needed || (unopened != nullptr && unopened->copy != copy.identity.id)) {
    co_return CopyDirectoryKind::kRetained;
  }
  if (!is_installed) co_return std::nullopt;
  if (error.code == ErrorCode::kAborted && !loop_.is_stopping &&
      ++copy.withdrawal_count >= kMaxWithdrawalCount && co_await SupersedeWithdrawnCopy(copy)) {
    loop_.runtime.ReachProbe("node.withdrawn_copy_replaced");
    co_return CopyDirectoryKind::kDamaged;
  }
  if (IsInvariantFailure(error) && co_await ShouldRebuildInconsistentCopy(copy)) {
    loop_.runtime.ReachProbe("node.copy_inconsistent");
    co_return CopyDirectoryKind::kDamaged;
  }
  if (!co_await ShouldRebuildUnreadableCopy(copy, error)) co_return std::nullopt;
  disk_.RecordRebuild(id);
  loop_.runtime.ReachProbe("node.copy_unreadable");
  co_return CopyDirectoryKind::kDamaged;
}

Task<bool> CopySupervisor::SupersedeWithdrawnCopy(const HostedCopy& copy) {
  const auto shard = co_await FetchRecord<ShardRecord>(*loop_.metadata, copy.identity.shard);
  const Member* self = shard ? shard->record.FindMember(copy.identity.id) : nullptr;
  if (self == nullptr || !self->is_voter) co_return false;
  co_return co_await SupersedeVoter(loop_, *shard, *self);
}

// The cause may be a bug that every copy meets. A demotion shows that two others work.
Task<bool> CopySupervisor::ShouldRebuildInconsistentCopy(const HostedCopy& copy) {
  const ShardId id = copy.identity.shard;
  if (copy.invariant_failure_count < kMaxIoFailuresOfLearner || inconsistent_shards_.contains(id)) {
    co_return false;
  }
  const auto shard = co_await FetchRecord<ShardRecord>(*loop_.metadata, id);
  if (!shard || shard->record.HasVoterOn(loop_.node.options.name)) co_return false;
  inconsistent_shards_.insert(id);
  co_return true;
}

Task<bool> CopySupervisor::ShouldRebuildUnreadableCopy(const HostedCopy& copy, Error error) {
  if (error.code != ErrorCode::kIo || copy.io_failure_count < kMaxIoFailuresOfLearner) {
    co_return false;
  }
  // The view may show a voter as a learner.
  const auto shard = co_await FetchRecord<ShardRecord>(*loop_.metadata, copy.identity.shard);
  if (!shard) co_return false;
  const Member* self = shard->record.FindMember(copy.identity.id);
  if (self != nullptr && self->is_voter) {
    co_return copy.io_failure_count >=
        kMaxIoFailuresOfVoter&& co_await SupersedeVoter(loop_, *shard, *self);
  }
  if (!disk_.WasRebuiltRecently(copy.identity.shard)) co_return true;
  disk_.QuarantineDisk(error);
  co_return false;
}

Task<> CopySupervisor::RetainCopy(const HostedCopy& copy, CopyDirectoryKind kind,
                                  ReusePolicy reuse_policy) {
  const CopyDirectory retained = directory_.GetCopyDirectory(copy.identity, kind);
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const Status status = co_await directory_.RetainCopy(copy.identity, kind);
    if (status) break;
    LogError("cannot create {}: {}", retained.GetPath(), status.error());
    co_await disk_.TestDisk();
    co_await loop_.runtime.Sleep(delay);
  }
  LogInfo("shard {}: keeping {} until other voters have verified their files", retained.shard,
          retained.GetPath());
  retained_.Add(retained, reuse_policy);
}

Task<Status> CopySupervisor::SalvageRetainedCopies(HostedCopy& copy) {
  Runtime& runtime = loop_.runtime;
  const ShardId shard = copy.identity.shard;
  const auto view = loop_.cluster.view();
  if (!view->shards.contains(shard)) {
    co_return MakeError(ErrorCode::kNotFound, "etcd has no record of shard {}", shard);
  }
  loop_.closed_copy_details[shard] = "salvaging its damaged copies";
  CO_ASSIGN_OR_RETURN(const auto sources, co_await ListRetainedCopies(
                                              runtime, loop_.node.options.data_directory, shard));
  SalvageInput input{runtime, loop_.node.scheduler, cluster_, shard, {}};
  std::ranges::transform(sources, std::back_inserter(input.copy_paths), &CopyDirectory::GetPath);
  // Under this name, the next start deletes an unfinished result.
  const std::string path =
      fmt::format("{}.{:x}.removed", directory_.GetCopyPath(copy.identity), runtime.GetRandom());
  const auto recovery = view->recoveries.find(shard);
  const Result<SalvageReport> report = co_await SalvageIntoCopy(
      std::move(input), path, view->shards.at(shard).record.epoch,
      recovery == view->recoveries.end() ? OtherClosedCopies::kNone
                                         : recovery->second.record.other_closed_copies);
  if (!report) {
    retained_.FinishDeletion(path);
    co_return MakeError(ErrorCode::kAborted, "cannot salvage: {}", report.error());
  }
  for (const std::string& loss : report->losses) LogWarning("shard {}: {}", shard, loss);
  LogWarning("shard {}: salvaged {} keys up to log address {}, with {} losses", shard,
             report->key_count, report->end.address, report->losses.size());
  while (!report->lost_slots.empty() && !loop_.cluster.view()->IsFormatLevel5Enabled()) {
    loop_.closed_copy_details[shard] =
        "its salvage has lost slots, which require version 0.5 on every node that is not drained";
    co_await loop_.cluster.changed().Wait();
  }
  copy.source_path = path;
  copy.needs_salvage = false;
  co_return {};
}

Task<Status> CopySupervisor::AssignPorts(HostedCopy& copy) {
  for (const uint16_t port : {copy.identity.client_port, copy.identity.peer_port()}) {
    if (copy.is_saved &&
        IsPortInUse(co_await ListenWithRetry(loop_.runtime, loop_.GetBindEndpoint(port)))) {
      LogWarning("shard {}: port {} is in use, so the copy takes other ports", copy.identity.shard,
                 port);
      copy.is_saved = false;
    }
  }
  // At a new address, the stored ports may have belonged to another shard.
  if (copy.is_saved && !HasAddressChanged(loop_, copy.identity)) co_return {};
  copy.is_saved = false;
  probe_listener_scope_.CancelAll();
  CO_ASSIGN_OR_RETURN(
      copy.identity.client_port,
      co_await ports_.AllocatePorts(copy.identity.shard, copy.identity.client_port));
  if (copy.source_path) {
    CO_RETURN_IF_ERROR(co_await directory_.InstallCopy(*copy.source_path, copy.identity));
    copy.source_path.reset();
    copy.has_directory = true;
    loop_.runtime.ReachProbe("node.copy_reinstalled");
  }
  CO_RETURN_IF_ERROR(co_await directory_.SaveCopy(copy.identity));
  copy.is_saved = copy.has_directory = true;
  loop_.runtime.ReachProbe("node.copy_saved");
  co_return {};
}

// A restart applies the rules for missing and emptied directories, and locks the directory again.
Task<Status> CopySupervisor::CheckDirectories(const HostedCopy& copy) {
  const Status status = co_await DataDirectory::CheckIdentityExists(
      loop_.runtime, copy.has_directory ? directory_.GetCopyPath(copy.identity)
                                        : loop_.node.options.data_directory);
  if (!status) fatal_error_ = status.error();
  co_return status;
}

Task<Result<CopyExit>> CopySupervisor::RunCopyOnce(HostedCopy& copy) {
  const ShardId shard = copy.identity.shard;
  if (const Member* voter = FindMissingVoter(loop_, shard, known_copies_)) {
    // An earlier copy waits as a retained one, so that `pinkv recover-shard` finds it.
    if (copy.has_directory) co_return CopyExit::kRemoved;
    const CopyId missing_copy = voter->copy;
    co_await WaitUntilMissingVoterIsReplaceable(loop_, shard, known_copies_);
    known_copies_.insert(missing_copy);
    loop_.closed_copy_details[shard] = "recovering its data from disk";
  }
  CO_RETURN_IF_ERROR(co_await CheckDirectories(copy));
  if (copy.needs_salvage) CO_RETURN_IF_ERROR(co_await SalvageRetainedCopies(copy));
  CO_RETURN_IF_ERROR(co_await AssignPorts(copy));
  const NodeOptions& node = loop_.node.options;
  const CopyOptions options{
      .identity = copy.identity,
      .cluster_id = cluster_.cluster_id,
      .store = {
          .directory = directory_.GetCopyPath(copy.identity),
          .hash_seed = cluster_.hash_seed,
          .segment_size_bytes = node.segment_size_bytes,
          .checkpoint_interval = node.checkpoint_interval,
          .memory_budget_bytes =
              ComputeMemoryShare(loop_.node.info.memory_limit_bytes, 0, copies_.size()).share_bytes,
          .group_commit = node.group_commit,
          .conditions = loop_.node.conditions.GetCopyScope(copy.identity.shard)}};
  co_return co_await loop_.CallOnLoop<Result<CopyExit>>(
      copy.loop_index, [options](NodeLoop& loop) { return RunCopy(loop, options); });
}

}  // namespace pinkv

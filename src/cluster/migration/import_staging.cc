#include "cluster/migration/import_staging.h"

#include <absl/cleanup/cleanup.h>

#include "base/logging.h"
#include "cluster/membership/domain_rule.h"
#include "cluster/membership/messages.h"
#include "cluster/migration/source_shard.h"
#include "cluster/sync/upload_load.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kSweepInterval = 5s;
// A checkpoint or a compaction can take a member's disk space for a moment.
constexpr int kMaxRefusalCount = 10;
// By then a voter whose log stream has failed too is demoted.
constexpr Duration kUnreachableTimeout = 2 * kDemotionLag;
// How long a voter's staging may keep failing with errors that are no refusals.
constexpr Duration kStagingRetryTimeout = 15s;
// A staging request that fails later than this has made progress.
constexpr Duration kMinProgressDuration = 2 * transfer::kSilenceTimeout;
// The primary's error for an import that it will never log. No failed connection has this code.
constexpr ErrorCode kAbandonedImportCode = ErrorCode::kNotFound;

bool IsLackOfResources(const Error& error) {
  return error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kLimitExceeded;
}

// A failed connection gets kStagingRetryTimeout instead. kNotFound precedes the primary's download.
bool IsRefusal(const Error& error, bool has_final_files) {
  if (IsLackOfResources(error)) return true;
  return has_final_files && error.code != ErrorCode::kUnavailable &&
         error.code != ErrorCode::kTimeout;
}

Error MakeRetryableError(std::string_view node, const Error& error) {
  return {error.code, fmt::format("{} cannot store the imported files: {}", node, error.message)};
}

Task<Status> WaitForClose(PeerConnection& connection) {
  while (true) CO_RETURN_IF_ERROR(co_await connection.Receive<Staged>());
}

// A voter with a stalled disk never stages the files, and loses its vote or the primary role only
// once it lags behind the log. So an idle log gets records that change nothing.
Task<> AppendWhileLogIsIdle(CopyContext& context) {
  Store& store = context.store;
  while (true) {
    const LogAddress applied = store.applied().address;
    co_await context.runtime.Sleep(kPeerTimeout);
    if (store.is_writing() && store.GetPendingEnd() == applied) store.AppendShardChange({});
  }
}

std::vector<LeaseId> ListStagedImports(const CopyContext& context) {
  std::vector<LeaseId> downloads = context.transfers.ListStagedDownloads();
  std::erase_if(downloads, [&](LeaseId id) { return IsSyncDownload(context.self.copy, id); });
  return downloads;
}

}  // namespace

bool IsMigrationTarget(const CopyContext& context, std::optional<SlotId> slot) {
  return std::ranges::any_of(context.cluster.view()->operations, [&](const auto& entry) {
    const OperationRecord& operation = entry.second.record;
    return operation.type == OperationType::kMigration && operation.shard == context.shard &&
           !operation.IsFinished() && (!slot || operation.slots.Contains(*slot));
  });
}

SlotSet GetStagedSlots(const CopyContext& context) {
  SlotSet slots;
  for (const LeaseId download : ListStagedImports(context)) {
    for (const StagedFile& file : context.store.leases().staging().ListFiles(download)) {
      slots = slots | ~file.omitted_slots;
    }
  }
  return slots;
}

StagedImport::StagedImport(CopyContext& context, std::multiset<ImportId>& active_imports,
                           ImportId id)
    : context_(context),
      active_imports_(active_imports),
      id_(id),
      staged_copies_{context.self.copy},
      changed_(context.runtime),
      scope_(context.runtime) {
  active_imports_.insert(id);
  context_.transfers.AdoptStagedFiles(id, context_.self.copy);
  scope_.Spawn(WatchMembers());
  scope_.Spawn(AppendWhileLogIsIdle(context_));
}

StagedImport::~StagedImport() { active_imports_.extract(id_); }

Task<Result<LogAddress>> StagedImport::Download(PeerAddress source, CheckpointLeaseRequest lease,
                                                TransferProgress& progress) {
  lease.id = LeaseId{id_.value};
  lease.holder = context_.self.node;
  DownloadRequest request{.source = std::move(source), .lease = std::move(lease)};
  return StageFiles(context_.transfers.DownloadCheckpoint(std::move(request), progress));
}

Task<Result<LogAddress>> StagedImport::AddLocalFiles(Checkpoint files) {
  const auto return_files = [](Checkpoint local) -> Task<Result<Checkpoint>> { co_return local; };
  return StageFiles(return_files(std::move(files)));
}

Task<Result<LogAddress>> StagedImport::StageFiles(Task<Result<Checkpoint>> obtain_files) {
  const Result<LogAddress> cut = co_await Race(
      context_.runtime, AddImportAndWaitForVoters(std::move(obtain_files)), WaitForRefusal());
  if (!cut && has_final_files_) co_await AbandonImport();
  if (cut || refusal_ || !IsRefusal(cut.error(), /*has_final_files=*/false)) co_return cut;
  co_return std::unexpected(MakeRetryableError(context_.self.node, cut.error()));
}

Task<Result<LogAddress>> StagedImport::AddImportAndWaitForVoters(
    Task<Result<Checkpoint>> obtain_files) {
  CO_ASSIGN_OR_RETURN(Checkpoint files, co_await obtain_files);
  const LogAddress cut = files.cut_address;
  has_final_files_ = true;
  is_adding_import_ = true;
  const Status status = co_await context_.transfers.AddImport(id_, std::move(files));
  is_adding_import_ = false;
  if (refusal_) co_return std::unexpected(*refusal_);
  CO_RETURN_IF_ERROR(status);
  if (context_.store.FindImport(id_) != nullptr) {
    CO_RETURN_IF_ERROR(context_.store.CheckImportedTime(id_));
  }
  context_.runtime.ReachProbe("migration.copied");
  co_await WaitForVoters();
  co_return cut;
}

const ShardRecord& StagedImport::GetRecord() const {
  return GetShardRecord(*context_.cluster.view(), context_.shard);
}

// A voter on a `disk-full` node gets no log while another replica can commit, so it loses its vote
// at the shard's next record whether or not it has the files. An unreachable voter that still has
// its log stream fetches them when it receives the import's record, or else loses its vote.
bool StagedImport::NeedsStagedFiles(const Member& member) const {
  const ShardRecord& record = GetRecord();
  const auto can_stage = [&](const Member& voter) {
    return !context_.cluster.view()->HasNodeFlag(voter.node, &NodeRecord::is_disk_full) &&
           !unreachable_copies_.contains(voter.copy);
  };
  const auto can_commit_instead = [&](const Member& other) {
    return other.is_voter && other.copy != context_.self.copy && can_stage(other) &&
           CanCommitAlone(other.copy,
                          GetRemoteVoters(*context_.cluster.view(), record, context_.self));
  };
  return member.is_voter &&
         (can_stage(member) || std::ranges::none_of(record.members, can_commit_instead));
}

Task<> StagedImport::WaitForVoters() {
  while (std::ranges::any_of(GetRecord().members, [&](const Member& member) {
    return NeedsStagedFiles(member) && !staged_copies_.contains(member.copy);
  })) {
    co_await changed_.Wait();
  }
}

Task<Result<LogAddress>> StagedImport::WaitForRefusal() {
  // A cancelled AddImport would still add the import, after AbandonImport.
  while (!refusal_ || is_adding_import_) co_await changed_.Wait();
  co_return std::unexpected(*refusal_);
}

// The sweep discards the import on each copy where this fails.
Task<> StagedImport::AbandonImport() {
  is_abandoned_ = true;
  for (PeerConnection* connection : staging_connections_) {
    connection->SendError({kAbandonedImportCode, fmt::format("import {} is abandoned", id_)});
  }
  (void)co_await context_.store.DiscardImport(id_);
  const MonotonicTime deadline = context_.runtime.Now() + kPeerTimeout;
  while (!staging_connections_.empty() && context_.runtime.Now() < deadline) {
    co_await changed_.WaitFor(deadline - context_.runtime.Now());
  }
}

Task<> StagedImport::WatchMembers() {
  std::set<CopyId> asked_copies;
  const UploadCounts upload_counts = CountOtherUploads(*context_.cluster.view(), context_.shard);
  // The import waits for every voter anyway, so a slow one delays nothing as a relay.
  std::optional<CopyId> last_voter;
  while (true) {
    for (const Member& member : ListRelayChain(GetRecord(), context_.self.copy, upload_counts)) {
      if (!asked_copies.insert(member.copy).second) continue;
      scope_.Spawn(KeepStaged(member.copy, last_voter));
      scope_.Spawn(MonitorReachability(member.copy));
      if (member.is_voter) last_voter = member.copy;
    }
    changed_.NotifyAll();
    co_await context_.cluster.changed().Wait();
  }
}

// A member whose connection to the primary fails tries a voter that has staged the files. If it
// gets them from neither, it counts as unreachable until it has them.
Task<> StagedImport::KeepStaged(CopyId copy, std::optional<CopyId> relay) {
  const auto find_staged_voter = [&]() -> std::optional<CopyId> {
    for (const Member& voter : GetRecord().members) {
      if (voter.copy == context_.self.copy) continue;
      if (staged_copies_.contains(voter.copy) && NeedsStagedFiles(voter)) return voter.copy;
    }
    return {};
  };
  MonotonicTime retry_deadline = kNoDeadline;
  for (int refusal_count = 0; !is_abandoned_;) {
    if (const Member* member = GetRecord().FindMember(copy)) {
      const MonotonicTime start_time = context_.runtime.Now();
      const PeerAddress address = member->GetPeerAddress();
      const bool is_relay_staged = relay && staged_copies_.contains(*relay);
      Task<Status> staging =
          relay ? Race(context_.runtime, RequestStaging(address, RelayedStageRequest{id_, *relay}),
                       WaitForDemotion(*relay))
                : RequestStaging(address, StageRequest{id_});
      const Status status = co_await staging;
      LogDebug("{}: staging on copy {:016x} ended: {}", context_.GetName(), copy, status.error());
      if (is_abandoned_) break;
      const MonotonicTime now = context_.runtime.Now();
      const bool has_progressed =
          staged_copies_.erase(copy) > 0 || now - start_time > kMinProgressDuration;
      const bool is_refusal = IsRefusal(status.error(), has_final_files_);
      refusal_count = is_refusal ? refusal_count + 1 : 0;
      if (!is_relay_staged && !is_refusal) {
        relay = find_staged_voter();
      } else if (!is_relay_staged || !IsLackOfResources(status.error())) {
        relay.reset();
      }
      member = GetRecord().FindMember(copy);
      const bool is_needed = member != nullptr && NeedsStagedFiles(*member);
      retry_deadline = is_needed && has_final_files_ && !has_progressed
                           ? std::min(retry_deadline, now + kStagingRetryTimeout)
                           : kNoDeadline;
      if (refusal_count >= kMaxRefusalCount && is_needed) {
        refusal_ = MakeRetryableError(member->node, status.error());
        changed_.NotifyAll();
      } else if (now >= retry_deadline && (is_refusal || !relay)) {
        if (!is_refusal) unreachable_copies_.insert(copy);
        if (NeedsStagedFiles(*member)) {
          refusal_ = Error{ErrorCode::kUnavailable,
                           fmt::format("{} has not received the imported files from {}: {}",
                                       member->node, context_.self.node, status.error().message)};
        }
        changed_.NotifyAll();
      }
    }
    co_await context_.runtime.Sleep(kRetryDelay);
  }
  changed_.NotifyAll();
}

Task<> StagedImport::MonitorReachability(CopyId copy) {
  Runtime& runtime = context_.runtime;
  MonotonicTime reachable_time = runtime.Now();
  bool was_unreachable = false;
  while (true) {
    co_await runtime.Sleep(kPeerTimeout);
    const Member* member = GetRecord().FindMember(copy);
    bool is_reachable = member == nullptr || staged_copies_.contains(copy);
    if (!is_reachable) {
      const auto reply = co_await context_.peers.Call<PollReply>(
          member->GetPeerAddress(), PeerService::kMembership, MembershipRequest(PollRequest{}),
          kPeerTimeout);
      is_reachable = reply.has_value();
    }
    if (is_reachable) {
      reachable_time = runtime.Now();
      // An answer does not prove that the member can open the download's connection.
      const bool has_recovered =
          std::exchange(was_unreachable, false) || staged_copies_.contains(copy);
      if (has_recovered && unreachable_copies_.erase(copy) > 0) changed_.NotifyAll();
    } else if (runtime.Now() - reachable_time >= kUnreachableTimeout) {
      was_unreachable = true;
      unreachable_copies_.insert(copy);
      changed_.NotifyAll();
    }
  }
}

Task<Status> StagedImport::WaitForDemotion(CopyId copy) {
  while (true) {
    const Member* member = GetRecord().FindMember(copy);
    if (member == nullptr || !NeedsStagedFiles(*member)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "copy {:016x} is full, unreachable or no longer a voter", copy);
    }
    co_await changed_.Wait();
  }
}

Task<Status> StagedImport::RequestStaging(PeerAddress member, MigrationRequest request) {
  CO_ASSIGN_OR_RETURN(
      const auto connection,
      co_await WithTimeout(context_.runtime, transfer::kSilenceTimeout,
                           context_.peers.Connect(member, PeerService::kMigration)));
  if (is_abandoned_) co_return MakeError(kAbandonedImportCode, "import {} is abandoned", id_);
  staging_connections_.push_back(connection.get());
  const absl::Cleanup unregister = [&] { std::erase(staging_connections_, connection.get()); };
  connection->Send(request);
  CO_RETURN_IF_ERROR(co_await connection->Receive<Staged>());
  staged_copies_.insert(member.copy);
  changed_.NotifyAll();
  co_return co_await WaitForClose(*connection);
}

ImportStagingService::ImportStagingService(CopyContext& context, Replicator& replicator)
    : context_(context), replicator_(replicator), scope_(context.runtime) {
  scope_.Spawn(DiscardAbandonedImports());
}

Task<> ImportStagingService::Answer(StageRequest request, PeerConnection& connection) {
  return StageUntilClosed(request.id, std::nullopt, connection);
}

Task<> ImportStagingService::Answer(RelayedStageRequest request, PeerConnection& connection) {
  const Member* relay =
      GetShardRecord(*context_.cluster.view(), context_.shard).FindMember(request.relay);
  return StageUntilClosed(request.id,
                          relay != nullptr ? std::optional(relay->GetPeerAddress()) : std::nullopt,
                          connection);
}

Task<> ImportStagingService::StageUntilClosed(ImportId id, std::optional<PeerAddress> relay,
                                              PeerConnection& connection) {
  const auto active = active_imports_.insert(id);
  const absl::Cleanup deactivate = [&] { active_imports_.erase(active); };
  context_.transfers.AdoptStagedFiles(id, context_.self.copy);
  // A closed connection alone proves nothing: the import's record may still be in transit.
  bool is_abandoned = false;
  const auto wait_for_close = [&]() -> Task<Status> {
    const Status close_status = co_await WaitForClose(connection);
    is_abandoned = close_status.error().code == kAbandonedImportCode;
    co_return close_status;
  };
  const Status status = co_await Race(
      context_.runtime, FetchAndConfirm(id, std::move(relay), connection), wait_for_close());
  if (is_abandoned) scope_.Spawn(DiscardFailedImport(id));
  co_await connection.Reply<Staged>(std::unexpected(status.error()));
}

// Returns only an error.
Task<Status> ImportStagingService::FetchAndConfirm(ImportId id, std::optional<PeerAddress> relay,
                                                   PeerConnection& connection) {
  const Epoch epoch = replicator_.epoch();
  // A primary that lost power never closes its connections.
  const auto wait_for_next_epoch = [&]() -> Task<Status> {
    while (replicator_.epoch() == epoch) co_await replicator_.role_changed().Wait();
    co_return MakeError(ErrorCode::kUnavailable, "epoch {} of {} has ended", epoch,
                        context_.GetName());
  };
  const Member* primary = replicator_.FindPrimary();
  if (primary == nullptr) {
    co_return MakeError(ErrorCode::kUnavailable, "{} has no primary", context_.GetName());
  }
  CO_RETURN_IF_ERROR(
      co_await Race(context_.runtime,
                    context_.transfers.StageImport(primary->GetPeerAddress(), std::move(relay), id),
                    wait_for_next_epoch()));
  connection.Send(Staged{});
  co_return co_await wait_for_next_epoch();
}

Task<> ImportStagingService::DiscardFailedImport(ImportId id) {
  // A cancelled StageImport may still be loading the indexes.
  const MonotonicTime deadline = context_.runtime.Now() + 2 * kSweepInterval;
  while (context_.store.FindImport(id) == nullptr) {
    if (context_.runtime.Now() >= deadline) co_return;
    co_await context_.runtime.Sleep(kRetryDelay);
  }
  // A failure leaves the import for the sweep.
  (void)co_await context_.store.DiscardImport(id);
}

// An import goes once two consecutive sweeps find it unused, so files that were just fetched for a
// record get time to be named by it.
Task<> ImportStagingService::DiscardAbandonedImports() {
  std::set<ImportId> previously_unused;
  while (true) {
    co_await context_.runtime.Sleep(kSweepInterval);
    const std::vector<ImportId> unused_imports = context_.store.ListUnusedImports();
    std::set<ImportId> unused(unused_imports.begin(), unused_imports.end());
    for (const LeaseId download : ListStagedImports(context_)) {
      unused.insert(ImportId{download.value});
    }
    std::erase_if(unused, [&](ImportId id) {
      return active_imports_.contains(id) || context_.transfers.IsDownloading(LeaseId{id.value});
    });
    for (const ImportId id : std::exchange(previously_unused, unused)) {
      if (!unused.contains(id) || active_imports_.contains(id)) continue;
      // A failure leaves the import for the next sweep.
      (void)co_await context_.store.DiscardImport(id);
      if (IsMigrationTarget(context_)) continue;
      (void)co_await context_.transfers.DiscardStagedFiles(LeaseId{id.value});
    }
  }
}

}  // namespace pinkv

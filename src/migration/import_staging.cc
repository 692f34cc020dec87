#include "migration/import_staging.h"

#include <absl/cleanup/cleanup.h>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kSweepInterval = 5s;

Task<Status> WaitForClose(PeerConnection& connection) {
  while (true) CO_RETURN_IF_ERROR(co_await connection.Receive<Staged>());
}

}  // namespace

StagedImport::StagedImport(CopyContext& context, std::multiset<ImportId>& active_imports,
                           ImportId id)
    : context_(context),
      active_imports_(active_imports),
      id_(id),
      staged_copies_{context.self.copy},
      changed_(context.runtime),
      scope_(context.runtime) {
  active_imports_.insert(id);
  scope_.Spawn(WatchMembers());
}

StagedImport::~StagedImport() { active_imports_.extract(id_); }

Task<Result<LogAddress>> StagedImport::Download(PeerAddress source, CheckpointLeaseRequest lease,
                                                TransferProgress& progress) {
  lease.id = LeaseId{id_.value};
  lease.holder = context_.self.node;
  const DownloadRequest request{.source = std::move(source), .lease = std::move(lease)};
  CO_ASSIGN_OR_RETURN(Checkpoint files,
                      co_await context_.transfers.DownloadCheckpoint(request, progress));
  const LogAddress cut = files.cut_address;
  CO_RETURN_IF_ERROR(co_await context_.store.AddImport(id_, std::move(files)));
  CO_RETURN_IF_ERROR(co_await context_.transfers.DiscardStagedFiles(request.lease.id));
  context_.runtime.ReachProbe("migration.copied");
  co_await WaitForVoters();
  co_return cut;
}

const ShardRecord& StagedImport::GetShardRecord() const {
  static const ShardRecord kAbsent;
  const auto& shards = context_.cluster.view()->shards;
  const auto entry = shards.find(context_.shard);
  return entry == shards.end() ? kAbsent : entry->second.record;
}

Task<> StagedImport::WaitForVoters() {
  while (std::ranges::any_of(GetShardRecord().members, [&](const Member& member) {
    return member.is_voter && !staged_copies_.contains(member.copy);
  })) {
    co_await changed_.Wait();
  }
}

Task<> StagedImport::WatchMembers() {
  std::set<CopyId> asked_copies = {context_.self.copy};
  while (true) {
    for (const Member& member : GetShardRecord().members) {
      if (asked_copies.insert(member.copy).second) scope_.Spawn(KeepStaged(member.copy));
    }
    changed_.NotifyAll();
    co_await context_.cluster.changed().Wait();
  }
}

Task<> StagedImport::KeepStaged(CopyId copy) {
  while (true) {
    if (const Member* member = GetShardRecord().FindMember(copy)) {
      const Status status = co_await RequestStaging(member->GetPeerAddress());
      LogDebug("{}: staging on copy {:016x} ended: {}", context_.GetName(), copy, status.error());
      staged_copies_.erase(copy);
    }
    co_await context_.runtime.Sleep(kRetryDelay);
  }
}

Task<Status> StagedImport::RequestStaging(PeerAddress member) {
  CO_ASSIGN_OR_RETURN(const auto connection,
                      co_await context_.peers.Connect(member, PeerService::kMigration));
  connection->Send(MigrationRequest(StageRequest{id_}));
  CO_RETURN_IF_ERROR(co_await connection->Receive<Staged>());
  staged_copies_.insert(member.copy);
  changed_.NotifyAll();
  co_return co_await WaitForClose(*connection);
}

ImportKeeper::ImportKeeper(CopyContext& context, Replicator& replicator)
    : context_(context), replicator_(replicator), scope_(context.runtime) {
  scope_.Spawn(DiscardAbandonedImports());
}

Task<> ImportKeeper::Answer(StageRequest request, PeerConnection& connection) {
  const auto active = active_imports_.insert(request.id);
  const absl::Cleanup deactivate = [&] { active_imports_.erase(active); };
  const Status status = co_await Race(context_.runtime, FetchAndConfirm(request.id, connection),
                                      WaitForClose(connection));
  co_await connection.Reply<Staged>(std::unexpected(status.error()));
}

// Ends with the epoch, since a primary that lost power never closes its connection.
Task<Status> ImportKeeper::FetchAndConfirm(ImportId id, PeerConnection& connection) {
  const Epoch epoch = replicator_.epoch();
  if (const Member* primary = replicator_.FindPrimary()) {
    CO_RETURN_IF_ERROR(co_await context_.transfers.FetchImport(primary->GetPeerAddress(), id,
                                                               WorkClass::kRebalance));
    connection.Send(Staged{});
    while (replicator_.epoch() == epoch) co_await replicator_.role_changed().Wait();
  }
  co_return MakeError(ErrorCode::kUnavailable, "{} lost its primary", context_.GetName());
}

// An import goes once two consecutive sweeps find it unused, so files that were just fetched for a
// record get time to be named by it.
Task<> ImportKeeper::DiscardAbandonedImports() {
  std::set<ImportId> previously_unused;
  while (true) {
    co_await context_.runtime.Sleep(kSweepInterval);
    const std::vector<ImportId> unused_imports = context_.store.ListUnusedImports();
    std::set<ImportId> unused(unused_imports.begin(), unused_imports.end());
    for (const LeaseId download : context_.transfers.ListStagedDownloads()) {
      const bool is_full_sync = download.value == context_.self.copy.value;
      if (!is_full_sync) unused.insert(ImportId{download.value});
    }
    std::erase_if(unused, [&](ImportId id) { return active_imports_.contains(id); });
    for (const ImportId id : std::exchange(previously_unused, unused)) {
      if (!unused.contains(id) || active_imports_.contains(id)) continue;
      // A failure leaves the import for the next sweep.
      (void)co_await context_.store.DiscardImport(id);
      (void)co_await context_.transfers.DiscardStagedFiles(LeaseId{id.value});
    }
  }
}

}  // namespace pinkv

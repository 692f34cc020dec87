#include "cluster/transfer/transfer_service.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/transfer/import_memory.h"

namespace pinkv {
namespace {

using transfer::DownloadOutcome;
using transfer::DownloadState;

constexpr Duration kAbandonedDownloadTimeout = 1h;
// Twice the longest interval at which the node updates the limit of StorageContext::import_memory.
constexpr Duration kMemorySampleDelay = 1s;

Checkpoint BuildCheckpoint(const DownloadState& state) {
  return {state.offer->cut_address, state.offer->metadata, state.files};
}

std::unexpected<Error> MakeReleasedFileError(const PeerAddress& source) {
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} offered a released file without a resumed lease",
                   source.endpoint.ToString());
}

// Until the node has sampled the loaded indexes, the quota's limit still includes their memory.
Task<> ReleaseAfterMemorySample(Runtime& runtime, std::unique_ptr<MemoryReservation> reservation) {
  if (reservation && !reservation->empty()) co_await runtime.Sleep(kMemorySampleDelay);
}

}  // namespace

TransferService::TransferService(std::unique_ptr<TransferStore> store, PeerNetwork& peers)
    : store_(std::move(store)),
      runtime_(store_->context().runtime),
      peers_(peers),
      incarnation_(runtime_.GetRandom()),
      scope_(runtime_) {
  scope_.Spawn(transfer::ServeUploads(*store_, downloads_, uploads_, peers));
  scope_.Spawn(DiscardAbandonedDownloads());
}

Task<Result<Checkpoint>> TransferService::DownloadCheckpoint(DownloadRequest request,
                                                             TransferProgress& progress) {
  const LeaseId id = request.download_id.value_or(request.lease.id);
  if (downloads_.contains(id)) {
    co_return MakeError(ErrorCode::kConflict, "download {:016x} is running already", id);
  }
  BeginDownload(id);
  const absl::Cleanup end_download = [&] { EndDownload(id); };
  request.lease.holder_incarnation = incarnation_;
  while (true) {
    DownloadState& state = *downloads_.at(id);
    state.is_relayable = true;
    state.update = request.update;
    state.transfer_bytes = request.transfer_bytes;
    state.is_repair = request.is_repair;
    request.lease.attempt = ++attempt_count_;
    transfer::OpenRequest open{transfer::CheckpointRequest{request.lease}, request.work_class};
    CO_ASSIGN_OR_RETURN(const DownloadOutcome outcome,
                        co_await RunDownload(*store_, peers_, request.source, std::move(open), id,
                                             state, progress));
    if (outcome == DownloadOutcome::kComplete) co_return BuildCheckpoint(state);
    if (request.lease.replaces_existing) co_return MakeReleasedFileError(request.source);
    request.lease.replaces_existing = true;
    if (!state.offer) continue;
    // The uploads that relay that offer must fail.
    EndDownload(id);
    BeginDownload(id);
  }
}

Task<Status> TransferService::FetchImport(PeerAddress source, ImportId id) {
  CO_RETURN_IF_ERROR(co_await DownloadImport(source, source, id, /*is_staging=*/false));
  co_return co_await UnstageFiles(LeaseId{id.value});
}

Task<Status> TransferService::StageImport(PeerAddress source, std::optional<PeerAddress> relay,
                                          ImportId id) {
  co_return co_await DownloadImport(source, relay.value_or(source), id, /*is_staging=*/true);
}

Task<Status> TransferService::AddImport(ImportId id, Checkpoint files) {
  std::unique_ptr<MemoryReservation> memory;
  CO_RETURN_IF_ERROR(co_await ReserveIndexMemory(store_->context(), files.files, memory));
  const LeaseId download_id{id.value};
  while (downloads_.contains(download_id)) co_await downloads_.at(download_id)->changed.Wait();
  BeginDownload(download_id).final_files = &files;
  const absl::Cleanup end_download = [&] { EndDownload(download_id); };
  const Status status = co_await StoreImport(id, files);
  scope_.Spawn(ReleaseAfterMemorySample(runtime_, std::move(memory)));
  co_return status;
}

Task<Status> TransferService::StoreImport(ImportId id, Checkpoint files) {
  const Status status = co_await store_->AddImport(id, std::move(files));
  if (!status && status.error().code == ErrorCode::kCorruption) {
    CO_RETURN_IF_ERROR(co_await UnstageFiles(LeaseId{id.value}));
  }
  co_return status;
}

void TransferService::AdoptStagedFiles(ImportId id, CopyId self) {
  if (downloads_.contains(LeaseId{id.value})) return;
  for (const LeaseId download : ListStagedDownloads()) {
    if (IsSyncDownload(self, download) || downloads_.contains(download)) continue;
    store_->leases().staging().MoveFiles(download, LeaseId{id.value});
  }
}

Task<Status> TransferService::DownloadImport(PeerAddress source, PeerAddress relay, ImportId id,
                                             bool is_staging) {
  const LeaseId download_id{id.value};
  while (downloads_.contains(download_id)) co_await downloads_.at(download_id)->changed.Wait();
  if (store_->FindImport(id) != nullptr) co_return {};

  DownloadState& relayed_state = BeginDownload(download_id);
  const absl::Cleanup end_download = [&] { EndDownload(download_id); };
  relayed_state.is_relayable = is_staging;
  DownloadState final_state(runtime_);
  // The source may retry a relayed download against a newer checkpoint. The second pass obtains the
  // final file list, and normally reuses every file.
  for (const bool accepts_relay : {true, false}) {
    DownloadState& state = accepts_relay ? relayed_state : final_state;
    const PeerAddress& peer = accepts_relay ? relay : source;
    TransferProgress progress;
    transfer::OpenRequest open{transfer::ImportRequest{id, accepts_relay},
                               is_staging ? WorkClass::kRebalance : WorkClass::kRepair};
    CO_ASSIGN_OR_RETURN(
        const DownloadOutcome outcome,
        co_await RunDownload(*store_, peers_, peer, std::move(open), download_id, state, progress));
    if (outcome != DownloadOutcome::kComplete) co_return MakeReleasedFileError(peer);
    if (state.offer->is_relayed) {
      runtime_.ReachProbe("transfer.import_relayed");
      final_state.update.open_files = state.files;
      continue;
    }
    std::unique_ptr<MemoryReservation> memory;
    if (is_staging) {
      CO_RETURN_IF_ERROR(co_await ReserveIndexMemory(store_->context(), state.files, memory));
    }
    const Status status = co_await StoreImport(id, BuildCheckpoint(state));
    scope_.Spawn(ReleaseAfterMemorySample(runtime_, std::move(memory)));
    co_return status;
  }
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "{} relayed import {:016x} without accepts_relay", source.endpoint.ToString(),
                      id);
}

Task<Status> TransferService::DiscardStagedFiles(LeaseId id) {
  if (downloads_.contains(id)) {
    co_return MakeError(ErrorCode::kConflict, "download {:016x} is still running", id);
  }
  co_return co_await UnstageFiles(id);
}

std::vector<LeaseId> TransferService::ListStagedDownloads() const {
  return store_->leases().staging().ListDownloads();
}

DownloadState& TransferService::BeginDownload(LeaseId id) {
  return *(downloads_[id] = std::make_shared<DownloadState>(runtime_));
}

void TransferService::EndDownload(LeaseId id) {
  const auto download = downloads_.extract(id);
  download.mapped()->has_ended = true;
  download.mapped()->relay.Close();
  download.mapped()->changed.NotifyAll();
  std::erase(idle_downloads_, id);
}

Task<Status> TransferService::UnstageFiles(LeaseId id) {
  DownloadTable& staging = store_->leases().staging();
  for (const StagedFile& file : staging.ListFiles(id)) staging.Remove(id, file.id);
  const Status status = co_await staging.WaitUntilDurable();
  if (!status) store_->ReportIfLocalFailure(status.error());
  co_return status;
}

Task<> TransferService::DiscardAbandonedDownloads() {
  while (true) {
    idle_downloads_ = ListStagedDownloads();
    co_await runtime_.Sleep(kAbandonedDownloadTimeout);
    while (!idle_downloads_.empty()) {
      const LeaseId id = idle_downloads_.back();
      idle_downloads_.pop_back();
      // A running download is refused, and a failure of the disk has been reported.
      (void)co_await DiscardStagedFiles(id);
    }
  }
}

}  // namespace pinkv

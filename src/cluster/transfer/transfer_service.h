// Streams checkpoint files between shard copies, for full syncs and migrations.
//
// One object per copy is both source and receiver. Received files are staged: they are on disk in
// the copy's FileRegistry, but no manifest names them. Staged data survives cancellation and
// restarts, and a later download under the same id reuses every chunk whose content matches.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/rpc/peer_network.h"
#include "cluster/transfer/download.h"
#include "cluster/transfer/upload.h"
#include "storage/store/store.h"

namespace pinkv {

// A full sync stages each of its unfinished slot groups under an id of its own.
inline constexpr size_t kMaxSyncDownloadCount = 4;
inline LeaseId GetSyncDownloadId(CopyId copy, size_t index) { return {copy.value + index}; }
inline bool IsSyncDownload(CopyId copy, LeaseId id) {
  return id.value - copy.value < kMaxSyncDownloadCount;
}

struct DownloadRequest {
  PeerAddress source;
  // The source takes a checkpoint if minimum_cut needs one.
  CheckpointLeaseRequest lease;
  WorkClass work_class = WorkClass::kRebalance;
  transfer::UpdateOptions update;
  std::optional<LeaseId> download_id{};  // Names the staged data. By default, lease.id does.
  uint64_t transfer_bytes = 0;           // See DownloadState.
  bool is_repair = false;                // Likewise.
};

class TransferService {
 public:
  // Starts serving PeerService::kTransfer.
  TransferService(Store& store, PeerNetwork& peers)
      : TransferService(MakeTransferStore(store), peers) {}
  TransferService(std::unique_ptr<TransferStore> store, PeerNetwork& peers);

  // One attempt. Returns the source's checkpoint, restricted to request.lease.slots, as verified,
  // durable local files. Fails when the source makes no progress. On success the source's lease
  // pins no file; it ends too, unless it pins the log. Fails with kConflict while another download
  // has the same id.
  Task<Result<Checkpoint>> DownloadCheckpoint(DownloadRequest request, TransferProgress& progress);

  // Obtains import `id` from another copy of this shard and calls Store::AddImport. The source has
  // the import, or is still downloading it under LeaseId{id.value} and relays each file as it
  // completes. Concurrent calls for one id share the work. It succeeds only once the source has
  // called AddImport itself, so both copies have the same content.
  Task<Status> FetchImport(PeerAddress source, ImportId id);
  // FetchImport ahead of the import's record, at a lower priority. It relays the files to other
  // copies, and leaves them staged. They come from `relay`, if given, which also calls StageImport.
  Task<Status> StageImport(PeerAddress source, std::optional<PeerAddress> relay, ImportId id);

  // Store::AddImport of downloaded `files`. If one is damaged, the next attempt reuses none. Other
  // copies can add the import meanwhile, so whatever the result is, `id` must never get other
  // files.
  Task<Status> AddImport(ImportId id, Checkpoint files);

  // Lets import `id` reuse the files of earlier imports: of every idle download except the full
  // sync of `self`. Each attempt needs its own id, because an id names one file list on every copy.
  void AdoptStagedFiles(ImportId id, CopyId self);

  // Lets the collector delete the files staged under `id` that nothing else refers to. Fails with
  // kConflict while that download runs. Happens by itself after one to two hours without an
  // attempt.
  Task<Status> DiscardStagedFiles(LeaseId id);
  std::vector<LeaseId> ListStagedDownloads() const;

  // An upload ends with its connection, or when its lease expires or is revoked.
  bool has_uploads() const { return !uploads_.empty(); }
  bool IsDownloading(LeaseId id) const { return downloads_.contains(id); }

 private:
  Task<Status> DownloadImport(PeerAddress source, PeerAddress relay, ImportId id, bool is_staging);
  Task<Status> StoreImport(ImportId id, Checkpoint files);
  transfer::DownloadState& BeginDownload(LeaseId id);
  void EndDownload(LeaseId id);
  Task<Status> UnstageFiles(LeaseId id);
  Task<> DiscardAbandonedDownloads();

  std::unique_ptr<TransferStore> store_;
  Runtime& runtime_;
  PeerNetwork& peers_;
  uint64_t incarnation_;
  uint64_t attempt_count_ = 0;
  transfer::RunningDownloads downloads_;
  transfer::RunningUploads uploads_;
  std::vector<LeaseId> idle_downloads_;  // Without an attempt since the last search for them.
  TaskScope scope_;
};

}  // namespace pinkv

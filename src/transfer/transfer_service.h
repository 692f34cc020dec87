// Streams checkpoint files between shard copies, for full syncs and migrations.
//
// One object per copy is both source and receiver. Received files are staged: they are on disk in
// the copy's FileRegistry, but no manifest names them. Staged data survives cancellation and
// restarts, and a later download under the same id reuses every chunk whose content matches.
#pragma once

#include <vector>

#include "rpc/peer_network.h"
#include "store/store.h"

namespace pinkv {

struct TransferProgress {
  uint64_t bytes_total = 0;
  uint64_t bytes_done = 0;      // Verified and written, reused chunks included.
  uint64_t bytes_received = 0;  // Over the network. Accumulates across calls.
  bool is_queued = false;       // The source's admission has not granted the lease yet.
};

struct DownloadRequest {
  PeerAddress source;
  // lease.id also names the staged data. The source takes a checkpoint if minimum_cut needs one.
  CheckpointLeaseRequest lease;
  WorkClass work_class = WorkClass::kRebalance;
};

class TransferService {
 public:
  // Starts serving PeerService::kTransfer.
  TransferService(Store& store, PeerNetwork& peers);

  // One attempt. Returns the source's checkpoint, restricted to request.lease.slots, as verified,
  // durable local files. Fails when the source makes no progress. On success the source's lease
  // pins no file; it ends too, unless it pins the log.
  Task<Result<Checkpoint>> DownloadCheckpoint(DownloadRequest request, TransferProgress& progress);

  // Obtains import `id` from another copy of this shard and calls Store::AddImport. The source has
  // the import, or is still downloading it under LeaseId{id.value} and relays each file as it
  // completes. Concurrent calls for one id share the work.
  Task<Status> FetchImport(PeerAddress source, ImportId id);

  // Lets the collector delete the files staged under `id` that nothing else refers to.
  Task<Status> DiscardStagedFiles(LeaseId id);
  std::vector<LeaseId> ListStagedDownloads() const;
};

}  // namespace pinkv

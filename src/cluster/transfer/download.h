// The receiver's side of one transfer connection.
#pragma once

#include <string>

#include "cluster/rpc/peer_network.h"
#include "cluster/transfer/download_state.h"
#include "cluster/transfer/transfer_store.h"

namespace pinkv {

struct TransferProgress {
  uint64_t bytes_total = 0;
  uint64_t bytes_done = 0;        // Verified, reused chunks included.
  uint64_t bytes_received = 0;    // Over the network. Accumulates across calls.
  bool is_queued = false;         // The source's admission has not granted the lease yet.
  std::string queue_reason;       // Names the lease cap that would let the transfer start.
  uint64_t unverified_bytes = 0;  // Staged by earlier attempts, and still to be read again.
};

// For the `detail` of an operation. Requires progress.unverified_bytes > 0.
std::string DescribeVerification(const TransferProgress& progress);

namespace transfer {

enum class DownloadOutcome {
  kComplete,  // `state` has the offer and all of its files.
  // The source's lease has released a file that is no longer staged. `state` may have the offer.
  kReleasedFileLost,
};

// Stages the files that `request` selects under `id`, and unstages those that it does not offer.
Task<Result<DownloadOutcome>> RunDownload(TransferStore& store, PeerNetwork& peers,
                                          PeerAddress source, OpenRequest request, LeaseId id,
                                          DownloadState& state, TransferProgress& progress);

}  // namespace transfer
}  // namespace pinkv

// The source's side of one transfer.
#pragma once

#include "rpc/peer_network.h"
#include "transfer/download_state.h"
#include "transfer/transfer_store.h"

namespace pinkv::transfer {

// Serves PeerService::kTransfer, and never returns. An upload buffers a few MiB at most.
Task<> ServeUploads(TransferStore& store, const RunningDownloads& downloads, PeerNetwork& peers);

}  // namespace pinkv::transfer

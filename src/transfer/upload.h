// The source's side of one transfer connection.
#pragma once

#include <memory>

#include "rpc/peer_connection.h"
#include "transfer/download_state.h"
#include "transfer/transfer_store.h"

namespace pinkv::transfer {

// Sends only chunks that match their checksums. Buffers about ten background steps at most.
Task<> ServeUpload(TransferStore& store, const RunningDownloads& downloads,
                   std::unique_ptr<PeerConnection> connection);

}  // namespace pinkv::transfer

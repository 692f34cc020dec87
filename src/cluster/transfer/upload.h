// The source's side of one transfer.
#pragma once

#include <map>
#include <string>

#include "cluster/rpc/peer_network.h"
#include "cluster/transfer/download_state.h"
#include "cluster/transfer/transfer_store.h"

namespace pinkv::transfer {

class StripedConnection;

// By the token in their offers.
using RunningUploads = std::map<std::string, StripedConnection*>;

// Serves PeerService::kTransfer, and never returns. An upload buffers a few MiB at most.
Task<> ServeUploads(TransferStore& store, const RunningDownloads& downloads,
                    RunningUploads& uploads, PeerNetwork& peers);

}  // namespace pinkv::transfer

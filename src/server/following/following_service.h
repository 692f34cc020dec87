// Answers PeerService::kFollowing, through which an importer writes.
#pragma once

#include "cluster/rpc/peer_network.h"

namespace pinkv {
struct ClientPort;
}

namespace pinkv::following {

// `port` has a copy. Never returns.
Task<> ServeFollowers(PeerNetwork& peers, ClientPort& port);

}  // namespace pinkv::following

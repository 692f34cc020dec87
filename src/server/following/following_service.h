// Answers PeerService::kFollowing, through which an importer writes.
#pragma once

#include "cluster/rpc/peer_network.h"
#include "server/following/messages.h"

namespace pinkv {
struct ClientPort;
}

namespace pinkv::following {

// `port` has a copy, and `standby` is that copy's. Never returns.
Task<> ServeFollowers(PeerNetwork& peers, ClientPort& port,
                      const std::optional<StandbyProgress>& standby);

}  // namespace pinkv::following

// Answers PeerService::kFollowing, through which an importer writes.
#pragma once

#include <functional>

#include "cluster/rpc/peer_network.h"
#include "server/following/messages.h"

namespace pinkv {
struct ClientPort;
}

namespace pinkv::following {

// Called before the slots of a standby are opened, which its failure prevents.
using PromotionHandler = std::function<Task<Status>()>;

// `port` has a copy, and `standby` is that copy's. Never returns.
Task<> ServeFollowers(PeerNetwork& peers, ClientPort& port,
                      const std::optional<StandbyProgress>& standby,
                      PromotionHandler prepare_promotion);

}  // namespace pinkv::following

// The view of the client ports: etcd's records, and the primaries that etcd does not have yet. Each
// such primary announces itself to every node. See journal/failover-without-etcd.md.
//
// Invariant: an announcement reaches only NodeLoop::client_cluster, so it can misdirect a client,
// but no election or placement depends on it.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "node/loops/node_loop.h"

namespace pinkv {

// Gives `view` to the client ports of every loop, unless they have a newer one.
void PublishClientView(NodeLoop& control_loop, std::shared_ptr<const ClusterView> view);

// The reply to `PINKV ANNOUNCE-PRIMARY`, on any loop.
Task<Result<std::string>> ReceivePrimaryAnnouncement(NodeLoop& loop, std::string_view json);

// Announces `copy` while it is the primary of an epoch that this node's view lacks. Never returns.
Task<> AnnouncePrimary(NodeLoop& loop, ServedCopy& copy);

}  // namespace pinkv

// How a command reaches the peer ports of a cluster.
#pragma once

#include <string>

#include "runtime/async/synchronization.h"
#include "tools/backup/cluster_access.h"
#include "tools/cli/cluster_client.h"
#include "tools/cli/security_settings.h"

namespace CLI {
class App;
}

namespace pinkv {

// This process connects to the peer ports, so it needs a node's peer credentials.
struct PeerOptions {
  SecuritySettings security;
  std::string host = "127.0.0.1";
};

// `options` outlives `command`'s parsing.
void AddPeerOptions(CLI::App& command, PeerOptions& options);
// Completes `options` with the flags of an administration command.
PeerOptions AddAdminCredentials(PeerOptions options, const ClientCredentialFlags& flags);

// `client` outlives the result.
Result<ClusterAccess> MakeClusterAccess(ClusterClient& client, const PeerOptions& peer);

// `mutex` serializes the uses of `client`.
Task<Result<ClusterLayout>> FetchLayout(ClusterClient& client, Semaphore& mutex);
// Fails unless every node runs version 0.5. `purpose` names the command in the error.
Task<Status> CheckNodeVersions(ClusterClient& client, std::string_view purpose);

}  // namespace pinkv

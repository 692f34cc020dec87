// `pinkv backup`, `restore`, `accept-loss` and `flush`. They show progress on standard error.
#pragma once

#include <string>

#include "tools/backup/restore.h"
#include "tools/cli/cluster_client.h"
#include "tools/cli/security_settings.h"

namespace pinkv {

// This process connects to the peer ports, so it needs a node's peer credentials.
struct PeerOptions {
  SecuritySettings security;
  std::string host = "127.0.0.1";
};

Task<Status> RunBackup(ClusterClient& client, PeerOptions peer, std::string directory);
Task<Status> RunFlush(ClusterClient& client, PeerOptions peer);
Task<Status> RunBackupVerification(Runtime& runtime, std::string directory);
// Works in a new subdirectory of options.scratch_directory.
Task<Status> RunRestore(ClusterClient& client, PeerOptions peer, RestoreOptions options);
Task<Status> RunLossAcceptance(ClusterClient& client, std::string slots);

}  // namespace pinkv

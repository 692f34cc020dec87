// `pinkv backup`, `restore`, `accept-loss` and `flush`. They show progress on standard error.
#pragma once

#include <optional>
#include <string>

#include "tools/backup/archive_restore.h"
#include "tools/backup/restore.h"
#include "tools/cli/cluster_client.h"
#include "tools/cli/peer_options.h"

namespace pinkv {

Task<Status> RunFlush(ClusterClient& client, PeerOptions peer);
Task<Status> RunBackup(ClusterClient& client, PeerOptions peer, std::string directory,
                       uint32_t generation_count);
// With a `generation`, these two read that earlier backup of the directory.
Task<Status> RunBackupVerification(Runtime& runtime, std::string directory,
                                   std::optional<uint32_t> generation);
// Works in a new subdirectory of options.scratch_directory.
Task<Status> RunRestore(ClusterClient& client, PeerOptions peer, RestoreOptions options,
                        std::optional<uint32_t> generation);
Task<Status> PrintGenerations(Runtime& runtime, std::string directory);
Task<Status> RunLossAcceptance(ClusterClient& client, std::string slots);

// The same for an object store, to and from which the nodes move the data.
Task<Status> RunUrlBackup(ClusterClient& client, PeerOptions peer, ObjectLocation location,
                          uint32_t generation_count);
Task<Status> RunUrlRestore(ClusterClient& client, PeerOptions peer, ObjectLocation location,
                           ArchiveSelection selection, bool replaces_keys);
Task<Status> RunUrlVerification(Runtime& runtime, ObjectLocation location,
                                ArchiveSelection selection, std::string scratch_directory);
Task<Status> PrintUrlGenerations(Runtime& runtime, ObjectLocation location);

// Creates the archive of the client's cluster if `location` has none.
Task<Result<std::unique_ptr<archive::Archive>>> OpenArchiveForWriting(ClusterClient& client,
                                                                      ObjectLocation location,
                                                                      archive::ArchiveKind kind);
// Prints a warning for each unreadable object.
Task<Result<archive::Catalog>> LoadCatalogAndWarn(archive::Archive& source);

}  // namespace pinkv

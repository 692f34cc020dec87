// `pinkv import run`, `status`, `finish` and `abort`. They show progress on standard error.
#pragma once

#include "tools/cli/peer_options.h"
#include "tools/import/importer.h"

namespace pinkv {

// `source` replaces options.source.
Task<Status> RunImport(ClusterClient& client, PeerOptions peer, RedisLocationFlags source,
                       ImportOptions options);
Task<Status> PrintImportStatus(ClusterClient& client, PeerOptions peer, bool prints_json);
// Without source.url, it uses the importers' source.
Task<Status> RunImportFinish(ClusterClient& client, PeerOptions peer, RedisLocationFlags source);
Task<Status> RunImportAbort(ClusterClient& client, PeerOptions peer);

}  // namespace pinkv

// Gets an import's files onto the other copies of the target shard before its record is logged.
//
// That is an optimization only: a copy that meets the record without the files fetches them then,
// which would stall its part in commits.
#pragma once

#include <set>

#include "migration/messages.h"
#include "replication/replicator.h"

namespace pinkv {

// On the primary: has every member fetch and keep import `id` for as long as this object exists.
class StagingRequests {
 public:
  StagingRequests(CopyContext& context, ImportId id);

  Task<> WaitForVoters();

 private:
  Task<> WatchMembers();
  Task<> KeepStaged(CopyId copy);
  Task<Status> RequestStaging(PeerAddress member);
  const ShardRecord& GetShardRecord() const;

  CopyContext& context_;
  ImportId id_;
  std::set<CopyId> staged_copies_;
  Notifier changed_;
  TaskScope scope_;
};

// On every copy: stages imports on request, and discards the files of abandoned ones.
class ImportKeeper {
 public:
  ImportKeeper(CopyContext& context, Replicator& replicator);

  Task<> Answer(StageRequest request, PeerConnection& connection);

  // Imports whose files must stay.
  std::multiset<ImportId>& active_imports() { return active_imports_; }

 private:
  Task<Status> FetchAndConfirm(ImportId id, PeerConnection& connection);
  Task<> DiscardAbandonedImports();

  CopyContext& context_;
  Replicator& replicator_;
  std::multiset<ImportId> active_imports_;
  TaskScope scope_;
};

}  // namespace pinkv

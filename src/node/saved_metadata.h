// A node's durable copy of the records in etcd. It reveals an etcd that has lost writes, and is the
// input of `pinkv recover-etcd`. It may lag behind etcd.
#pragma once

#include <map>
#include <string>

#include "io/state_file.h"
#include "metadata/cluster_view.h"

namespace pinkv {

class SavedMetadata {
 public:
  SavedMetadata(Runtime& runtime, std::string data_directory);

  // The saved records, without operations. There are none if the file is missing or damaged.
  Task<Result<std::vector<MetadataEntry>>> Load();

  // Fails if `view`, or one of its shard records, is older than the loaded records or than a view
  // that passed before. Every later call then fails too, because a restored etcd reuses revisions.
  Status CheckNoRollback(const ClusterView& view);

  // Fails if `pinkv recover-etcd` built `cluster` from older records than the loaded ones, unless
  // the operator has declared this node as missing. Call it before the first CheckNoRollback.
  Status CheckRecoverySource(const ClusterRecord& cluster, std::string_view node_name) const;

  // Saves the view whenever a record other than an operation has changed. Never returns.
  Task<> SaveChanges(ClusterViewCache& cluster);

 private:
  void RememberRevisions(const ClusterView& view);

  Runtime& runtime_;
  StateFile file_;
  uint32_t recovery_count_ = 0;
  uint64_t recovery_id_ = 0;
  Revision revision_ = 0;
  // Other writes can carry a restored etcd past `revision_`.
  std::map<ShardId, Revision> shard_revisions_;
  bool has_accepted_view_ = false;
  Status rollback_status_;
};

}  // namespace pinkv

// A node's durable copy of the records in etcd. It reveals an etcd that has lost writes, lets the
// node start without etcd, and is the input of `pinkv recover-etcd`. It may lag behind etcd.
#pragma once

#include <memory>
#include <string>

#include "cluster/metadata/cluster_view.h"
#include "runtime/async/state_file.h"

namespace pinkv {

class SavedMetadata {
 public:
  SavedMetadata(Runtime& runtime, std::string data_directory);

  // The saved records, without operations. There are none if the file is missing or damaged.
  Task<Result<std::vector<MetadataEntry>>> Load();

  // The loaded records, or the last view that has passed one of the checks below.
  const std::shared_ptr<const ClusterView>& newest_view() const { return seen_; }

  // Lists all records. A listing that is older than newest_view() is no stale read.
  Task<Result<MetadataSnapshot>> ListRecords(MetadataStore& metadata) const;

  // Takes the records of another node, unless one is older than the loaded one. Call it before the
  // first CheckNoRollback.
  Status AcceptBorrowedView(std::shared_ptr<const ClusterView> view);

  // Fails if `view`, or one of its records, is older than the loaded records or than a view that
  // passed before. Every later call then fails too, because a restored etcd reuses revisions.
  Status CheckNoRollback(std::shared_ptr<const ClusterView> view);

  // Writes kRollbackReportKey if etcd holds this cluster, but has lost records that this node has
  // seen. That stops the nodes whose own records are too old to reveal the loss.
  Task<Status> ReportRollback(MetadataStore& metadata, std::string node_name) const;

  // Fails if `pinkv recover-etcd` built `cluster` from older records than the loaded ones, unless
  // the operator has declared this node as missing. Call it before the first CheckNoRollback.
  Status CheckRecoverySource(const ClusterRecord& cluster, std::string_view node_name) const;

  // Saves the view whenever a record other than an operation has changed. Never returns.
  Task<> SaveChanges(ClusterViewCache& cluster);

 private:
  Runtime& runtime_;
  std::string path_;
  StateFile file_;
  std::shared_ptr<const ClusterView> seen_ = std::make_shared<ClusterView>();
  bool has_accepted_view_ = false;
  Status rollback_status_;
};

}  // namespace pinkv

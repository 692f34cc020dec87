// The newest ShardRecord and PlacementRecord that one copy knows, from the watch or its own calls.
#pragma once

#include "cluster/membership/copy_context.h"

namespace pinkv {

// A transaction that passes through etcd's log without creating a revision.
MetadataTransaction MakeReadBarrier();

class ShardMetadata {
 public:
  explicit ShardMetadata(CopyContext& context) : context_(context) {}

  // Any suspension may change these.
  const Versioned<ShardRecord>& versioned_record() const { return record_; }
  const ShardRecord& record() const { return record_.record; }
  const PlacementRecord& placement() const { return placement_.record; }

  // Takes newer records from the node's view.
  void MergeClusterView();
  // Linearizable: afterwards both records are at least as new as etcd's were at the call.
  Task<Status> Refresh();
  // Fails with kConflict unless both records are current. Unlike a read, this passes through etcd's
  // log, so a deposed etcd primary cannot answer it. See journal/volatile-promise.md.
  Task<Status> ConfirmRecords();
  // Compare-and-swap, with the outcomes of MetadataStore::Commit.
  Task<Status> Swap(ShardRecord record, Revision expected_revision);

 private:
  CopyContext& context_;
  Versioned<ShardRecord> record_;
  Versioned<PlacementRecord> placement_;
};

}  // namespace pinkv

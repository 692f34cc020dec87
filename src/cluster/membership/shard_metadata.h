// The newest ShardRecord and PlacementRecord that one copy knows, from the watch or its own calls,
// and the newest incarnations.
#pragma once

#include <optional>

#include "cluster/membership/copy_context.h"
#include "cluster/membership/logged_membership.h"

namespace pinkv {

// A transaction that passes through etcd's log without creating a revision.
MetadataTransaction MakeReadBarrier();

// The newest membership record in the log of `store`, committed or not. Reads no disk.
Result<std::optional<LoggedMembership>> FindLoggedMembership(const Store& store);
Result<std::optional<LoggedMembership>> FindLoggedMembership(const ShardProperties& properties);

class ShardMetadata {
 public:
  explicit ShardMetadata(CopyContext& context);

  // Any suspension may change these.
  const Versioned<ShardRecord>& versioned_record() const { return record_; }
  const ShardRecord& record() const { return record_.record; }
  const PlacementRecord& placement() const { return placement_.record; }
  // It includes those of record().
  IncarnationTable& incarnations() { return incarnations_; }
  const IncarnationTable& incarnations() const { return incarnations_; }

  // Whether format level 5 has begun, which another copy may have learned before this node.
  bool IsMembershipLogged() const;
  // The same for level 6.
  bool UsesIncarnations() const;
  // IncarnationTable::UpdateOwn, if UsesIncarnations. Passing another process's incarnation ends
  // the proof of an orderly stop.
  void UpdateOwnIncarnation(bool has_read_etcd);

  // Takes newer records from the node's view.
  void MergeClusterView();
  // Linearizable: afterwards both records are at least as new as etcd's were at the call.
  Task<Status> Refresh();
  // Fails with kConflict unless both records are current. Unlike a read, this passes through etcd's
  // log, so a deposed etcd primary cannot answer it. See journal/volatile-promise.md.
  Task<Status> ConfirmRecords();
  // Fails unless etcd still has `reservation`. A candidate requires that before it discards any
  // copy's records: a voter that restarts under an etcd which has lost the reservation forgets its
  // promise, and may have committed them. An unreserved election does not depend on etcd for that.
  Task<Status> ConfirmReservation(Reservation reservation);
  // Compare-and-swap, with the outcomes of MetadataStore::Commit. It keeps etcd's incarnations. A
  // change of the membership adds the known ones, because a new member has not stored them.
  Task<Status> Swap(ShardRecord record, Revision expected_revision);
  // Writes kRollbackReportKey, which stops the cluster, if `membership` is evidence against the
  // record that etcd confirms now. A deposed etcd leader cannot cause that.
  Task<Status> ReportRollback(LoggedMembership membership);

 private:
  void MergeRecord(const Versioned<ShardRecord>& observed);

  CopyContext& context_;
  Versioned<ShardRecord> record_;
  Versioned<PlacementRecord> placement_;
  IncarnationTable incarnations_;
};

}  // namespace pinkv

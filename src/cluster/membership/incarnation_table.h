// The newest incarnation that one copy knows of each member. A pure state machine.
//
// A disk snapshot may start while the process that wrote it still runs, so each opening of a copy
// takes a higher Incarnation. See journal/bug-394-resumed-process-keeps-its-vote.md.
//
// Invariants from format level 6 on:
//   - Before a copy takes part in its shard, either etcd has its incarnation and the members whose
//     promises it needs know that, or all voters and the witness have it on disk.
//   - Its incarnation does not change afterwards.
//   - No vote, promise, log stream or acknowledgement counts once a later incarnation of its sender
//     is known.
#pragma once

#include <optional>

#include "cluster/metadata/records.h"

namespace pinkv {

class IncarnationTable {
 public:
  // `random_id` becomes the id of own().
  IncarnationTable(CopyId self, uint64_t random_id) : self_(self), own_{.id = random_id} {}

  CopyId self() const { return self_; }
  // Its number is 0 until UpdateOwn has been called.
  const Incarnation& own() const { return own_; }
  const IncarnationMap& newest() const { return newest_; }
  bool is_final() const { return is_final_; }

  void Merge(const IncarnationMap& incarnations);
  // Bounds the size: a large table forgets the copies that `record` does not list.
  void RemoveFormerMembers(const ShardRecord& record);

  // Makes own() the newest known incarnation of this copy, unless it is final. `recovery_count` is
  // ClusterRecord::recovery_count.
  void UpdateOwn(uint32_t recovery_count, bool has_read_etcd);
  // From now on a later incarnation of this copy replaces this one.
  void Finalize() { is_final_ = true; }

  bool IsOutdated(CopyId copy, const Incarnation& incarnation) const;
  // Fails with kConflict if `incarnation` is outdated.
  Status CheckSender(CopyId copy, const Incarnation& incarnation) const;
  // Fails with kConflict if own() is final and outdated.
  Status CheckNotReplaced() const;

  // For a message: newest(), with own() for this copy. Nullopt before format level 6.
  std::optional<IncarnationMap> Describe() const;
  // Merges what Describe has returned on `sender`. Fails if CheckSender or CheckNotReplaced does.
  Status AcceptMessage(CopyId sender, const std::optional<IncarnationMap>& incarnations);

 private:
  CopyId self_;
  Incarnation own_;
  bool is_final_ = false;
  IncarnationMap newest_;
};

// The entry of `copy`, or one with the number 0.
Incarnation FindIncarnation(const IncarnationMap& incarnations, CopyId copy);
Incarnation FindIncarnation(const std::optional<IncarnationMap>& incarnations, CopyId copy);
// Raises each entry of `target` to that of `source`.
void MergeIncarnations(IncarnationMap& target, const IncarnationMap& source);

}  // namespace pinkv

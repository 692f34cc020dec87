// The rule by which a copy resumes as trusted after an orderly stop. All functions are pure. See
// journal/bug-399-late-stop-record.md, and tests/model/incarnation.pml.
//
// The disk of a stop is current unless another incarnation has taken part in the shard since. That
// one would be in etcd, or on the disks of all members with a role. So the proof has two steps:
//   1. The copy's registration replaces the incarnation that the stop has left in etcd.
//   2. A member with a role in the replaced record has stored no later incarnation, other than
//      those that have continued this disk.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "cluster/metadata/records.h"

namespace pinkv {

// The starts without etcd that a member remembers for each copy. It keeps the newest ones.
inline constexpr size_t kMaxUnregisteredIncarnationCount = 16;

struct StoppedCopy {
  CopyId id;
  LogAddress durable_address;  // It has acknowledged nothing beyond this.
  Epoch promised_epoch;
  // The last trusted one, and then those that have continued its disk and stopped in order before
  // their proof. Empty for a stop of version 0.5, which has no proof.
  std::vector<Incarnation> incarnations;
  Incarnation registered_incarnation;  // The copy's entry in the ShardRecord.
  // The members that can do step 2. Unset until step 1 has been done for the first time.
  std::optional<std::vector<CopyId>> vouching_copies{};
};

// Step 1, for the registration of `own` that has replaced `replaced_record`. Nullopt if it fails.
std::optional<StoppedCopy> ApplyRegistration(StoppedCopy stop, const ShardRecord& replaced_record,
                                             const Incarnation& own);

// Step 2, for the incarnations of the copy that a member has stored for starts without etcd.
bool HasLaterIncarnation(const StoppedCopy& stop, const Incarnation& own,
                         std::span<const Incarnation> unregistered_incarnations);

// Lets the next process continue the proof that `own` has not finished. Nullopt if so many have
// done that, that a member may have dropped another incarnation for theirs.
std::optional<StoppedCopy> AddUnprovenIncarnation(StoppedCopy stop, const Incarnation& own);

}  // namespace pinkv

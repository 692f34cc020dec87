// The rules of an election that takes no reservation in etcd first, and of the promises that etcd
// therefore does not cover. All functions are pure. See journal/failover-without-etcd.md.
//
// Invariants:
//   - A copy votes for one election in each epoch.
//   - An unreserved election keeps the voters. They change only after its primary has reserved the
//     epoch late.
//   - A restarted copy takes part in nothing until its promise is at least every one that it made.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/trimmed_encoding.h"
#include "cluster/membership/logged_membership.h"

namespace pinkv {

// What a copy tells a candidate, or a member that has restarted.
struct PromiseReply {
  Epoch promise;  // The highest epoch that it has promised, stood for, stored or logged.
  std::optional<LoggedMembership> membership;  // The newest in its log.
  // The other fields require format level 6.
  std::optional<IncarnationMap> incarnations{};  // IncarnationTable::Describe.
  // True or unset. The copy may have stored a member's start without etcd.
  std::optional<bool> has_unregistered_members{};
  // For AnnouncementKind::kAfterOrderlyStop: StoredIncarnations::ListUnregistered of the caller.
  std::optional<std::vector<Incarnation>> unregistered_incarnations{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<2>(output, *this); }
};

// Fails if `membership` shows that etcd may have other voters than `record`, now or later.
Status CheckVotersAreCurrent(const ShardRecord& record, const LoggedMembership& membership);

// Succeeds if an election under `record` needs no reservation: all voters but one are among the
// trusted members of `sealed`, so it has every commit and every logged change.
Status CheckUnreservedSealRule(const ShardRecord& record, const SealedMembers& sealed);

// Whether the winner of `epoch` must have its votes stored before it logs that epoch. Otherwise no
// earlier epoch can commit again, and the next election reserves, even if all of `sealed` restart.
bool NeedsStoredVotes(const ShardRecord& record, Epoch epoch, bool is_reserved,
                      const SealedMembers& sealed);
// Whether the stored votes of `copies` stop every earlier epoch, despite one rolled-back disk.
bool AreStoredVotesSufficient(const ShardRecord& record, const std::set<CopyId>& copies);

bool HoldsReservation(const ShardRecord& record, Epoch epoch, CopyId candidate);

// Adds to `current` the reservation of the election that `candidate` has won under `base`. Fails if
// `current` has other voters, an earlier version or a later reservation.
Result<ShardRecord> MakeLateReservation(const ShardRecord& base, ShardRecord current,
                                        Reservation reservation, CopyId candidate);

// Succeeds if the highest promise of `replies`, which include that of `self`, covers every promise
// that `self` made before its restart. With `is_record_confirmed`, etcd has confirmed `record`
// since that restart, and its reserved epoch counts too. The error names the silent members.
Status CheckPromiseIsRestored(const ShardRecord& record, bool is_record_confirmed,
                              const Member& self, const std::map<CopyId, PromiseReply>& replies);

}  // namespace pinkv

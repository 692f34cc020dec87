#include "cluster/membership/stopped_copy.h"

#include <algorithm>
#include <utility>

#include "cluster/membership/incarnation_table.h"
#include "cluster/membership/logged_membership.h"

namespace pinkv {
namespace {

// `pinkv recover-etcd` and `pinkv recover-shard` choose voters that may lack acknowledged writes,
// and may have stored no start without etcd. Only a stop in a later epoch is independent of that.
bool IsRevokedByRecovery(const StoppedCopy& stop, const ShardRecord& record) {
  const Epoch recovery_epoch = std::max(record.rebuilt_epoch, record.recovery_epoch);
  // An unproven stop may have promised a later epoch than the record has.
  return recovery_epoch != Epoch{} && std::min(stop.promised_epoch, record.epoch) <= recovery_epoch;
}

}  // namespace

std::optional<StoppedCopy> ApplyRegistration(StoppedCopy stop, const ShardRecord& replaced_record,
                                             const Incarnation& own) {
  if (IsRevokedByRecovery(stop, replaced_record)) return std::nullopt;
  // A primary writes the incarnation of a start without etcd with its next membership change.
  const Incarnation replaced = FindIncarnation(replaced_record.incarnations, stop.id);
  if (replaced.number == 0 ||
      (replaced != stop.registered_incarnation && replaced != stop.incarnations.front())) {
    return std::nullopt;
  }
  std::vector<CopyId> vouching_copies;
  for (const Member& member : replaced_record.members) {
    if (member.copy != stop.id && HasRole(GetConfiguration(replaced_record), member.copy) &&
        !IsSuperseded(replaced_record, member) &&
        (!stop.vouching_copies || std::ranges::count(*stop.vouching_copies, member.copy) > 0)) {
      vouching_copies.push_back(member.copy);
    }
  }
  stop.vouching_copies = std::move(vouching_copies);
  stop.registered_incarnation = own;
  return stop;
}

bool HasLaterIncarnation(const StoppedCopy& stop, const Incarnation& own,
                         std::span<const Incarnation> unregistered_incarnations) {
  return std::ranges::any_of(unregistered_incarnations, [&](const Incarnation& incarnation) {
    return incarnation > stop.incarnations.front() && incarnation != own &&
           std::ranges::count(stop.incarnations, incarnation) == 0;
  });
}

std::optional<StoppedCopy> AddUnprovenIncarnation(StoppedCopy stop, const Incarnation& own) {
  if (own.number != 0) stop.incarnations.push_back(own);
  if (stop.incarnations.size() >= kMaxUnregisteredIncarnationCount) return std::nullopt;
  return stop;
}

}  // namespace pinkv

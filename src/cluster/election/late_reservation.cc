#include "cluster/election/late_reservation.h"

#include <utility>

#include "base/logging.h"
#include "cluster/membership/unreserved_election.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 500ms;

Task<Status> SwapLateReservation(CopyContext& context, ShardMetadata& metadata,
                                 const ShardRecord& base, Reservation reservation) {
  const auto [record, revision] = metadata.versioned_record();
  if (GetVersion(record) < GetVersion(base)) {
    CO_ASSIGN_OR_RETURN(auto membership, FindLoggedMembership(context.store));
    if (membership) CO_RETURN_IF_ERROR(co_await metadata.ReportRollback(std::move(*membership)));
  }
  CO_ASSIGN_OR_RETURN(ShardRecord reserved,
                      MakeLateReservation(base, record, reservation, context.self.copy));
  context.runtime.ReachProbe("failover.reserving_late");
  const Status swapped = co_await metadata.Swap(std::move(reserved), revision);
  if (swapped || swapped.error().code != ErrorCode::kConflict) co_return swapped;
  co_return co_await metadata.Refresh();
}

}  // namespace

Task<> ReserveEpochLate(CopyContext& context, ShardMetadata& metadata, ShardRecord base,
                        Reservation reservation) {
  bool has_warned = false;
  while (std::ranges::count(metadata.record().reservations, reservation) == 0) {
    const Revision revision = metadata.versioned_record().revision;
    const Status status = co_await SwapLateReservation(context, metadata, base, reservation);
    if (!status && !std::exchange(has_warned, true)) {
      LogWarning("{}: etcd does not have epoch {} yet: {}", context.GetName(), reservation.epoch,
                 status.error());
    }
    if (metadata.versioned_record().revision == revision) {
      co_await context.runtime.Sleep(kRetryDelay);
    }
  }
  context.runtime.ReachProbe("failover.reserved_late");
}

}  // namespace pinkv

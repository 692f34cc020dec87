#include "cluster/membership/log_rollback.h"

#include <algorithm>

namespace pinkv {
namespace {

// A recovery resets the address, so that of a view from before it proves nothing.
LogAddress FindPublishedAddress(const ClusterView& view, const ShardRecord& record) {
  const auto route = view.routes.find(record.id);
  const auto shard = view.shards.find(record.id);
  return route != view.routes.end() && shard != view.shards.end() &&
                 shard->second.record.recovery_epoch == record.recovery_epoch
             ? route->second.record.address
             : LogAddress{};
}

bool DoClaimsOverlap(const RoutingRecord& first, const RoutingRecord& second) {
  return std::ranges::any_of(first.claims, [&](const SlotClaim& claim) {
    return std::ranges::any_of(second.claims, [&](const SlotClaim& other) {
      return !(claim.slots & other.slots).empty();
    });
  });
}

// Of the handoffs that only their targets have published. A primary whose log lacks one would drop
// the slots, although the target may be rolled back too.
LogAddress FindHandoffAddress(const ClusterView& view, const ShardRecord& record) {
  const auto source = view.routes.find(record.id);
  if (source == view.routes.end()) return {};
  LogAddress address;
  for (const auto& [id, target] : view.routes) {
    for (const HandoffPosition& position : target.record.handoff_positions) {
      if (position.source == record.id &&
          position.epoch > std::max(record.recovery_epoch, record.rebuilt_epoch) &&
          DoClaimsOverlap(source->second.record, target.record)) {
        address = std::max(address, position.address);
      }
    }
  }
  return address;
}

}  // namespace

Status CheckLogIsNotRolledBack(const ClusterView& view, const ShardRecord& record, Epoch end_epoch,
                               LogAddress end_address) {
  // No log has the epoch that a recovery writes.
  const bool is_epoch_logged = record.epoch > std::max(record.recovery_epoch, record.rebuilt_epoch);
  const LogAddress published_address =
      std::max(FindPublishedAddress(view, record), FindHandoffAddress(view, record));
  const bool lacks_epoch = is_epoch_logged && end_epoch < record.epoch;
  if (!lacks_epoch && end_address >= published_address) return {};
  return MakeError(ErrorCode::kDataLoss,
                   "cannot seal epoch {}: several disks are rolled back or lost. The highest log "
                   "ends at address {} of epoch {}, but the shard has committed {}. Bring back a "
                   "later copy, or accept the loss with `pinkv recover-shard {}`",
                   record.epoch, end_address, end_epoch,
                   lacks_epoch ? fmt::format("epoch {}", record.epoch)
                               : fmt::format("address {}", published_address),
                   record.id);
}

}  // namespace pinkv

#include "simulation/checks/lease_space_monitor.h"

namespace pinkv {
namespace {

// A checkpoint may make a lease pin its first bytes while the disk is already full.
constexpr Duration kRevocationTimeout = 500ms;
// A primary has a turn at every heartbeat, so a longer gap is a pause or a clock jump.
constexpr Duration kMaxTurnGap = 100ms;

bool RefusesWritesForSpace(const Store& store) {
  if (!store.is_writing()) return false;
  const Status status = store.CheckGrowth();
  return !status && status.error().message.contains("bytes are reserved");
}

}  // namespace

void LeaseSpaceMonitor::InspectNode(const SimulatedNode& node) {
  bool refuses_writes = false;
  node.VisitCopies(
      [&](const ServedCopy& copy) { refuses_writes |= RefusesWritesForSpace(copy.store); });
  uint64_t pinned_bytes = 0;
  // A stalled disk cannot store a revocation.
  if (refuses_writes && !node.disk().IsStalled()) {
    node.VisitCopies([&](const ServedCopy& copy) {
      if (copy.store.failure()) return;
      for (const LeaseStatus& lease : copy.store.leases().GetStatus()) {
        pinned_bytes += lease.pinned_bytes;
      }
    });
  }
  if (pinned_bytes == 0) {
    overlaps_.erase(node.name());
    return;
  }
  const MonotonicTime now = node.machine().Now();
  Overlap& overlap = overlaps_[node.name()];
  if (now - std::exchange(overlap.last_time, now) > kMaxTurnGap) overlap.first_time = now;
  PINKV_CHECK(now - overlap.first_time < kRevocationTimeout,
              "{} refuses writes for lack of disk space while its leases pin {} bytes", node.name(),
              pinned_bytes);
}

}  // namespace pinkv

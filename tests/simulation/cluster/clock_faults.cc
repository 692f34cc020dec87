#include "simulation/cluster/clock_faults.h"

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr int64_t kMaxToleranceMillis = 1000;
// A host's forward jump up to this size moves its monotonic clock too, as a VM's clock source does.
constexpr Duration kMaxMonotonicJump = 2s;
constexpr Duration kMaxStepDelay = 60s;
// Shorter than any restart of a copy.
constexpr Duration kJumpMonitorInterval = 200us;

}  // namespace

std::function<void()> ClockFaults::JumpHostClock(const SimulatedNode& node, Duration change) {
  if (is_jump_active_) return nullptr;
  const std::string host(node.GetDomainName(FailureDomain::kHost));
  MoveClocks(host, change);
  if (change > 0s && change <= kMaxMonotonicJump) {
    for (SimulatedNode& other : cluster_.nodes()) {
      if (other.GetDomainName(FailureDomain::kHost) == host)
        other.machine().JumpMonotonicClock(change);
    }
  }
  return [this, host, change] { MoveClocks(host, -change); };
}

std::function<void()> ClockFaults::JumpAllClocks(Duration change) {
  if (is_jump_active_) return nullptr;
  MoveClocks("", change);
  // A shard that may have followed an equal jump takes this one for the return of its clocks.
  const bool is_repeated = std::ranges::any_of(cluster_jumps_, [&](const ClusterJump& jump) {
    return jump.may_be_followed && jump.change_ms == change / 1ms;
  });
  cluster_jumps_.push_back(
      {change / 1ms, kMaxUnixMillis, is_repeated || change / 1ms <= kMaxToleranceMillis});
  std::set<CopyId> informed_copies;
  for (const SimulatedNode& node : cluster_.nodes()) {
    node.VisitCopies([&](const ServedCopy& copy) {
      if (copy.store.clock().last_correction_ms()) informed_copies.insert(copy.id);
    });
  }
  MonitorJump(cluster_jumps_.size() - 1,
              cluster_.simulation().clock().now() + std::min(change, kMaxStepDelay),
              informed_copies);
  return [this, change] {
    // To a shard whose copies all started during the jump, the return is a step of most clocks.
    if (HasShardAdoptedJump(change)) {
      const Duration delay = std::min(std::chrono::abs(change), kMaxStepDelay);
      delayed_effect_end_ =
          std::max(delayed_effect_end_, cluster_.simulation().clock().now() + delay);
    }
    MoveClocks("", -change);
    cluster_jumps_.back().end_time = cluster_.client_machine().GetUnixTime();
  };
}

Duration ClockFaults::DrawChange() {
  SeededRandom& random = cluster_.random();
  const auto size = random.DrawOneOf<Duration>({20ms, 80ms, 300ms, 2s, 1h, 90 * 24h});
  return size * random.DrawOneOf({-1, 1});
}

bool ClockFaults::HasDelayedEffects() const {
  return cluster_.simulation().clock().now() < delayed_effect_end_;
}

bool ClockFaults::HasShardAdoptedJump(Duration change) const {
  if (std::abs(change / 1ms) <= kMaxToleranceMillis) return false;
  for (const auto& [shard, record] : cluster_.GetView().shards) {
    std::vector<int64_t> corrections_ms;
    for (SimulatedNode& node : cluster_.nodes()) {
      ServedCopy* copy = node.is_running() ? node.FindCopy(shard) : nullptr;
      if (copy != nullptr && copy->store.clock().last_correction_ms()) {
        corrections_ms.push_back(*copy->store.clock().last_correction_ms());
      }
    }
    const auto has_adopted_jump = [](int64_t correction_ms) { return correction_ms == 0; };
    if (!corrections_ms.empty() && std::ranges::all_of(corrections_ms, has_adopted_jump))
      return true;
  }
  return false;
}

void ClockFaults::MonitorJump(size_t jump_index, MonotonicTime delay_end,
                              const std::set<CopyId>& informed_copies) {
  ClusterJump& jump = cluster_jumps_[jump_index];
  if (jump.end_time != kMaxUnixMillis) return;
  std::set<CopyId> open_copies;
  for (const SimulatedNode& node : cluster_.nodes()) {
    node.VisitCopies([&](const ServedCopy& copy) { open_copies.insert(copy.id); });
  }
  SimulatedClock& clock = cluster_.simulation().clock();
  jump.may_be_followed |=
      clock.now() >= delay_end || !std::ranges::includes(informed_copies, open_copies);
  if (jump.may_be_followed) return;
  clock.ScheduleAfter(kJumpMonitorInterval,
                      [this, jump_index, delay_end, copies = std::move(open_copies)] {
                        MonitorJump(jump_index, delay_end, copies);
                      });
}

void ClockFaults::MoveClocks(const std::string& host, Duration change) {
  LogInfo("simulator: the clock of {} jumps by {} ms", host.empty() ? "every host" : host,
          change / 1ms);
  is_jump_active_ = !is_jump_active_;
  tolerance_ms_ = std::clamp<int64_t>(std::abs(change / 1ms), tolerance_ms_, kMaxToleranceMillis);
  for (SimulatedNode& node : cluster_.nodes()) {
    if (host.empty() || node.GetDomainName(FailureDomain::kHost) == host) {
      node.machine().JumpWallClock(change);
    }
  }
}

UnixMillis ClockFaults::GetMinTime(UnixMillis start_time) const {
  int64_t offset_ms = 0;
  for (const ClusterJump& jump : cluster_jumps_) {
    if (start_time <= jump.end_time) offset_ms = std::min(offset_ms, jump.change_ms);
  }
  return start_time + offset_ms - tolerance_ms_;
}

bool ClockFaults::MayHaveExpired(UnixMillis deadline, UnixMillis issue_time,
                                 UnixMillis time) const {
  return deadline <= time + tolerance_ms_ ||
         std::ranges::any_of(cluster_jumps_, [&](const ClusterJump& jump) {
           return jump.may_be_followed && issue_time <= jump.end_time &&
                  deadline <= std::min(time, jump.end_time) + jump.change_ms + tolerance_ms_;
         });
}

}  // namespace pinkv

// Divides the rates of a node's disk and link between its queues of background work.
//
// It simulates a server that divides the controllers' rates continuously between the queues with a
// backlog. A step starts when the earlier steps of its queue have been served.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "runtime/pacing/background_scheduler.h"
#include "runtime/pacing/bandwidth_quota.h"
#include "runtime/pacing/link_controller.h"
#include "runtime/pacing/pacing_statistics.h"
#include "runtime/pacing/rate_controller.h"
#include "runtime/pacing/repair_share.h"

namespace pinkv {

// A pure state machine. Rates are in bytes per second. Each call acts at the time of the last
// ServeUntil. BackgroundScheduler documents the functions that it forwards.
class RateAllocator {
 public:
  RateAllocator();

  // The index of a queue that is no transfer is its WorkClass. Verifications have no `direction`.
  static size_t FindTransferQueue(WorkClass work_class, std::optional<LinkDirection> direction);

  // Ignores a `now` in the past.
  void ServeUntil(MonotonicTime now);
  MonotonicTime now() const { return served_until_; }

  // Returns the position at which the step may start.
  double EnqueueStep(size_t queue_index, uint64_t byte_count);
  // The step counts as served, so that those of a failed transfer do not delay its retry.
  void CancelStep(size_t queue_index, uint64_t byte_count);
  // Returns nullopt once `position` is reached.
  std::optional<Duration> ComputeDelay(size_t queue_index, double position) const;
  // Returns nullopt after it has charged the step.
  std::optional<Duration> TryStartRelayStep(MonotonicTime now, uint64_t byte_count);

  void SetTransferRates(uint64_t max_bytes_per_second, uint64_t min_bytes_per_second);
  uint64_t ChooseStepBytes() const;
  Duration ChargeCatchUp(uint64_t byte_count);
  void PauseTransfers(Duration duration);

  void RecordCommitLatency(Duration latency);
  void RecordReadLatency(Duration latency);
  void RecordRoundTrip(Duration round_trip);
  void RecordQueueDelay(LinkDirection direction, Duration delay);
  void RecordRequiredWork(uint64_t byte_count);

  PacingStatistics GetStatistics() const;

 private:
  // One for each WorkClass, followed by those for the uploads and the verifications of kRepair and
  // kRebalance.
  static constexpr size_t kQueueCount = 9;
  using PerQueue = std::array<double, kQueueCount>;

  bool HasForegroundWork() const;
  double ComputeDiskRate() const;
  double ComputeLocalCeiling() const;
  double GetLinkRate(LinkDirection direction) const;
  // The rate that the transfers of `direction` may use now.
  double ComputeLinkLimit(LinkDirection direction) const;
  // Of outgoing bytes that wait in no queue.
  double ComputeUnsharedRate() const;
  double ComputeMinStepBytes(size_t queue_index) const;
  PerQueue ComputeQueueRates() const;
  // Raises the repairs to their share, at the expense of no other queue.
  void RaiseRepairRates(PerQueue& rates) const;
  RateLimit FindRateLimit(size_t queue_index, const PerQueue& rates) const;
  double GetBacklog(size_t queue_index) const {
    return requested_bytes_[queue_index] - served_bytes_[queue_index];
  }

  double max_transfer_rate_ = 0;
  double min_transfer_rate_ = 0;
  // Limits all classes together.
  RateController disk_controller_;
  BandwidthQuota disk_quota_;
  // Limit the transfers. By LinkDirection.
  std::array<LinkController, 2> link_controllers_;
  RepairShare repair_share_;
  MonotonicTime served_until_;
  std::array<MonotonicTime, 2> repair_active_until_{};  // By LinkDirection.
  MonotonicTime transfers_paused_until_;
  MonotonicTime relays_busy_until_;
  MonotonicTime relay_step_time_;
  bool is_relay_waiting_ = false;
  double required_rate_ = 0;
  Duration mean_round_trip_{};
  // Both are cumulative.
  PerQueue requested_bytes_{};
  PerQueue served_bytes_{};
  PacingStatistics statistics_;
};

}  // namespace pinkv

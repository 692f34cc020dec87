#include "runtime/pacing/rate_allocator.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace pinkv {
namespace {

using Seconds = std::chrono::duration<double>;

struct Queue {
  std::string_view name;
  WorkClass work_class;
  double weight;
  std::optional<LinkDirection> direction = std::nullopt;  // Unset if it needs no link.

  bool IsTransfer() const {
    return work_class == WorkClass::kRepair || work_class == WorkClass::kRebalance;
  }
};

constexpr std::array<Queue, 9> kQueues = {{
    {"flush", WorkClass::kFlush, 16},
    {"repair_download", WorkClass::kRepair, 8, LinkDirection::kIncoming},
    {"compaction", WorkClass::kCompaction, 4},
    {"move_download", WorkClass::kRebalance, 2, LinkDirection::kIncoming},
    {"maintenance", WorkClass::kMaintenance, 1},
    {"repair_upload", WorkClass::kRepair, 8, LinkDirection::kOutgoing},
    {"move_upload", WorkClass::kRebalance, 2, LinkDirection::kOutgoing},
    // Their weight gives them about the transfers' fraction of the disk.
    {"repair_verification", WorkClass::kRepair, 16},
    {"move_verification", WorkClass::kRebalance, 16},
}};
constexpr std::array kDirections = {LinkDirection::kIncoming, LinkDirection::kOutgoing};
// Transfers get this much of the disk's rate whatever the weights are, if the required work leaves
// it. A migration passes through four nodes, and would otherwise stop for the checkpoints of each.
constexpr double kTransferDiskFraction = 0.5;
// A waiter notices a higher rate after at most this long.
constexpr Duration kMaxSleepDuration = 10ms;
constexpr Duration kMaxRelaySleepDuration = 1s;
// A relay may make up for this much of the time in which it had nothing to send, and for this much
// of the time by which a busy event loop has woken it late.
constexpr Duration kMaxIdleRelayCredit = 2ms;
constexpr Duration kMaxLateRelayCredit = 10ms;
// A repair counts as running for this long after a step.
constexpr Duration kRepairIdleTimeout = 500ms;
// The time constant of the moving average of required work.
constexpr double kRequiredRateWindowSeconds = 0.25;

// A commit also waits for a round trip, so a slower network makes a slower log write matter less.
constexpr Duration kMinDiskTolerance = 500us;
constexpr Duration kMaxDiskTolerance = 2ms;
constexpr int kRoundTripAverageCount = 256;

constexpr double kMinDiskRate = BackgroundScheduler::kMinDiskRate;
constexpr double kMinLinkRate = BackgroundScheduler::kMinLinkRate;
constexpr double kBytesPerOperation = BackgroundScheduler::kBytesPerOperation;
constexpr double kMinFastDiskRate = 200'000'000;
// Allows for rounding in a sum of rates.
constexpr double kReachedLimitRatio = 0.999;

Duration ComputeDuration(uint64_t byte_count, double rate) {
  return std::chrono::floor<Duration>(Seconds(static_cast<double>(byte_count) / rate));
}

size_t GetIndex(LinkDirection direction) { return static_cast<size_t>(direction); }

}  // namespace

RateAllocator::RateAllocator()
    : disk_controller_(kMinDiskRate, kMinDiskTolerance),
      link_controllers_{LinkController(kMinLinkRate), LinkController(kMinLinkRate)} {
  static_assert(kQueues.size() == kQueueCount);
  for (const Queue& queue : kQueues) statistics_.queues.push_back({.name = queue.name});
}

size_t RateAllocator::FindTransferQueue(WorkClass work_class,
                                        std::optional<LinkDirection> direction) {
  const auto* queue = std::ranges::find_if(kQueues, [&](const Queue& candidate) {
    return candidate.IsTransfer() && candidate.work_class == work_class &&
           candidate.direction == direction;
  });
  PINKV_CHECK(queue != kQueues.end(), "work_class {} is not one of a transfer",
              std::to_underlying(work_class));
  return queue - kQueues.begin();
}

void RateAllocator::SetTransferRates(uint64_t max_bytes_per_second, uint64_t min_bytes_per_second) {
  max_transfer_rate_ = max_bytes_per_second == 0 ? RateController::kMaxRate
                                                 : static_cast<double>(max_bytes_per_second);
  min_transfer_rate_ = static_cast<double>(min_bytes_per_second);
  relays_busy_until_ = std::min(relays_busy_until_, served_until_);
}

std::optional<Duration> RateAllocator::TryStartRelayStep(MonotonicTime now, uint64_t byte_count) {
  const MonotonicTime start = std::max(relays_busy_until_, transfers_paused_until_);
  const bool was_waiting = std::exchange(is_relay_waiting_, now < start);
  if (is_relay_waiting_) return std::min(start - now, kMaxRelaySleepDuration);
  const bool was_idle = !was_waiting && now - relay_step_time_ > kMaxIdleRelayCredit;
  relay_step_time_ = now;
  relays_busy_until_ =
      std::max(start, now - (was_idle ? kMaxIdleRelayCredit : kMaxLateRelayCredit)) +
      ComputeDuration(byte_count, std::min(ComputeUnsharedRate(), max_transfer_rate_));
  link_controllers_.at(GetIndex(LinkDirection::kOutgoing))
      .RecordBackgroundBytes(static_cast<double>(byte_count));
  return std::nullopt;
}

uint64_t RateAllocator::ChooseStepBytes() const {
  // Within a quota the disk is fast, and large steps leave more of its operations to clients.
  if (disk_quota_.GetLocalLimit(served_until_)) return kMiB;
  return std::max(ComputeDiskRate(), min_transfer_rate_) >= kMinFastDiskRate ? kMiB
                                                                             : kBackgroundStepBytes;
}

Duration RateAllocator::ChargeCatchUp(uint64_t byte_count) {
  const auto bytes = static_cast<double>(byte_count);
  disk_controller_.RecordBackgroundBytes(bytes);
  link_controllers_.at(GetIndex(LinkDirection::kOutgoing)).RecordBackgroundBytes(bytes);
  return ComputeDuration(byte_count, ComputeUnsharedRate());
}

bool RateAllocator::HasForegroundWork() const {
  return disk_controller_.GetRate(served_until_) < RateController::kMaxRate;
}

double RateAllocator::ComputeDiskRate() const {
  const double rate = disk_controller_.GetRate(served_until_);
  if (!HasForegroundWork()) return rate;
  return std::min(rate, disk_quota_.GetTransferLimit(served_until_).value_or(rate));
}

double RateAllocator::ComputeLocalCeiling() const {
  if (!HasForegroundWork()) return RateController::kMaxRate;
  return disk_quota_.GetLocalLimit(served_until_).value_or(RateController::kMaxRate);
}

double RateAllocator::GetLinkRate(LinkDirection direction) const {
  return link_controllers_.at(GetIndex(direction))
      .GetRate(served_until_)
      .value_or(RateController::kMaxRate);
}

double RateAllocator::ComputeLinkLimit(LinkDirection direction) const {
  if (served_until_ < transfers_paused_until_) return 0;
  // A running repair without a backlog waits for the network, where TCP ignores the weights.
  const bool is_repair_blocked = served_until_ < repair_active_until_.at(GetIndex(direction)) &&
                                 GetBacklog(FindTransferQueue(WorkClass::kRepair, direction)) <= 0;
  return std::min(GetLinkRate(direction), is_repair_blocked ? kMinLinkRate : max_transfer_rate_);
}

double RateAllocator::ComputeUnsharedRate() const {
  const double rate = std::min(ComputeDiskRate(), GetLinkRate(LinkDirection::kOutgoing));
  return std::max(rate, min_transfer_rate_);
}

void RateAllocator::PauseTransfers(Duration duration) {
  transfers_paused_until_ = std::max(transfers_paused_until_, served_until_ + duration);
}

void RateAllocator::RecordCommitLatency(Duration latency) {
  disk_controller_.RecordLatency(served_until_, latency);
  statistics_.log_writes.Add(latency);
  repair_share_.RecordCommitLatency(served_until_, latency);
  disk_quota_.RecordLatency(served_until_, latency);
}

void RateAllocator::RecordReadLatency(Duration latency) {
  // Unpaced work would stall at any limit.
  if (HasForegroundWork()) disk_quota_.RecordLatency(served_until_, latency);
}

void RateAllocator::RecordRoundTrip(Duration round_trip) {
  statistics_.round_trips.Add(round_trip);
  mean_round_trip_ +=
      (std::min(round_trip, kMaxDiskTolerance) - mean_round_trip_) / kRoundTripAverageCount;
  disk_controller_.SetLatencyTolerance(std::max(mean_round_trip_, kMinDiskTolerance));
}

void RateAllocator::RecordQueueDelay(LinkDirection direction, Duration delay) {
  link_controllers_.at(GetIndex(direction)).RecordQueueDelay(served_until_, delay);
}

void RateAllocator::RecordRequiredWork(uint64_t byte_count) {
  required_rate_ += static_cast<double>(byte_count) / kRequiredRateWindowSeconds;
}

double RateAllocator::EnqueueStep(size_t queue_index, uint64_t byte_count) {
  if (const Queue& queue = kQueues[queue_index];
      queue.work_class == WorkClass::kRepair && queue.direction) {
    repair_active_until_.at(GetIndex(*queue.direction)) = served_until_ + kRepairIdleTimeout;
  }
  const double position = requested_bytes_[queue_index];
  requested_bytes_[queue_index] +=
      std::max(static_cast<double>(byte_count), ComputeMinStepBytes(queue_index));
  if (constexpr auto kIncoming = LinkDirection::kIncoming;
      kQueues[queue_index].direction == kIncoming) {
    link_controllers_.at(GetIndex(kIncoming))
        .RecordBacklog(GetBacklog(FindTransferQueue(WorkClass::kRepair, kIncoming)) +
                       GetBacklog(FindTransferQueue(WorkClass::kRebalance, kIncoming)));
  }
  return position;
}

void RateAllocator::CancelStep(size_t queue_index, uint64_t byte_count) {
  served_bytes_[queue_index] = std::min(
      requested_bytes_[queue_index], served_bytes_[queue_index] + static_cast<double>(byte_count));
}

// Transfers that the link holds below the disk's rate may use as many operations as at that rate.
double RateAllocator::ComputeMinStepBytes(size_t queue_index) const {
  const std::optional<LinkDirection> direction = kQueues[queue_index].direction;
  if (!direction) return kBytesPerOperation;
  const double link_rate = std::min(GetLinkRate(*direction), max_transfer_rate_);
  return kBytesPerOperation * std::min(1.0, link_rate / disk_controller_.GetRate(served_until_));
}

std::optional<Duration> RateAllocator::ComputeDelay(size_t queue_index, double position) const {
  const double remaining_bytes = position - served_bytes_[queue_index];
  if (remaining_bytes <= 0) return std::nullopt;
  const Seconds delay(remaining_bytes / ComputeQueueRates()[queue_index]);
  return std::chrono::ceil<Duration>(std::min<Seconds>(delay, kMaxSleepDuration));
}

RateAllocator::PerQueue RateAllocator::ComputeQueueRates() const {
  // Both are by LinkDirection.
  std::array<double, 2> link_weights{};
  std::array<double, 2> link_rates{};
  double local_weight = 0;
  for (size_t index = 0; index < kQueueCount; ++index) {
    const Queue& queue = kQueues[index];
    if (GetBacklog(index) <= 0) continue;
    (queue.direction ? link_weights.at(GetIndex(*queue.direction)) : local_weight) += queue.weight;
  }
  const double total_rate = ComputeDiskRate();
  const double transfer_weight = link_weights[0] + link_weights[1];
  for (const LinkDirection direction : kDirections) {
    const double weight = link_weights.at(GetIndex(direction));
    if (weight == 0) continue;
    const double disk_share =
        std::max(total_rate * transfer_weight / (transfer_weight + local_weight),
                 std::min(kTransferDiskFraction * total_rate, total_rate - required_rate_));
    link_rates.at(GetIndex(direction)) =
        std::min(disk_share * weight / transfer_weight, ComputeLinkLimit(direction));
  }
  const double link_rate_sum = link_rates[0] + link_rates[1];
  const double transfer_share = std::min(link_rate_sum, max_transfer_rate_);
  // The floor and the ceiling apply to both directions together.
  const double transfer_rate =
      std::min(std::max(transfer_share, min_transfer_rate_), max_transfer_rate_);
  for (size_t index = 0; index < link_rates.size() && transfer_weight > 0; ++index) {
    link_rates.at(index) =
        transfer_rate * (link_rate_sum > 0 ? link_rates.at(index) / link_rate_sum
                                           : link_weights.at(index) / transfer_weight);
  }
  // A transfer waits for checkpoints, and its receiver has to flush the tail that it spooled.
  const double local_share = total_rate - transfer_share;
  const double local_ceiling = std::max(ComputeLocalCeiling() - transfer_share, kMinDiskRate);
  const double local_rate =
      std::max({std::min(local_share, local_ceiling), min_transfer_rate_, required_rate_});
  PerQueue rates{};
  for (size_t index = 0; index < kQueueCount; ++index) {
    if (GetBacklog(index) <= 0) continue;
    const Queue& queue = kQueues[index];
    rates[index] = queue.weight * (queue.direction ? link_rates.at(GetIndex(*queue.direction)) /
                                                         link_weights.at(GetIndex(*queue.direction))
                                                   : local_rate / local_weight);
  }
  if (served_until_ >= transfers_paused_until_) RaiseRepairRates(rates);
  return rates;
}

void RateAllocator::RaiseRepairRates(PerQueue& rates) const {
  int queue_count = 0;
  double other_rate = 0;
  double unused_ceiling = max_transfer_rate_;
  for (size_t index = 0; index < kQueueCount; ++index) {
    if (kQueues[index].direction) unused_ceiling -= rates[index];
    if (kQueues[index].work_class != WorkClass::kRepair) {
      other_rate += rates[index];
    } else if (GetBacklog(index) > 0) {
      ++queue_count;
    }
  }
  if (queue_count == 0 || unused_ceiling <= 0) return;
  // A probe of either controller leaves the repairs only their floor.
  const bool is_probing =
      disk_controller_.IsProbing(served_until_) || repair_share_.IsProbing(served_until_);
  const double quota_rate =
      is_probing ? 0
                 : disk_quota_.GetTransferLimit(served_until_).value_or(RateController::kMaxRate) -
                       other_rate;
  for (size_t index = 0; index < kQueueCount; ++index) {
    const Queue& queue = kQueues[index];
    if (queue.work_class != WorkClass::kRepair || GetBacklog(index) <= 0) continue;
    const double link_rate =
        queue.direction ? GetLinkRate(*queue.direction) : RateController::kMaxRate;
    const double share =
        repair_share_.ComputeRate(served_until_, queue_count, link_rate, quota_rate);
    rates[index] += std::clamp(share - rates[index], 0.0, unused_ceiling / queue_count);
    // The disk's controller may have taken the repair's queue for its baseline.
    if (is_probing || repair_share_.IsDiskSaturated(served_until_)) {
      rates[index] = std::min(rates[index], std::max({share, kMinDiskRate, min_transfer_rate_}));
    }
  }
}

RateLimit RateAllocator::FindRateLimit(size_t queue_index, const PerQueue& rates) const {
  const std::optional<LinkDirection> direction = kQueues[queue_index].direction;
  if (!direction) return RateLimit::kDisk;
  if (served_until_ < transfers_paused_until_) return RateLimit::kHandover;
  double transfer_rate = 0;
  double direction_rate = 0;
  for (size_t index = 0; index < kQueueCount; ++index) {
    if (kQueues[index].direction) transfer_rate += rates[index];
    if (kQueues[index].direction == direction) direction_rate += rates[index];
  }
  if (transfer_rate >= kReachedLimitRatio * max_transfer_rate_) return RateLimit::kSetting;
  return direction_rate >= kReachedLimitRatio * ComputeLinkLimit(*direction) ? RateLimit::kLink
                                                                             : RateLimit::kDisk;
}

void RateAllocator::ServeUntil(MonotonicTime now) {
  // Each loop caches the time, so `now` may be behind that of another loop.
  if (now <= served_until_) return;
  // Each iteration ends at `now`, or when a queue has no backlog left and the shares change.
  for (double remaining_seconds = ToFractionalSeconds(now - served_until_);
       remaining_seconds > 0;) {
    const PerQueue rates = ComputeQueueRates();
    double seconds = remaining_seconds;
    for (size_t index = 0; index < kQueueCount; ++index) {
      if (rates[index] > 0) seconds = std::min(seconds, GetBacklog(index) / rates[index]);
    }
    for (size_t index = 0; index < kQueueCount; ++index) {
      if (GetBacklog(index) <= 0) continue;
      PacingStatistics::Queue& statistics = statistics_.queues[index];
      statistics.limited_seconds.at(std::to_underlying(FindRateLimit(index, rates))) += seconds;
      statistics.byte_count += rates[index] * seconds;
      if (rates[index] <= 0) continue;
      const bool is_drained = GetBacklog(index) / rates[index] <= seconds;
      const double byte_count = rates[index] * seconds;
      served_bytes_[index] =
          is_drained ? requested_bytes_[index] : served_bytes_[index] + byte_count;
      disk_controller_.RecordBackgroundBytes(byte_count);
      disk_quota_.RecordBackgroundBytes(byte_count);
      const Queue& queue = kQueues[index];
      const bool is_repair = queue.work_class == WorkClass::kRepair;
      if (queue.IsTransfer()) disk_controller_.RecordTransfer(now);
      if (is_repair) repair_share_.RecordBytes(now, byte_count);
      if (!queue.direction) continue;
      LinkController& link = link_controllers_.at(GetIndex(*queue.direction));
      link.RecordBackgroundBytes(byte_count);
      if (is_repair) link.RecordRepairActivity(now);
    }
    remaining_seconds -= seconds;
  }
  required_rate_ *=
      std::max(0.0, 1 - ToFractionalSeconds(now - served_until_) / kRequiredRateWindowSeconds);
  served_until_ = now;
}

PacingStatistics RateAllocator::GetStatistics() const {
  const auto to_limit = [](double rate) {
    return rate < RateController::kMaxRate ? std::optional(rate) : std::nullopt;
  };
  PacingStatistics statistics = statistics_;
  statistics.disk_rate = to_limit(ComputeDiskRate());
  statistics.incoming_rate = to_limit(GetLinkRate(LinkDirection::kIncoming));
  statistics.outgoing_rate = to_limit(GetLinkRate(LinkDirection::kOutgoing));
  return statistics;
}

}  // namespace pinkv

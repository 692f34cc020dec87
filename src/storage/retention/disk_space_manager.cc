#include "storage/retention/disk_space_manager.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "runtime/async/synchronization.h"

namespace pinkv {
namespace {

constexpr uint64_t kMinDefaultLeaseCapBytes = 10 * kGiB;
constexpr uint64_t kDefaultLeaseCapDivisor = 10;
// The share of the space beyond the reserve that leases may take. The rest absorbs the writes and
// checkpoints between a measurement and the deletion of a revoked lease's files.
constexpr uint64_t kLeasedDiskPercent = 75;
// Below this percentage of the reserve, the pressure is high. It exceeds the 125 at which a node's
// `disk-full` mark clears.
constexpr uint64_t kScarceSpacePercent = 150;
constexpr uint64_t kMaxRewrittenBytesPerPoll = 16 * kGiB;
// What any download leaves for the record log.
constexpr uint64_t kLogSpareSegmentCount = 2;
// A sync may use the reserve, so it also leaves room for compactions and the log of learners.
constexpr uint64_t kSyncSpareSegmentCount = 6;
constexpr uint64_t kOptionalWorkReserveCount = 2;

uint64_t SubtractOrZero(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

uint64_t ComputeDefaultLeaseCap(uint64_t total_bytes) {
  return std::max(kMinDefaultLeaseCapBytes, total_bytes / kDefaultLeaseCapDivisor);
}

DiskPressure DiskSpace::ComputePressure(uint64_t allocated_bytes) const {
  // The pressure decides how much garbage is charged, so that charge must not relieve it.
  const uint64_t available_bytes =
      free_bytes + SubtractOrZero(leased_bytes, demand.leased_garbage_bytes);
  if (available_bytes < allocated_bytes + demand.reserve_bytes / 100 * kScarceSpacePercent) {
    return DiskPressure::kHigh;
  }
  return free_bytes >= kLowSpaceFactor * demand.reserve_bytes + kMaxRewrittenBytesPerPoll
             ? DiskPressure::kLow
             : DiskPressure::kModerate;
}

uint64_t DiskSpace::ComputeReserveAfterGrowth(uint64_t added_bytes) const {
  // A `disk-full` mark clears only with a quarter more than the reserve.
  return (demand.reserve_bytes + added_bytes / kReservedSizeDivisor) / 4 * 5;
}

uint64_t DiskSpace::ComputeSpareBytes(SpacePriority priority, uint64_t byte_count) const {
  switch (priority) {
    case SpacePriority::kRepair:
    case SpacePriority::kSync:
      // The logs of concurrent syncs are released only by checkpoints that first copy them. If none
      // of those fits, no copy can free any space.
      return std::max(kSyncSpareSegmentCount * segment_size_bytes,
                      kReservedSegmentCount * segment_size_bytes + max_backlog_bytes) +
             demand.backlog_bytes;
    case SpacePriority::kImport:
      return std::max(kLogSpareSegmentCount * segment_size_bytes,
                      ComputeReserveAfterGrowth(byte_count));
    case SpacePriority::kOptional:
      // It revokes no lease.
      return kOptionalWorkReserveCount * demand.reserve_bytes + leased_bytes;
  }
  std::unreachable();
}

DiskReservation::DiskReservation(DiskReservation&& other) noexcept
    : manager_(other.manager_), byte_count_(std::exchange(other.byte_count_, 0)) {}

DiskReservation& DiskReservation::operator=(DiskReservation&& other) noexcept {
  DiskReservation replacement(std::move(other));
  std::swap(manager_, replacement.manager_);
  std::swap(byte_count_, replacement.byte_count_);
  return *this;
}

DiskReservation::~DiskReservation() {
  if (byte_count_ > 0) manager_->Release(byte_count_, 0);
}

void DiskReservation::Shrink(uint64_t byte_count) {
  if (byte_count < byte_count_)
    manager_->Release(std::exchange(byte_count_, byte_count) - byte_count, 0);
}

void DiskReservation::MarkAllocated(uint64_t byte_count) {
  const uint64_t released_bytes = std::min(byte_count, byte_count_);
  byte_count_ -= released_bytes;
  if (released_bytes > 0) manager_->Release(released_bytes, released_bytes);
}

DiskSpaceManager::Account::Account(DiskSpaceManager& manager) : manager_(manager) {
  const std::scoped_lock lock(manager_.mutex_);
  demand_ = manager_.demands_.emplace(manager_.demands_.end());
}

DiskSpaceManager::Account::~Account() {
  const std::scoped_lock lock(manager_.mutex_);
  manager_.demands_.erase(demand_);
}

void DiskSpaceManager::Account::ReportDemand(DiskDemand demand) {
  const std::scoped_lock lock(manager_.mutex_);
  *demand_ = demand;
}

DiskSpaceManager::DiskSpaceManager(Options options)
    : directory_(std::move(options.directory)),
      segment_size_bytes_(options.segment_size_bytes),
      lease_budget_(options.lease_cap_bytes.value_or(kMinDefaultLeaseCapBytes)),
      lease_cap_bytes_(options.lease_cap_bytes) {}

void DiskSpaceManager::SetLeaseCap(std::optional<uint64_t> cap_bytes) {
  const std::scoped_lock lock(mutex_);
  lease_cap_bytes_ = cap_bytes;
  lease_budget_.SetCapBytes(cap_bytes.value_or(ComputeDefaultLeaseCap(measured_.total_bytes)));
}

Task<Result<DiskSpace>> DiskSpaceManager::Measure(Runtime& runtime) {
  std::unique_lock lock(mutex_);
  const uint64_t number = ++started_measurement_count_;
  const uint64_t earlier_allocated_bytes = allocated_bytes_;
  const uint64_t earlier_leased_bytes = lease_budget_.GetRevocableBytes();
  lock.unlock();
  CO_ASSIGN_OR_RETURN(FileSystemSpace measured,
                      co_await runtime.file_system().MeasureSpace(directory_));
  lock.lock();
  // An allocation or a deletion that has ended meanwhile may be missing from the measurement.
  measured.free_bytes =
      SubtractOrZero(measured.free_bytes, allocated_bytes_ - earlier_allocated_bytes);
  if (number > measurement_number_) {
    measurement_number_ = number;
    measured_ = measured;
  }
  DiskSpace space = BuildSpace();
  space.leased_bytes = std::max(space.leased_bytes, earlier_leased_bytes);
  UpdateLeaseLimits(space);
  const DiskPressure pressure = space.ComputePressure();
  const bool is_reserve_in_use = space.GetUsableBytes() < space.demand.reserve_bytes;
  if (pressure != notified_pressure_ || is_reserve_in_use != was_reserve_in_use_) {
    notified_pressure_ = pressure;
    was_reserve_in_use_ = is_reserve_in_use;
    NotifyWaiters();
  }
  lock.unlock();
  co_return space;
}

DiskSpace DiskSpaceManager::GetSpace() const {
  const std::scoped_lock lock(mutex_);
  return BuildSpace();
}

Task<> DiskSpaceManager::WaitForChange(Runtime& runtime, Duration timeout) {
  const auto changed = std::make_shared<Notifier>(runtime);
  std::unique_lock lock(mutex_);
  const auto waiter = waiters_.emplace(waiters_.end(), [&runtime, weak = std::weak_ptr(changed)] {
    runtime.Post([weak] {
      if (const auto notifier = weak.lock()) notifier->NotifyAll();
    });
  });
  lock.unlock();
  const absl::Cleanup remove_waiter = [&] {
    const std::scoped_lock removal_lock(mutex_);
    waiters_.erase(waiter);
  };
  co_await changed->WaitFor(timeout);
}

Task<Result<DiskReservation>> DiskSpaceManager::Reserve(Runtime& runtime, SpacePriority priority,
                                                        uint64_t byte_count) {
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await Measure(runtime));
  // Nothing is left to allocate, however full the disk is.
  if (byte_count == 0) co_return DiskReservation();
  const MonotonicTime now = runtime.Now();
  const uint64_t spare_bytes = space.ComputeSpareBytes(priority, byte_count);
  std::unique_lock lock(mutex_);
  // Another loop may have allocated its reservation since the measurement.
  const uint64_t free_bytes = std::min(space.free_bytes, measured_.free_bytes);
  const uint64_t room_bytes = SubtractOrZero(free_bytes + space.leased_bytes, spare_bytes);
  const uint64_t other_bytes = reserved_bytes_;
  const bool is_preceded =
      std::any_of(refusals_.begin(), refusals_.begin() + std::to_underlying(priority),
                  [&](const Refusals& refusals) { return now < refusals.queued_until; });
  const bool fits = byte_count <= SubtractOrZero(room_bytes, other_bytes);
  if (fits && !is_preceded) {
    reserved_bytes_ += byte_count;
    refusals_.at(std::to_underlying(priority)).queued_until = {};
  } else {
    RecordRefusal(now, priority, /*is_queued=*/byte_count <= room_bytes);
  }
  lock.unlock();
  if (fits && !is_preceded) co_return DiskReservation(*this, byte_count);
  co_return MakeError(
      ErrorCode::kNoSpace,
      "the download needs {} bytes of disk space; {} are available, and other downloads and "
      "compactions have reserved {}{}",
      byte_count, room_bytes, other_bytes,
      fits ? "; a more urgent download is waiting for space" : "");
}

DiskReservation DiskSpaceManager::ReserveUnconditionally(uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  reserved_bytes_ += byte_count;
  return {*this, byte_count};
}

Task<Status> DiskSpaceManager::CheckAllocation(Runtime& runtime, SpacePriority priority,
                                               uint64_t byte_count) {
  CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await Measure(runtime));
  // An admitted import needs no margin for growth any more.
  const uint64_t spare_bytes = priority == SpacePriority::kImport
                                   ? SubtractOrZero(space.demand.reserve_bytes, space.leased_bytes)
                                   : 0;
  const uint64_t required_bytes =
      byte_count + std::max(spare_bytes, space.ComputeSpareBytes(SpacePriority::kSync, 0));
  if (required_bytes <= space.free_bytes) co_return {};
  {
    const std::scoped_lock lock(mutex_);
    RecordRefusal(runtime.Now(), priority, /*is_queued=*/false);
  }
  co_return MakeError(ErrorCode::kNoSpace,
                      "the download needs {} bytes of disk space for its next file; {} are free",
                      required_bytes, space.free_bytes);
}

bool DiskSpaceManager::IsSyncWaiting(MonotonicTime now) const {
  const std::scoped_lock lock(mutex_);
  return now < refusals_[std::to_underlying(SpacePriority::kRepair)].any_until ||
         now < refusals_[std::to_underlying(SpacePriority::kSync)].any_until;
}

void DiskSpaceManager::Release(uint64_t reserved_bytes, uint64_t allocated_bytes) {
  const std::scoped_lock lock(mutex_);
  reserved_bytes_ -= reserved_bytes;
  allocated_bytes_ += allocated_bytes;
  measured_.free_bytes = SubtractOrZero(measured_.free_bytes, allocated_bytes);
  if (reserved_bytes > allocated_bytes && std::exchange(has_refused_since_release_, false)) {
    NotifyWaiters();
  }
}

DiskSpace DiskSpaceManager::BuildSpace() const {
  DiskDemand node;
  uint64_t max_backlog_bytes = 0;
  for (const DiskDemand& copy : demands_) {
    node.reserve_bytes = std::max(node.reserve_bytes, copy.reserve_bytes);
    node.backlog_bytes += copy.backlog_bytes;
    max_backlog_bytes = std::max(max_backlog_bytes, copy.backlog_bytes);
    node.copy_bytes = std::max(node.copy_bytes, copy.copy_bytes);
    node.leased_garbage_bytes += copy.leased_garbage_bytes;
    node.has_failed_allocation |= copy.has_failed_allocation;
  }
  // The copies may checkpoint all of their backlogs at the same time.
  node.backlog_bytes -= max_backlog_bytes;
  node.reserve_bytes += node.backlog_bytes;
  return {.total_bytes = measured_.total_bytes,
          .free_bytes = measured_.free_bytes,
          .leased_bytes = lease_budget_.GetRevocableBytes(),
          .reserved_bytes = reserved_bytes_,
          .demand = node,
          .max_backlog_bytes = max_backlog_bytes,
          .copy_count = lease_budget_.CountOpenCopies(),
          .segment_size_bytes = segment_size_bytes_};
}

void DiskSpaceManager::UpdateLeaseLimits(const DiskSpace& space) {
  const uint64_t room_bytes = SubtractOrZero(space.GetUsableBytes(), space.demand.reserve_bytes);
  lease_budget_.SetDiskLimitBytes(room_bytes / 100 * kLeasedDiskPercent);
  if (!lease_cap_bytes_) lease_budget_.SetCapBytes(ComputeDefaultLeaseCap(space.total_bytes));
}

void DiskSpaceManager::RecordRefusal(MonotonicTime now, SpacePriority priority, bool is_queued) {
  Refusals& refusals = refusals_.at(std::to_underlying(priority));
  refusals.any_until = now + kRefusalLifetime;
  if (is_queued) refusals.queued_until = refusals.any_until;
  has_refused_since_release_ = true;
}

void DiskSpaceManager::NotifyWaiters() {
  for (const auto& notify : waiters_) notify();
}

}  // namespace pinkv

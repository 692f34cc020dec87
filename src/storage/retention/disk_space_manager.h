// Owns a node's disk space: it alone measures the free space, and divides it. See
// journal/disk-space-manager.md.
//
// From the last byte upward, the space belongs to
//   1. the reserve, which checkpoints and deletions need and which client writes may not take;
//   2. reservations, for files that downloads and rewrites are about to create;
//   3. leases. They are revoked as the space is needed, so what they pin counts as available.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/async/runtime.h"
#include "storage/retention/disk_pressure.h"
#include "storage/retention/lease_budget.h"

namespace pinkv {

// The least reserve: two log segments, and the output of one compaction in each index.
inline constexpr uint64_t kReservedSegmentCount = 4;
// A copy also reserves this fraction of its size.
inline constexpr uint64_t kReservedSizeDivisor = 8;
// Below this multiple of the reserve, copies free what they can, well before writes are refused.
inline constexpr uint64_t kLowSpaceFactor = 4;

// In decreasing order. DiskSpace::ComputeSpareBytes has the space that each must leave free.
enum class SpacePriority {
  kRepair,    // A sync of a shard that lacks a voter, or an import that may be committed.
  kSync,      // Any other sync, or a backup.
  kImport,    // The files of a migration or a restore, which can still be refused.
  kOptional,  // Work that can wait indefinitely, such as a format conversion.
};

// What one copy needs, or all copies of a node.
struct DiskDemand {
  uint64_t reserve_bytes = 0;
  // The part of `reserve_bytes` for log that no write throttle has bounded. For a node it omits the
  // largest, which that copy's own reserve covers.
  uint64_t backlog_bytes = 0;
  uint64_t copy_bytes = 0;            // For a node, its largest copy.
  uint64_t leased_garbage_bytes = 0;  // LeaseRegistry::charged_garbage_bytes.
  // A quota or a lack of inodes causes that although blocks are free.
  bool has_failed_allocation = false;
};

// A node's disk at one moment.
struct DiskSpace {
  // Free, or free once the leases are revoked.
  uint64_t GetAvailableBytes() const { return free_bytes + leased_bytes; }
  // The same, but a free byte counts only if it can be allocated.
  uint64_t GetUsableBytes() const {
    return demand.has_failed_allocation ? leased_bytes : GetAvailableBytes();
  }
  // As if `allocated_bytes` more were in use.
  DiskPressure ComputePressure(uint64_t allocated_bytes = 0) const;
  // The available space with which the node still accepts writes once it stores `added_bytes` more.
  uint64_t ComputeReserveAfterGrowth(uint64_t added_bytes) const;
  // The space that must stay available beside `byte_count` new bytes of `priority`.
  uint64_t ComputeSpareBytes(SpacePriority priority, uint64_t byte_count) const;

  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t leased_bytes = 0;    // On open copies, whose leases can be revoked.
  uint64_t reserved_bytes = 0;  // By DiskReservations. They are part of the available bytes.
  DiskDemand demand;
  uint64_t max_backlog_bytes = 0;  // The one that `demand.backlog_bytes` omits.
  size_t copy_count = 0;           // Open, or about to be opened.
  uint64_t segment_size_bytes = 0;
};

class DiskSpaceManager;

// Keeps the node's other work from counting on free bytes that its holder will allocate. The file
// system does not know of it, and client writes ignore it.
class DiskReservation {
 public:
  DiskReservation() = default;
  DiskReservation(DiskReservation&& other) noexcept;
  DiskReservation& operator=(DiskReservation&& other) noexcept;
  ~DiskReservation();

  uint64_t byte_count() const { return byte_count_; }
  // Releases all but `byte_count` bytes.
  void Shrink(uint64_t byte_count);
  // The holder has allocated `byte_count` bytes, which may exceed what is left of the reservation.
  void MarkAllocated(uint64_t byte_count);

 private:
  friend class DiskSpaceManager;

  DiskReservation(DiskSpaceManager& manager, uint64_t byte_count)
      : manager_(&manager), byte_count_(byte_count) {}

  DiskSpaceManager* manager_ = nullptr;
  uint64_t byte_count_ = 0;
};

// One per node. Thread-safe. It outlives its reservations and accounts.
class DiskSpaceManager {
 public:
  struct Options {
    std::string directory;
    uint64_t segment_size_bytes = 0;
    std::optional<uint64_t> lease_cap_bytes{};  // Nullopt: see ComputeDefaultLeaseCap.
  };

  // The demand of one open copy.
  class Account {
   public:
    explicit Account(DiskSpaceManager& manager);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // The next measurement acts on it.
    void ReportDemand(DiskDemand demand);

   private:
    DiskSpaceManager& manager_;
    std::list<DiskDemand>::iterator demand_;
  };

  explicit DiskSpaceManager(Options options);

  LeaseBudget& lease_budget() { return lease_budget_; }
  const LeaseBudget& lease_budget() const { return lease_budget_; }
  void SetLeaseCap(std::optional<uint64_t> cap_bytes);

  // Also sets the limit on leases, and so starts their revocation when space runs short.
  Task<Result<DiskSpace>> Measure(Runtime& runtime);
  // With the free space of the last measurement.
  DiskSpace GetSpace() const;
  // Returns after `timeout`, or once a measurement finds that the pressure has changed or that the
  // reserve has come into or out of use, or once space is released after a refusal.
  Task<> WaitForChange(Runtime& runtime, Duration timeout);

  // Fails with kNoSpace if the bytes do not fit beside the other reservations, or if a request of
  // higher priority is waiting for those to end. A refused caller retries within kRefusalLifetime.
  Task<Result<DiskReservation>> Reserve(Runtime& runtime, SpacePriority priority,
                                        uint64_t byte_count);
  // For work that writes depend on, and that has adapted its size to the free space.
  DiskReservation ReserveUnconditionally(uint64_t byte_count);
  // Fails with kNoSpace if a file of `byte_count` reserved bytes no longer fits.
  Task<Status> CheckAllocation(Runtime& runtime, SpacePriority priority, uint64_t byte_count);
  // True while a sync lacks space. The node's copies then remove their garbage.
  bool IsSyncWaiting(MonotonicTime now) const;

  static constexpr Duration kRefusalLifetime = 7s;

 private:
  friend class DiskReservation;

  static constexpr size_t kPriorityCount = static_cast<size_t>(SpacePriority::kOptional) + 1;

  // The ends of the lifetimes of one priority's refusals.
  struct Refusals {
    MonotonicTime any_until;
    MonotonicTime queued_until;  // Of a request that fits once other reservations have ended.
  };

  void Release(uint64_t reserved_bytes, uint64_t allocated_bytes);
  // These require `mutex_`.
  DiskSpace BuildSpace() const;
  void UpdateLeaseLimits(const DiskSpace& space);
  void RecordRefusal(MonotonicTime now, SpacePriority priority, bool is_queued);
  void NotifyWaiters();

  const std::string directory_;
  const uint64_t segment_size_bytes_;
  LeaseBudget lease_budget_;
  mutable std::mutex mutex_;  // Guards the members below. Taken before the budget's mutex.
  std::optional<uint64_t> lease_cap_bytes_;
  FileSystemSpace measured_;
  uint64_t started_measurement_count_ = 0;
  uint64_t measurement_number_ = 0;  // Of `measured_`.
  uint64_t reserved_bytes_ = 0;
  uint64_t allocated_bytes_ = 0;  // Cumulative, under reservations.
  std::list<DiskDemand> demands_;
  std::array<Refusals, kPriorityCount> refusals_{};
  bool has_refused_since_release_ = false;
  DiskPressure notified_pressure_ = DiskPressure::kModerate;
  bool was_reserve_in_use_ = false;
  std::list<std::function<void()>> waiters_;
};

// A tenth of the file system, and at least 10 GiB. The free space limits leases too.
uint64_t ComputeDefaultLeaseCap(uint64_t total_bytes);

}  // namespace pinkv

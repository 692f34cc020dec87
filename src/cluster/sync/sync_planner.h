// Decides which slot group a sync takes next, from which source, and how far its cursor may
// advance. A pure state machine. See journal/sync-by-slot-range.md and tests/model/sync.pml.
//
// Invariants:
//   - The groups that are not installed share no slot, and a source sends one group at a time.
//   - A group requests a cut at or after the cursor, and the apply limit is at most that cut until
//     the group is installed or has failed.
//   - A group is installed only while no other one has a lower cut.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/slots.h"
#include "base/units.h"
#include "cluster/transfer/transfer_service.h"

namespace pinkv {

// The lowest slots of `candidates` that have at least `group_bytes`, or all of them if little would
// be left. `slot_bytes` has an element for each slot.
SlotSet SelectSlotGroup(const SlotSet& candidates, std::span<const uint64_t> slot_bytes,
                        uint64_t group_bytes);

struct GroupSizeLimits {
  uint64_t min_bytes = 0;
  uint64_t initial_bytes = 0;  // For a source whose rate is unknown.
  uint64_t max_bytes = 0;      // Bounds what a failure costs.
  // Applies too while the shard lacks a copy.
  uint64_t max_repair_bytes = UINT64_MAX;
  // A group exceeds `initial_bytes` only while the shard is expected to log at most this much
  // during its download.
  uint64_t max_logged_bytes = 0;
};

struct SyncSource {
  CopyId copy;
  bool is_eligible = true;  // A voter or a candidate. Another member can only resume its group.
  bool may_return = true;   // False once its node is drained or lost.
};

// What the planner is told about the copy and its shard.
struct SyncView {
  MonotonicTime now;
  SlotSet missing_slots;
  LogAddress cursor;
  LogAddress commit_address;
  std::vector<SyncSource> sources;  // The preferred one first.
  size_t max_download_count = 1;
  bool is_repair = false;
};

enum class GroupState {
  kDownloading,
  kDownloaded,
  kInstalled,  // Its files stay staged until the copy's own checkpoint has them.
  kSuspended,  // Its last attempt has failed. Its files stay staged.
};

enum class GroupFailure {
  kInterrupted,  // The source may still have the files.
  kTooLarge,     // Its lease did not fit the source's cap, or its log this disk.
  kAbandoned,    // The source has lost the files, or another one would be faster.
};

enum class CancelReason { kCursorPassedCut, kSourceSilent, kSourceSlow };

struct SlotGroup {
  SlotSet slots;
  CopyId source;
  GroupState state = GroupState::kSuspended;
  LogAddress cut;  // A lower bound until the source has made its offer.
  // Copies have different files, so another source starts the group from zero. Its own source gets
  // until this time to come back.
  MonotonicTime source_deadline;
  bool is_too_large = false;

  // Of the last attempt.
  MonotonicTime start_time;
  LogAddress start_commit_address;
  uint64_t received_bytes = 0;
  uint64_t missing_bytes = 0;
};

class SyncPlanner {
 public:
  // Until the first call, a group has all missing slots. kTooLarge halves the groups, down to
  // `limits.min_bytes`, and they grow again with each download.
  void SetSlotSizes(std::vector<uint64_t> slot_bytes, GroupSizeLimits limits);
  bool has_slot_sizes() const { return !slot_bytes_.empty(); }
  // 0 without slot sizes.
  uint64_t CountBytes(const SlotSet& slots) const;

  // A group's index is unique until it ends, and names its staged files.
  const std::optional<SlotGroup>& FindGroup(size_t index) const { return groups_.at(index); }
  size_t CountGroups(GroupState state) const;
  // The missing slots that belong to no group.
  SlotSet FindUnassignedSlots(const SlotSet& missing_slots) const;
  LogAddress GetApplyLimit() const;
  // Requires kDownloaded.
  bool CanInstall(size_t index) const { return groups_.at(index).value().cut == GetApplyLimit(); }
  // Requires kDownloading.
  std::optional<CancelReason> FindCancelReason(size_t index, const SyncView& view) const;

  // Adds a suspended group, whose files an earlier process has staged.
  void RestoreGroup(size_t index, const SlotSet& slots, CopyId source, MonotonicTime now);
  // Returns the index of a group that has become kDownloading, if one can.
  std::optional<size_t> StartGroup(const SyncView& view);
  void RecordOffer(size_t index, LogAddress cut);
  // `received_bytes` counts from the start of the attempt.
  void RecordProgress(size_t index, uint64_t received_bytes, uint64_t missing_bytes);
  // The attempt is still reading its staged files. That time does not count against its source.
  void RecordVerification(size_t index, MonotonicTime now) {
    groups_.at(index).value().start_time = now;
  }
  void RecordDownload(size_t index, const SyncView& view);
  void RecordInstallation(size_t index) {
    groups_.at(index).value().state = GroupState::kInstalled;
  }
  void EndGroup(size_t index) { groups_.at(index).reset(); }
  // `random` spreads the retries of different copies.
  void RecordFailure(size_t index, GroupFailure failure, MonotonicTime now, uint64_t random);

 private:
  struct SourceState {
    MonotonicTime retry_time;
    Duration retry_delay{};
    MonotonicTime avoidance_end;    // Until then, other sources come first.
    double bytes_per_second = 0;    // Of its last download.
    uint64_t safe_group_bytes = 0;  // What it is expected to send within `max_logged_bytes`.
  };

  SourceState GetSourceState(CopyId copy) const;
  bool IsIdle(CopyId copy, MonotonicTime now) const;
  bool IsAvoided(CopyId copy, MonotonicTime now) const;
  const SyncSource* ChooseSource(const SyncView& view) const;
  static bool AwaitsSource(const SlotGroup& group, const SyncView& view);
  std::optional<size_t> FindIndexForNewGroup(const SyncView& view) const;
  bool WouldIdleSourceBeFaster(const SlotGroup& group, const SyncView& view) const;
  uint64_t EstimateSafeGroupBytes(const SlotGroup& group, const SyncView& view) const;
  SlotSet SelectSlots(const SlotSet& candidates, CopyId source, const SyncView& view) const;
  size_t BeginAttempt(size_t index, CopyId source, const SyncView& view);

  std::array<std::optional<SlotGroup>, kMaxSyncDownloadCount> groups_;
  std::map<CopyId, SourceState> sources_;
  std::vector<uint64_t> slot_bytes_;
  GroupSizeLimits limits_;
  uint64_t group_bytes_ = UINT64_MAX;  // The upper bound that kTooLarge has left.
};

}  // namespace pinkv

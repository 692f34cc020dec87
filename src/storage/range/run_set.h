// The live runs in age order, and the background merges that keep them few.
//
// Invariants:
//   - Only runs that are adjacent in age are merged, so weights stay within [-1, 1].
//   - The inputs of a running merge stay adjacent, and gain no slot.
#pragma once

#include <map>

#include "runtime/async/task_scope.h"
#include "storage/range/merge_policy.h"
#include "storage/range/merge_step.h"

namespace pinkv::range {

class RunSet {
 public:
  // Called when a merge has applied and dropped a filter of each of these slots.
  using FilterDropHandler = std::function<void(const SlotSet&)>;

  RunSet(StorageContext& context, BlockCache& cache, const LostRanges& lost,
         const ChangeTracker& changes, RunMerger::CollectionFilter is_live,
         FilterDropHandler handle_filter_drop)
      : context_(context),
        cache_(cache),
        lost_(lost),
        changes_(changes),
        is_live_(std::move(is_live)),
        handle_filter_drop_(std::move(handle_filter_drop)),
        tasks_(context.runtime, &context.background_group) {}

  void AddNewest(RunRef run);
  // `runs`, from oldest to newest, share no slot with the present ones.
  void Import(std::span<const RunRef> runs);
  void DropSlots(const SlotSet& slots);
  // See PlanMerge.
  void set_cached_run_bytes(uint64_t run_bytes) { cached_run_bytes_ = run_bytes; }
  // Merges all runs into one as soon as no other merge is running.
  void RequestFullMerge();

  // A reservation gives a repair the rights of a merge over some runs. One exists at a time.
  // Ends the merges of the selected runs, which are adjacent, and returns the reservation.
  Task<uint64_t> ReserveRuns(std::function<bool(const Run&)> is_selected);
  std::vector<RunRef> GetReservedRuns(uint64_t reservation);
  MergePlan FindReservedIndexes(uint64_t reservation);
  const SlotSet& GetDroppedSlots(uint64_t reservation) const { return merges_.at(reservation); }
  // `runs` may be more than were reserved. The slots dropped meanwhile are removed from them.
  void ReplaceReservedRuns(uint64_t reservation, std::vector<RunRef> runs);
  void EndReservation(uint64_t reservation);

  void AppendSlices(const KeySpace& space, Slices& slices) const;
  bool HasTombstones() const;
  // From oldest to newest.
  std::vector<RunRef> GetRuns() const;
  const ChangeTracker& changes() const { return changes_; }
  size_t size() const { return runs_.size(); }
  bool is_merging() const { return !merges_.empty(); }
  uint64_t GetDiskBytes() const;
  uint64_t GetMemoryBytes() const;
  // The disk bytes of `slots`, without deleted collections and removed members.
  Task<uint64_t> EstimateLiveBytes(SlotSet slots);
  // The total size of all merge outputs.
  uint64_t written_bytes() const { return written_bytes_; }

 private:
  struct LiveRun {
    RunRef run;
    DeadBytesByFile dead_collection_bytes;  // As of the last liveness scan.
    uint64_t merge_id = 0;
  };

  std::vector<RunSummary> Summarize() const;
  uint64_t GetStepBytes() const;
  std::span<LiveRun> FindInputs(uint64_t merge_id);
  uint64_t SumInputBytes(uint64_t merge_id) const;
  void StartBackgroundWork();
  void StartMerge(const MergePlan& plan);
  Task<> RunMerge(uint64_t merge_id);
  Task<Status> RunMergeSteps(uint64_t merge_id);
  // True if `run` has a damaged file, or a reservation waits for it.
  bool AwaitsRepair(const Run& run) const;
  bool HasInputAwaitingRepair(uint64_t merge_id);
  Task<Status> WaitForRepairRequest(uint64_t merge_id);
  bool IsMergeDeferred(uint64_t merge_id);
  // `initial_bytes` is the size of the index when the merge was first deferred.
  Task<> WaitWhileDeferred(uint64_t merge_id, uint64_t initial_bytes);
  Task<uint64_t> EstimateDeferredBytes(uint64_t merge_id, uint64_t initial_bytes);
  std::vector<DataFile*> ListInputFiles(uint64_t merge_id);
  // Writes and installs one step. Returns where the next one starts.
  Task<Result<RunPosition>> RunMergeStep(uint64_t merge_id, RunPosition cursor,
                                         MonotonicTime deadline);
  // Removes inputs from the merge, down to two, until it can finish within `space_bytes`.
  void LimitMergeInputs(uint64_t merge_id, uint64_t space_bytes);
  // Waits until the merge may write `min_bytes` or all of its inputs. Returns what it may write.
  Task<uint64_t> WaitForDiskSpace(uint64_t merge_id, uint64_t min_bytes, MonotonicTime deadline);
  // Returns `run` without `slots`, and evicts their blocks in the background.
  RunRef DiscardSlots(const RunRef& run, const SlotSet& slots);
  Task<> EvictBlocks(RunRef run, SlotSet slots);
  Task<> ScanLiveness();
  Task<> CheckCancelledEntries();
  Task<DeadBytesByFile> MeasureDeadCollections(const Run& run, Duration step_pause);

  StorageContext& context_;
  BlockCache& cache_;
  const LostRanges& lost_;
  const ChangeTracker& changes_;
  RunMerger::CollectionFilter is_live_;
  FilterDropHandler handle_filter_drop_;
  std::vector<LiveRun> runs_;
  std::map<uint64_t, SlotSet> merges_;  // The slots dropped during each merge's current step.
  uint64_t last_merge_id_ = 0;
  uint64_t written_bytes_ = 0;
  uint64_t cached_run_bytes_ = 0;
  bool needs_full_merge_ = false;
  bool is_scanning_liveness_ = false;
  std::function<bool(const Run&)> pending_reservation_;
  Notifier reservation_changed_{context_.runtime};
  TaskScope tasks_;
};

}  // namespace pinkv::range

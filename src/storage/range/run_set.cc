#include "storage/range/run_set.h"

#include <numeric>

#include "runtime/async/combinators.h"
#include "storage/log/repair_source.h"
#include "storage/log/rewrite_space.h"

namespace pinkv::range {
namespace {

// The merge_id of a run that is idle, but must not be merged before it is repaired.
constexpr uint64_t kAwaitingRepair = UINT64_MAX;
constexpr Duration kDiskSpaceTimeout = 5min;
// A step that has not fit for this long is planned again, because its size follows the free space.
constexpr Duration kStepPlanTimeout = 2s;
// A step also rewrites the section that it cuts in each run, so it takes more than its size.
constexpr uint64_t kSpaceToStepRatio = 6;
// The files that a merge has consumed only in part may take this fraction of its space.
constexpr uint64_t kPartialFileSpaceDivisor = 2;
constexpr Duration kLeasePollInterval = 1s;
// For a step whose tombstones wait for a repair outside its inputs.
constexpr Duration kTombstoneRetryInterval = 1s;
// With this many runs, a merge no longer waits for a lease, because more would slow writes.
constexpr size_t kMaxRunCountUnderLease = 12;
constexpr Duration kLivenessScanInterval = 5s;
// With this pause after each step, a liveness scan takes about 1% of the event loop.
constexpr Duration kLivenessStepPause = 10ms;
constexpr size_t kExtentsPerLivenessStep = 1024;

// Merges that share too little space would all stop halfway. One whose inputs have dead bytes, as
// they do once it has begun, frees space by finishing and never waits.
bool MustWaitForOtherMerge(std::span<const RunSummary> runs, uint64_t merge_id,
                           uint64_t segment_bytes, uint64_t space_bytes) {
  uint64_t partial_file_bytes = 0;
  bool has_other_merge_begun = false;
  for (const RunSummary& run : runs) {
    if (run.merge_id == 0 || run.merge_id == kAwaitingRepair) continue;
    if (run.merge_id == merge_id && run.dead_bytes > 0) return false;
    has_other_merge_begun |= run.dead_bytes > 0;
    partial_file_bytes += std::min(run.live_bytes, segment_bytes);
  }
  return has_other_merge_begun && partial_file_bytes > space_bytes / kPartialFileSpaceDivisor;
}

// What the writer of `part` has counted. EstimateCancelledBytes has the removals that no insertion
// offsets.
double SumObsoleteBytes(const SlotRun& part, double member_bytes) {
  uint64_t obsolete_bytes = 0;
  int64_t removal_count = std::min<int64_t>(part.member_count, 0);
  for (const auto& group : part.groups) {
    obsolete_bytes += group->obsolete_bytes;
    removal_count += static_cast<int64_t>(group->removal_count);
  }
  return static_cast<double>(obsolete_bytes) +
         member_bytes * static_cast<double>(std::max<int64_t>(removal_count, 0));
}

// The bytes that each slot has beyond what its members take at the size that they have in its
// oldest run. Overwrites add such bytes, and new members do not. Small new members would hide them,
// so the counts of the writer are a lower bound. The runs since a merge's first wait have those.
Task<uint64_t> EstimateReplacedBytes(Executor& executor, std::vector<RunRef> runs) {
  std::vector<double> member_bytes(kSlotCount);
  std::vector<double> excess_bytes(kSlotCount);
  for (const RunRef& run : runs) {
    for (const SlotRunRef& part : run->parts()) {
      const auto disk_bytes = static_cast<double>(part->disk_bytes);
      const auto added_count = static_cast<double>(std::max<int64_t>(part->member_count, 0));
      double& size = member_bytes[part->slot.value];
      if (size == 0 && added_count > 0) size = disk_bytes / added_count;
      excess_bytes[part->slot.value] +=
          std::max(SumObsoleteBytes(*part, size), disk_bytes - added_count * size);
    }
    co_await executor.Yield();
  }
  co_return static_cast<uint64_t>(std::reduce(excess_bytes.begin(), excess_bytes.end()));
}

}  // namespace

void RunSet::AddNewest(RunRef run) {
  runs_.push_back({.run = std::move(run)});
  StartBackgroundWork();
}

void RunSet::Import(std::span<const RunRef> runs) {
  const bool was_empty = runs_.empty();
  size_t first_index = 0;
  for (; !runs.empty(); runs = runs.subspan(1)) {
    const std::vector<RunSummary> summaries = Summarize();
    const ImportPlacement placement = PlaceImportedRun(std::span(summaries).subspan(first_index),
                                                       runs.front()->disk_bytes(), runs.size());
    const size_t index = first_index + placement.index;
    if (placement.joins_run) {
      runs_[index].run = UniteRuns(*runs_[index].run, *runs.front());
    } else {
      runs_.insert(runs_.begin() + static_cast<ptrdiff_t>(index), {.run = runs.front()});
    }
    first_index = index + 1;
  }
  if (was_empty) {
    for (const MergePlan& plan : FindInterruptedMerges(GetRuns(), GetStepBytes())) StartMerge(plan);
  }
  StartBackgroundWork();
}

void RunSet::DropSlots(const SlotSet& slots) {
  for (auto& [merge_id, dropped_slots] : merges_) dropped_slots = dropped_slots | slots;
  for (LiveRun& live : runs_) {
    RunRef remainder = DiscardSlots(live.run, slots);
    if (remainder != live.run) live = {.run = std::move(remainder), .merge_id = live.merge_id};
  }
  StartBackgroundWork();
}

void RunSet::RequestFullMerge() {
  needs_full_merge_ = true;
  StartBackgroundWork();
}

Task<uint64_t> RunSet::ReserveRuns(std::function<bool(const Run&)> is_selected) {
  pending_reservation_ = is_selected;
  reservation_changed_.NotifyAll();
  while (std::ranges::any_of(runs_, [&](const LiveRun& live) {
    return merges_.contains(live.merge_id) && is_selected(*live.run);
  })) {
    co_await reservation_changed_.Wait();
  }
  pending_reservation_ = nullptr;
  merges_.emplace(++last_merge_id_, SlotSet());
  for (LiveRun& live : runs_) {
    if (is_selected(*live.run)) live.merge_id = last_merge_id_;
  }
  co_return last_merge_id_;
}

std::vector<RunRef> RunSet::GetReservedRuns(uint64_t reservation) {
  std::vector<RunRef> runs;
  for (const LiveRun& live : FindInputs(reservation)) runs.push_back(live.run);
  return runs;
}

MergePlan RunSet::FindReservedIndexes(uint64_t reservation) {
  const std::span<LiveRun> inputs = FindInputs(reservation);
  const size_t first_index = inputs.data() - runs_.data();
  return {first_index, first_index + inputs.size()};
}

void RunSet::ReplaceReservedRuns(uint64_t reservation, std::vector<RunRef> runs) {
  const auto [first_index, end_index] = FindReservedIndexes(reservation);
  runs_.insert(runs_.begin() + static_cast<ptrdiff_t>(end_index),
               runs.size() - (end_index - first_index), {});
  for (size_t index = first_index; RunRef& run : runs) {
    run = DiscardSlots(run, merges_.at(reservation));
    runs_[index++] = {.run = std::move(run), .merge_id = reservation};
  }
}

void RunSet::EndReservation(uint64_t reservation) {
  for (LiveRun& live : FindInputs(reservation)) live = {.run = std::move(live.run)};
  merges_.erase(reservation);
  reservation_changed_.NotifyAll();
  StartBackgroundWork();
}

void RunSet::AppendSlices(const KeySpace& space, Slices& slices) const {
  for (size_t index = runs_.size(); index-- > 0;) {
    runs_[index].run->AppendSlices(space, index, slices);
  }
}

bool RunSet::HasTombstones() const {
  return std::ranges::any_of(runs_, [](const LiveRun& live) { return live.run->has_tombstones(); });
}

std::vector<RunRef> RunSet::GetRuns() const {
  std::vector<RunRef> runs(runs_.size());
  std::ranges::transform(runs_, runs.begin(), &LiveRun::run);
  return runs;
}

uint64_t RunSet::GetDiskBytes() const {
  uint64_t sum = 0;
  for (const LiveRun& live : runs_) sum += live.run->disk_bytes();
  return sum;
}

uint64_t RunSet::GetMemoryBytes() const {
  uint64_t sum = 0;
  for (const LiveRun& live : runs_) sum += live.run->memory_bytes();
  return sum;
}

Task<uint64_t> RunSet::EstimateLiveBytes(SlotSet slots) {
  std::vector<RunRef> runs = GetRuns();
  uint64_t total_bytes = 0;
  uint64_t garbage_bytes = 0;
  for (RunRef& run : runs) {
    run = RemoveSlots(run, ~slots);
    total_bytes += run->disk_bytes();
    const DeadBytesByFile dead_bytes = co_await MeasureDeadCollections(*run, /*step_pause=*/0ms);
    for (const auto& [id, file_bytes] : dead_bytes) garbage_bytes += file_bytes;
  }
  garbage_bytes += co_await EstimateCancelledBytes(context_.runtime, std::move(runs));
  co_return total_bytes - std::min(total_bytes, garbage_bytes);
}

std::vector<RunSummary> RunSet::Summarize() const {
  std::vector<RunSummary> summaries(runs_.size());
  std::ranges::transform(runs_, summaries.begin(), [&](const LiveRun& live) {
    const Run& run = *live.run;
    uint64_t dead_bytes = 0;
    for (const auto& [id, file_bytes] : live.dead_collection_bytes) dead_bytes += file_bytes;
    dead_bytes = std::min(dead_bytes, run.disk_bytes());
    return RunSummary{.live_bytes = run.disk_bytes() - dead_bytes,
                      .dead_bytes = run.dropped_bytes() + dead_bytes,
                      .merge_id = live.merge_id,
                      .memory_bytes = run.memory_bytes(),
                      .member_count = run.member_count(),
                      .is_fragmented = IsFragmented(run, context_.segment_size_bytes)};
  });
  return summaries;
}

uint64_t RunSet::GetStepBytes() const {
  return ChooseStepBytes(GetDiskBytes(), context_.segment_size_bytes);
}

std::span<RunSet::LiveRun> RunSet::FindInputs(uint64_t merge_id) {
  const auto is_input = [&](const LiveRun& live) { return live.merge_id == merge_id; };
  const auto first = std::ranges::find_if(runs_, is_input);
  return {first, std::find_if_not(first, runs_.end(), is_input)};
}

uint64_t RunSet::SumInputBytes(uint64_t merge_id) const {
  uint64_t input_bytes = 0;
  for (const RunSummary& run : Summarize()) {
    if (run.merge_id == merge_id) input_bytes += run.live_bytes;
  }
  return input_bytes;
}

void RunSet::StartBackgroundWork() {
  for (LiveRun& live : runs_) {
    if (!merges_.contains(live.merge_id))
      live.merge_id = AwaitsRepair(*live.run) ? kAwaitingRepair : 0;
  }
  std::erase_if(
      runs_, [](const LiveRun& live) { return live.merge_id == 0 && live.run->parts().empty(); });
  if (runs_.size() <= 1) needs_full_merge_ = false;
  while (const std::optional<MergePlan> plan = PlanMerge(
             Summarize(), needs_full_merge_, cached_run_bytes_, context_.MustMinimizeGarbage())) {
    if (*plan == MergePlan{0, runs_.size()}) needs_full_merge_ = false;
    StartMerge(*plan);
  }
  if (!runs_.empty() && !std::exchange(is_scanning_liveness_, true)) tasks_.Spawn(ScanLiveness());
}

void RunSet::StartMerge(const MergePlan& plan) {
  merges_.emplace(++last_merge_id_, SlotSet());
  for (size_t index = plan.first_index; index < plan.end_index; ++index) {
    runs_[index].merge_id = last_merge_id_;
  }
  tasks_.Spawn(RunMerge(last_merge_id_));
}

Task<> RunSet::RunMerge(uint64_t merge_id) {
  const Status status =
      co_await Race(context_.runtime, RunMergeSteps(merge_id), WaitForRepairRequest(merge_id));
  if (!status && status.error().code != ErrorCode::kUnavailable &&
      !HasInputAwaitingRepair(merge_id))
    co_return context_.report_failure(status.error());
  for (DataFile* file : ListInputFiles(merge_id)) file->ReleaseDeferredBytes();
  EndReservation(merge_id);
}

bool RunSet::AwaitsRepair(const Run& run) const {
  return context_.repair != nullptr && (context_.repair->HasDamagedFile(run.files()) ||
                                        (pending_reservation_ && pending_reservation_(run)));
}

bool RunSet::HasInputAwaitingRepair(uint64_t merge_id) {
  return std::ranges::any_of(FindInputs(merge_id),
                             [&](const LiveRun& live) { return AwaitsRepair(*live.run); });
}

Task<Status> RunSet::WaitForRepairRequest(uint64_t merge_id) {
  while (!HasInputAwaitingRepair(merge_id)) co_await reservation_changed_.Wait();
  co_return {};
}

Task<Status> RunSet::RunMergeSteps(uint64_t merge_id) {
  MonotonicTime space_deadline = kNoDeadline;
  std::optional<uint64_t> initial_bytes;
  for (RunPosition cursor; cursor != RunPosition::GetEnd();) {
    if (IsMergeDeferred(merge_id)) {
      if (!initial_bytes) initial_bytes = GetDiskBytes();
      co_await WaitWhileDeferred(merge_id, *initial_bytes);
      space_deadline = kNoDeadline;  // That time was no wait for space.
    }
    space_deadline = std::min(space_deadline, context_.runtime.Now() + kDiskSpaceTimeout);
    Result<RunPosition> next_cursor = co_await RunMergeStep(merge_id, cursor, space_deadline);
    if (next_cursor || context_.runtime.Now() >= space_deadline) space_deadline = kNoDeadline;
    if (next_cursor) {
      cursor = std::move(*next_cursor);
    } else if (next_cursor.error().code == ErrorCode::kNoSpace) {
      for (DataFile* file : ListInputFiles(merge_id)) file->ClearResidualBytes();
      co_await context_.runtime.Sleep(kOutOfSpaceRetryInterval);
    } else {
      co_return std::unexpected(next_cursor.error());
    }
  }
  context_.runtime.ReachProbe("range.merged");
  co_return {};
}

// Replacing a leased file frees nothing, and its size then counts against the lease cap.
bool RunSet::IsMergeDeferred(uint64_t merge_id) {
  if (runs_.size() >= kMaxRunCountUnderLease || merges_.size() >= kMaxConcurrentMerges)
    return false;
  uint64_t leased_bytes = 0;
  for (const DataFile* file : ListInputFiles(merge_id)) {
    if (file->defers_rewrite()) leased_bytes += file->file().size();
  }
  return leased_bytes > GetStepBytes();
}

Task<> RunSet::WaitWhileDeferred(uint64_t merge_id, uint64_t initial_bytes) {
  while (IsMergeDeferred(merge_id)) {
    const uint64_t byte_count = co_await EstimateDeferredBytes(merge_id, initial_bytes);
    std::vector<DataFile*> files = ListInputFiles(merge_id);
    // The estimate includes the garbage of earlier waits.
    for (DataFile* file : files) file->ClearResidualBytes();
    std::erase_if(files, [](const DataFile* file) { return !file->defers_rewrite(); });
    for (DataFile* file : files) file->set_deferred_bytes(byte_count / files.size());
    context_.files.ChargeDeferredBytes();
    if (IsMergeDeferred(merge_id)) co_await context_.runtime.Sleep(kLeasePollInterval);
  }
  for (DataFile* file : ListInputFiles(merge_id)) file->ReleaseDeferredBytes();
}

// What the merge would have freed without the lease, and the merges that wait for it.
Task<uint64_t> RunSet::EstimateDeferredBytes(uint64_t merge_id, uint64_t initial_bytes) {
  const bool must_minimize_garbage = context_.MustMinimizeGarbage();
  // One deferred merge stands for the rewrites that cannot start beside it.
  const auto first_deferred = std::ranges::find_if(
      merges_, [&](const auto& merge) { return IsMergeDeferred(merge.first); });
  const bool counts_other_runs = first_deferred->first == merge_id;
  uint64_t cancelled_bytes = 0;
  if (counts_other_runs) {
    cancelled_bytes = co_await EstimateCancelledBytes(context_.runtime, GetRuns());
  }
  const uint64_t total_bytes = GetDiskBytes();
  if (!IsWorthRewriting(total_bytes - std::min(total_bytes, cancelled_bytes), cancelled_bytes,
                        must_minimize_garbage)) {
    cancelled_bytes = co_await EstimateCancelledBytes(context_.runtime, GetReservedRuns(merge_id));
  }
  const uint64_t replaced_bytes = co_await EstimateReplacedBytes(context_.runtime, GetRuns());
  uint64_t dead_bytes = 0;
  for (const RunSummary& run : Summarize()) {
    if (run.merge_id == merge_id ||
        (counts_other_runs && run.merge_id == 0 &&
         IsWorthRewriting(run.live_bytes, run.dead_bytes, must_minimize_garbage))) {
      dead_bytes += run.dead_bytes;
    }
  }
  // Without the lease, merges would have made room for the overwrites since the first wait.
  const uint64_t growth_bytes = total_bytes - std::min(total_bytes, initial_bytes);
  co_return dead_bytes + cancelled_bytes + std::min(growth_bytes, replaced_bytes);
}

std::vector<DataFile*> RunSet::ListInputFiles(uint64_t merge_id) {
  std::vector<DataFile*> files;
  for (const LiveRun& live : FindInputs(merge_id)) {
    for (const FileSetEntry& entry : live.run->files())
      files.push_back(entry.file->data_file().get());
  }
  return files;
}

Task<Result<RunPosition>> RunSet::RunMergeStep(uint64_t merge_id, RunPosition cursor,
                                               MonotonicTime deadline) {
  uint64_t space_bytes = co_await WaitForDiskSpace(merge_id, context_.segment_size_bytes, deadline);
  LimitMergeInputs(merge_id, space_bytes);
  if (space_bytes >= SumInputBytes(merge_id)) space_bytes = UINT64_MAX;
  if (MustWaitForOtherMerge(Summarize(), merge_id, context_.segment_size_bytes, space_bytes)) {
    co_return MakeError(ErrorCode::kNoSpace, "another merge needs the {} free bytes", space_bytes);
  }
  const uint64_t step_bytes = std::min(space_bytes / kSpaceToStepRatio, GetStepBytes());
  SlotSet& dropped_slots = merges_.at(merge_id) = {};
  const std::vector<RunRef> inputs = GetReservedRuns(merge_id);
  const std::optional<MergeStep> step = co_await MergeStep::Plan(
      context_, inputs, cursor, FindInputs(merge_id).front().dead_collection_bytes, step_bytes);
  if (!step) co_return RunPosition::GetEnd();
  const MonotonicTime plan_deadline = context_.runtime.Now() + kStepPlanTimeout;
  co_await WaitForDiskSpace(merge_id, step->input_bytes(), std::min(deadline, plan_deadline));
  if (plan_deadline < deadline && context_.runtime.Now() >= plan_deadline) {
    co_return MakeError(ErrorCode::kNoSpace, "no space for a step of {} bytes",
                        step->input_bytes());
  }
  const DiskReservation reservation =
      ReserveRewriteSpace(context_, std::min(step->input_bytes(), SumInputBytes(merge_id)));

  std::vector<RunRef> older_runs = GetRuns();
  older_runs.resize(FindReservedIndexes(merge_id).first_index);
  const auto is_needed = [&](CollectionKey collection) {
    return !dropped_slots.Contains(collection.slot) && is_live_(collection);
  };
  Result<MergeStep::Outcome> written =
      co_await step->Write({cache_, lost_, changes_, is_needed, std::move(older_runs)});
  // A slot that was dropped during the step may have taken the damaged file out of the live runs.
  if (!written && IsMediaError(written.error()) &&
      std::ranges::any_of(inputs, [&](const RunRef& run) { return AwaitsRepair(*run); })) {
    co_return MakeError(ErrorCode::kUnavailable, "a merge input is damaged: {}", written.error());
  }
  if (!written && written.error().code == ErrorCode::kUnavailable) {
    co_await context_.runtime.Sleep(kTombstoneRetryInterval);
    co_return cursor;
  }
  CO_ASSIGN_OR_RETURN(const MergeStep::Outcome outcome, std::move(written));
  if (!outcome.resolved_slots.empty()) handle_filter_drop_(outcome.resolved_slots);
  written_bytes_ += outcome.written_bytes;
  auto replacement = outcome.runs.begin();
  for (LiveRun& live : FindInputs(merge_id)) {
    live.run = DiscardSlots(*replacement++, dropped_slots);
    DeadBytesByFile remaining;
    for (const FileSetEntry& entry : live.run->files()) {
      remaining.insert(live.dead_collection_bytes.extract(entry.file->data_file()->id()));
    }
    live.dead_collection_bytes = std::move(remaining);
  }
  for (const RunRef& run : outcome.discarded) tasks_.Spawn(EvictBlocks(run, SlotSet::All()));
  if (step->end() != RunPosition::GetEnd()) context_.runtime.ReachProbe("range.merged_partly");
  co_return step->end();
}

// A file is deleted only once the merge has passed its end, so the disk usage rises by up to one
// file per input. The removed runs stay valid at any step, and a later merge takes them.
void RunSet::LimitMergeInputs(uint64_t merge_id, uint64_t space_bytes) {
  for (std::span<LiveRun> inputs = FindInputs(merge_id); inputs.size() > 2;
       inputs = FindInputs(merge_id)) {
    uint64_t partial_file_bytes = 0;
    for (const LiveRun& live : inputs) {
      partial_file_bytes += std::min(live.run->disk_bytes(), context_.segment_size_bytes);
    }
    if (partial_file_bytes <= space_bytes / kPartialFileSpaceDivisor) return;
    const bool is_oldest_larger =
        inputs.front().run->disk_bytes() >= inputs.back().run->disk_bytes();
    (is_oldest_larger ? inputs.front() : inputs.back()).merge_id = 0;
    reservation_changed_.NotifyAll();
  }
}

// A step that fills the disk makes client writes fail. It is still attempted after a timeout,
// because cancelled entries can make the output much smaller than the inputs.
Task<uint64_t> RunSet::WaitForDiskSpace(uint64_t merge_id, uint64_t min_bytes,
                                        MonotonicTime deadline) {
  while (context_.runtime.Now() < deadline) {
    const uint64_t space_bytes = co_await MeasureRewriteSpace(context_);
    if (space_bytes >= SumInputBytes(merge_id)) co_return UINT64_MAX;
    if (space_bytes >= min_bytes) co_return space_bytes;
    co_await context_.runtime.Sleep(kOutOfSpaceRetryInterval);
  }
  co_return min_bytes;
}

RunRef RunSet::DiscardSlots(const RunRef& run, const SlotSet& slots) {
  RunRef remainder = RemoveSlots(run, slots);
  if (remainder != run) tasks_.Spawn(EvictBlocks(run, slots));
  return remainder;
}

// Destroying a run evicts its blocks too, but in one long step.
Task<> RunSet::EvictBlocks(RunRef run, SlotSet slots) {
  size_t block_count = 0;
  for (const SlotRunRef& part : run->parts()) {
    if (!slots.Contains(part->slot)) continue;
    for (const auto& group : part->groups) {
      for (const BlockInfo& block : group->blocks) block.cached.EvictUnlessPinned();
      block_count += group->blocks.size();
      if (block_count < kMaxBlocksPerGroup) continue;
      block_count = 0;
      co_await context_.runtime.Yield();
    }
  }
}

// Deleting a collection writes nothing to the range index, so only polling discovers it.
Task<> RunSet::ScanLiveness() {
  while (!runs_.empty()) {
    co_await context_.runtime.Sleep(kLivenessScanInterval);
    for (size_t index = 0; index < runs_.size(); ++index) {
      const RunRef run = runs_[index].run;
      DeadBytesByFile dead_bytes = co_await MeasureDeadCollections(*run, kLivenessStepPause);
      const auto live = std::ranges::find(runs_, run, &LiveRun::run);
      if (live != runs_.end()) live->dead_collection_bytes = std::move(dead_bytes);
    }
    co_await CheckCancelledEntries();
    StartBackgroundWork();
    for (const LiveRun& live : runs_) {
      if (merges_.contains(live.merge_id)) continue;
      for (const FileSetEntry& entry : live.run->files())
        entry.file->data_file()->ClearResidualBytes();
    }
  }
  is_scanning_liveness_ = false;
}

// Removal entries are small, so the sizes of the runs never bring them to the entries they cancel.
Task<> RunSet::CheckCancelledEntries() {
  if (runs_.size() < 2 || runs_.front().merge_id != 0) co_return;
  const RunRef oldest = runs_.front().run;
  const uint64_t total_bytes = GetDiskBytes();
  const uint64_t cancelled_bytes = co_await EstimateCancelledBytes(context_.runtime, GetRuns());
  if (runs_.empty() || runs_.front().run != oldest || runs_.front().merge_id != 0) co_return;
  needs_full_merge_ |= IsWorthRewriting(total_bytes - std::min(total_bytes, cancelled_bytes),
                                        cancelled_bytes, context_.MustMinimizeGarbage());
}

Task<DeadBytesByFile> RunSet::MeasureDeadCollections(const Run& run, Duration step_pause) {
  DeadBytesByFile dead_bytes;
  size_t extent_count = 0;
  for (const SlotRunRef& part : run.parts()) {
    for (const Extent& extent : part->extents) {
      if (!is_live_({part->slot, extent.collection})) {
        const BlockGroup& group = *extent.group;
        const BlockInfo& last = group.blocks[extent.last_block];
        const uint64_t size = last.offset + last.size - group.blocks[extent.first_block].offset;
        dead_bytes[group.file->data_file()->id()] +=
            size + size * group.index_size / group.GetDataSize();
      }
      if (++extent_count % kExtentsPerLivenessStep == 0) {
        co_await context_.runtime.Sleep(step_pause);
      }
    }
  }
  co_return dead_bytes;
}

}  // namespace pinkv::range

// Writes, checkpoints and memory accounting. The query methods are in range_index_queries.cc.
#include "storage/range/range_index.h"

#include <absl/container/flat_hash_set.h>

#include "base/check.h"
#include "storage/log/write_pressure.h"
#include "storage/range/lost_range_loader.h"
#include "storage/range/run_loader.h"

namespace pinkv {
namespace {

constexpr uint64_t kDefaultBudgetBytes = 32 * kMiB;
constexpr uint64_t kMinMemtableBytes = 16 * kKiB;
constexpr uint64_t kMaxMemtableBytes = 64 * kMiB;
constexpr uint64_t kMaxEdgeCacheBytes = 2 * kMiB;
constexpr uint64_t kMaxLookupCacheBytes = 128 * kKiB;
constexpr uint64_t kEvictedBytesPerStep = 256 * kKiB;
constexpr size_t kMaxQueuedMemtables = 4;
constexpr size_t kMaxRunCount = 24;
// Most staged records commit soon. So an incremental rotation starts only once their number has
// changed by less than kMinStagedCountChange, which exceeds the unapplied spills, within a delay.
constexpr Duration kMinMoveDelay = 50ms;
constexpr Duration kMoveDelayPerRecord = 3us;
constexpr size_t kMinStagedCountChange = 16 * 1024;
constexpr size_t kMovedBytesPerStep = 8 * kKiB;
// Moved records take memory twice until the flush. The limit is half of the budget, or this.
constexpr uint64_t kMinMovedBytesLimit = 48 * kMiB;
constexpr uint64_t kMemtableBytesPerRecord = 96;

}  // namespace

Task<Result<RangeImport>> PrepareRangeImport(StorageContext& context, FileSet files,
                                             std::optional<RangeMetadata> metadata) {
  CO_ASSIGN_OR_RETURN(auto runs,
                      co_await range::LoadRuns(context.runtime, std::move(files), context.repair));
  CO_ASSIGN_OR_RETURN(auto lost, co_await range::LoadLostRanges(context, runs, metadata));
  co_return RangeImport{std::move(runs), std::move(lost)};
}

RangeIndex::RangeIndex(StorageContext& context, LivenessCheck is_live)
    : context_(context),
      scores_(context.hasher),
      runs_(context, cache_, lost_, changes_, is_live,
            std::bind_front(&range::ScoreCache::DropSlots, &scores_)),
      flush_queue_(context, cache_, runs_, active_),
      repair_(context, cache_, runs_, lost_, CreateRepairHooks(std::move(is_live))),
      resize_task_(context.runtime),
      rotation_task_(context.runtime, &context.background_group) {
  SetMemoryBudget(kDefaultBudgetBytes);
}

Task<Result<std::unique_ptr<RangeIndex>>> RangeIndex::Open(StorageContext& context, FileSet files,
                                                           LivenessCheck is_live) {
  CO_ASSIGN_OR_RETURN(RangeImport loaded, co_await PrepareRangeImport(context, files));
  co_return Create(context, std::move(files), std::move(loaded), std::move(is_live));
}

std::unique_ptr<RangeIndex> RangeIndex::Create(StorageContext& context, FileSet files,
                                               RangeImport loaded, LivenessCheck is_live,
                                               const std::optional<RangeMetadata>& metadata) {
  const auto is_needed = [is_live = std::move(is_live)](CollectionKey collection) {
    return collection.id == range::kLostRangeCollection || is_live(collection);
  };
  std::unique_ptr<RangeIndex> index(new RangeIndex(context, is_needed));
  index->lost_ = std::move(loaded.lost);
  index->checkpoint_files_ = std::move(files);
  if (metadata) index->changes_.AddImports(metadata->import_positions);
  index->AdoptRunVersion(loaded.runs);
  index->runs_.Import(loaded.runs);
  return index;
}

void RangeIndex::AdoptRunVersion(std::span<const range::RunRef> runs) {
  for (const range::RunRef& run : runs) {
    context_.is_format_level_5_enabled |= run->HasVersion(range::RunVersion::kVersion2);
  }
}

std::set<const SectionFile*> RangeIndex::ListOlderVersionFiles() const {
  const range::RunVersion written_version = range::SelectRunVersion(context_);
  std::set<const SectionFile*> files;
  for (const range::RunRef& run : runs_.GetRuns()) {
    for (const range::SlotRunRef& part : run->parts()) {
      for (const auto& group : part->groups) {
        if (group->version < written_version) files.insert(group->file.get());
      }
    }
  }
  return files;
}

range::RunRepair::Hooks RangeIndex::CreateRepairHooks(LivenessCheck is_live) {
  const auto visit_memtables = [this](const range::KeySpace& space,
                                      absl::FunctionRef<void(range::Slices&)> visit) {
    active_.VisitCommitted(space.collection, [&] {
      SortWrites(space, SIZE_MAX);
      range::Slices slices = ListMemtableSlices(space);
      visit(slices);
    });
  };
  const auto handle_slot_rewrite = [this](SlotId slot) {
    edges_.Clear();
    scores_.DropSlots(SlotSet(slot));
  };
  const auto flush_tombstones = [this] {
    const range::Memtable* memtable = active_.memtable();
    if (memtable != nullptr && memtable->has_tombstones() && active_.IsRotationCheap())
      RotateMemtable();
  };
  return {std::move(is_live), visit_memtables, handle_slot_rewrite, flush_tombstones};
}

void RangeIndex::Stage(const FieldRecord& record) {
  ++stage_count_;
  active_.Stage(record);
}

void RangeIndex::Stage(const ScoreRecord& record) {
  edges_.Write(record);
  // For the commit.
  if (!scores_.empty()) {
    scores_.Prefetch(scores_.ComputeDigest({record.slot, record.collection}, record.member));
  }
  ++stage_count_;
  active_.Stage(record);
}

void RangeIndex::Stage(const MemberRecord& record) {
  AcceptMemberRecord(record);
  edges_.ends().Write(record);
  ++stage_count_;
  active_.Stage(record);
}

// Like a run of version 2, the record proves that format level 5 is enabled.
void RangeIndex::AcceptMemberRecord(const MemberRecord& record) {
  PINKV_CHECK(record.space > KeySpaceId::kByScore &&
                  record.key.size() >= range::GetMinKeySize(record.space),
              "space={} key_size={}", std::to_underlying(record.space), record.key.size());
  context_.is_format_level_5_enabled = true;
}

bool RangeIndex::HasStagedRecords(CollectionKey collection) const {
  return active_.HasStagedRecords(collection);
}

void RangeIndex::Unstage(CollectionKey collection, size_t record_count) {
  edges_.Erase(collection);
  active_.Unstage(collection, record_count);
  RotateMemtableIfFull();
}

void RangeIndex::DiscardStagedRecords() {
  edges_.Clear();
  active_.DiscardStagedRecords();
  RotateMemtableIfFull();
}

void RangeIndex::PrefetchWrite(CollectionKey collection, std::string_view member) const {
  if (active_.memtable() == nullptr) return;
  if (const auto slice = active_.memtable()->FindSlice({collection, KeySpaceId::kByField})) {
    slice->tree->PrefetchFind(slice->space, range::FieldKey(member).view());
  }
}

void RangeIndex::Apply(const FieldRecord& record) {
  changes_.RecordChange();
  active_.Apply(record);
  RotateMemtableIfFull();
}

void RangeIndex::Apply(const ScoreRecord& record) {
  changes_.RecordChange();
  scores_.ApplyRecord(record);
  if (active_.Apply(record)) edges_.Write(record);
  RotateMemtableIfFull();
}

void RangeIndex::Apply(const MemberRecord& record) {
  AcceptMemberRecord(record);
  changes_.RecordChange();
  if (active_.Apply(record)) edges_.ends().Write(record);
  RotateMemtableIfFull();
}

void RangeIndex::DropSlots(const SlotSet& slots) {
  edges_.Clear();
  scores_.DropSlots(slots);
  active_.DropSlots(slots);
  flush_queue_.DropSlots(slots);
  runs_.DropSlots(slots);
  lost_.ReplaceSlots(slots, {});
}

std::vector<range::RunRef> RangeIndex::PrepareSlotReplacement(const SlotSet& slots,
                                                              const RangeImport& import) {
  DropSlots(slots);
  lost_.ReplaceSlots(slots, import.lost);
  std::vector<range::RunRef> runs;
  for (const range::RunRef& run : import.runs) {
    range::RunRef selected = range::RemoveSlots(run, ~slots);
    if (!selected->parts().empty()) runs.push_back(std::move(selected));
  }
  AdoptRunVersion(runs);
  return runs;
}

void RangeIndex::ImportSlots(const SlotSet& slots, const RangeImport& import) {
  const std::vector<range::RunRef> runs = PrepareSlotReplacement(slots, import);
  changes_.RecordImport(runs);
  runs_.Import(runs);
}

void RangeIndex::InstallSlots(const SlotSet& slots, const RangeImport& import,
                              const std::optional<RangeMetadata>& metadata) {
  const std::vector<range::RunRef> runs = PrepareSlotReplacement(slots, import);
  if (metadata) changes_.AddImports(metadata->import_positions);
  runs_.Import(runs);
}

Task<Status> RangeIndex::AddLosses(std::vector<range::LostInterval> losses) {
  CO_ASSIGN_OR_RETURN(range::RunRef run, co_await range::WriteLosses(context_, cache_, losses));
  for (range::LostInterval& loss : losses) lost_.Add(std::move(loss));
  edges_.Clear();
  runs_.AddNewest(std::move(run));
  co_return {};
}

std::optional<RangeMetadata> RangeIndex::Freeze() {
  RotateMemtable();
  flush_queue_.BeginSnapshot();
  checkpoint_files_.clear();
  if (!context_.is_format_level_5_enabled) return std::nullopt;
  RangeMetadata metadata{changes_.PruneImports(runs_.GetRuns()), lost_.EncodeMarkers()};
  if (metadata.import_positions.empty() && metadata.loss_markers.empty()) return std::nullopt;
  return metadata;
}

Task<Result<FileSet>> RangeIndex::Flush() {
  if (flush_queue_.has_snapshot()) {
    CO_ASSIGN_OR_RETURN(checkpoint_files_, co_await flush_queue_.FinishSnapshot());
  }
  memtable_share_bytes_ = std::exchange(memtable_peak_bytes_, 0);
  UpdateMemtableShare();
  DivideCacheBudget();
  co_return checkpoint_files_;
}

uint64_t RangeIndex::GetObsoleteBytes() const {
  absl::flat_hash_set<const SectionFile*> live_files;
  for (const range::RunRef& run : runs_.GetRuns()) {
    for (const FileSetEntry& entry : run->files()) live_files.insert(entry.file.get());
  }
  uint64_t sum = 0;
  for (const FileSetEntry& entry : checkpoint_files_) {
    if (!live_files.contains(entry.file.get())) sum += entry.file->data_file()->file().size();
  }
  return sum;
}

void RangeIndex::SetMemoryBudget(uint64_t memtable_bytes, uint64_t cache_bytes) {
  const uint64_t budget_bytes = memtable_bytes + cache_bytes;
  // One memtable takes writes while another is flushed.
  memtable_limit_bytes_ = std::clamp(memtable_bytes / 2, kMinMemtableBytes, kMaxMemtableBytes);
  const uint64_t edge_bytes = std::min(budget_bytes / 16, kMaxEdgeCacheBytes);
  const uint64_t lookup_bytes = std::min(budget_bytes / 32, kMaxLookupCacheBytes);
  edges_.SetCapacity(edge_bytes);
  lookup_cache_.SetCapacity(lookup_bytes);
  runs_.set_cached_run_bytes(budget_bytes / 4);
  budget_bytes_ = budget_bytes - edge_bytes - lookup_bytes;
  DivideCacheBudget();
  RotateMemtableIfFull();
}

void RangeIndex::UpdateMemtableShare() {
  const uint64_t memtable_bytes = active_.GetMemoryBytes() + GetUnflushedBytes();
  if (memtable_bytes <= memtable_peak_bytes_) return;
  // The margin covers the sorting of frozen memtables, and makes the division rare.
  memtable_peak_bytes_ = memtable_bytes + memtable_bytes / 8;
  if (memtable_peak_bytes_ <= memtable_share_bytes_) return;
  memtable_share_bytes_ = memtable_peak_bytes_;
  DivideCacheBudget();
}

// See journal/score-cache.md.
void RangeIndex::DivideCacheBudget() {
  const uint64_t cache_bytes = budget_bytes_ - std::min(budget_bytes_, memtable_share_bytes_);
  is_mostly_uncached_ = runs_.GetDiskBytes() > budget_bytes_;
  // While most blocks are cached, another table would mainly add CPU cache misses.
  scores_.SetLimit(is_mostly_uncached_ ? cache_bytes / 2 : 0);
  target_cache_bytes_ = cache_bytes - std::min(cache_bytes, scores_.capacity_bytes());
  ResizeCacheStep();
  if ((cache_.capacity_bytes() > target_cache_bytes_ || scores_.is_resizing()) &&
      resize_task_.empty()) {
    resize_task_.Spawn(ResizeCaches());
  }
}

bool RangeIndex::IsOverloaded() const {
  // Each condition ends through background work alone, without further Apply calls.
  if (runs_.size() >= kMaxRunCount || flush_queue_.size() >= kMaxQueuedMemtables) return true;
  return GetBacklogBytes() >= 2 * memtable_limit_bytes_;
}

bool RangeIndex::IsNearlyOverloaded() const {
  if (runs_.is_merging() && runs_.size() >= kMaxRunCount - kMaxQueuedMemtables) return true;
  return GetBacklogBytes() >= memtable_limit_bytes_ / 2 * 3;
}

uint64_t RangeIndex::GetUnflushedBytes() const {
  const range::Memtable* previous = active_.previous_memtable();
  return flush_queue_.GetMemoryBytes() + (previous != nullptr ? previous->GetMemoryBytes() : 0);
}

// The moved records alone may exceed the budget, and would then stop all writes until the flush
// ends.
uint64_t RangeIndex::GetBacklogBytes() const {
  const uint64_t unflushed_bytes = GetUnflushedBytes();
  if (unflushed_bytes == 0) return 0;
  const uint64_t bytes = unflushed_bytes + active_.GetMemoryBytes();
  return bytes - std::min(bytes, old_staged_bytes_ + restaged_bytes_);
}

bool RangeIndex::IsRotationBlocked() const {
  if (active_.IsRotationCheap() || active_.previous_memtable() != nullptr) return false;
  // Moving the same staged records again must not cost much more than the writes in between.
  if (active_.GetMemoryBytes() < restaged_bytes_ / 2 * 3) return false;
  const uint64_t bytes_per_record =
      active_.GetMemoryBytes() / (active_.committed_count() + active_.staged_count());
  return active_.committed_count() * bytes_per_record >= memtable_limit_bytes_;
}

bool RangeIndex::CanMoveStagedRecords() const {
  if (active_.has_staged_tombstones()) return false;
  return active_.staged_bytes() + active_.staged_count() * kMemtableBytesPerRecord <=
         std::max(kMinMovedBytesLimit, budget_bytes_ / 2);
}

double RangeIndex::GetWritePressure() const {
  const double merge_pressure =
      runs_.is_merging() ? ComputeWritePressure(runs_.size(), kMaxRunCount - 1, /*progress=*/0.5)
                         : 0;
  if (GetUnflushedBytes() == 0) return merge_pressure;
  // The memory beyond one full memtable has to last until the flush ends.
  const uint64_t bytes = GetBacklogBytes();
  const double progress = flush_queue_.size() > 0 ? flush_queue_.EstimateProgress() : 0;
  return std::max(merge_pressure,
                  ComputeWritePressure(bytes - std::min(bytes, memtable_limit_bytes_),
                                       memtable_limit_bytes_, progress));
}

uint64_t RangeIndex::GetIndexMemoryBytes() const { return runs_.GetMemoryBytes(); }

RangeStatistics RangeIndex::GetStatistics() const {
  return {.run_count = runs_.size(),
          .disk_bytes = runs_.GetDiskBytes(),
          .written_bytes = flush_queue_.written_bytes() + runs_.written_bytes(),
          .memtable_bytes = active_.GetMemoryBytes() + GetUnflushedBytes(),
          .cache_bytes = cache_.used_bytes() + lookup_cache_.used_bytes(),
          .has_background_work = GetUnflushedBytes() > 0 || runs_.is_merging()};
}

bool RangeIndex::CheckConsistency(const range::Memtable* memtable) {
  const Status status = memtable != nullptr ? memtable->CheckConsistency() : Status();
  if (!status) context_.report_failure(status.error());
  return status.has_value();
}

void RangeIndex::RotateMemtable() {
  move_start_time_ = kNoDeadline;
  trimmed_count_ = 0;
  old_staged_bytes_ = restaged_bytes_ = 0;
  std::unique_ptr<range::Memtable> memtable = active_.Rotate();
  CheckConsistency(memtable.get());
  flush_queue_.Add(active_.TakePreviousMemtable());
  flush_queue_.Add(std::move(memtable));
}

void RangeIndex::RotateMemtableIfFull() {
  if (!CheckConsistency(active_.memtable())) return;
  UpdateMemtableShare();
  if (auto previous = active_.TakePreviousMemtable()) flush_queue_.Add(std::move(previous));
  if (active_.GetMemoryBytes() < memtable_limit_bytes_) return;
  if (active_.IsRotationCheap()) return RotateMemtable();
  StartRotationIfBlocked();
}

void RangeIndex::StartRotationIfBlocked() {
  if (rotation_task_.empty() && IsRotationBlocked()) rotation_task_.Spawn(RunIncrementalRotation());
}

Task<> RangeIndex::RunIncrementalRotation() {
  Runtime& runtime = context_.runtime;
  while (IsRotationBlocked()) {
    const size_t staged_count = active_.staged_count();
    const Duration delay = kMoveDelayPerRecord * static_cast<int64_t>(staged_count);
    move_start_time_ = runtime.Now() + std::max(delay, kMinMoveDelay);
    co_await runtime.SleepUntil(move_start_time_);
    const bool is_steady = active_.staged_count() < staged_count + kMinStagedCountChange &&
                           staged_count < active_.staged_count() + kMinStagedCountChange;
    if (runtime.Now() < move_start_time_ || !is_steady || !IsRotationBlocked() ||
        !CanMoveStagedRecords()) {
      continue;
    }
    old_staged_bytes_ = restaged_bytes_ = 0;
    active_.BeginIncrementalRotation();
    while (active_.previous_memtable() != nullptr) {
      RunRotationStep();
      runtime.ReachProbe("range.rotation_step");
      co_await runtime.Yield();
    }
  }
}

void RangeIndex::RunRotationStep() {
  const uint64_t initial_bytes = active_.GetMemoryBytes();
  active_.MoveStagedRecords(kMovedBytesPerStep);
  // Sorting can also reduce the memtable's estimated size.
  restaged_bytes_ += active_.GetMemoryBytes();
  restaged_bytes_ -= std::min(restaged_bytes_, initial_bytes);
  const uint64_t previous_bytes = active_.previous_memtable()->GetMemoryBytes();
  old_staged_bytes_ = previous_bytes - std::min(previous_bytes, memtable_limit_bytes_);
  UpdateMemtableShare();
  flush_queue_.Add(active_.TakePreviousMemtable());
}

void RangeIndex::ResizeCacheStep() {
  const uint64_t current_bytes = std::min(cache_.used_bytes(), cache_.capacity_bytes());
  cache_.SetCapacity(
      std::max(target_cache_bytes_, current_bytes - std::min(current_bytes, kEvictedBytesPerStep)));
}

Task<> RangeIndex::ResizeCaches() {
  while (cache_.capacity_bytes() > target_cache_bytes_ || scores_.is_resizing()) {
    co_await context_.runtime.Yield();
    // The blocks go first, to make room for a larger score cache.
    if (cache_.capacity_bytes() <= target_cache_bytes_) scores_.RunResizeStep();
    DivideCacheBudget();
  }
}

void RangeIndex::RecordWastedWork(uint64_t entry_count) {
  constexpr uint64_t kFixedMergeWork = 256 * 1024;
  constexpr uint64_t kMergedBytesPerWorkUnit = 16;
  if (entry_count == 0 || runs_.is_merging()) return;
  wasted_work_ += entry_count;
  if (wasted_work_ < kFixedMergeWork + runs_.GetDiskBytes() / kMergedBytesPerWorkUnit) return;
  wasted_work_ = 0;
  if (active_.IsRotationCheap()) RotateMemtable();
  flush_queue_.RequestFullMerge();
}

}  // namespace pinkv

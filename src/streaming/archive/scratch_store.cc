#include "streaming/archive/scratch_store.h"

#include "storage/log/record.h"
#include "streaming/archive/file_objects.h"

namespace pinkv::archive {
namespace {

constexpr Epoch kEpoch{1};
constexpr size_t kMaxWritesInFlight = 8;
// Below the size from which the applier takes a batch in several steps.
constexpr size_t kTargetBatchBytes = 64 * kKiB;
constexpr uint64_t kMaxUnappliedBytes = 4 * kMiB;
constexpr uint64_t kSpaceCheckIntervalBytes = 16 * kMiB;
constexpr Duration kFailurePollInterval = 1s;

}  // namespace

Task<Result<Snapshot>> ReadPlannedSnapshot(Archive& archive, const RestorePlan& plan) {
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await ReadSnapshot(archive, plan.shard, plan.snapshot));
  const SlotSet slots = plan.slots - snapshot.header.slots;
  if (slots.empty()) co_return snapshot;
  co_return archive.DescribeFailure(
      GetSnapshotName(plan.shard, plan.snapshot),
      {ErrorCode::kInvalidArgument, fmt::format("it lacks slots {}", slots.ToString())});
}

uint64_t CountSlotBytes(const SnapshotBody& snapshot, const SlotSet& slots) {
  uint64_t byte_count = 0;
  for (const auto& [slot, size] : snapshot.slot_bytes)
    byte_count += slots.Contains(slot) ? size : 0;
  return byte_count;
}

transfer::WritePipeline MakeWritePipeline(FileRegistry& files) {
  return {files, WorkClass::kRebalance, Semaphore(files.runtime(), kMaxWritesInFlight),
          /*sync_interval_bytes=*/UINT64_MAX};
}

ScratchStore::ScratchStore(Archive& archive, ScratchOptions options, uint64_t segment_size_bytes,
                           DiskSpaceManager* node_space)
    : archive_(archive),
      options_(std::move(options)),
      own_space_({options_.directory, segment_size_bytes}),
      disk_space_(node_space != nullptr ? node_space : &own_space_) {}

Task<Result<std::unique_ptr<ScratchStore>>> ScratchStore::Open(Archive& archive,
                                                               BackgroundScheduler& scheduler,
                                                               ScratchOptions options,
                                                               uint64_t segment_size_bytes,
                                                               DiskSpaceManager* node_space) {
  std::unique_ptr<ScratchStore> scratch(
      new ScratchStore(archive, std::move(options), segment_size_bytes, node_space));
  CO_ASSIGN_OR_RETURN(scratch->store_,
                      co_await Store::Open(archive.runtime(), scheduler, scratch->own_space_,
                                           {.directory = scratch->options_.directory,
                                            .hash_seed = archive.root().hash_seed,
                                            .segment_size_bytes = segment_size_bytes,
                                            .memory_budget_bytes = scratch->options_.cache_bytes}));
  StorageContext& context = scratch->store_->context();
  context.files.set_writes_salted_files(true);
  context.is_format_level_5_enabled = true;
  co_return scratch;
}

Task<Result<Checkpoint>> ScratchStore::DownloadSnapshot(const RestorePlan& plan,
                                                        const Snapshot& snapshot,
                                                        DiskReservation& space,
                                                        TransferProgress& progress) {
  transfer::WritePipeline pipeline = MakeWritePipeline(store_->context().files);
  std::vector<std::optional<FileSetEntry>> entries(snapshot.body.files.size());
  const auto download_file = [&](size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(entries[index],
                        co_await DownloadFile(archive_, plan.shard, snapshot.body.files[index],
                                              plan.slots, pipeline, progress.bytes_done));
    if (entries[index]) space.MarkAllocated(CountLiveBytes(*entries[index]));
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(archive_.runtime(), entries.size(),
                                              kConcurrentFileCount, download_file));
  Checkpoint checkpoint{snapshot.header.cut.address, snapshot.body.metadata, {}};
  for (std::optional<FileSetEntry>& entry : entries) {
    if (entry) checkpoint.files.push_back(std::move(*entry));
  }
  co_return checkpoint;
}

Task<Status> ScratchStore::ImportSlots(SlotSet slots, Checkpoint snapshot) {
  if (import_count_ == 0) CO_RETURN_IF_ERROR(co_await store_->Initialize(SlotSet::All()));
  const ImportId id{++import_count_};
  CO_RETURN_IF_ERROR(co_await store_->AddImport(id, std::move(snapshot)));
  co_return co_await AppendChange({.import = id, .imported_slots = std::move(slots)});
}

Task<Status> ScratchStore::DropSlots(SlotSet slots) {
  co_return co_await AppendChange({.dropped_slots = std::move(slots)});
}

// The records of one batch stay in one, because a collection dies at the end of a batch.
Task<Status> ScratchStore::AppendRecords(std::string_view records) {
  if (records_.size() + records.size() > kTargetBatchBytes)
    CO_RETURN_IF_ERROR(co_await FlushRecords());
  records_ += records;
  co_return {};
}

Task<Status> ScratchStore::WaitForApply() {
  CO_RETURN_IF_ERROR(co_await FlushRecords());
  while (store_->applied().address < store_->log().end().address)
    co_await store_->progress().Wait();
  co_return {};
}

Task<Result<CheckpointParts>> ScratchStore::TakeCheckpoint(SlotSet slots) {
  CO_RETURN_IF_ERROR(co_await FlushRecords());
  CO_RETURN_IF_ERROR(
      co_await RunUntilFailure(store_->WaitForCheckpoint(store_->log().end().address)));
  Checkpoint checkpoint = store_->leases().current_checkpoint();
  checkpoint.files = SelectSlots(checkpoint.files, slots);
  co_return SplitCheckpoint(checkpoint, store_->context().hasher);
}

Task<Status> ScratchStore::AppendChange(const ShardChange& change) {
  CO_RETURN_IF_ERROR(co_await FlushRecords());
  AppendRecord(records_, ControlRecord{Encode(change)});
  co_return co_await FlushRecords(/*has_control_record=*/true);
}

Task<Status> ScratchStore::FlushRecords(bool has_control_record) {
  if (records_.empty()) co_return {};
  Store& store = *store_;
  if (store.log().end().address >= next_space_check_) {
    // Its indexes cannot be evicted, and must not take the buffers' share.
    store.SetMemoryBudget(store.GetIndexMemoryBytes() + options_.cache_bytes);
    CO_RETURN_IF_ERROR(
        co_await disk_space_->CheckAllocation(archive_.runtime(), SpacePriority::kImport, 0));
    next_space_check_ = store.log().end().address + kSpaceCheckIntervalBytes;
  }
  co_await store.throttle().Admit();
  std::string batch;
  AppendBatch(batch, store.log().end(), kEpoch, /*logged_time=*/0, has_control_record, records_);
  records_.clear();
  CO_RETURN_IF_ERROR(store.AppendBatches(batch));
  store.Commit(store.log().end().address);
  while (store.log().end().address - store.applied().address > kMaxUnappliedBytes) {
    co_await store.progress().Wait();
  }
  co_return {};
}

Task<Error> ScratchStore::WaitForFailure() {
  while (!store_->failure() && !store_->HasFailedAllocation()) {
    co_await store_->state_changed().WaitFor(kFailurePollInterval);
  }
  co_return store_->failure().value_or(Error{
      ErrorCode::kNoSpace, fmt::format("{} has no space to replay the log", options_.directory)});
}

}  // namespace pinkv::archive

// The transitions between a Store's states: recovery, initialization, seeding and truncation.
#include <algorithm>

#include "runtime/async/combinators.h"
#include "storage/store/store_impl.h"

namespace pinkv {
namespace {

// Leases are charged for no more than this when a copy opens, because no rewrite is deferred yet.
uint64_t CountBytesOutsideCheckpoint(const FileRegistry& files,
                                     const StoredCheckpoint& checkpoint) {
  std::set<FileId> ids;
  for (const StoredCheckpoint::Entry& entry : checkpoint.files) ids.insert(entry.id);
  uint64_t byte_count = files.GetDiskBytes();
  for (const FileId id : ids) {
    if (const Result<FileRef> file = files.Find(id)) byte_count -= (*file)->file().size();
  }
  return byte_count;
}

}  // namespace

Task<Result<std::unique_ptr<Store>>> Store::Open(Runtime& runtime, BackgroundScheduler& scheduler,
                                                 DiskSpaceManager& disk_space,
                                                 StoreOptions options) {
  co_await runtime.file_system().WaitForCancelledOperations();
  CO_ASSIGN_OR_RETURN(auto files,
                      co_await FileRegistry::Open(runtime, scheduler, options.directory));
  std::unique_ptr<StoreImpl> store(
      new StoreImpl(runtime, scheduler, std::move(options), std::move(files)));
  CO_RETURN_IF_ERROR(co_await store->Recover(disk_space));
  co_return store;
}

Task<Status> StoreImpl::Initialize(SlotSet slots) {
  co_return co_await RunToCompletion(RunInitialization(std::move(slots)),
                                     log_mutations_.AddOperation());
}

Task<Status> StoreImpl::BeginFullSync(LogOrigin origin) {
  const auto reset = [](StoreImpl& store, LogOrigin log_origin, bool was_seeding) -> Task<Status> {
    const Semaphore::Permit permit = co_await store.lifecycle_mutex_.Acquire();
    // That checkpoint may be the one that completes the copy.
    if (was_seeding) co_await store.checkpointer_.WaitForPublication();
    // The caller decided to reset a copy that had no data.
    if (was_seeding && store.state() == StoreState::kComplete) {
      co_return MakeError(ErrorCode::kConflict, "the shard copy has just installed a checkpoint");
    }
    co_return co_await store.RunSeedingReset(std::move(log_origin));
  };
  co_return co_await RunToCompletion(
      reset(*this, std::move(origin), state() == StoreState::kSeeding),
      log_mutations_.AddOperation());
}

Task<Status> StoreImpl::TruncateTail(LogAddress address) {
  co_return co_await RunToCompletion(RunTruncation(address), log_mutations_.AddOperation());
}

Task<> StoreImpl::WaitForLogMutations() { return log_mutations_.WaitUntilIdle(); }

Task<Status> StoreImpl::AddImport(ImportId id, Checkpoint files) {
  return RunToCompletion(RunImportChange(imports_.Add(id, std::move(files))));
}

Task<Status> StoreImpl::DiscardImport(ImportId id) {
  return RunToCompletion(RunImportChange(imports_.Discard(id)));
}

Task<Status> StoreImpl::Recover(DiskSpaceManager& disk_space) {
  CO_RETURN_IF_ERROR(co_await resources_.disk().Attach(disk_space));
  CO_ASSIGN_OR_RETURN(const Manifest manifest, co_await publisher_.Load());
  // The indexes take minutes to load, during which the leases of the node's other copies grow.
  disk_space.lease_budget().BoundExpectedCharge(
      core_.files->directory(), CountBytesOutsideCheckpoint(*core_.files, manifest.checkpoint));
  CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint,
                      co_await OpenCheckpoint(*core_.files, manifest.checkpoint));
  const bool has_indexes = manifest.state == StoreState::kComplete || !checkpoint.metadata.empty();
  CheckpointParts parts{.metadata = {.cut = manifest.seeding_origin}};
  if (has_indexes) {
    CO_ASSIGN_OR_RETURN(parts, SplitCheckpoint(checkpoint, core_.hasher));
    if (manifest.state !=
        (parts.metadata.missing_slots ? StoreState::kSeeding : StoreState::kComplete)) {
      co_return MakeError(ErrorCode::kMalformed,
                          "the state of the manifest in {} contradicts its missing slots",
                          core_.options.directory);
    }
  }
  const LogOrigin& origin = parts.metadata.cut;
  const auto open_log = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(core_.log, co_await RecordLog::Open(core_.context, manifest.log_id, origin,
                                                            core_.progress));
    core_.applied = origin.position;
    core_.commit_address = origin.position.address;
    co_return co_await imports_.Load(manifest.log_id, checkpoint);
  };
  CO_RETURN_IF_ERROR(co_await (has_indexes ? OpenIndexes(parts, open_log()) : open_log()));
  CO_ASSIGN_OR_RETURN(
      core_.leases,
      co_await LeaseRegistry::Open(*core_.files, disk_space.lease_budget(), *this, checkpoint));
  CO_RETURN_IF_ERROR(core_.CheckHealthy());
  core_.SetState(manifest.state);
  if (has_indexes) StartIndexes(parts.metadata);
  resources_.Start();
  core_.files->StartCollecting();
  co_return Status{};
}

Task<Status> StoreImpl::RunToCompletion(Task<Status> operation, ActivityCount::Guard guard) {
  using SharedStatus = std::shared_ptr<std::optional<Status>>;
  const auto run = [](Task<Status> task, ActivityCount::Guard /*guard*/, SharedStatus status,
                      Notifier& finished) -> Task<> {
    *status = co_await task;
    finished.NotifyAll();
  };
  const auto status = std::make_shared<std::optional<Status>>();
  scope_.Spawn(run(std::move(operation), std::move(guard), status, operation_finished_));
  while (!status->has_value()) co_await operation_finished_.Wait();
  co_return **status;
}

Task<Status> StoreImpl::RunInitialization(SlotSet slots) {
  const Semaphore::Permit permit = co_await lifecycle_mutex_.Acquire();
  CO_RETURN_IF_ERROR(core_.CheckHealthy());
  if (state() != StoreState::kEmpty) {
    co_return MakeError(ErrorCode::kConflict, "only an empty shard copy can be initialized");
  }
  const CheckpointParts parts{.metadata = {.owned_slots = std::move(slots)}};
  co_return co_await AdoptCheckpoint(AssembleCheckpoint(parts, core_.hasher), parts);
}

// The caller holds `lifecycle_mutex_`.
Task<Status> StoreImpl::RunSeedingReset(LogOrigin origin) {
  CO_RETURN_IF_ERROR(core_.CheckHealthy());
  is_replacing_log_ = true;
  core_.SetState(StoreState::kEmpty);
  core_.are_indexes_running = false;
  core_.missing_slots = SlotSet::All();
  core_.slots.SetOwnedSlots({});
  core_.slots.SetLostSlots({});
  core_.migration_state.clear();
  core_.properties = {};
  core_.logged_watches.Clear();
  core_.sources = {};
  StopServing();
  co_await CloseIndexes();
  Status status = co_await ReplaceLog(origin);
  while (!status && status.error().code == ErrorCode::kNoSpace && !core_.failure) {
    co_await core_.runtime.Sleep(kOutOfSpaceRetryInterval);
    status = co_await ReplaceLog(origin);
  }
  // The indexes are gone, so there is no earlier state to return to.
  if (!status) HandleFailure(status.error());
  is_replacing_log_ = false;
  core_.SetState(StoreState::kSeeding);
  core_.state_changed.NotifyAll();
  co_return status;
}

Task<Status> StoreImpl::RunTruncation(LogAddress address) {
  const Semaphore::Permit permit = co_await lifecycle_mutex_.Acquire();
  CO_RETURN_IF_ERROR(core_.CheckHealthy());
  if (address < commit_address()) {
    co_return MakeError(ErrorCode::kInternal,
                        "truncation at address {} would remove records committed through {}",
                        address, commit_address());
  }
  if (address >= log().end().address) co_return Status{};
  if (is_writing()) co_return MakeError(ErrorCode::kConflict, "a primary cannot truncate its log");
  Status status = co_await core_.log->TruncateTail(address);
  if (status) {
    imports_.TruncateRecords(address);
  } else {
    core_.ReportIfFatal(status.error());
  }
  co_return status;
}

Task<Status> StoreImpl::RunImportChange(Task<Status> operation) {
  CO_RETURN_IF_ERROR(core_.CheckHealthy());
  const ActivityCount::Guard guard = readers_.AddOperation();
  if (state() != StoreState::kEmpty) {
    CO_RETURN_IF_ERROR(co_await operation);
    if (!is_replacing_log_) co_return Status{};
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "a shard copy retains no imports while it is empty or resetting");
}

Task<> StoreImpl::CloseIndexes() {
  applier_.Stop();
  co_await checkpointer_.Stop();
  digests_.Clear();
  co_await transactions_.WaitForTransactions(SlotSet::All());
  co_await readers_.WaitUntilIdle();
  core_.ranges.reset();
  core_.keys.reset();
  core_.has_partial_batch = false;
  core_.partial_batch_collections.clear();
}

Task<Status> StoreImpl::ReplaceLog(const LogOrigin& origin) {
  CO_RETURN_IF_ERROR(co_await core_.leases->RevokeAll());
  CO_RETURN_IF_ERROR(co_await publisher_.PublishSeedingOrigin(origin));
  imports_.Reset(publisher_.log_id());
  core_.log = RecordLog::Create(core_.context, publisher_.log_id(), origin, core_.progress);
  core_.applied = origin.position;
  core_.commit_address = origin.position.address;
  core_.logged_time = 0;
  core_.expiry_state = {};
  resources_.ResizeCaches();
  co_return Status{};
}

Task<Status> StoreImpl::AdoptCheckpoint(const Checkpoint& checkpoint,
                                        const CheckpointParts& parts) {
  const auto keep_log = []() -> Task<Status> { co_return Status{}; };
  Status status = co_await OpenIndexes(parts, keep_log());
  if (status) status = co_await publisher_.PublishCheckpoint(checkpoint, parts.metadata);
  if (status) {
    StartIndexes(parts.metadata);
  } else {
    core_.ReportIfFatal(status.error());
    core_.ranges.reset();
    core_.keys.reset();
  }
  co_return status;
}

Task<Status> StoreImpl::OpenIndexes(const CheckpointParts& parts, Task<Status> open_log) {
  // A collection that was once reported dead must stay so: merges may have dropped parts of it.
  const auto is_live = [this](CollectionKey collection) {
    return core_.keys->IsCollectionLive(collection.slot, collection.id) ||
           core_.partial_batch_collections.contains(
               ObjectId::ForCollection(collection.slot, collection.id));
  };
  RangeImport ranges;
  const auto open_log_and_ranges = [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await open_log);
    CO_ASSIGN_OR_RETURN(ranges, co_await PrepareRangeImport(core_.context, parts.range_files,
                                                            parts.metadata.ranges));
    co_return Status{};
  };
  // Both run to their end, so that the reported error does not depend on timing.
  Status status;
  Result<std::unique_ptr<KeySpace>> keys;
  const auto open_part = [&](size_t index) -> Task<Status> {
    if (index == 0) status = co_await open_log_and_ranges();
    if (index == 1) keys = co_await KeyIndex::LoadKeys(core_.context, parts.keys);
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(core_.runtime, 2, 2, open_part));
  CO_RETURN_IF_ERROR(status);
  CO_ASSIGN_OR_RETURN(std::unique_ptr<KeySpace> space, std::move(keys));
  core_.keys =
      std::make_unique<KeyIndex>(std::move(space), *core_.log, parts.metadata.cut.position.address);
  core_.ranges = RangeIndex::Create(core_.context, parts.range_files, std::move(ranges), is_live,
                                    parts.metadata.ranges);
  const LogPosition& cut = parts.metadata.cut.position;
  core_.ranges->SetPosition({cut.epoch, cut.address});
  co_return Status{};
}

void StoreImpl::StartIndexes(const CheckpointMetadata& metadata) {
  core_.SetState(metadata.missing_slots ? StoreState::kSeeding : StoreState::kComplete);
  core_.are_indexes_running = true;
  core_.missing_slots = metadata.missing_slots.value_or(SlotSet());
  core_.applied = metadata.cut.position;
  core_.commit_address = std::max(core_.commit_address, core_.applied.address);
  core_.logged_time = metadata.logged_time;
  core_.expiry_state = metadata.expiry_state.value_or(ExpiryState{});
  core_.migration_state = metadata.migration_state;
  core_.properties = metadata.properties.value_or(ShardProperties{});
  core_.logged_watches.AddWatches(metadata.watches, SlotSet::All());
  core_.sources = {};
  core_.sources.ImportSlots(metadata.sources, SlotSet::All());
  core_.log->ForgetControlBatches(core_.applied.address);
  core_.slots.SetOwnedSlots(metadata.owned_slots);
  core_.slots.SetLostSlots(metadata.GetLostSlots());
  resources_.ResizeCaches();
  checkpointer_.Start();
  applier_.Start();
}

}  // namespace pinkv

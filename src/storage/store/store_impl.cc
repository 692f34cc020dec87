#include "storage/store/store_impl.h"

#include <algorithm>
#include <limits>

#include "base/logging.h"
#include "base/serialization.h"
#include "runtime/async/combinators.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

// A log stream sends no heartbeat while it waits for a peer's batches.
constexpr Duration kBatchFetchTimeout = 1s;

}  // namespace

StoreImpl::StoreImpl(Runtime& runtime, BackgroundScheduler& scheduler, StoreOptions options,
                     std::unique_ptr<FileRegistry> files)
    : Store(this),
      core_(runtime, scheduler, std::move(options), std::move(files),
            [this](const Error& error) { HandleFailure(error); }) {
  visible_ = &core_;
  throttle_ = &resources_.throttle();
  core_.files->SetFailureHandler(core_.context.report_failure);
}

StoreImpl::~StoreImpl() { core_.files->StopCollecting(); }

StoreStatistics StoreImpl::GetStatistics() const {
  StoreStatistics statistics{.disk_bytes = core_.files->GetDiskBytes(),
                             .checkpoint_count = checkpointer_.published_count()};
  if (!core_.IsReadable()) return statistics;
  statistics.key_count = core_.keys->CountKeysIn(owned_slots());
  statistics.expiring_key_count = core_.keys->CountExpiringKeys();
  statistics.index_memory_bytes = GetIndexMemoryBytes();
  return statistics;
}

uint64_t StoreImpl::GetIndexMemoryBytes() const {
  if (!core_.HasIndexes()) return 0;
  return core_.keys->GetIndexMemoryBytes() + core_.ranges->GetIndexMemoryBytes();
}

uint64_t StoreImpl::CountKeys(SlotId slot) const {
  return GetSlotAccess(slot) == SlotAccess::kNotOwned ? 0 : core_.keys->CountKeys(slot);
}

uint64_t StoreImpl::CountKeysIn(const SlotSet& slots) const {
  return core_.IsReadable() ? core_.keys->CountKeysIn(slots & owned_slots()) : 0;
}

Task<Result<Buffer>> StoreImpl::ReadBatches(LogAddress address, size_t max_bytes) {
  CO_RETURN_IF_ERROR(core_.CheckHealthy());
  if (is_replacing_log_ || address < log().first_streamable_address() ||
      address >= log().end().address) {
    co_return MakeError(ErrorCode::kNotFound, "the log has no batch at address {}", address);
  }
  const ActivityCount::Guard guard = readers_.AddOperation();
  Result<Buffer> batches = co_await core_.log->ReadBatches(address, max_bytes);
  if (!batches && IsMediaError(batches.error())) {
    batches = co_await FetchDamagedBatches(address, max_bytes, batches.error());
  }
  const LogAddress cut = leases().current_checkpoint().cut_address;
  if (!batches) {
    if (address < cut && IsMediaError(batches.error())) {
      co_return StopStreamingThrough(address, batches.error().message);
    }
    core_.ReportIfFatal(batches.error());
  } else if (address < cut) {
    CO_ASSIGN_OR_RETURN(const auto records, FindImportRecords(batches->view()));
    for (const ImportRecord& record : records) {
      if (record.address >= cut || imports_.Find(record.id) != nullptr) continue;
      co_return StopStreamingThrough(record.address,
                                     fmt::format("import {} was dropped", record.id));
    }
  }
  co_return batches;
}

Task<Result<Buffer>> StoreImpl::FetchDamagedBatches(LogAddress address, size_t max_bytes,
                                                    Error damage) {
  RepairSource* const repair = core_.context.repair;
  if (repair == nullptr || address >= applied().address) co_return std::unexpected(damage);
  Result<Buffer> batches = co_await WithTimeout(
      core_.runtime, kBatchFetchTimeout,
      repair->FetchBatches(address, std::min(max_bytes, applied().address - address)));
  if (!batches) co_return std::unexpected(damage);
  LogWarning("streaming log address {} from another copy: {}", address, damage);
  co_return batches;
}

std::unexpected<Error> StoreImpl::StopStreamingThrough(LogAddress address, std::string_view cause) {
  core_.log->RaiseFirstStreamableAddress(address + 1);
  const auto error = MakeError(ErrorCode::kNotFound, "{} cannot stream log address {}: {}",
                               core_.options.directory, address, cause);
  LogWarning("{}; a copy that needs it gets a full sync", error.error().message);
  return error;
}

bool StoreImpl::DropDamagedImport(ImportId id) {
  const std::optional<LogAddress> last_record = imports_.FindLastRecord(id);
  if (!last_record || !core_.IsReadable() || *last_record >= applied().address) return false;
  const auto drop_imports = [](StoreImpl& store, LogAddress end) -> Task<> {
    if (co_await store.WaitForCheckpoint(end)) store.imports_.DropImportsBefore(end);
  };
  scope_.Spawn(drop_imports(*this, *last_record + 1));
  return true;
}

Result<std::optional<ImportId>> StoreImpl::FindMissingImport(std::string_view batches) const {
  ASSIGN_OR_RETURN(const std::vector<ImportRecord> records, FindImportRecords(batches));
  return imports_.FindMissing(records);
}

Status StoreImpl::AppendBatches(std::string_view batches, Buffer memory) {
  RETURN_IF_ERROR(core_.CheckHealthy());
  if (state() == StoreState::kEmpty || is_writing() || !log_mutations_.is_idle()) {
    return MakeError(ErrorCode::kUnavailable,
                     "the log accepts no batches while the copy is empty, primary or resetting");
  }
  ASSIGN_OR_RETURN(const std::vector<ImportRecord> records, FindImportRecords(batches));
  if (const std::optional<ImportId> id = imports_.FindMissing(records)) {
    return MakeError(ErrorCode::kNotFound, "the files of import {} are absent", *id);
  }
  const LogAddress previous_end = log().end().address;
  core_.log->OfferBatchMemory(std::move(memory));
  Status status = core_.log->AppendBatches(batches);
  core_.log->OfferBatchMemory({});
  // After an error the log may hold a prefix of `batches`.
  for (const ImportRecord& record : records) {
    if (record.address >= previous_end && record.address < log().end().address) {
      imports_.AddRecord(record);
    }
  }
  return status;
}

void StoreImpl::AppendEpochRecord(Epoch epoch, std::vector<PropertyUpdate> updates) {
  if (core_.failure) return;
  PINKV_CHECK(epoch > log().end().epoch, "epoch={} last_epoch={}", epoch, log().end().epoch);
  AppendWithoutWriter(epoch, std::move(updates));
}

LogAddress StoreImpl::AppendProperties(std::vector<PropertyUpdate> updates) {
  if (core_.failure || is_writing())
    return AppendShardChange({.property_updates = std::move(updates)});
  AppendWithoutWriter(log().end().epoch, std::move(updates));
  return log().end().address;
}

void StoreImpl::AppendWithoutWriter(Epoch epoch, std::vector<PropertyUpdate> updates) {
  PINKV_CHECK(state() != StoreState::kEmpty && !is_writing() && log_mutations_.is_idle());
  RequestApply();
  std::string records;
  if (!updates.empty()) {
    AppendRecord(records,
                 ControlRecord{Encode(ShardChange{.property_updates = std::move(updates)})});
  }
  // The applied time would undo a reset that is still unapplied.
  core_.log->AppendRecords(epoch, /*logged_time=*/0, /*has_control_record=*/!records.empty(),
                           records);
}

std::optional<LoggedProperty> StoreImpl::FindNewestProperty(ShardPropertyKind kind,
                                                            std::string_view name) const {
  std::optional<LoggedProperty> newest;
  if (const std::string* value = properties().Find(kind, name)) newest = {*value, applied()};
  // The log that BeginFullSync is discarding no longer counts.
  if (is_replacing_log_) return newest;
  const auto read_updates = [&](std::string_view records, const LogPosition& end) {
    // A malformed change stops the copy when it is applied.
    const Result<ShardChange> change = ReadShardChange({.records = records});
    if (!change || !change->property_updates) return;
    for (const auto& [key, value] : *change->property_updates) {
      if (key.kind != kind || key.name != name) continue;
      newest = value ? std::optional(LoggedProperty{*value, end}) : std::nullopt;
    }
  };
  for (const ControlBatch& batch : log().control_batches()) read_updates(batch.records, batch.end);
  for (const ClockGate::HeldBatch& batch : writer_.clock_gate().held_batches()) {
    if (batch.has_control_record) read_updates(batch.records, {log().end().epoch, batch.end});
  }
  return newest;
}

void StoreImpl::Commit(LogAddress address) {
  if (address <= core_.commit_address || core_.failure) return;
  PINKV_CHECK(address <= log().end().address, "address={} log_end={}", address,
              log().end().address);
  core_.commit_address = address;
  applier_.HandleCommit();
}

void StoreImpl::DeferApply() {
  PINKV_CHECK(!is_writing());
  core_.is_apply_deferred = true;
}

void StoreImpl::RequestApply() {
  ++core_.apply_request_count;
  if (std::exchange(core_.is_apply_deferred, false)) applier_.HandleCommit();
}

void StoreImpl::StartWriting() {
  if (core_.failure || is_writing()) return;
  PINKV_CHECK(state() == StoreState::kComplete && log_mutations_.is_idle());
  PINKV_CHECK(applied() == log().end(), "applied={} log_end={}", applied().address,
              log().end().address);
  writer_.Start();
  watches_.MarkAllModified();
  core_.logged_watches.AbandonAll();
  core_.state_changed.NotifyAll();
}

void StoreImpl::StopWriting() {
  if (is_writing()) StopServing();
}

void StoreImpl::StopWritingAtClockCheck() {
  if (is_writing()) writer_.AppendUnheldWrites();
  StopWriting();
}

std::optional<LogAddress> StoreImpl::RefreshLoggedTime() {
  if (!is_writing()) return applied().address;
  // A suspended write may yet add the first expiring key, and its batch must have a current time.
  if (!writer_.UpdateTime()) return std::nullopt;
  if (!writer_.MayHaveExpiringKeys()) return applied().address;
  return writer_.RequireLoggedTime(writer_.time());
}

LogAddress StoreImpl::AppendShardChange(const ShardChange& change) {
  if (!is_writing()) return {std::numeric_limits<uint64_t>::max()};
  // A transaction on another slot can commit before the change is applied.
  watches_.MarkSlotsModified(change.GetReplacedSlots(), change.dropped_slots);
  return writer_.AppendShardChange(change);
}

Result<LogAddress> StoreImpl::AppendImportedRecords(std::string_view records,
                                                    UnixMillis logged_time) {
  return writer_.AppendImportedRecords(records, logged_time);
}

Task<Result<LogAddress>> StoreImpl::OrderDigest() {
  while (true) {
    CO_RETURN_IF_ERROR(writer_.CheckWriting());
    if (checkpointer_.is_out_of_space()) {
      co_return MakeError(ErrorCode::kNoSpace, "the disk has no space for a digest's checkpoint");
    }
    checkpointer_.ExpectDigestRecord();
    if (!checkpointer_.is_running() && applied().address >= ordered_digest_address_) break;
    co_await (checkpointer_.is_running() ? checkpointer_.changed() : core_.progress).Wait();
  }
  ordered_digest_address_ = writer_.AppendShardChange({.computes_digest = true});
  co_return ordered_digest_address_;
}

Task<bool> StoreImpl::PrepareDigest() {
  RequestApply();
  for (bool is_immediate = true;; is_immediate = false) {
    checkpointer_.ExpectDigestRecord();
    if (core_.failure || !checkpointer_.is_running() || checkpointer_.is_out_of_space()) {
      co_return is_immediate;
    }
    co_await checkpointer_.changed().Wait();
  }
}

void StoreImpl::PauseSlots(const SlotSet& slots) {
  if (is_writing()) core_.slots.AddHold(slots);
}

void StoreImpl::ReleaseSlots(const SlotSet& slots) { core_.slots.RemoveHold(slots); }

Task<> StoreImpl::WaitForTransactions(SlotSet slots) {
  return transactions_.WaitForTransactions(std::move(slots));
}

Task<Status> StoreImpl::WaitForCheckpoint(LogAddress minimum_cut) {
  RequestApply();
  return checkpointer_.WaitForCheckpoint(minimum_cut);
}

Task<Result<ContentDigest>> StoreImpl::GetDigest(LogAddress address) {
  RequestApply();
  if (applied().address < address) checkpointer_.ExpectDigestRecord();
  return digests_.WaitForDigest(address);
}

LogAddress StoreImpl::GetFirstAddress() const { return log().first_streamable_address(); }

// A reset first closes the indexes. Until then a checkpoint may be published over the old log.
bool StoreImpl::IsLogDiscarded() const { return is_replacing_log_ && !core_.keys; }

uint64_t StoreImpl::CountPinnedBytes(LogAddress leased, LogAddress cut) const {
  if (IsLogDiscarded() || leased >= cut) return 0;
  return log().CountBytesBefore(cut) - log().CountBytesBefore(leased) +
         imports_.CountPinnedBytes(leased, cut);
}

void StoreImpl::ReleaseBefore(LogAddress address) {
  if (IsLogDiscarded() || core_.failure) return;
  core_.log->ReleaseBefore(address);
  imports_.DropImportsBefore(address);
}

void StoreImpl::HandleFailure(const Error& error) {
  if (core_.failure) return;
  LogError("the shard copy in {} has stopped: {}", core_.options.directory, error);
  core_.failure = error;
  core_.files->StopCollecting();
  StopServing();
}

void StoreImpl::StopServing() {
  writer_.Stop();
  watches_.MarkAllModified();
  core_.logged_watches.AbandonAll();
  // The record that orders a digest may be truncated now.
  ordered_digest_address_ = {};
  checkpointer_.changed().NotifyAll();
  core_.progress.NotifyAll();
  core_.state_changed.NotifyAll();
}

}  // namespace pinkv

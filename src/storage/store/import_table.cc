#include "storage/store/import_table.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/logging.h"
#include "base/serialization.h"
#include "storage/log/repair_source.h"
#include "storage/store/shard_change.h"
#include "storage/store/stored_imports.h"

namespace pinkv {

ImportTable::ImportTable(StoreCore& core)
    : core_(core),
      file_(core.runtime, core.options.directory, "imports", kImportTableFormatVersion),
      mutex_(core.runtime, 1),
      scope_(core.runtime) {}

Task<Status> ImportTable::Load(uint64_t log_id, const Checkpoint& current) {
  log_id_ = log_id;
  recorded_end_ = current.cut_address;
  const Status read_status = co_await ReadTable();
  if (read_status ? imports_.empty() : !IsMediaError(read_status.error())) co_return read_status;
  co_await UpdateUnsharedBytes(current);
  const Status log_status = co_await FindRecordsInLog(current.cut_address);
  if (read_status || (!log_status && log_status.error().code != ErrorCode::kCorruption)) {
    co_return log_status;
  }
  if (!log_status) co_return read_status;
  LogWarning("dropping unreadable imports that the log after address {} does not need: {}",
             current.cut_address, read_status.error());
  const Status save_status = co_await Save();
  has_unsaved_records_ = !save_status;
  co_return core_.CheckHealthy();
}

Task<Status> ImportTable::ReadTable() {
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> content, co_await file_.Read());
  if (!content) co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto table, Decode<StoredImportTable>(*content));
  if (table.log_id != log_id_) co_return Status{};
  Status status;
  for (const StoredImport& stored : table.imports) {
    Result<Checkpoint> files = co_await OpenCheckpoint(*core_.files, stored.files);
    if (!files) {
      if (!IsMediaError(files.error())) co_return std::unexpected(files.error());
      // A read error takes precedence, because a later attempt to open the copy may succeed.
      if (status || files.error().code == ErrorCode::kIo) status = std::unexpected(files.error());
      continue;
    }
    Import& import = imports_[stored.id];
    import.files = std::move(*files);
    CO_ASSIGN_OR_RETURN(import.parts, SplitCheckpoint(import.files, core_.hasher));
    import.record_addresses.insert(stored.record_addresses.begin(), stored.record_addresses.end());
    import.is_durable = true;
  }
  co_return status;
}

void ImportTable::Reset(uint64_t log_id) {
  scope_.CancelAll();
  log_id_ = log_id;
  imports_.clear();
  removed_.clear();
  recorded_end_ = {};
  has_unsaved_records_ = false;
}

Task<Status> ImportTable::Add(ImportId id, Checkpoint files) {
  if (Find(id) != nullptr) co_return core_.IsReadable() ? co_await Prepare(id) : Status{};
  Import import{.files = std::move(files)};
  CO_ASSIGN_OR_RETURN(import.parts, SplitCheckpoint(import.files, core_.hasher));
  if (core_.IsReadable()) {
    CO_ASSIGN_OR_RETURN(import.prepared_ranges, co_await LoadIndexes(id, import.parts));
  }
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const auto [entry, is_new] = imports_.try_emplace(id, std::move(import));
  if (!is_new) co_return Status{};
  Status status = co_await WriteTable();
  if (status) {
    entry->second.is_durable = true;
  } else {
    if (core_.keys) core_.keys->DiscardImport(id);
    imports_.erase(entry);
  }
  co_return status;
}

Task<Status> ImportTable::Discard(ImportId id) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  const auto entry = imports_.find(id);
  if (entry == imports_.end() || !entry->second.record_addresses.empty()) co_return Status{};
  Remove(entry);
  Status status = co_await WriteTable();
  if (!status && scope_.empty()) scope_.Spawn(SaveUntilDurable());
  co_return status;
}

const Checkpoint* ImportTable::Find(ImportId id) const {
  const auto entry = imports_.find(id);
  return entry != imports_.end() && entry->second.is_durable ? &entry->second.files : nullptr;
}

std::optional<ImportId> ImportTable::FindMissing(const std::vector<ImportRecord>& records) const {
  for (const ImportRecord& record : records) {
    if (Find(record.id) == nullptr) return record.id;
  }
  return std::nullopt;
}

std::vector<ImportId> ImportTable::ListUnused() const {
  std::vector<ImportId> ids;
  for (const auto& [id, import] : imports_) {
    if (import.is_durable && import.record_addresses.empty()) ids.push_back(id);
  }
  return ids;
}

bool ImportTable::IsPrepared(ImportId id) const {
  return imports_.at(id).prepared_ranges && core_.keys->IsImportPrepared(id);
}

Task<Status> ImportTable::Prepare(ImportId id) {
  if (IsPrepared(id)) co_return Status{};
  CO_ASSIGN_OR_RETURN(RangeImport ranges, co_await LoadIndexes(id, imports_.at(id).parts));
  const auto entry = imports_.find(id);
  if (entry == imports_.end()) {
    core_.keys->DiscardImport(id);
    co_return MakeError(ErrorCode::kAborted, "import {} was discarded while it was prepared", id);
  }
  entry->second.prepared_ranges = std::move(ranges);
  co_return Status{};
}

void ImportTable::Install(ImportId id, const SlotSet& slots, LogAddress address) {
  core_.keys->ImportSlots(id, slots, address);
  core_.ranges->ImportSlots(slots, *std::exchange(imports_.at(id).prepared_ranges, std::nullopt));
  core_.logged_watches.AddWatches(imports_.at(id).parts.metadata.watches, slots);
  // A restore, whose slots are owned already, does not resume the session of its backup.
  core_.sources.ImportSlots(imports_.at(id).parts.metadata.sources,
                            slots - core_.slots.owned_slots());
}

void ImportTable::AddRecord(const ImportRecord& record) {
  imports_.at(record.id).record_addresses.insert(record.address);
}

void ImportTable::TruncateRecords(LogAddress address) {
  for (auto& [id, import] : imports_) {
    std::set<LogAddress>& addresses = import.record_addresses;
    addresses.erase(addresses.lower_bound(address), addresses.end());
  }
}

void ImportTable::DropImportsBefore(LogAddress address) {
  for (auto entry = imports_.begin(); entry != imports_.end();) {
    const std::optional<LogAddress> last_record = FindLastRecord(entry->first);
    const bool is_dropped = last_record && *last_record < address;
    if (is_dropped) core_.log->RaiseFirstStreamableAddress(*last_record + 1);
    entry = is_dropped ? Remove(entry) : std::next(entry);
  }
  if (!removed_.empty() && scope_.empty()) scope_.Spawn(SaveUntilDurable());
}

std::optional<LogAddress> ImportTable::FindLastRecord(ImportId id) const {
  const auto entry = imports_.find(id);
  if (entry == imports_.end() || entry->second.record_addresses.empty()) return std::nullopt;
  return *entry->second.record_addresses.rbegin();
}

Task<Status> ImportTable::PrepareForCheckpoint(const Checkpoint& next) {
  co_await UpdateUnsharedBytes(next);
  for (const auto& [id, import] : imports_) {
    const auto record = import.record_addresses.lower_bound(recorded_end_);
    has_unsaved_records_ |= record != import.record_addresses.end() && *record < next.cut_address;
  }
  recorded_end_ = next.cut_address;
  if (has_unsaved_records_) CO_RETURN_IF_ERROR(co_await Save());
  has_unsaved_records_ = false;
  co_return Status{};
}

uint64_t ImportTable::CountPinnedBytes(LogAddress leased, LogAddress cut) const {
  uint64_t pinned_bytes = 0;
  for (const auto& [id, import] : imports_) {
    const std::optional<LogAddress> last_record = FindLastRecord(id);
    if (last_record && *last_record >= leased && *last_record < cut) {
      pinned_bytes += import.unshared_bytes;
    }
  }
  return pinned_bytes;
}

Task<Status> ImportTable::FindRecordsInLog(LogAddress address) {
  while (address < core_.log->end().address) {
    CO_ASSIGN_OR_RETURN(const Buffer batches, co_await core_.log->ReadBatches(address, kMiB));
    CO_ASSIGN_OR_RETURN(const auto records, FindImportRecords(batches.view()));
    if (const std::optional<ImportId> id = FindMissing(records)) {
      co_return MakeError(ErrorCode::kCorruption, "the import table omits logged import {}", *id);
    }
    for (const ImportRecord& record : records) AddRecord(record);
    address = address + batches.size();
  }
  co_return Status{};
}

Task<Result<RangeImport>> ImportTable::LoadIndexes(ImportId id, CheckpointParts parts) {
  // The key index comes last because it keeps its preparation, which an error would leak.
  CO_ASSIGN_OR_RETURN(RangeImport ranges,
                      co_await PrepareRangeImport(core_.context, std::move(parts.range_files)));
  CO_RETURN_IF_ERROR(co_await core_.keys->PrepareImport(id, std::move(parts.keys)));
  co_return ranges;
}

ImportTable::ImportMap::iterator ImportTable::Remove(ImportMap::iterator entry) {
  if (core_.keys) core_.keys->DiscardImport(entry->first);
  removed_.push_back(std::move(entry->second.files));
  return imports_.erase(entry);
}

Task<> ImportTable::UpdateUnsharedBytes(const Checkpoint& checkpoint) {
  if (imports_.empty()) co_return;
  absl::flat_hash_set<FileId> shared_ids;
  co_await VisitFileSet(core_.runtime, checkpoint.files, [&](const FileSetEntry& entry) {
    if (HasLiveSection(entry)) shared_ids.insert(entry.file->data_file()->id());
  });
  for (auto& [id, import] : imports_) {
    import.unshared_bytes = 0;
    for (const FileSetEntry& entry : import.files.files) {
      const DataFile& file = *entry.file->data_file();
      if (!shared_ids.contains(file.id())) import.unshared_bytes += file.file().size();
    }
  }
}

Task<Status> ImportTable::Save() {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  co_return co_await WriteTable();
}

Task<> ImportTable::SaveUntilDurable() {
  while (!removed_.empty() && !core_.failure) {
    if (!co_await Save()) co_await core_.runtime.Sleep(kOutOfSpaceRetryInterval);
  }
}

Task<Status> ImportTable::WriteTable() {
  CO_RETURN_IF_ERROR(core_.CheckHealthy());
  StoredImportTable table{.log_id = log_id_};
  for (const auto& [id, import] : imports_) {
    const std::set<LogAddress>& addresses = import.record_addresses;
    table.imports.push_back({id,
                             DescribeCheckpoint(import.files),
                             {addresses.begin(), addresses.lower_bound(recorded_end_)}});
  }
  const auto removed_count = std::ssize(removed_);
  Status status = co_await file_.Write(Encode(table));
  if (status) {
    removed_.erase(removed_.begin(), removed_.begin() + removed_count);
  } else {
    core_.ReportIfFatal(status.error());
  }
  co_return status;
}

}  // namespace pinkv

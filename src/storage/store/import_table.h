// Other shards' files that this copy retains for import records.
//
// Invariants:
//   - Every import that a record from the checkpoint's cut on names is in the durable table. An
//     earlier one is kept only for other copies: while a lease needs it, and unless it is damaged.
//   - The table holds the addresses of the import records before the checkpoint's cut. Recovery
//     finds the later ones in the log.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "runtime/async/state_file.h"
#include "storage/store/manifest.h"
#include "storage/store/shard_change.h"
#include "storage/store/store_core.h"

namespace pinkv {

class ImportTable {
 public:
  explicit ImportTable(StoreCore& core);

  // Restores the table of the log `log_id`, which is open. `current` is the manifest's checkpoint.
  Task<Status> Load(uint64_t log_id, const Checkpoint& current);
  // Empties the table. Requires a durable manifest that names the new log `log_id`.
  void Reset(uint64_t log_id);

  // Neither may be cancelled.
  Task<Status> Add(ImportId id, Checkpoint files);
  Task<Status> Discard(ImportId id);
  const Checkpoint* Find(ImportId id) const;
  std::optional<ImportId> FindMissing(const std::vector<ImportRecord>& records) const;
  std::vector<ImportId> ListUnused() const;

  // These require Find(id).
  SourceTime GetSourceTime(ImportId id) const {
    const CheckpointMetadata& metadata = imports_.at(id).parts.metadata;
    return {metadata.logged_time, metadata.expiry_state.value_or(ExpiryState{})};
  }
  SlotSet GetLostSlots(ImportId id) const { return imports_.at(id).parts.metadata.GetLostSlots(); }
  bool IsPrepared(ImportId id) const;
  // Loads the indexes of the import's files.
  Task<Status> Prepare(ImportId id);
  // Makes a prepared import the data of `slots`, without I/O.
  void Install(ImportId id, const SlotSet& slots, LogAddress address);
  void AddRecord(const ImportRecord& record);

  // The log no longer holds the records from `address` on.
  void TruncateRecords(LogAddress address);
  // Drops the imports whose records all precede `address`, which is at most the published cut.
  void DropImportsBefore(LogAddress address);
  // The address of the last batch that names the import, or nullopt.
  std::optional<LogAddress> FindLastRecord(ImportId id) const;
  Task<> ScrubFile() { return file_.RewriteIfDamaged(file_.durable_content()); }
  // Must succeed before `next` is published.
  Task<Status> PrepareForCheckpoint(const Checkpoint& next);
  // The imports' share of RetainedLog::CountPinnedBytes.
  uint64_t CountPinnedBytes(LogAddress leased, LogAddress cut) const;

 private:
  struct Import {
    Checkpoint files;
    CheckpointParts parts;
    std::set<LogAddress> record_addresses;
    std::optional<RangeImport> prepared_ranges;
    uint64_t unshared_bytes = 0;  // Of the files that the newest checkpoint omits.
    bool is_durable = false;
  };
  using ImportMap = std::map<ImportId, Import>;

  // Omits what it cannot read, and then fails with one of those errors.
  Task<Status> ReadTable();
  Task<Status> FindRecordsInLog(LogAddress address);
  Task<Result<RangeImport>> LoadIndexes(ImportId id, CheckpointParts parts);
  ImportMap::iterator Remove(ImportMap::iterator entry);
  Task<> UpdateUnsharedBytes(const Checkpoint& checkpoint);
  Task<Status> Save();
  Task<> SaveUntilDurable();
  // Requires a permit of mutex_.
  Task<Status> WriteTable();

  StoreCore& core_;
  StateFile file_;
  Semaphore mutex_;
  uint64_t log_id_ = 0;
  ImportMap imports_;
  // Files of removed imports that the durable table may still name.
  std::vector<Checkpoint> removed_;
  // The table holds the records before this address, which is committed.
  LogAddress recorded_end_;
  bool has_unsaved_records_ = false;
  TaskScope scope_;
};

}  // namespace pinkv

#include "storage/retention/lease_registry.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "runtime/async/media_error.h"

namespace pinkv {
namespace {

constexpr uint32_t kFormatVersion = 1;
// About the encoded size of a StoredCheckpoint::Entry with a few dropped ranges.
constexpr uint64_t kStoredFileBytes = 32;
// Bounds the rate of table writes for leases that shrink.
constexpr Duration kMaintenanceInterval = 1s;
// Applies while leases may pin nothing.
constexpr Duration kFullDiskMaintenanceInterval = 100ms;
constexpr Duration kChargeRetryDelay = 2ms;
// After this time a publication stops waiting for other copies and revokes its own leases.
constexpr Duration kRemoteRevocationTimeout = 2s;
// A released file that is still referenced after this time is kept alive by a local reader.
constexpr Duration kReaderTimeout = 500ms;
// Deferred garbage is gone after the checkpoint that follows its compaction. Log leases grow by
// this many checkpoints meanwhile.
constexpr uint64_t kHeadroomCheckpointCount = 2;

uint64_t GetDiskBytes(const SectionFileRef& file) { return file->data_file()->file().size(); }

// The data that only leases keep once `next`, if set, has replaced `current`.
template <typename IndexedCheckpoint>
ObsoleteData ProjectObsoleteData(const std::map<FileId, SectionFileRef>& held_files,
                                 const IndexedCheckpoint& current,
                                 const std::optional<IndexedCheckpoint>& next,
                                 uint64_t log_churn_bytes) {
  ObsoleteData obsolete{.cut = current.checkpoint.cut_address};
  if (next) obsolete.cut = std::max(obsolete.cut, next->checkpoint.cut_address);
  const auto is_replaced = [&](FileId id) { return next && !next->files.contains(id); };
  uint64_t total_deferred_bytes = 0;
  for (const auto& [id, file] : held_files) {
    if (!current.files.contains(id) || is_replaced(id)) {
      obsolete.file_bytes.emplace(id, GetDiskBytes(file));
    } else if (const uint64_t deferred_bytes = file->data_file()->deferred_bytes()) {
      obsolete.file_bytes.emplace(id, deferred_bytes);
      total_deferred_bytes += deferred_bytes;
    }
  }
  obsolete.headroom_bytes =
      std::min(total_deferred_bytes, kHeadroomCheckpointCount * log_churn_bytes);
  for (const FileSetEntry& entry : current.checkpoint.files) {
    const DataFile& file = *entry.file->data_file();
    if (file.residual_bytes() > 0 && !is_replaced(file.id()))
      obsolete.residual_bytes += file.residual_bytes();
  }
  return obsolete;
}

// Revokes the pinning lease of lowest priority. Returns false if none pins anything.
bool RevokeLowestLease(LeaseSet& leases, const ObsoleteData& obsolete) {
  std::vector<LeaseClaim> claims = leases.BuildClaims(obsolete);
  std::erase_if(claims, [](const LeaseClaim& claim) { return claim.pinned_bytes == 0; });
  if (!claims.empty()) leases.RevokeForCap(claims.back().key, obsolete);
  return !claims.empty();
}

}  // namespace

void LeaseRegistry::IndexedCheckpoint::AddFile(const FileSetEntry& entry) {
  if (!HasLiveSection(entry)) return;
  files.emplace(entry.file->data_file()->id(), checkpoint.files.size());
  checkpoint.files.push_back(entry);
}

LeaseRegistry::LeaseRegistry(FileRegistry& files, LeaseBudget& budget, RetainedLog& log,
                             const Checkpoint& current)
    : files_(files),
      runtime_(files.runtime()),
      budget_(budget),
      log_(log),
      table_(files, "leases", kFormatVersion),
      staging_(files),
      current_{.checkpoint = {current.cut_address, current.metadata, {}}},
      publication_mutex_(runtime_, 1),
      leases_(runtime_, budget, log, files.directory(), [this] { RequestMaintenance(); }),
      maintenance_requested_(runtime_),
      pass_finished_(runtime_),
      self_(std::make_shared<LeaseRegistry*>(this)),
      account_(budget,
               [&runtime = runtime_, self = std::weak_ptr(self_)] {
                 runtime.Post([self] {
                   if (const auto registry = self.lock()) (*registry)->RequestMaintenance();
                 });
               }),
      scope_(runtime_) {
  for (const FileSetEntry& entry : current.files) current_.AddFile(entry);
  files.SetDeferralHandler([this] { ChargeDeferredBytes(); });
}

Task<Result<std::unique_ptr<LeaseRegistry>>> LeaseRegistry::Open(FileRegistry& files,
                                                                 LeaseBudget& budget,
                                                                 RetainedLog& log,
                                                                 Checkpoint current) {
  std::unique_ptr<LeaseRegistry> registry(new LeaseRegistry(files, budget, log, current));
  CO_RETURN_IF_ERROR(co_await registry->staging_.Load());
  Result<StoredLeases> table = co_await registry->table_.Read<StoredLeases>();
  if (!table && table.error().code == ErrorCode::kCorruption) {
    LogWarning("revoking all leases: {}", table.error());
    CO_RETURN_IF_ERROR(co_await registry->table_.Replace(Encode(table.emplace())));
  }
  CO_ASSIGN_OR_RETURN(StoredLeases stored, std::move(table));
  bool has_unreadable_lease = false;
  for (StoredCheckpointLease& lease : stored.checkpoint_leases) {
    const LeaseId id = lease.id;
    const Status status = co_await registry->RestoreLease(std::move(lease));
    if (status) continue;
    if (!IsMediaError(status.error())) co_return std::unexpected(status.error());
    LogWarning("revoking lease {:016x}: {}", id, status.error());
    has_unreadable_lease = true;
  }
  registry->SetLogLeases(std::move(stored.log_leases));
  if (has_unreadable_lease) {
    CO_RETURN_IF_ERROR(co_await registry->table_.Replace(Encode(registry->leases_.TakeSnapshot())));
  }
  log.ReleaseBefore(std::min(registry->held_address_, registry->current_checkpoint().cut_address));
  registry->account_.Restore(files.directory(), registry->ComputeUsage().disk_bytes);
  registry->TryCharge();
  registry->scope_.Spawn(registry->RunMaintenance());
  co_return registry;
}

Task<Status> LeaseRegistry::Publish(Checkpoint next, std::function<Task<Status>()> write_manifest) {
  const Semaphore::Permit permit = co_await publication_mutex_.Acquire();
  IndexedCheckpoint indexed{.checkpoint = {next.cut_address, next.metadata, {}}};
  indexed.files.reserve(next.files.size());
  indexed.checkpoint.files.reserve(next.files.size());
  co_await VisitFileSet(runtime_, next.files,
                        [&](const FileSetEntry& entry) { indexed.AddFile(entry); });
  uint64_t replaced_bytes = 0;
  co_await VisitFileSet(runtime_, current_.checkpoint.files, [&](const FileSetEntry& entry) {
    if (!indexed.files.contains(entry.file->data_file()->id()))
      replaced_bytes += GetDiskBytes(entry.file);
  });
  co_await ReleaseFileSet(runtime_, std::move(next.files));
  next_ = std::move(indexed);
  const absl::Cleanup end_publication = [this] {
    next_.reset();
    is_charge_prospective_ = false;
    RequestMaintenance();
  };
  is_charge_prospective_ = true;
  CO_RETURN_IF_ERROR(co_await ChargePublication());
  is_charge_prospective_ = false;
  runtime_.ReachProbe("lease.publication_charged");
  CO_RETURN_IF_ERROR(co_await write_manifest());
  // A log lease may have appeared or moved back meanwhile. An error has stopped the collector, so
  // the manifest's files stay.
  CO_RETURN_IF_ERROR(co_await ChargePublication());

  UpdateChurn(replaced_bytes);
  leases_.CountPublication();
  std::swap(current_, *next_);
  scope_.Spawn(ReleaseFileSet(runtime_, std::move(next_->checkpoint.files)));
  log_.ReleaseBefore(std::min(held_address_, current_.checkpoint.cut_address));
  co_return {};
}

Task<Result<CheckpointLease>> LeaseRegistry::AcquireCheckpointLease(CheckpointLeaseRequest request,
                                                                    bool is_repair) {
  Semaphore::Permit permit = co_await publication_mutex_.Acquire();
  CO_RETURN_IF_ERROR(maintenance_status_);
  TryCharge();
  CO_ASSIGN_OR_RETURN(CheckpointLease lease,
                      leases_.Acquire(request, is_repair, current_.checkpoint, file_churn_bytes_,
                                      log_churn_bytes_, account_));
  HoldLeasedData(lease.checkpoint());
  permit.reset();
  runtime_.ReachProbe("lease.pinned");
  CO_RETURN_IF_ERROR(co_await WaitForMaintenance());
  CO_RETURN_IF_ERROR(lease.CheckValid());
  co_return lease;
}

CheckpointLease LeaseRegistry::AcquireLocalLease(std::string holder) {
  PINKV_CHECK(!next_);
  const auto state = leases_.Insert({.id = LeaseId{runtime_.GetRandom()},
                                     .holder = std::move(holder),
                                     .slots = SlotSet::All(),
                                     .start_time = runtime_.GetUnixTime(),
                                     .checkpoint = DescribeCheckpoint(current_.checkpoint)},
                                    current_.checkpoint);
  state->is_local = true;
  HoldLeasedData(state->checkpoint);
  return CheckpointLease(state);
}

void LeaseRegistry::SetLogLeases(std::vector<LogLease> leases) {
  leases_.SetLogLeases(std::move(leases), /*are_cursors=*/false);
  held_address_ = std::min(held_address_, leases_.GetLowestAddress());
}

void LeaseRegistry::SetCursorLeases(std::vector<LogLease> leases) {
  leases_.SetLogLeases(std::move(leases), /*are_cursors=*/true);
  held_address_ = std::min(held_address_, leases_.GetLowestAddress());
}

Task<Status> LeaseRegistry::RevokeAll() {
  leases_.RevokeAll();
  co_return co_await WaitForMaintenance();
}

Task<Status> LeaseRegistry::RestoreLease(StoredCheckpointLease stored) {
  Checkpoint checkpoint{.cut_address = stored.checkpoint.cut_address,
                        .metadata = stored.checkpoint.metadata};
  for (const StoredCheckpoint::Entry& entry : stored.checkpoint.files) {
    SectionFileRef file;
    if (current_.files.contains(entry.id)) {
      file = current_.checkpoint.files[current_.files.at(entry.id)].file;
    } else if (held_files_.contains(entry.id)) {
      file = held_files_.at(entry.id);
    } else if (entry.id != FileId{}) {
      CO_ASSIGN_OR_RETURN(FileRef data_file, files_.Find(entry.id));
      CO_ASSIGN_OR_RETURN(file, co_await SectionFile::Open(std::move(data_file), entry.checksum));
    }
    checkpoint.files.push_back({std::move(file), entry.dropped_slots, entry.tag});
  }
  HoldLeasedData(leases_.Insert(std::move(stored), std::move(checkpoint))->checkpoint);
  co_return {};
}

void LeaseRegistry::HoldLeasedData(const Checkpoint& leased) {
  for (const FileSetEntry& entry : leased.files) {
    if (!entry.file) continue;
    held_files_.emplace(entry.file->data_file()->id(), entry.file);
    entry.file->data_file()->set_leased(true);
  }
  held_address_ = std::min(held_address_, leases_.GetLowestAddress());
}

// Until the cap has admitted a publication, the current checkpoint needs the data that it replaces.
ObsoleteData LeaseRegistry::FindObsoleteData() const {
  if (is_charge_prospective_)
    return ProjectObsoleteData(held_files_, current_, {}, log_churn_bytes_);
  return ProjectObsoleteData(held_files_, current_, next_, log_churn_bytes_);
}

LeaseUsage LeaseRegistry::ComputeUsage() const {
  const ObsoleteData obsolete = ProjectObsoleteData(held_files_, current_, next_, log_churn_bytes_);
  LeaseUsage usage{.disk_bytes = uncollected_bytes_ + obsolete.residual_bytes +
                                 leases_.CountLogBytes(held_address_, obsolete.cut),
                   .residual_bytes = obsolete.residual_bytes,
                   .headroom_bytes = obsolete.headroom_bytes};
  for (const auto& [id, file_bytes] : obsolete.file_bytes) usage.disk_bytes += file_bytes;
  if (files_.is_stopped()) {
    // It deletes nothing, so it has no claims to revoke. The manifest of its failed publication may
    // be on disk.
    usage.disk_bytes = std::max(usage.disk_bytes, account_.GetChargedBytes());
  } else {
    usage.claims = leases_.BuildClaims(obsolete);
  }
  return usage;
}

bool LeaseRegistry::TryCharge() {
  LeaseUsage usage = ComputeUsage();
  const uint64_t residual_bytes = usage.residual_bytes;
  if (!account_.TryCharge(std::move(usage))) return false;
  charged_garbage_bytes_ = residual_bytes;
  const bool is_admitted = !account_.FindVictim();
  for (const auto& [id, file] : held_files_) {
    if (!current_.files.contains(id)) continue;
    if (is_admitted) file->data_file()->MarkCharged();
    charged_garbage_bytes_ += file->data_file()->deferred_bytes();
  }
  return true;
}

void LeaseRegistry::ChargeDeferredBytes() {
  RevokeVictims();
  // The victim may be on another copy.
  budget_.RequestSpace();
  if (!account_.CanChargeClaims()) RequestMaintenance();
}

Task<Status> LeaseRegistry::ChargePublication() {
  const MonotonicTime deadline = runtime_.Now() + kRemoteRevocationTimeout;
  // The table's log addresses are usually a whole checkpoint interval old.
  if (IsTableOutdated()) (void)co_await WaitForMaintenance();
  while (maintenance_status_ && !TryCharge()) {
    if (files_.is_stopped()) {
      co_return MakeError(ErrorCode::kUnavailable, "{} has stopped", files_.directory());
    }
    if (runtime_.Now() >= deadline)
      RevokeLowestLease(leases_,
                        ProjectObsoleteData(held_files_, current_, next_, log_churn_bytes_));
    budget_.RequestSpace();
    (void)co_await WaitForMaintenance();
    co_await runtime_.Sleep(kChargeRetryDelay);
  }
  co_return maintenance_status_;
}

void LeaseRegistry::UpdateChurn(uint64_t replaced_bytes) {
  const uint64_t log_bytes =
      leases_.CountLogBytes(current_.checkpoint.cut_address, next_->checkpoint.cut_address);
  file_churn_bytes_ = std::max(replaced_bytes, file_churn_bytes_ / 2);
  log_churn_bytes_ = std::max(log_bytes, log_churn_bytes_ / 2);
}

void LeaseRegistry::RequestMaintenance() {
  is_maintenance_requested_ = true;
  maintenance_requested_.NotifyAll();
}

Task<Status> LeaseRegistry::WaitForMaintenance() {
  const uint64_t pass_count = started_pass_count_ + 1;
  while (maintenance_status_ && finished_pass_count_ < pass_count) {
    // A pass that had already started may have absorbed the previous request.
    if (started_pass_count_ < pass_count) RequestMaintenance();
    co_await pass_finished_.Wait();
  }
  co_return maintenance_status_;
}

Task<> LeaseRegistry::RunMaintenance() {
  const auto project_data = [this] {
    return ProjectObsoleteData(held_files_, current_, next_, log_churn_bytes_);
  };
  while (maintenance_status_) {
    if (!is_maintenance_requested_) {
      co_await maintenance_requested_.WaitFor(
          budget_.GetLimitBytes() == 0 ? kFullDiskMaintenanceInterval : kMaintenanceInterval);
    }
    ++started_pass_count_;
    leases_.ExpireIdleLeases(project_data());
    co_await ResizeSpareSegments();
    RevokeVictims();
    // A log lease that has appeared or moved back must not reach the table without a charge.
    const MonotonicTime deadline = runtime_.Now() + kRemoteRevocationTimeout;
    while (!is_charge_prospective_ && !account_.CanChargeClaims()) {
      budget_.RequestSpace();
      co_await runtime_.Sleep(kChargeRetryDelay);
      if (runtime_.Now() >= deadline) RevokeLowestLease(leases_, project_data());
      co_await ResizeSpareSegments();
      RevokeVictims();
    }
    is_maintenance_requested_ = false;
    if (IsTableOutdated()) {
      maintenance_status_ = co_await WriteTableAndRelease();
      TryCharge();
    }
    ++finished_pass_count_;
    pass_finished_.NotifyAll();
  }
}

void LeaseRegistry::RevokeVictims() {
  while (true) {
    TryCharge();
    const std::optional<LeaseKey> victim = account_.FindVictim();
    if (!victim) return;
    leases_.RevokeForCap(*victim,
                         ProjectObsoleteData(held_files_, current_, next_, log_churn_bytes_));
  }
}

Task<> LeaseRegistry::ResizeSpareSegments() {
  const uint64_t spare_bytes = account_.ReserveSpareBytes(spare_demand_bytes_);
  if (files_.SetRecyclingLimit(spare_bytes)) co_await files_.WaitForUnreferencedFiles();
  if (!files_.is_stopped()) account_.LowerSpareReservation(spare_bytes);
}

bool LeaseRegistry::IsTableOutdated() const {
  if (leases_.is_dirty() || is_table_removed_) return true;
  // An address that has advanced is written only when that frees a segment.
  const LogAddress needed_address =
      std::min(leases_.GetLowestAddress(),
               ProjectObsoleteData(held_files_, current_, next_, log_churn_bytes_).cut);
  return leases_.CountLogBytes(held_address_, needed_address) > 0;
}

Task<Status> LeaseRegistry::WriteTableAndRelease() {
  absl::flat_hash_set<FileId> leased_ids;
  leases_.CollectFileIds(leased_ids);
  const LogAddress written_address = leases_.GetLowestAddress();
  // A full disk must be able to store the lease of the sync that relieves it.
  const uint64_t growth_bytes =
      current_.checkpoint.metadata.size() + current_.checkpoint.files.size() * kStoredFileBytes;
  CO_ASSIGN_OR_RETURN(const auto outcome,
                      co_await table_.Replace(Encode(leases_.TakeSnapshot()), growth_bytes));
  is_table_removed_ = outcome == ReferenceTable::Outcome::kRemoved;
  runtime_.ReachProbe("lease.table_written");

  // Leases that were acquired during the write stay held too.
  leases_.CollectFileIds(leased_ids);
  co_await ReleaseHeldData(std::move(leased_ids),
                           std::min(written_address, leases_.GetLowestAddress()));
  co_return {};
}

Task<> LeaseRegistry::ReleaseHeldData(absl::flat_hash_set<FileId> leased_ids,
                                      LogAddress leased_address) {
  std::vector<FileId> released_ids;
  for (const auto& [id, file] : held_files_) {
    file->data_file()->set_leased(leased_ids.contains(id));
    if (leased_ids.contains(id) || current_.files.contains(id)) continue;
    released_ids.push_back(id);
    uncollected_bytes_ += GetDiskBytes(file);
  }
  std::erase_if(held_files_, [&](const auto& entry) { return !leased_ids.contains(entry.first); });

  // The log drops its oldest segments, and file ids are in creation order. The bytes of an import
  // that goes with them select a live segment too, so its deletion gets all of kReaderTimeout.
  const LogAddress needed_address = std::min(leased_address, current_.checkpoint.cut_address);
  uint64_t log_bytes = leases_.CountLogBytes(held_address_, needed_address);
  uncollected_bytes_ += log_bytes;
  for (const FileRef& segment : files_.List(FileKind::kLogSegment)) {
    if (log_bytes < segment->file().size()) break;
    log_bytes -= segment->file().size();
    released_ids.push_back(segment->id());
  }
  held_address_ = leased_address;
  log_.ReleaseBefore(needed_address);

  co_await files_.WaitForCollection(std::move(released_ids), runtime_.Now() + kReaderTimeout);
  if (!files_.is_stopped()) uncollected_bytes_ = 0;
}

}  // namespace pinkv

#include "node/admin/copy_verifier.h"

#include <algorithm>

#include "cluster/transfer/file_verification.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kAuditDelay = 5s;
constexpr Duration kRequestTimeout = 1h;
// A request that waits for another voter for longer than this causes another pass.
constexpr Duration kResultLifetime = 24h;

FileId GetFileId(const FileSetEntry& entry) { return entry.file->data_file()->id(); }

}  // namespace

CopyVerifier::CopyVerifier(Runtime& runtime, Store& store, Replicator& replicator)
    : runtime_(runtime), store_(store), replicator_(replicator), scope_(runtime) {}

Result<bool> CopyVerifier::PollVerification(uint64_t request_id) {
  if (replicator_.role() == ServingRole::kNone) {
    return MakeError(ErrorCode::kUnavailable, "the copy does not serve");
  }
  if (const RepairSource* repair = store_.context().repair;
      repair != nullptr && (repair->HasReportedDamage(store_.leases().current_checkpoint().files) ||
                            repair->lost_count() > 0)) {
    return MakeError(ErrorCode::kUnavailable, "the copy has damaged or lost data");
  }
  if (!store_.lost_slots().empty()) {
    return MakeError(ErrorCode::kUnavailable, "the copy has lost slots");
  }
  const MonotonicTime now = runtime_.Now();
  std::erase_if(requests_, [&](const auto& entry) {
    return now - entry.second.poll_time > kRequestTimeout ||
           (entry.second.pass_number <= finished_pass_ && now - finish_time_ > kResultLifetime);
  });
  Request& request = requests_.try_emplace(request_id, started_pass_ + 1).first->second;
  request.poll_time = now;
  if (request.pass_number <= finished_pass_) return true;
  requested_pass_ = std::max(requested_pass_, request.pass_number);
  if (scope_.empty()) scope_.Spawn(RunPasses());
  RETURN_IF_ERROR(pass_status_);
  return false;
}

Task<> CopyVerifier::RunPasses() {
  while (started_pass_ < requested_pass_) {
    ++started_pass_;
    while (!(pass_status_ = co_await TakeCurrentCheckpoint())) co_await runtime_.Sleep(kRetryDelay);
    std::set<FileId> verified_ids;
    // A repair writes new files, and may mark data as lost, which its audit then counts.
    while (!co_await VerifyCheckpoint(verified_ids)) co_await runtime_.Sleep(kAuditDelay);
    pass_status_ = {};
    finished_pass_ = started_pass_;
    finish_time_ = runtime_.Now();
    runtime_.ReachProbe("verifier.pass_finished");
  }
}

Task<Status> CopyVerifier::TakeCurrentCheckpoint() {
  if (replicator_.role() != ServingRole::kPrimary) {
    CO_RETURN_IF_ERROR(co_await replicator_.WaitForReadIndex());
  }
  co_return co_await store_.WaitForCheckpoint(store_.commit_address());
}

Task<bool> CopyVerifier::VerifyCheckpoint(std::set<FileId>& verified_ids) {
  // Ids keep no obsolete file on disk. Compaction verifies the files that it replaces.
  std::vector<FileId> ids;
  std::ranges::transform(store_.leases().current_checkpoint().files, std::back_inserter(ids),
                         GetFileId);
  bool is_intact = true;
  for (const FileId id : ids) {
    const FileSet& files = store_.leases().current_checkpoint().files;
    const auto entry = std::ranges::find(files, id, GetFileId);
    if (entry == files.end() || verified_ids.contains(id)) continue;
    const FileRef file = entry->file->data_file();
    if (const Status status = co_await VerifyFile(store_.context().files, *entry)) {
      verified_ids.insert(id);
    } else {
      ReportRepairableDamage(store_.context(), file, status.error());
      pass_status_ = status;
      is_intact = false;
    }
  }
  co_return is_intact;
}

}  // namespace pinkv

#include "migration/backup_service.h"

#include "migration/import_staging.h"

namespace pinkv {
namespace {

constexpr Duration kProgressInterval = 200ms;

}  // namespace

Task<Result<LogAddress>> BackupService::ConfirmCut() {
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  co_return log_.context().store.applied().address;
}

Task<> BackupService::Answer(BackupCutRequest /*request*/,
                             std::unique_ptr<PeerConnection> connection) {
  co_await connection->Reply(co_await ConfirmCut());
}

Task<> BackupService::Answer(RestoreRequest request, std::unique_ptr<PeerConnection> connection) {
  Runtime& runtime = log_.context().runtime;
  TransferProgress progress;
  const auto report_progress = [&]() -> Task<Status> {
    while (true) {
      connection->Send(
          RestoreProgress{.bytes_done = progress.bytes_done, .bytes_total = progress.bytes_total});
      CO_RETURN_IF_ERROR(co_await connection->WaitForOutput(0));
      co_await runtime.Sleep(kProgressInterval);
    }
  };
  const Status status = co_await Race(runtime, Restore(request, progress), report_progress());
  Result<RestoreProgress> last = RestoreProgress{progress.bytes_done, progress.bytes_total, true};
  if (!status) last = std::unexpected(status.error());
  co_await connection->Reply(std::move(last));
}

Status BackupService::CheckRestorable(const RestoreRequest& request) const {
  RETURN_IF_ERROR(log_.CheckPrimary());
  if (const SlotSet foreign = request.slots - log_.pending().owned_slots; !foreign.empty()) {
    return MakeError(ErrorCode::kUnavailable, "shard {} does not own slots {}",
                     log_.context().shard, foreign.ToString());
  }
  for (const SlotId slot : request.slots.ToVector()) {
    const uint64_t key_count = log_.context().store.CountKeys(slot);
    if (key_count > 0 && !request.replaces_keys) {
      return MakeError(ErrorCode::kAlreadyExists, "slot {} is not empty (key count {})", slot,
                       key_count);
    }
  }
  return {};
}

Task<Status> BackupService::Restore(const RestoreRequest& request, TransferProgress& progress) {
  CO_RETURN_IF_ERROR(CheckRestorable(request));
  const ImportId id{log_.context().runtime.GetRandom()};
  StagedImport staged(log_.context(), active_imports_, id);
  const CheckpointLeaseRequest lease{.slots = request.slots};
  CO_RETURN_IF_ERROR(co_await staged.Download(request.source, lease, progress));
  CO_RETURN_IF_ERROR(co_await CommitImport(request, id));
  co_return {};
}

// The hold lets the check for existing keys see every write that precedes the import.
Task<Status> BackupService::CommitImport(const RestoreRequest& request, ImportId id) {
  Store& store = log_.context().store;
  CO_RETURN_IF_ERROR(log_.CheckPrimary());
  const SlotHold hold(log_, request.slots);
  co_await store.WaitForTransactions(request.slots);
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  CO_RETURN_IF_ERROR(CheckRestorable(request));
  CO_RETURN_IF_ERROR(
      log_.Append([&](Ownership& ownership) { return ownership.RestoreSlots(id, request.slots); }));
  co_return co_await log_.WaitForCommit();
}

}  // namespace pinkv

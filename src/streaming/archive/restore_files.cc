#include "streaming/archive/restore_files.h"

#include <algorithm>

#include "cluster/transfer/import_memory.h"
#include "storage/keys/rehash.h"
#include "storage/range/run_copy.h"
#include "storage/retention/disk_space_manager.h"
#include "storage/store/source_rules.h"
#include "streaming/archive/file_objects.h"
#include "streaming/archive/log_replay.h"
#include "streaming/archive/lost_keys.h"

namespace pinkv::archive {
namespace {

Task<Status> CopyRangeFiles(FileRegistry& source, FileSet& files, FileRegistry& target) {
  transfer::WritePipeline pipeline = MakeWritePipeline(target);
  co_return co_await RunConcurrently(
      source.runtime(), files.size(), kConcurrentFileCount, [&](size_t index) -> Task<Status> {
        if (!files[index].file->data_file()->path().starts_with(source.directory() + "/"))
          co_return {};
        CO_ASSIGN_OR_RETURN(files[index], co_await CopyFile(source, files[index], pipeline));
        co_return {};
      });
}

}  // namespace

Task<Result<CheckpointParts>> ConvertCheckpoint(StorageContext& source, CheckpointParts contents,
                                                const SlotSet& slots, StorageContext& target) {
  CO_ASSIGN_OR_RETURN(RehashedSnapshot rehashed,
                      co_await RehashSnapshot(source, contents.keys, target));
  contents.keys = std::move(rehashed.keys);
  contents.metadata.SetLostSlots(contents.metadata.GetLostSlots() |
                                 SelectLoadingSlots(contents.metadata.sources, slots));
  // An unsalted file would bring the cluster's exposure to lost writes back.
  if (std::ranges::any_of(contents.range_files,
                          [](const FileSetEntry& entry) { return entry.file->salt() == 0; })) {
    CO_ASSIGN_OR_RETURN(contents.range_files,
                        co_await range::CopyRuns(target, std::move(contents.range_files)));
  }
  contents.metadata.SetLostSlots((contents.metadata.GetLostSlots() & slots) |
                                 rehashed.incomplete_slots);
  // They would count as abandoned, although they have probably ended since.
  contents.metadata.watches.reset();
  co_return contents;
}

Task<Result<RestoreFiles>> BuildRestoreFiles(Archive& archive, RestorePlan plan,
                                             ScratchOptions scratch, StorageContext& target,
                                             TransferProgress& progress) {
  Runtime& runtime = archive.runtime();
  CO_ASSIGN_OR_RETURN(const Snapshot snapshot, co_await ReadPlannedSnapshot(archive, plan));
  progress.bytes_total = CountSlotBytes(snapshot.body, plan.slots);
  CO_ASSIGN_OR_RETURN(DiskReservation space,
                      co_await target.disk_space->Reserve(runtime, SpacePriority::kImport,
                                                          2 * progress.bytes_total));
  CO_ASSIGN_OR_RETURN(const auto store,
                      co_await ScratchStore::Open(archive, target.scheduler, std::move(scratch),
                                                  target.segment_size_bytes, target.disk_space));
  StorageContext& source = store->store().context();
  source.import_memory = target.import_memory;

  std::unique_ptr<MemoryReservation> memory;
  CheckpointParts contents;
  {
    CO_ASSIGN_OR_RETURN(Checkpoint base,
                        co_await store->DownloadSnapshot(plan, snapshot, space, progress));
    runtime.ReachProbe("archive.snapshot_downloaded");
    if (plan.pieces.empty()) {
      CO_ASSIGN_OR_RETURN(contents, SplitCheckpoint(base, source.hasher));
    } else {
      CO_RETURN_IF_ERROR(co_await ReserveIndexMemory(source, base.files, memory));
      CO_ASSIGN_OR_RETURN(const ReplayedState state,
                          co_await ReplayLog(archive, plan, *store, std::move(base)));
      CO_ASSIGN_OR_RETURN(contents, co_await store->TakeCheckpoint(plan.slots));
      contents.metadata.owned_slots = {};
      contents.metadata.logged_time = state.logged_time;
      contents.metadata.expiry_state = state.expiry_state.ToOptional();
      contents.metadata.SetLostSlots(state.lost_slots & plan.slots);
    }
  }
  CO_ASSIGN_OR_RETURN(contents,
                      co_await ConvertCheckpoint(source, std::move(contents), plan.slots, target));
  CO_RETURN_IF_ERROR(co_await CopyRangeFiles(source.files, contents.range_files, target.files));
  CO_RETURN_IF_ERROR(co_await target.files.SyncDirectory());

  RestoreFiles files{.losses = {.lost_slots = contents.metadata.GetLostSlots()}};
  files.checkpoint = AssembleCheckpoint(std::move(contents), target.hasher);
  CO_ASSIGN_OR_RETURN(const LostKeys keys,
                      co_await FindLostKeys(target, files.checkpoint, plan.slots));
  files.losses.slots_with_lost_keys = GetSlots(keys);
  co_return files;
}

}  // namespace pinkv::archive

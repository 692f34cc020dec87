// A temporary Store outside any shard, which takes an archive's snapshots and records.
//
// It gets imports and then records, like a replica of a migration's target. So every record type
// means here what it means on a copy. Its time stays 0, so no key expires in it.
#pragma once

#include "cluster/migration/backup_service.h"
#include "cluster/transfer/staged_file_writer.h"
#include "runtime/async/combinators.h"
#include "storage/retention/disk_space_manager.h"
#include "storage/store/manifest.h"
#include "storage/store/store.h"
#include "streaming/archive/snapshot_upload.h"
#include "streaming/archive/timeline.h"

namespace pinkv::archive {

struct ScratchOptions {
  std::string directory;  // Must not exist. The caller removes it.
  uint64_t cache_bytes = 64 * kMiB;
};

// Fails unless the snapshot has plan.slots.
Task<Result<Snapshot>> ReadPlannedSnapshot(Archive& archive, const RestorePlan& plan);
uint64_t CountSlotBytes(const SnapshotBody& snapshot, const SlotSet& slots);
transfer::WritePipeline MakeWritePipeline(FileRegistry& files);

// A store that has failed or is out of space keeps the appends waiting: see RunUntilFailure.
class ScratchStore {
 public:
  // Its log leaves the reserve of `node_space` free. Without one, it has a reserve of its own.
  static Task<Result<std::unique_ptr<ScratchStore>>> Open(Archive& archive,
                                                          BackgroundScheduler& scheduler,
                                                          ScratchOptions options,
                                                          uint64_t segment_size_bytes,
                                                          DiskSpaceManager* node_space);

  Store& store() { return *store_; }
  DiskSpaceManager& disk_space() { return *disk_space_; }

  // Downloads the sections of plan.slots.
  Task<Result<Checkpoint>> DownloadSnapshot(const RestorePlan& plan, const Snapshot& snapshot,
                                            DiskReservation& space, TransferProgress& progress);
  // Replaces the data of `slots` with that of a downloaded snapshot.
  Task<Status> ImportSlots(SlotSet slots, Checkpoint snapshot);
  Task<Status> DropSlots(SlotSet slots);
  // `records` are from one batch of the source.
  Task<Status> AppendRecords(std::string_view records);
  // Waits until the indexes have all appends.
  Task<Status> WaitForApply();
  // The files of `slots` after all appends.
  Task<Result<CheckpointParts>> TakeCheckpoint(SlotSet slots);

  // Cancels `task` and returns the error if the store fails.
  template <typename T>
  Task<Result<T>> RunUntilFailure(Task<Result<T>> task) {
    const auto wait_for_failure = [this]() -> Task<Result<T>> {
      co_return std::unexpected(co_await WaitForFailure());
    };
    co_return co_await Race(archive_.runtime(), std::move(task), wait_for_failure());
  }

 private:
  ScratchStore(Archive& archive, ScratchOptions options, uint64_t segment_size_bytes,
               DiskSpaceManager* node_space);

  Task<Status> AppendChange(const ShardChange& change);
  Task<Status> FlushRecords(bool has_control_record = false);
  Task<Error> WaitForFailure();

  Archive& archive_;
  const ScratchOptions options_;
  // The store is not one of a node's copies, and has no leases.
  DiskSpaceManager own_space_;
  DiskSpaceManager* disk_space_;
  std::unique_ptr<Store> store_;
  uint64_t import_count_ = 0;
  LogAddress next_space_check_;
  std::string records_;
};

}  // namespace pinkv::archive

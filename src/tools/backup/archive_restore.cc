#include "tools/backup/archive_restore.h"

#include <algorithm>

#include "storage/files/file_removal.h"
#include "streaming/archive/restore_files.h"
#include "streaming/archive/retention.h"
#include "streaming/archiver/messages.h"

namespace pinkv {
namespace {

using archive::RestorePlan;

// Each node limits its own restores.
constexpr size_t kConcurrentShardCount = 512;

// Divides plans into runs, by the sizes of their slots.
class RunPlanner {
 public:
  explicit RunPlanner(std::span<const RestorePlan> plans) : plans_(plans) {}

  // Also finds a missing or damaged snapshot before any slot changes.
  Task<Status> LoadSizes(archive::Archive& source) {
    const auto load_sizes = [&](size_t index) -> Task<Status> {
      const RestorePlan& plan = plans_[index];
      CO_ASSIGN_OR_RETURN(const archive::Snapshot snapshot,
                          co_await archive::ReadSnapshot(source, plan.shard, plan.snapshot));
      for (const auto& [slot, size] : snapshot.body.slot_bytes) {
        if (plan.slots.Contains(slot)) sizes_.slot_bytes[slot] = size;
      }
      slots_ = slots_ | plan.slots;
      co_return {};
    };
    co_return co_await RunConcurrently(source.runtime(), plans_.size(),
                                       archive::kSmallRequestConcurrency, load_sizes);
  }

  const SlotSet& slots() const { return slots_; }
  uint64_t CountBytes(const SlotSet& slots) const { return archive::CountSlotBytes(sizes_, slots); }

  // For some of `slots`, which are among slots().
  RestorePlan PlanNextRun(const SlotSet& slots) const {
    RestorePlan run = *std::ranges::find_if(
        plans_, [&](const RestorePlan& plan) { return !(plan.slots & slots).empty(); });
    run.slots = SelectRestoreRun(
        run.slots & slots, run.pieces.empty() ? kTargetArchiveRunBytes : kTargetReplayRunBytes,
        std::bind_front(&RunPlanner::CountBytes, this));
    return run;
  }

 private:
  std::span<const RestorePlan> plans_;
  SlotSet slots_;
  archive::SnapshotBody sizes_;
};

// Runs `work` with the plans' sizes, while retention keeps their objects.
Task<Status> RunAsReader(archive::Archive& source, std::span<const RestorePlan> plans,
                         BackupProgress& progress,
                         std::function<Task<Status>(const RunPlanner&)> work) {
  archive::ReaderRegistration registration(source, plans.front().time);
  co_await registration.Register();
  const auto read_plans = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto confirmed_plans, co_await archive::ConfirmPlans(source, plans));
    RunPlanner planner(confirmed_plans);
    CO_RETURN_IF_ERROR(co_await planner.LoadSizes(source));
    progress.bytes_total += planner.CountBytes(planner.slots());
    co_return co_await work(planner);
  };
  const Status status = co_await read_plans();
  co_await registration.Unregister();
  co_return status;
}

Task<Status> VerifyRun(archive::Archive& source, RestorePlan run, BackupEnvironment& environment,
                       BackupProgress& progress) {
  const std::string& directory = environment.download_directory;
  CO_ASSIGN_OR_RETURN(const auto target,
                      co_await BackupPart::Open(environment, directory, source.root().hash_seed));
  target->context().files.set_writes_salted_files(true);
  target->context().is_format_level_5_enabled = true;
  TransferProgress transfer;
  const uint64_t previous_bytes = progress.bytes_done;
  const auto track_progress = [&]() -> Task<Result<RestoreFiles>> {
    while (true) {
      co_await source.runtime().Sleep(100ms);
      progress.bytes_done = previous_bytes + transfer.bytes_done;
    }
  };
  CO_ASSIGN_OR_RETURN(
      const RestoreFiles files,
      co_await Race(source.runtime(),
                    archive::BuildRestoreFiles(source, std::move(run), {directory + "/replay"},
                                               target->context(), transfer),
                    track_progress()));
  progress.bytes_done = previous_bytes + transfer.bytes_total;
  progress.lost_slots =
      progress.lost_slots | files.losses.lost_slots | files.losses.slots_with_lost_keys;
  co_return {};
}

}  // namespace

Result<std::vector<RestorePlan>> PlanArchiveRestore(archive::ArchiveKind kind,
                                                    const archive::Catalog& catalog,
                                                    const ArchiveSelection& selection) {
  if (kind == archive::ArchiveKind::kContinuous && !selection.generation) {
    auto plans = archive::Timeline(catalog).PlanRestore(selection.slots, selection.time);
    if (!plans && !catalog.backups.empty()) {
      plans.error().message += "\n--list-generations shows the archive's periodic backups.";
    }
    return plans;
  }
  if (selection.time) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--time needs the log of `pinkv archive`, but this URL holds only backups; "
                     "see --list-generations");
  }
  // The newest backup may be the unreadable object.
  if (!selection.generation && !catalog.unreadable_objects.empty()) {
    return MakeError(ErrorCode::kDataLoss, "{}; select a backup with --generation",
                     catalog.unreadable_objects.front());
  }
  if (catalog.backups.empty())
    return MakeError(ErrorCode::kNotFound, "there is no finished backup");
  const uint64_t sequence = selection.generation.value_or(catalog.backups.rbegin()->first);
  if (!catalog.backups.contains(sequence)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "there is no generation {}; see --list-generations", sequence);
  }
  auto plans = archive::PlanBackupRestore(catalog.backups.at(sequence), selection.slots);
  SlotSet missing_slots = selection.slots;
  for (const RestorePlan& plan : plans) missing_slots = missing_slots - plan.slots;
  if (missing_slots.empty()) return plans;
  return MakeError(ErrorCode::kDataLoss, "generation {} lacks slots {}", sequence,
                   missing_slots.ToString());
}

Task<Status> RestoreArchive(const ClusterAccess& cluster, archive::Archive& source,
                            std::span<const RestorePlan> plans, bool replaces_keys,
                            BackupProgress& progress, SlotSet& restored_slots,
                            RestoreReport& report) {
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await FetchLayoutWithRetry(cluster));
  PeerNetwork peers(cluster.runtime, /*listener=*/nullptr, layout.cluster_id, CopyId{},
                    cluster.security);
  SlotRestorer restorer(cluster, progress, restored_slots, report);
  co_return co_await RunAsReader(
      source, plans, progress, [&](const RunPlanner& planner) -> Task<Status> {
        const auto restore_run = [&](ClusterLayout::Shard shard,
                                     SlotSet slots) -> Task<Result<SlotSet>> {
          const RestorePlan run = planner.PlanNextRun(slots);
          const PrepareRestoreRequest request{
              .restore = {.slots = run.slots, .replaces_keys = replaces_keys},
              .archive_source =
                  Encode(archive::RestoreSource{source.location(), source.root().archive_id, run})};
          CO_RETURN_IF_ERROR(
              co_await restorer.ImportSlots(peers, shard, request, planner.CountBytes(run.slots)));
          co_return run.slots;
        };
        co_return co_await restorer.Run(planner.slots(), kConcurrentShardCount, restore_run);
      });
}

Task<Status> VerifyArchive(archive::Archive& source, std::span<const RestorePlan> plans,
                           std::string scratch_directory, BackupProgress& progress) {
  Runtime& runtime = source.runtime();
  BackupEnvironment environment{runtime, scratch_directory};
  co_return co_await RunAsReader(
      source, plans, progress, [&](const RunPlanner& planner) -> Task<Status> {
        for (SlotSet remaining = planner.slots(); !remaining.empty();) {
          RestorePlan run = planner.PlanNextRun(remaining);
          remaining = remaining - run.slots;
          const Status status = co_await VerifyRun(source, std::move(run), environment, progress);
          const Status removed =
              co_await RemoveCopyDirectory(runtime, environment.scheduler, scratch_directory);
          CO_RETURN_IF_ERROR(status);
          CO_RETURN_IF_ERROR(removed);
        }
        co_return {};
      });
}

}  // namespace pinkv

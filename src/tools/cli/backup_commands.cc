#include "tools/cli/backup_commands.h"

#include <fmt/chrono.h>

#include "base/logging.h"
#include "cluster/metadata/json.h"
#include "streaming/archive/time_text.h"
#include "tools/backup/archive_backup.h"
#include "tools/backup/backup.h"
#include "tools/backup/backup_verification.h"
#include "tools/backup/cluster_flush.h"
#include "tools/cli/files.h"
#include "tools/cli/output.h"
#include "tools/cli/progress_meter.h"
#include "tools/cli/quantities.h"

namespace pinkv {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr int kMaxRecordAttempts = 3;

// Each line starts with a line break.
std::string DescribeSkippedSlots(const RestoreReport& report) {
  std::string text;
  if (!report.skipped_slots.empty()) {
    text += fmt::format(
        "\nSkipped slots {}: they have migrated since the salvaged state. To read their salvaged "
        "keys, restore into another cluster.",
        report.skipped_slots.ToString());
  }
  if (!report.serving_slots.empty()) {
    text += fmt::format(
        "\nSkipped slots {}: they are not lost, so clients may have written to them since the "
        "salvaged state. To erase such writes, name the slots with --slots.",
        report.serving_slots.ToString());
  }
  return text;
}

Error DescribeRestoreFailure(Error error, const SlotSet& remaining_slots,
                             const RestoreReport& report) {
  if (!report.unknown_slots.empty()) {
    error.message += fmt::format(
        "\nUnknown outcome: slots {} may have been restored, or may be once their shard is "
        "reachable. Check their keys before you restore them again.",
        report.unknown_slots.ToString());
  }
  error.message += DescribeSkippedSlots(report);
  if (const SlotSet slots =
          remaining_slots - report.unknown_slots - report.skipped_slots - report.serving_slots;
      !slots.empty()) {
    error.message += fmt::format("\nNot restored: --slots {}", slots.ToString());
  }
  if (error.code == ErrorCode::kAlreadyExists) {
    error.message += "\nAdd --replace to discard the keys in those slots.";
  }
  return error;
}

Task<Status> RunWithProgress(Runtime& runtime, const BackupProgress& progress, Task<Status> work) {
  SetLogLevel(LogLevel::kWarning);
  const auto print_progress = [&]() -> Task<Status> {
    ProgressMeter meter;
    while (true) {
      co_await runtime.Sleep(1s);
      PrintText(stderr, "{}\n",
                meter.AddSample(runtime.Now(), progress.bytes_done, progress.bytes_total));
    }
  };
  CO_RETURN_IF_ERROR(co_await Race(runtime, std::move(work), print_progress()));
  if (!progress.lost_slots.empty()) {
    PrintText(stderr,
              "pinkv: warning: DATA LOSS: the backup lacks keys in slots {}, which the cluster had "
              "lost before; they are restored as errors\n",
              progress.lost_slots.ToString());
  }
  co_return {};
}

// The backup is complete whether or not this succeeds.
Task<> RecordBackupTime(ClusterClient& client, MonotonicTime start_time) {
  for (int attempt = 1;; ++attempt) {
    const int64_t age_ms = (client.runtime().Now() - start_time) / 1ms;
    const auto reply =
        co_await client.Call({"record-backup", std::to_string(age_ms)}, kCallTimeout);
    if (reply) co_return;
    if (attempt == kMaxRecordAttempts || !co_await client.SelectOtherNode()) {
      co_return PrintText(stderr,
                          "pinkv: warning: cannot record the backup's time for the metrics: {}\n",
                          reply.error());
    }
  }
}

Status ReportRestore(const Status& status, const SlotSet& slots, const SlotSet& restored_slots,
                     const RestoreReport& report, const BackupProgress& progress,
                     bool has_log = false) {
  if (!status) {
    return std::unexpected(DescribeRestoreFailure(status.error(), slots - restored_slots, report));
  }
  if (const std::string text = DescribeSkippedSlots(report); !text.empty()) {
    PrintText(stdout, "{}\n", text.substr(1));
  }
  if (!report.lost_slots.empty()) {
    PrintText(stdout,
              "Slots {0} lack keys that the backup cannot name, so their requests fail. Restore "
              "another backup, or run `pinkv accept-loss --slots {0}`.\n",
              report.lost_slots.ToString());
  }
  PrintText(stdout, "Restored {} slots: {}{}.\n", restored_slots.size(),
            FormatSize(progress.bytes_done),
            has_log ? " of snapshots, and the log after them" : "");
  return {};
}

Result<std::string> ChooseScratchDirectory(Runtime& runtime, const std::string& parent) {
  return ResolvePath(fmt::format("{}/pinkv-restore-{:016x}", parent, runtime.GetRandom()));
}

void PrintGeneration(std::string_view name, UnixMillis started_at, uint64_t size_bytes) {
  PrintText(stdout, "{}: started at {:%FT%TZ}, {}\n", name, fmt::gmtime(started_at / 1000),
            FormatSize(size_bytes));
}

// Prints what it has chosen, and each object that it had to ignore.
Task<Result<std::vector<archive::RestorePlan>>> PlanFromCatalog(archive::Archive& source,
                                                                const ArchiveSelection& selection) {
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalogAndWarn(source));
  CO_ASSIGN_OR_RETURN(auto plans, PlanArchiveRestore(source.root().kind, catalog, selection));
  PrintText(stdout, "Using the {} {}.\n", plans.front().pieces.empty() ? "backup of" : "state at",
            archive::FormatTime(plans.front().time));
  co_return plans;
}

}  // namespace

Task<Result<std::unique_ptr<archive::Archive>>> OpenArchiveForWriting(ClusterClient& client,
                                                                      ObjectLocation location,
                                                                      archive::ArchiveKind kind) {
  CO_RETURN_IF_ERROR(co_await CheckNodeVersions(client, "an object store"));
  Semaphore mutex(client.runtime(), 1);
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await FetchLayout(client, mutex));
  co_return co_await archive::Archive::OpenOrCreate(
      client.runtime(), OpenObjectStore, std::move(location),
      {.cluster_id = layout.cluster_id, .hash_seed = layout.hash_seed, .kind = kind});
}

Task<Result<archive::Catalog>> LoadCatalogAndWarn(archive::Archive& source) {
  CO_ASSIGN_OR_RETURN(archive::Catalog catalog, co_await archive::LoadCatalog(source));
  for (const Error& error : catalog.unreadable_objects)
    PrintText(stderr, "pinkv: warning: ignoring {}\n", error);
  co_return catalog;
}

Task<Status> RunBackup(ClusterClient& client, PeerOptions peer, std::string directory,
                       uint32_t generation_count) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, MakeClusterAccess(client, peer));
  CO_ASSIGN_OR_RETURN(directory, ResolvePath(directory));
  CO_RETURN_IF_ERROR(co_await cluster.runtime.file_system().CreateDirectories(directory));
  CO_ASSIGN_OR_RETURN(const FileDescriptor lock, LockPath(directory, 0s));
  BackupProgress progress;
  const MonotonicTime start_time = cluster.runtime.Now();
  CO_RETURN_IF_ERROR(co_await RunWithProgress(
      cluster.runtime, progress, CreateBackup(cluster, directory, progress, generation_count)));
  co_await RecordBackupTime(client, start_time);
  PrintText(stdout,
            "The backup in {} is complete and verified: {}, of which {} bytes were copied.\n",
            directory, FormatSize(progress.bytes_total), progress.bytes_received);
  co_return {};
}

Task<Status> RunFlush(ClusterClient& client, PeerOptions peer) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, MakeClusterAccess(client, peer));
  SetLogLevel(LogLevel::kWarning);
  CO_RETURN_IF_ERROR(co_await FlushCluster(cluster));
  PrintText(stdout, "Deleted the keys of all shards.\n");
  co_return {};
}

Task<Status> PrintGenerations(Runtime& runtime, std::string directory) {
  CO_ASSIGN_OR_RETURN(const BackupManifest current,
                      co_await ReadFinishedBackup(runtime, directory));
  CO_ASSIGN_OR_RETURN(const auto generations, co_await ListGenerations(runtime, directory));
  for (const BackupGeneration& generation : generations) {
    PrintGeneration(fmt::format("generation {}", generation.number), generation.started_at,
                    generation.size_bytes);
  }
  PrintGeneration("current", current.started_at, current.CountBytes());
  co_return {};
}

Task<Status> RunBackupVerification(Runtime& runtime, std::string directory,
                                   std::optional<uint32_t> generation) {
  CO_ASSIGN_OR_RETURN(directory, ResolvePath(directory));
  CO_ASSIGN_OR_RETURN(const FileDescriptor lock, LockPath(directory, 0s));
  if (generation) directory = GetGenerationDirectory(directory, *generation);
  BackupProgress progress;
  CO_RETURN_IF_ERROR(
      co_await RunWithProgress(runtime, progress, VerifyBackup(runtime, directory, progress)));
  PrintText(stdout, "The backup in {} is intact: {}.\n", directory,
            FormatSize(progress.bytes_total));
  co_return {};
}

Task<Status> RunRestore(ClusterClient& client, PeerOptions peer, RestoreOptions options,
                        std::optional<uint32_t> generation) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, MakeClusterAccess(client, peer));
  CO_ASSIGN_OR_RETURN(options.directory, ResolvePath(options.directory));
  CO_ASSIGN_OR_RETURN(options.scratch_directory,
                      ChooseScratchDirectory(cluster.runtime, options.scratch_directory));
  CO_ASSIGN_OR_RETURN(const FileDescriptor lock, LockPath(options.directory, 0s));
  if (generation) options.directory = GetGenerationDirectory(options.directory, *generation);
  CO_RETURN_IF_ERROR(co_await CheckNodeVersions(client, "a restore"));
  BackupProgress progress;
  SlotSet restored_slots;
  RestoreReport report;
  const Status status =
      co_await RunWithProgress(cluster.runtime, progress,
                               RestoreBackup(cluster, options, progress, restored_slots, &report));
  co_return ReportRestore(status, options.slots, restored_slots, report, progress);
}

Task<Status> RunUrlBackup(ClusterClient& client, PeerOptions peer, ObjectLocation location,
                          uint32_t generation_count) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, MakeClusterAccess(client, peer));
  CO_ASSIGN_OR_RETURN(const auto target, co_await OpenArchiveForWriting(
                                             client, location, archive::ArchiveKind::kBackups));
  BackupProgress progress;
  const MonotonicTime start_time = cluster.runtime.Now();
  CO_RETURN_IF_ERROR(
      co_await RunWithProgress(cluster.runtime, progress,
                               CreateArchiveBackup(cluster, *target, progress, generation_count)));
  co_await RecordBackupTime(client, start_time);
  PrintText(stdout, "The backup in {} is complete: {}, of which {} bytes were copied.\n",
            location.url, FormatSize(progress.bytes_total), progress.bytes_received);
  co_return {};
}

Task<Status> RunUrlRestore(ClusterClient& client, PeerOptions peer, ObjectLocation location,
                           ArchiveSelection selection, bool replaces_keys) {
  CO_ASSIGN_OR_RETURN(const ClusterAccess cluster, MakeClusterAccess(client, peer));
  CO_RETURN_IF_ERROR(co_await CheckNodeVersions(client, "a restore"));
  CO_ASSIGN_OR_RETURN(const auto source,
                      co_await archive::Archive::Open(cluster.runtime, OpenObjectStore, location));
  CO_ASSIGN_OR_RETURN(const auto plans, co_await PlanFromCatalog(*source, selection));
  BackupProgress progress;
  SlotSet restored_slots;
  RestoreReport report;
  const Status status = co_await RunWithProgress(
      cluster.runtime, progress,
      RestoreArchive(cluster, *source, plans, replaces_keys, progress, restored_slots, report));
  const bool has_log = !plans.front().pieces.empty();
  Status result = ReportRestore(status, selection.slots, restored_slots, report, progress, has_log);
  // The latest restorable time moves, so a repetition has to name this one.
  if (!result && !selection.time && has_log) {
    result.error().message += fmt::format("\nTo continue with the same state, add --time {}",
                                          archive::FormatTime(plans.front().time));
  }
  co_return result;
}

Task<Status> RunUrlVerification(Runtime& runtime, ObjectLocation location,
                                ArchiveSelection selection, std::string scratch_directory) {
  CO_ASSIGN_OR_RETURN(scratch_directory, ChooseScratchDirectory(runtime, scratch_directory));
  CO_ASSIGN_OR_RETURN(const auto source,
                      co_await archive::Archive::Open(runtime, OpenObjectStore, location));
  CO_ASSIGN_OR_RETURN(const auto plans, co_await PlanFromCatalog(*source, selection));
  BackupProgress progress;
  CO_RETURN_IF_ERROR(co_await RunWithProgress(
      runtime, progress, VerifyArchive(*source, plans, scratch_directory, progress)));
  PrintText(stdout, "It can be restored from {}: {}.\n", location.url,
            FormatSize(progress.bytes_total));
  co_return {};
}

Task<Status> PrintUrlGenerations(Runtime& runtime, ObjectLocation location) {
  CO_ASSIGN_OR_RETURN(const auto source,
                      co_await archive::Archive::Open(runtime, OpenObjectStore, location));
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalogAndWarn(*source));
  for (const auto& [sequence, backup] : catalog.backups) {
    PrintGeneration(fmt::format("generation {}", sequence), backup.time, backup.size_bytes);
  }
  co_return {};
}

Task<Status> RunLossAcceptance(ClusterClient& client, std::string slots) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await client.Call({"accept-loss", slots}, 2 * kShardRetryTimeout));
  CO_ASSIGN_OR_RETURN(const SlotSet accepted_slots, ParseJson<SlotSet>(reply));
  if (accepted_slots.empty()) {
    PrintText(stdout, "None of the slots {} is lost.\n", slots);
  } else {
    PrintText(stdout, "Slots {} serve again. Their missing keys now read as absent.\n",
              accepted_slots.ToString());
  }
  co_return {};
}

}  // namespace pinkv

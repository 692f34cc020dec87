#include "tools/backup/restore.h"

#include "cluster/migration/change_requests.h"
#include "cluster/migration/migration_state.h"
#include "cluster/migration/slot_exporter.h"
#include "cluster/transfer/transfer_service.h"
#include "storage/files/file_removal.h"
#include "storage/keys/rehash.h"
#include "storage/range/run_copy.h"
#include "storage/store/manifest.h"
#include "tools/backup/lost_keys.h"

namespace pinkv {
namespace {

constexpr Duration kSilenceTimeout = 10s;
// Bounds the scratch space and the work that a failover repeats.
constexpr uint64_t kTargetRunBytes = 4 * kGiB;

uint64_t CountBytes(const FileSet& files) {
  uint64_t byte_count = 0;
  for (const FileSetEntry& entry : files) byte_count += CountLiveBytes(entry);
  return byte_count;
}

class RestoreRun {
 public:
  RestoreRun(const ClusterAccess& cluster, RestoreOptions options, BackupProgress& progress,
             SlotSet& restored_slots)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        environment_{runtime_},
        options_(std::move(options)),
        progress_(progress),
        restored_slots_(restored_slots) {}

  Task<Status> Run() {
    CO_ASSIGN_OR_RETURN(const auto manifest,
                        co_await ReadFinishedBackup(runtime_, options_.directory));
    if (std::ranges::all_of(manifest.parts, [&](const BackupManifest::Part& part) {
          return (part.slots & options_.slots).empty();
        })) {
      co_return MakeError(ErrorCode::kInvalidArgument, "the backup in {} has none of the slots {}",
                          options_.directory, options_.slots.ToString());
    }
    CO_ASSIGN_OR_RETURN(layout_, co_await cluster_.fetch_layout());
    progress_.bytes_total += manifest.CountBytes();
    for (const BackupManifest::Part& stored : manifest.parts) {
      CO_ASSIGN_OR_RETURN(const auto part, co_await BackupPart::Open(
                                               environment_, options_.directory + "/" + stored.name,
                                               manifest.hash_seed, OpenMode::kReadOnly));
      CO_ASSIGN_OR_RETURN(const Checkpoint checkpoint,
                          co_await OpenCheckpoint(part->files(), stored.checkpoint));
      progress_.bytes_total -= CountBytes(SelectSlots(checkpoint.files, ~options_.slots));
      CO_ASSIGN_OR_RETURN(const LostKeys lost_keys,
                          co_await FindLostKeys(*part, checkpoint, stored.slots & options_.slots));
      CO_ASSIGN_OR_RETURN(const auto metadata, stored.DecodeMetadata(part->context().hasher));
      progress_.lost_slots = progress_.lost_slots | GetSlots(lost_keys) |
                             (metadata.GetLostSlots() & stored.slots & options_.slots);
      salvaged_generations_.reset();
      if (stored.IsSalvaged() && manifest.cluster_id == layout_.cluster_id) {
        CO_ASSIGN_OR_RETURN(const auto state, DecodeMigrationState(metadata.migration_state));
        salvaged_generations_ = state.generations;
      }
      const auto step = [&](ClusterLayout::Shard shard, SlotSet slots) -> Task<Result<SlotSet>> {
        CO_ASSIGN_OR_RETURN(const SlotSet skipped_slots,
                            co_await FindSkippedSlots(stored, shard, slots));
        if (!skipped_slots.empty()) {
          progress_.bytes_total -= CountBytes(SelectSlots(checkpoint.files, skipped_slots));
          co_return skipped_slots;
        }
        co_return co_await RestoreSlots(*part, checkpoint, std::move(shard), std::move(slots));
      };
      CO_RETURN_IF_ERROR(co_await ProcessSlotsByOwner(cluster_, stored.slots & options_.slots, 1,
                                                      step, [this] { return advance_count_; }));
    }
    if (!report_.skipped_slots.empty() &&
        (restored_slots_.empty() || options_.slots != SlotSet::All())) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "a salvage replaces only the slots that have stayed in its shard");
    }
    if (!report_.serving_slots.empty() && restored_slots_.empty()) {
      co_return MakeError(ErrorCode::kInvalidArgument, "none of the salvaged slots is lost");
    }
    co_return {};
  }

  const RestoreReport& report() const { return report_; }

 private:
  bool ReplacesOnlyLostSlots() const {
    return salvaged_generations_ && options_.replaces_keys && !options_.has_explicit_slots;
  }

  // Those of `slots` that may have later writes than a salvage, which it adds to the report. The
  // salvaged copy may be older than a migration out of its shard, and than one back into it.
  Task<Result<SlotSet>> FindSkippedSlots(const BackupManifest::Part& stored,
                                         const ClusterLayout::Shard& shard, SlotSet slots) {
    if (!salvaged_generations_) co_return SlotSet();
    CO_ASSIGN_OR_RETURN(const LocalPeer peer, OpenLocalPeer(cluster_, layout_.cluster_id));
    const auto fetch_slots = [&](MigrationRequest request) {
      return peer.network->Call<SlotSet>(shard.voters.front(), PeerService::kMigration,
                                         std::move(request), kSilenceTimeout);
    };
    SlotSet migrated_slots = SlotSet::All();
    SlotSet replaceable_slots = SlotSet::All();
    if (shard.id == ParsePartName(stored.name)) {
      CO_ASSIGN_OR_RETURN(migrated_slots,
                          co_await fetch_slots(MigratedSlotsRequest{*salvaged_generations_}));
      if (ReplacesOnlyLostSlots()) {
        CO_ASSIGN_OR_RETURN(replaceable_slots, co_await fetch_slots(LostSlotsRequest{}));
      }
    }
    report_.skipped_slots = report_.skipped_slots | (slots & migrated_slots);
    report_.serving_slots = report_.serving_slots | (slots - migrated_slots - replaceable_slots);
    co_return slots&(migrated_slots | ~replaceable_slots);
  }

  Task<Result<SlotSet>> RestoreSlots(BackupPart& part, Checkpoint checkpoint,
                                     ClusterLayout::Shard shard, SlotSet slots) {
    slots = LimitRunRanges(slots);
    checkpoint.files = SelectSlots(checkpoint.files, slots);
    while (slots.size() > 1 && CountBytes(checkpoint.files) > kTargetRunBytes) {
      slots = slots & SlotSet(SlotId{0}, slots.ToVector()[slots.size() / 2 - 1]);
      checkpoint.files = SelectSlots(checkpoint.files, slots);
    }
    const uint64_t previous_bytes = progress_.bytes_done;
    const Status status = co_await ServeCheckpoint(part, checkpoint, shard, slots);
    // A failed run advances if it gets further than any before it on that primary.
    uint64_t& max_bytes = max_bytes_done_[shard.voters.front().copy];
    if (progress_.bytes_done > std::max(max_bytes, previous_bytes)) ++advance_count_;
    max_bytes = std::max(max_bytes, progress_.bytes_done);
    if (status) max_bytes_done_.clear();
    progress_.bytes_done = previous_bytes + (status ? CountBytes(checkpoint.files) : 0);
    if (status) restored_slots_ = restored_slots_ | slots;
    co_await runtime_.file_system().WaitForCancelledOperations();
    const Status removed =
        co_await RemoveCopyDirectory(runtime_, environment_.scheduler, options_.scratch_directory);
    CO_RETURN_IF_ERROR(status);
    // With a transient code, the committed slots would be restored again.
    if (!removed) co_return MakeError(ErrorCode::kIo, "{}", removed.error());
    co_return slots;
  }

  // Salted range runs do not depend on the hash seed, so they are served from the backup itself.
  Task<Status> ServeCheckpoint(BackupPart& part, const Checkpoint& checkpoint,
                               const ClusterLayout::Shard& shard, const SlotSet& slots) {
    CO_ASSIGN_OR_RETURN(
        const auto scratch,
        co_await BackupPart::Open(environment_, options_.scratch_directory, layout_.hash_seed));
    // A cluster below format level 5 refuses a restore.
    scratch->context().files.set_writes_salted_files(true);
    scratch->context().is_format_level_5_enabled = true;
    // They hold users' data, which must not outlast a process that is killed.
    scratch->files().UnlinkNewFiles();
    CO_ASSIGN_OR_RETURN(CheckpointParts contents,
                        SplitCheckpoint(checkpoint, part.context().hasher));
    CO_ASSIGN_OR_RETURN(RehashedSnapshot rehashed,
                        co_await RehashSnapshot(part.context(), contents.keys, scratch->context()));
    contents.keys = std::move(rehashed.keys);
    // An unsalted file would bring the cluster's exposure to lost writes back.
    if (std::ranges::any_of(contents.range_files,
                            [](const FileSetEntry& entry) { return entry.file->salt() == 0; })) {
      CO_ASSIGN_OR_RETURN(
          contents.range_files,
          co_await range::CopyRuns(scratch->context(), std::move(contents.range_files)));
    }
    const SlotSet lost_slots =
        (contents.metadata.GetLostSlots() & slots) | rehashed.incomplete_slots;
    contents.metadata.SetLostSlots(lost_slots);
    // The primary would report damage in these files as a failure of its peer, which is retried.
    std::optional<Error> local_failure;
    scratch->context().report_failure = [&](const Error& error) { local_failure = error; };

    CO_ASSIGN_OR_RETURN(auto store, co_await scratch->OpenTransferStore(AssembleCheckpoint(
                                        std::move(contents), scratch->context().hasher)));
    CO_ASSIGN_OR_RETURN(const LocalPeer peer, OpenLocalPeer(cluster_, layout_.cluster_id));
    const TransferService transfers(std::move(store), *peer.network);
    const Status status = co_await RequestImport(peer, shard, slots);
    if (status) report_.lost_slots = report_.lost_slots | lost_slots;
    co_return local_failure && !status && report_.unknown_slots.empty()
        ? std::unexpected(*local_failure)
        : status;
  }

  Task<Status> RequestImport(const LocalPeer& peer, const ClusterLayout::Shard& shard,
                             const SlotSet& slots) {
    CO_ASSIGN_OR_RETURN(
        const auto connection,
        co_await WithTimeout(runtime_, kSilenceTimeout,
                             peer.network->Connect(shard.voters.front(), PeerService::kMigration)));
    connection->Send(
        MigrationRequest(PrepareRestoreRequest{{peer.address, slots, options_.replaces_keys},
                                               salvaged_generations_,
                                               ReplacesOnlyLostSlots()}));
    const uint64_t previous_bytes = progress_.bytes_done;
    for (RestoreProgress reported; !reported.is_staged;) {
      CO_ASSIGN_OR_RETURN(reported, co_await WithTimeout(runtime_, kSilenceTimeout,
                                                         connection->Receive<RestoreProgress>()));
      progress_.bytes_done = previous_bytes + reported.bytes_done;
    }
    CO_ASSIGN_OR_RETURN(
        const PreparedChange change,
        co_await WithTimeout(runtime_, kSilenceTimeout, connection->Receive<PreparedChange>()));
    const Status status = co_await CommitPreparedChange(runtime_, *connection, kSilenceTimeout);
    if (status) co_return {};
    const Result<ChangeOutcome> outcome = co_await WaitForOutcome(*peer.network, shard.id, change);
    if (outcome) co_return outcome->is_committed ? Status() : status;
    report_.unknown_slots = slots;
    // ProcessSlotsByOwner does not retry after this code.
    co_return MakeError(ErrorCode::kLimitExceeded,
                        "{}; cannot determine whether the import committed: {}", status.error(),
                        outcome.error());
  }

  Task<Result<ChangeOutcome>> WaitForOutcome(PeerNetwork& network, ShardId shard_id,
                                             const PreparedChange& change) {
    const auto fetch_outcome = [&]() -> Task<Result<ChangeOutcome>> {
      CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await cluster_.fetch_layout());
      const auto shard = std::ranges::find(layout.shards, shard_id, &ClusterLayout::Shard::id);
      if (shard == layout.shards.end()) {
        co_return MakeError(ErrorCode::kUnavailable, "shard {} has no primary", shard_id);
      }
      co_return co_await FetchChangeOutcome(network, shard->voters.front(), change,
                                            kSilenceTimeout);
    };
    const MonotonicTime deadline = runtime_.Now() + kShardRetryTimeout;
    while (true) {
      const bool is_last_attempt = runtime_.Now() >= deadline;
      const Result<ChangeOutcome> outcome = co_await fetch_outcome();
      if (outcome || outcome.error().code == ErrorCode::kLimitExceeded || is_last_attempt)
        co_return outcome;
      co_await runtime_.Sleep(kShardRetryDelay);
    }
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  BackupEnvironment environment_;
  RestoreOptions options_;
  ClusterLayout layout_;
  BackupProgress& progress_;
  SlotSet& restored_slots_;
  RestoreReport report_;
  std::map<CopyId, uint64_t> max_bytes_done_;
  uint64_t advance_count_ = 0;
  // Of the current part, if it is a salvage from the target cluster.
  std::optional<std::vector<SlotClaim>> salvaged_generations_;
};

}  // namespace

Task<Status> RestoreBackup(const ClusterAccess& cluster, RestoreOptions options,
                           BackupProgress& progress, SlotSet& restored_slots,
                           RestoreReport* report) {
  RestoreRun run(cluster, std::move(options), progress, restored_slots);
  const Status status = co_await run.Run();
  if (report != nullptr) *report = run.report();
  co_return status;
}

}  // namespace pinkv

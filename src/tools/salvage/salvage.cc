#include "tools/salvage/salvage.h"

#include <algorithm>

#include "base/serialization.h"
#include "cluster/migration/migration_state.h"
#include "runtime/async/combinators.h"
#include "runtime/async/state_file.h"
#include "tools/backup/backup_manifest.h"
#include "tools/salvage/held_slots.h"
#include "tools/salvage/slot_merger.h"

namespace pinkv {
namespace {

using salvage::SourceCopy;

constexpr uint64_t kRangeMemoryBytes = 128 * kMiB;

class SalvageRun {
 public:
  explicit SalvageRun(const SalvageInput& input)
      : input_(input), hasher_(input.cluster.hash_seed), failed_(input.runtime) {}

  SalvageReport& report() { return report_; }
  const KeyHasher& hasher() const { return hasher_; }

  // Reads the manifests and the logs.
  Task<Status> Open() {
    CO_RETURN_IF_ERROR(co_await OpenSources());
    CO_RETURN_IF_ERROR(co_await log_.Load(sources_, report_));
    report_.end = log_.metadata().cut.position;
    co_return ReportSlots();
  }

  // Merges `slots` into `directory`, which holds no other files, and adds to `report`. The files of
  // the result are durable.
  Task<Result<CheckpointParts>> Write(std::string directory, SlotSet slots,
                                      salvage::GuessPolicy guess_policy, bool uses_format_level_5,
                                      SalvageReport& report) {
    CO_ASSIGN_OR_RETURN(const auto files,
                        co_await FileRegistry::Open(input_.runtime, input_.scheduler, directory));
    files->set_writes_salted_files(true);
    files->StartCollecting();
    StorageContext output{.runtime = input_.runtime,
                          .scheduler = input_.scheduler,
                          .files = *files,
                          .hasher = hasher_,
                          .segment_size_bytes = StoreOptions{}.segment_size_bytes,
                          .report_failure = [this](const Error& error) {
                            failure_ = error;
                            failed_.NotifyAll();
                          }};
    output.is_format_level_5_enabled = uses_format_level_5;
    CO_ASSIGN_OR_RETURN(
        CheckpointParts parts,
        co_await Race(input_.runtime, MergeSlots(output, std::move(slots), guess_policy, report),
                      WaitForFailure()));
    CO_RETURN_IF_ERROR(report.status);
    co_await files->WaitForUnreferencedFiles();
    files->StopCollecting();
    CO_RETURN_IF_ERROR(co_await files->SyncDirectory());
    parts.metadata.SetLostSlots(report.lost_slots);
    co_return parts;
  }

  // The same as a backup in `directory`.
  Task<Status> WriteBackup(std::string directory, SlotSet slots, salvage::GuessPolicy guess_policy,
                           SalvageReport& report) {
    BackupManifest::Part part{.name = FormatPartName(input_.shard, 0), .slots = slots};
    // A restore requires that level.
    CO_ASSIGN_OR_RETURN(CheckpointParts parts,
                        co_await Write(directory + "/" + part.name, std::move(slots), guess_policy,
                                       /*uses_format_level_5=*/true, report));
    const Checkpoint checkpoint = AssembleCheckpoint(std::move(parts), hasher_);
    part.checkpoint = DescribeCheckpoint(checkpoint);
    for (const FileSetEntry& entry : checkpoint.files) part.size_bytes += CountLiveBytes(entry);
    const BackupManifest manifest{.backup_id = input_.runtime.GetRandom(),
                                  .cluster_id = input_.cluster.cluster_id,
                                  .hash_seed = input_.cluster.hash_seed,
                                  .started_at = input_.runtime.GetUnixTime(),
                                  .parts = {std::move(part)}};
    co_return co_await WriteBackupManifest(input_.runtime, std::move(directory), manifest);
  }

 private:
  Task<Status> OpenSources() {
    for (const std::string& path : input_.copy_paths) {
      auto source =
          co_await salvage::OpenSourceCopy(input_.runtime, input_.scheduler, path, hasher_);
      if (source) {
        co_await salvage::OpenSourceFiles(sources_.emplace_back(std::move(*source)), report_);
      } else {
        report_.AddReadError(
            {source.error().code, fmt::format("{} is not used: {}", path, source.error())});
      }
    }
    std::ranges::sort(sources_, std::greater{}, [](const SourceCopy& source) {
      return std::pair(source.has_checkpoint(), source.cut());
    });
    if (!sources_.empty() && sources_.front().has_checkpoint()) co_return {};
    co_return MakeError(ErrorCode::kNotFound,
                        "none of the {} copies has a readable manifest with a checkpoint{}{}",
                        input_.copy_paths.size(), report_.read_errors.empty() ? "" : ": ",
                        fmt::join(report_.read_errors, "; "));
  }

  // The log does not tell the outcome of an unfinished handoff, so it may have the last instance.
  Status ReportSlots() {
    ASSIGN_OR_RETURN(const auto state, DecodeMigrationState(log_.metadata().migration_state));
    for (const Handoff& handoff : state.handoffs) {
      report_.handoffs.push_back({handoff.slots, handoff.target});
    }
    if (state.incoming && state.incoming->is_prepared) {
      report_.handoffs.push_back({state.incoming->slots, state.incoming->source});
    }
    report_.slots = report_.owned_slots = log_.metadata().owned_slots;
    for (const SalvagedHandoff& handoff : report_.handoffs) {
      report_.slots = report_.slots | handoff.slots;
    }
    report_.lost_slots = log_.metadata().GetLostSlots() & report_.slots;
    if (!report_.lost_slots.empty()) {
      report_.losses.push_back(fmt::format("the shard had already lost keys of slots {}",
                                           report_.lost_slots.ToString()));
    }
    if (log_.has_lost_tail()) report_.lost_slots = report_.slots;
    return {};
  }

  Task<Result<CheckpointParts>> MergeSlots(StorageContext& output, SlotSet slots,
                                           salvage::GuessPolicy guess_policy,
                                           SalvageReport& report) {
    CO_ASSIGN_OR_RETURN(const auto ranges,
                        co_await RangeIndex::Open(output, {}, [](CollectionKey) { return true; }));
    ranges->SetMemoryBudget(kRangeMemoryBytes);
    const size_t complete_count = std::ranges::count_if(sources_, &SourceCopy::has_checkpoint);
    salvage::SlotMerger merger(std::span(sources_).first(complete_count), log_, guess_policy,
                               output, *ranges, report);
    for (const SlotId slot : slots.ToVector()) {
      CO_RETURN_IF_ERROR(co_await merger.MergeSlot(slot));
      co_await input_.runtime.Yield();
    }
    CheckpointParts parts{.metadata = log_.metadata(),
                          .keys = {.metadata = Encode(kValueSegmentFormatVersion)}};
    CO_ASSIGN_OR_RETURN(parts.keys.files, co_await merger.Finish());
    parts.metadata.ranges = ranges->Freeze();
    // The salvaged data matches no position of a source, so a follower must load it again.
    if (parts.metadata.sources) parts.metadata.sources->positions.clear();
    CO_ASSIGN_OR_RETURN(parts.range_files, co_await ranges->Flush());
    co_return parts;
  }

  Task<Result<CheckpointParts>> WaitForFailure() {
    while (!failure_) co_await failed_.Wait();
    co_return std::unexpected(*failure_);
  }

  const SalvageInput& input_;
  KeyHasher hasher_;
  SalvageReport report_;
  std::vector<SourceCopy> sources_;  // Those with a checkpoint first, newest first.
  salvage::MergedLog log_;
  std::optional<Error> failure_;
  Notifier failed_;
};

}  // namespace

Task<Result<SalvageReport>> SalvageIntoBackup(SalvageInput input, std::string directory) {
  Runtime& runtime = input.runtime;
  if (const auto entries = co_await runtime.file_system().ListDirectory(directory);
      entries && !entries->empty()) {
    co_return MakeError(ErrorCode::kAlreadyExists, "the output directory {} is not empty",
                        directory);
  }
  SalvageRun run(input);
  CO_RETURN_IF_ERROR(co_await run.Open());
  SalvageReport& report = run.report();
  // Only the first pass counts for the result.
  SalvageReport guess_report = report;
  CO_RETURN_IF_ERROR(co_await run.WriteBackup(directory, report.slots,
                                              salvage::GuessPolicy::kWriteLossMarker, report));
  if (!report.guessed_slots.empty()) {
    CO_RETURN_IF_ERROR(co_await run.WriteBackup(
        fmt::format("{}/{}", directory, kGuessDirectoryName), report.guessed_slots,
        salvage::GuessPolicy::kWriteGuess, guess_report));
  }
  co_return std::move(report);
}

Task<Result<SalvageReport>> SalvageIntoCopy(SalvageInput input, std::string directory, Epoch epoch,
                                            OtherClosedCopies other_copies) {
  Runtime& runtime = input.runtime;
  SalvageRun run(input);
  CO_RETURN_IF_ERROR(co_await run.Open());
  SalvageReport& report = run.report();
  // Slots that the shard does not own may belong to an import whose handoff is decided.
  CO_ASSIGN_OR_RETURN(
      CheckpointParts parts,
      co_await run.Write(directory, SlotSet::All(), salvage::GuessPolicy::kWriteLossMarker,
                         input.cluster.min_format_level >= kVersion05FormatLevel, report));
  if (other_copies != OtherClosedCopies::kNone) {
    report.lost_slots =
        report.lost_slots |
        (other_copies == OtherClosedCopies::kLater ? report.slots : report.damaged_slots);
    parts.metadata.SetLostSlots(report.lost_slots);
  }
  const LogAddress end = parts.metadata.cut.position.address;
  parts.metadata.cut = {.position = {.address = end}};
  AdvanceOrigin(parts.metadata.cut, {epoch, end + kBatchHeaderBytes, runtime.GetRandom()});
  const Manifest manifest{
      .state = StoreState::kComplete,
      .log_id = runtime.GetRandom(),
      .checkpoint = DescribeCheckpoint(AssembleCheckpoint(std::move(parts), run.hasher()))};
  StateFile file(runtime, std::move(directory), kManifestName, kSaltedManifestFormatVersion);
  CO_RETURN_IF_ERROR(co_await file.Write(Encode(manifest)));
  co_return std::move(report);
}

Task<Result<ReadableEnd>> FindReadableEnd(Runtime& runtime, BackgroundScheduler& scheduler,
                                          std::string path, std::string hash_seed) {
  const KeyHasher hasher(hash_seed);
  CO_ASSIGN_OR_RETURN(const SourceCopy source,
                      co_await salvage::OpenSourceCopy(runtime, scheduler, path, hasher));
  if (!source.has_checkpoint()) {
    co_return MakeError(ErrorCode::kNotFound, "{} has no checkpoint", path);
  }
  LogPosition end = source.cut();
  SalvageReport report;
  const CheckpointMetadata& metadata = source.manifest.metadata;
  HeldSlotTracker tracker(metadata.owned_slots, metadata.migration_state);
  Status status;
  const auto visit_batch = [&](const Batch& batch, std::string_view /*encoded*/) {
    if (batch.end <= end || !status) return;
    end = batch.end;
    status = tracker.ApplyBatch(batch);
  };
  co_await salvage::VisitIntactBatches(source, end.address, visit_batch, report);
  CO_RETURN_IF_ERROR(status);
  CO_ASSIGN_OR_RETURN(SlotSet held_slots, tracker.GetHeldSlots());
  co_return ReadableEnd{end, std::move(held_slots), report.has_io_error};
}

}  // namespace pinkv

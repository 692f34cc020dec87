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

  // The files of the result are durable in `directory`, which holds no others.
  Task<Result<CheckpointParts>> Run(std::string directory) {
    CO_RETURN_IF_ERROR(co_await OpenSources());
    CO_RETURN_IF_ERROR(co_await log_.Load(sources_, report_));
    CO_RETURN_IF_ERROR(ReportSlots());
    CO_ASSIGN_OR_RETURN(const auto files,
                        co_await FileRegistry::Open(input_.runtime, input_.scheduler, directory));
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
    CO_ASSIGN_OR_RETURN(CheckpointParts parts,
                        co_await Race(input_.runtime, MergeSlots(output), WaitForFailure()));
    CO_RETURN_IF_ERROR(report_.status);
    co_await files->WaitForUnreferencedFiles();
    files->StopCollecting();
    CO_RETURN_IF_ERROR(co_await files->SyncDirectory());
    report_.end = parts.metadata.cut.position;
    co_return parts;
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
    return {};
  }

  // Slots that the shard does not own may belong to an import whose handoff is decided.
  Task<Result<CheckpointParts>> MergeSlots(StorageContext& output) {
    CO_ASSIGN_OR_RETURN(const auto ranges,
                        co_await RangeIndex::Open(output, {}, [](CollectionKey) { return true; }));
    ranges->SetMemoryBudget(kRangeMemoryBytes);
    const size_t complete_count = std::ranges::count_if(sources_, &SourceCopy::has_checkpoint);
    salvage::SlotMerger merger(std::span(sources_).first(complete_count), log_, output, *ranges,
                               report_);
    for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
      CO_RETURN_IF_ERROR(co_await merger.MergeSlot(slot));
      co_await input_.runtime.Yield();
    }
    CheckpointParts parts{.metadata = log_.metadata(),
                          .keys = {.metadata = Encode(kValueSegmentFormatVersion)}};
    CO_ASSIGN_OR_RETURN(parts.keys.files, co_await merger.Finish());
    ranges->Freeze();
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
  BackupManifest::Part part{.name = fmt::format("shard-{}.0", input.shard)};
  SalvageRun run(input);
  CO_ASSIGN_OR_RETURN(CheckpointParts parts, co_await run.Run(directory + "/" + part.name));
  part.slots = run.report().slots;
  Checkpoint checkpoint = AssembleCheckpoint(std::move(parts), run.hasher());
  checkpoint.files = SelectSlots(checkpoint.files, part.slots);
  part.checkpoint = DescribeCheckpoint(checkpoint);
  for (const FileSetEntry& entry : checkpoint.files) part.size_bytes += CountLiveBytes(entry);
  const BackupManifest manifest{.backup_id = runtime.GetRandom(),
                                .cluster_id = input.cluster.cluster_id,
                                .hash_seed = input.cluster.hash_seed,
                                .started_at = runtime.GetUnixTime(),
                                .parts = {std::move(part)}};
  CO_RETURN_IF_ERROR(co_await WriteBackupManifest(runtime, directory, manifest));
  co_return std::move(run.report());
}

Task<Result<SalvageReport>> SalvageIntoCopy(SalvageInput input, std::string directory,
                                            Epoch epoch) {
  Runtime& runtime = input.runtime;
  SalvageRun run(input);
  CO_ASSIGN_OR_RETURN(CheckpointParts parts, co_await run.Run(directory));
  const LogAddress end = parts.metadata.cut.position.address;
  parts.metadata.cut = {.position = {.address = end}};
  AdvanceOrigin(parts.metadata.cut, {epoch, end + kBatchHeaderBytes, runtime.GetRandom()});
  const Manifest manifest{
      .state = StoreState::kComplete,
      .log_id = runtime.GetRandom(),
      .checkpoint = DescribeCheckpoint(AssembleCheckpoint(std::move(parts), run.hasher()))};
  StateFile file(runtime, std::move(directory), kManifestName, kManifestFormatVersion);
  CO_RETURN_IF_ERROR(co_await file.Write(Encode(manifest)));
  co_return std::move(run.report());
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

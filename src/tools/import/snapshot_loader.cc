#include "tools/import/snapshot_loader.h"

#include <algorithm>

#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

using Outcome = SnapshotReader::Outcome;

// A pass yields after either.
constexpr int kStepsPerSlice = 2048;
constexpr size_t kBytesPerSlice = 256 * kKiB;
constexpr uint64_t kSlicesPerPageRelease = 64;

}  // namespace

SnapshotLoader::SnapshotLoader(Runtime& runtime, SpoolFile file, const SourceScope& scope,
                               ShardWriter& writer)
    : runtime_(runtime),
      file_(std::move(file)),
      writer_(writer),
      checker_(scope, /*verifies_checksum=*/true),
      loader_(scope, /*verifies_checksum=*/false),
      received_(runtime),
      checked_(runtime) {}

Status SnapshotLoader::AppendBytes(std::string_view bytes) {
  received_.NotifyAll();
  return file_.Append(bytes);
}

void SnapshotLoader::MarkComplete() {
  is_complete_ = true;
  received_.NotifyAll();
}

Task<Status> SnapshotLoader::LoadSnapshot(uint64_t stream_offset) {
  CO_RETURN_IF_ERROR(co_await writer_.BeginSnapshot());
  CO_RETURN_IF_ERROR(co_await RunConcurrently(
      runtime_, 2, 2, [this](size_t index) { return index == 0 ? CheckKeys() : LoadKeys(); }));
  co_return co_await writer_.EndSnapshot(ImportPhase::kCatchingUp, stream_offset,
                                         loader_.stream_database());
}

Task<Status> SnapshotLoader::CheckKeys() {
  ShardProgress& progress = writer_.progress();
  while (!is_checked_) {
    checker_.SetInput(file_.GetMappedBytes(), is_complete_);
    CO_ASSIGN_OR_RETURN(const Outcome outcome, ReadSteps(checker_, [](SlotId, Arguments) {}));
    is_checked_ = outcome == Outcome::kEnd;
    checked_.NotifyAll();
    if (is_checked_) progress.total_key_count = checker_.key_count();
    const uint64_t remaining_key_count =
        progress.total_key_count - std::min(checker_.key_count(), progress.total_key_count);
    const uint64_t estimated_size =
        checker_.checked_size() + remaining_key_count * checker_.GetTypicalKeyBytes();
    progress.work_total = std::max(file_.size(), is_complete_ ? 0 : estimated_size);
    co_await (outcome == Outcome::kNeedsInput ? received_.Wait() : runtime_.Yield());
  }
  co_return {};
}

Task<Status> SnapshotLoader::LoadKeys() {
  const auto load_command = [this](SlotId slot, Arguments arguments) {
    writer_.LoadCommand(slot, arguments);
  };
  while (true) {
    loader_.SetInput(file_.GetMappedBytes().substr(0, checker_.checked_size()), is_checked_);
    CO_ASSIGN_OR_RETURN(const Outcome outcome, ReadSteps(loader_, load_command));
    writer_.progress().work_done = loader_.GetOffset();
    writer_.progress().loaded_key_count = loader_.key_count();
    if (outcome == Outcome::kEnd) co_return {};
    if (outcome == Outcome::kNeedsInput) co_await checked_.Wait();
    CO_RETURN_IF_ERROR(co_await writer_.WaitForLoadCapacity());
  }
}

Result<Outcome> SnapshotLoader::ReadSteps(SnapshotReader& reader, SnapshotReader::Sink sink) {
  if (++slice_count_ % kSlicesPerPageRelease == 0) file_.ReleasePages();
  const size_t end_offset = reader.GetOffset() + kBytesPerSlice;
  for (int step = 0; step < kStepsPerSlice && reader.GetOffset() < end_offset; ++step) {
    ASSIGN_OR_RETURN(const Outcome outcome, reader.ReadStep(sink));
    if (outcome != Outcome::kContinues) return outcome;
    // A short input can decompress to a long value.
    if (&reader == &loader_ && !writer_.HasLoadCapacity()) break;
  }
  return Outcome::kContinues;
}

}  // namespace pinkv

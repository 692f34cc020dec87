#include "tools/import/shard_writer.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

// A longer MULTI block or script is split, far below the limits of a transaction.
constexpr size_t kMaxTransactionArgumentCount = 16'384;
constexpr size_t kMaxTransactionArgumentBytes = 4 * kMiB;
constexpr size_t kLoadedCommandsPerYield = 2048;

}  // namespace

Status SealShard(IngestWriter& writer, const SlotSet& slots) {
  const SlotId slot = GetProgressSlot(slots);
  ASSIGN_OR_RETURN(const auto position, DecodeImportPosition(writer.GetAttachedPosition(slot)));
  ShardProgress progress = position.progress.value_or(ShardProgress{});
  progress.is_sealed = true;
  std::string encoded;
  EncodeImportPosition(position.snapshot_id, position.offset, EncodeShardProgress(progress),
                       encoded);
  writer.EndTransaction(slot, encoded);
  return {};
}

Result<std::optional<ShardProgress>> FindShardProgress(
    const SlotSet& slots, absl::FunctionRef<std::string_view(SlotId)> get_position) {
  ASSIGN_OR_RETURN(ImportPosition first,
                   DecodeImportPosition(get_position(GetProgressSlot(slots))));
  if (!first.progress || !first.progress->is_loaded()) return first.progress;
  for (const SlotId slot : slots.ToVector()) {
    ASSIGN_OR_RETURN(const ImportPosition position, DecodeImportPosition(get_position(slot)));
    if (position.snapshot_id != first.snapshot_id) return std::nullopt;
  }
  return first.progress;
}

ShardWriter::ShardWriter(Runtime& runtime, std::unique_ptr<IngestWriter> writer, SlotSet slots)
    : runtime_(runtime),
      writer_(std::move(writer)),
      slots_(std::move(slots)),
      progress_slot_(GetProgressSlot(slots_)),
      cleared_(runtime) {}

Result<std::unique_ptr<ShardWriter>> ShardWriter::Create(Runtime& runtime,
                                                         std::unique_ptr<IngestWriter> writer,
                                                         const SlotSet& slots,
                                                         uint64_t layout_digest) {
  std::unique_ptr<ShardWriter> result(new ShardWriter(runtime, std::move(writer), slots));
  const auto get_position = [&](SlotId slot) -> std::string_view {
    return result->writer_->GetAttachedPosition(slot);
  };
  ASSIGN_OR_RETURN(const auto stored, FindShardProgress(slots, get_position));
  ShardProgress& progress = result->progress_;
  if (stored && stored->is_loaded() && stored->layout_digest == layout_digest) {
    progress = *stored;
    progress.error.clear();
    progress.has_failed = false;
  }
  for (const SlotId slot : slots.ToVector()) {
    ASSIGN_OR_RETURN(const ImportPosition position, DecodeImportPosition(get_position(slot)));
    progress.is_sealed |= position.progress && position.progress->is_sealed;
    if (!progress.is_loaded()) continue;
    result->offsets_[slot.value] = position.offset;
    result->snapshot_id_ = position.snapshot_id;
  }
  progress.layout_digest = layout_digest;
  progress.slot_count = slots.size();
  result->published_progress_ = EncodeShardProgress(progress);
  return result;
}

void ShardWriter::ResetProgress() {
  progress_ = {.layout_digest = progress_.layout_digest,
               .slot_count = progress_.slot_count,
               .primary = progress_.primary,
               .is_sealed = progress_.is_sealed};
  std::ranges::fill(offsets_, 0);
  marks_.clear();
}

void ShardWriter::PublishProgress() {
  if (is_clearing_) return;
  for (; !marks_.empty() && marks_.front().transaction_number <= writer_->committed_count();
       marks_.pop_front()) {
    progress_.applied_offset = marks_.front().offset;
    progress_.stream_database = marks_.front().stream_database;
  }
  progress_.update_time = runtime_.GetUnixTime();
  published_progress_ = EncodeShardProgress(progress_);
  writer_->EndTransaction(progress_slot_, EncodePosition(progress_slot_));
}

Task<Status> ShardWriter::CommitProgress() {
  while (is_clearing_) co_await cleared_.Wait();
  PublishProgress();
  co_return co_await writer_->Flush();
}

Task<Status> ShardWriter::BeginSnapshot() {
  if (progress_.is_sealed) {
    co_return MakeError(ErrorCode::kAlreadyExists,
                        "it needs a new snapshot, but an `import finish` has accepted its keys. If "
                        "that command has failed, run `pinkv import abort` and start again");
  }
  snapshot_id_ = 0;
  sorter_ = std::make_unique<SlotSorter>();
  co_return co_await ClearSlots(slots_, 0);
}

Task<Status> ShardWriter::WaitForLoadCapacity() {
  if (sorter_->IsFull()) co_return co_await SendLoadedCommands();
  co_await runtime_.Yield();
  co_return writer_->status();
}

Task<Status> ShardWriter::SendLoadedCommands() {
  SlotId previous_slot;
  size_t unsent_count = 0;
  while (const std::optional<SlotSorter::Entry> entry = sorter_->TakeCommand()) {
    const bool starts_slot = std::exchange(previous_slot, entry->slot) != entry->slot;
    if ((++unsent_count > kLoadedCommandsPerYield && starts_slot) || !writer_->HasCapacity()) {
      CO_RETURN_IF_ERROR(co_await writer_->WaitForCapacity());
      unsent_count = 0;
    }
    writer_->AddCommand(entry->slot, entry->arguments);
    writer_->EndTransaction(entry->slot);
    ++progress_.loaded_command_count;
  }
  co_return {};
}

Task<Status> ShardWriter::EndSnapshot(ImportPhase phase, uint64_t offset,
                                      uint64_t stream_database) {
  CO_RETURN_IF_ERROR(co_await SendLoadedCommands());
  sorter_.reset();
  CO_RETURN_IF_ERROR(co_await writer_->Flush());
  snapshot_id_ = static_cast<uint32_t>(runtime_.GetRandom()) | 1;
  for (const SlotId slot : slots_.ToVector()) writer_->EndTransaction(slot, EncodePosition(slot));
  CO_RETURN_IF_ERROR(co_await writer_->Flush());
  progress_.phase = phase;
  progress_.applied_offset = offset;
  progress_.stream_database = stream_database;
  co_return co_await CommitProgress();
}

uint64_t ShardWriter::GetHighestOffset() const { return std::ranges::max(offsets_); }

void ShardWriter::ApplyCommand(SlotId slot, Arguments arguments, uint64_t offset) {
  if (offset <= offsets_[slot.value]) return;
  if (open_slot_ != slot || open_argument_count_ >= kMaxTransactionArgumentCount ||
      open_bytes_ >= kMaxTransactionArgumentBytes) {
    EndTransaction();
  }
  writer_->AddCommand(slot, arguments);
  offsets_[slot.value] = offset;
  open_slot_ = slot;
  open_argument_count_ += arguments.size();
  for (const std::string_view argument : arguments) open_bytes_ += argument.size();
}

void ShardWriter::EndTransaction() {
  if (!open_slot_) return;
  const SlotId slot = *open_slot_;
  last_transaction_number_ = writer_->EndTransaction(slot, EncodePosition(slot));
  open_slot_.reset();
  open_argument_count_ = 0;
  open_bytes_ = 0;
}

Task<Status> ShardWriter::DeleteAllKeys(uint64_t offset) {
  EndTransaction();
  SlotSet slots = slots_;
  for (const SlotId slot : slots_.ToVector()) {
    if (offsets_[slot.value] >= offset) slots = slots - SlotSet(slot);
  }
  return ClearSlots(std::move(slots), offset);
}

void ShardWriter::MarkApplied(uint64_t offset, uint64_t stream_database) {
  EndTransaction();
  marks_.push_back({last_transaction_number_, offset, stream_database});
}

const std::string& ShardWriter::EncodePosition(SlotId slot) {
  EncodeImportPosition(snapshot_id_, offsets_[slot.value],
                       slot == progress_slot_ ? published_progress_ : std::string_view(),
                       position_);
  return position_;
}

// After a cancellation, the writer is not used again.
Task<Status> ShardWriter::ClearSlots(SlotSet slots, uint64_t offset) {
  is_clearing_ = true;
  for (const SlotId slot : slots.ToVector()) offsets_[slot.value] = offset;
  for (const SlotSet& part : {slots & SlotSet(progress_slot_), slots - SlotSet(progress_slot_)}) {
    if (part.empty()) continue;
    CO_RETURN_IF_ERROR(
        co_await writer_->ClearSlots(part, EncodePosition(part.ranges().front().first)));
  }
  is_clearing_ = false;
  cleared_.NotifyAll();
  co_return {};
}

}  // namespace pinkv

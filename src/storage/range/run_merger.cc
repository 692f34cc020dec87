#include "storage/range/run_merger.h"

#include <cstdlib>

#include "runtime/pacing/measured_read.h"
#include "storage/log/repair_source.h"

namespace pinkv::range {

std::optional<KeySpace> RunMerger::Input::PeekKeySpace() const {
  if (part_index == run->parts().size()) return std::nullopt;
  const SlotRun& part = *run->parts()[part_index];
  const Extent& extent = part.extents[extent_index];
  return KeySpace{{part.slot, extent.collection}, extent.space_id};
}

std::span<const Extent> RunMerger::Input::TakeExtents() {
  const std::optional<KeySpace> space = PeekKeySpace();
  const std::vector<Extent>& extents = run->parts()[part_index]->extents;
  const Extent* first = &extents[extent_index];
  size_t count = 0;
  for (; PeekKeySpace() == space; ++count) {
    ++extent_index;
    SkipFinishedParts();
  }
  return {first, count};
}

void RunMerger::Input::SkipFinishedParts() {
  const std::vector<SlotRunRef>& parts = run->parts();
  while (part_index < parts.size() && extent_index == parts[part_index]->extents.size()) {
    ++part_index;
    extent_index = 0;
  }
}

RunMerger::RunMerger(StorageContext& context, WorkClass work_class, std::span<const RunRef> runs,
                     CollectionFilter is_needed)
    : context_(context), work_class_(work_class), is_needed_(std::move(is_needed)) {
  for (auto run = runs.rbegin(); run != runs.rend(); ++run) {
    inputs_.emplace_back(Input{.run = *run}).SkipFinishedParts();
  }
}

Task<Status> RunMerger::RunStep(int64_t cost, EntrySink emit, std::optional<SpanSink> emit_span) {
  if (cursor_ && cursor_->is_blocked()) {
    CO_RETURN_IF_ERROR(co_await ReadMissingBlocks());
    cursor_->Resume();
  } else {
    co_await context_.runtime.Yield();
  }
  co_return MergeEntries(cost, emit, emit_span);
}

std::optional<Block> RunMerger::Fetch(const RunSlice& slice, BlockPosition position) {
  Input& input = inputs_[slice.run_index];
  const uint64_t offset = position.group().file_offset + position.info().offset;
  const size_t size = position.info().size;
  const BlockCache::Handle& cached = position.info().cached;
  if (cached.is_cached() && work_class_ != WorkClass::kMaintenance) {
    return Block(input.block_copies[++input.copy_count % 2].assign(cached.GetBytes(), size));
  }
  if (input.buffer_file != position.group().file.get() || offset < input.buffer_offset ||
      offset + size > input.buffer_offset + input.buffer.size()) {
    input.missing_block = position;
    return std::nullopt;
  }
  const std::string_view bytes = input.buffer.view().substr(offset - input.buffer_offset, size);
  if (!verification_status_) return std::nullopt;
  verification_status_ = VerifyBlock(position, bytes);
  if (verification_status_) return Block(bytes);
  ReportRepairableDamage(context_, position.group().file->data_file(),
                         verification_status_.error());
  return std::nullopt;
}

Task<Status> RunMerger::ReadMissingBlocks() {
  for (Input& input : inputs_) {
    if (!input.missing_block) continue;
    const BlockPosition position = *std::exchange(input.missing_block, std::nullopt);
    const SectionFile& file = *position.group().file;
    const uint64_t offset = position.group().file_offset + position.info().offset;
    const uint64_t end_offset = file.sections().data_end();
    const uint64_t size = std::max<uint64_t>(position.info().size,
                                             std::min(kBackgroundStepBytes, end_offset - offset));
    co_await context_.scheduler.Acquire(context_.runtime, work_class_, size);
    Result<Buffer> bytes = co_await MeasureRead(
        context_.scheduler, context_.runtime,
        file.ReadVerified({offset, offset + position.info().size}, offset + size));
    if (!bytes) ReportRepairableDamage(context_, file.data_file(), bytes.error());
    CO_ASSIGN_OR_RETURN(input.buffer, std::move(bytes));
    input.buffer_file = &file;
    input.buffer_offset = offset;
  }
  co_return {};
}

void RunMerger::OpenNextKeySpace() {
  cursor_.reset();
  std::optional<KeySpace> lowest;
  for (const Input& input : inputs_) {
    const std::optional<KeySpace> space = input.PeekKeySpace();
    if (space && (!lowest || *space < *lowest)) lowest = space;
  }
  is_finished_ = !lowest || *lowest > end_.space;
  if (is_finished_) return;
  space_ = *lowest;
  has_end_in_space_ = space_ == end_.space;
  slices_ = {};
  for (size_t index = 0; index < inputs_.size(); ++index) {
    Input& input = inputs_[index];
    if (input.PeekKeySpace() == space_) slices_.runs.push_back({input.TakeExtents(), index});
    if (input.run->has_tombstones()) input.run->AppendTombstones(space_, slices_);
  }
  resolves_filters_ = slices_.tombstones.has_filters() && is_oldest_ && is_oldest_(space_);
  if (is_needed_(space_.collection)) {
    cursor_.emplace(slices_, static_cast<BlockSource&>(*this), Direction::kAscending, std::nullopt);
  }
}

Status RunMerger::MergeEntries(int64_t cost, EntrySink emit, std::optional<SpanSink> emit_span) {
  const uint64_t end_word = LoadKeyWord(end_.key, 0);
  while (cost > 0 && !is_finished_) {
    if (!cursor_ || !cursor_->HasNext()) {
      if (cursor_ && cursor_->is_blocked()) break;
      OpenNextKeySpace();
      cost -= kKeySpaceCost;
      continue;
    }
    if (emit_span) {
      const BlockSpan span = cursor_->TakeSpan(has_end_in_space_ ? end_word : UINT64_MAX);
      if (span.range.begin < span.range.end) {
        cost -= kCostPerEntry + static_cast<int64_t>(span.block.GetByteCount(span.range));
        (*emit_span)(space_, span);
        continue;
      }
    }
    MergedEntry entry = cursor_->TakeNext();
    if (resolves_filters_) entry.weight = int{!entry.is_removal};
    is_finished_ = has_end_in_space_ && entry.key >= end_.key;
    if (is_finished_) break;
    cost -= ComputeEntryCost(entry);
    if (std::abs(entry.weight) > 1) {
      return MakeError(ErrorCode::kInternal, "collection {} in slot {} has a key of weight {}",
                       space_.collection.id, space_.collection.slot, entry.weight);
    }
    if (entry.IsChange(space_.space_id)) {
      emit(space_, entry);
    } else if (lost_ != nullptr && lost_->NeedsRemoval(space_, entry.key)) {
      emit(space_, {.key = entry.key, .marks_absence = true});
    }
  }
  return verification_status_;
}

}  // namespace pinkv::range

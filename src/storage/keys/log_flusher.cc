#include "storage/keys/log_flusher.h"

#include <algorithm>

#include "base/check.h"
#include "base/logging.h"
#include "runtime/pacing/measured_read.h"
#include "storage/keys/flush_buffer.h"
#include "storage/log/repair_source.h"

namespace pinkv {

constexpr ptrdiff_t kLogPrefetchDistanceBytes = 2 * kKiB;

LogFlusher::LogFlusher(KeySpace& space, RecordLog& log, LogAddress cut)
    : space_(space),
      log_(log),
      flushed_address_(cut),
      resume_address_(cut),
      frozen_cut_(cut),
      needed_records_(cut) {}

void LogFlusher::DropSlots(const SlotSet& slots, LogAddress address) {
  drops_after_cut_.push_back({slots, address});
}

void LogFlusher::Freeze(LogAddress cut) {
  PINKV_CHECK(cut >= frozen_cut_ && cut >= needed_end_, "cut {} is not the applied address", cut);
  for (const LogAddress address : std::exchange(superseded_frozen_records_, {})) {
    if (address >= flushed_address_) needed_records_.QueueErasure(address);
  }
  needed_records_.CompleteErasures();
  has_replaced_cut_ = flushed_address_ < frozen_cut_;
  frozen_cut_ = cut;
  frozen_log_bytes_ = cut - resume_address_;
  unfrozen_record_count_ = 0;
  frozen_files_.clear();
  space_.segments().Freeze();
  for (const Drop& drop : std::exchange(drops_after_cut_, {})) {
    drop_addresses_.resize(kSlotCount);
    for (const SlotId slot : drop.slots.ToVector()) drop_addresses_[slot.value] = drop.address;
  }
}

Task<Result<FileSet>> LogFlusher::Flush() {
  StorageContext& context = space_.context();
  if (frozen_files_.empty())
    frozen_files_ = co_await space_.segments().TakeFrozenFiles(context.runtime);
  FlushBuffer buffer(context, frozen_cut_ - resume_address_);
  for (LogAddress address = resume_address_; address < std::min(frozen_cut_, needed_end_);) {
    CO_ASSIGN_OR_RETURN(const LogRange range, co_await ReadLogRange(address));
    CO_RETURN_IF_ERROR(co_await FlushLogRange(address, range, buffer));
    address = range.end;
  }
  if (!buffer.empty()) CO_RETURN_IF_ERROR(co_await WriteSegment(buffer));

  flushed_address_ = resume_address_ = frozen_cut_;
  has_replaced_cut_ = false;
  needed_records_.ReleaseBefore(frozen_cut_);
  drop_addresses_ = std::vector<LogAddress>();
  superseded_frozen_records_ = std::vector<LogAddress>();
  co_return std::exchange(frozen_files_, {});
}

Task<Result<Buffer>> LogFlusher::ReadBatches(LogAddress address, uint64_t max_bytes) {
  StorageContext& context = space_.context();
  Result<Buffer> batches = co_await MeasureRead(context.scheduler, context.runtime,
                                                log_.ReadBatches(address, max_bytes));
  if (batches || context.repair == nullptr || !IsMediaError(batches.error())) co_return batches;
  Result<Buffer> fetched = co_await context.repair->FetchBatches(address, max_bytes);
  if (!fetched) co_return batches;
  LogWarning("flushing log address {} from another copy: {}", address, batches.error());
  context.runtime.ReachProbe("repair.batches_fetched");
  co_return fetched;
}

Task<Result<LogFlusher::LogRange>> LogFlusher::ReadLogRange(LogAddress address) {
  StorageContext& context = space_.context();
  const LogAddress limit =
      std::min({frozen_cut_, needed_end_, address + GetWorkerStepBytes(context)});
  LogRange range{.end = address};
  while (range.end < limit) {
    // Each read waits for the commits ahead of it, so a flush that writers wait for makes fewer.
    const uint64_t step_bytes = context.is_background_work_urgent
                                    ? kMiB
                                    : context.scheduler.ChooseStepBytes(context.runtime);
    const uint64_t max_bytes = std::min(step_bytes, frozen_cut_ - range.end);
    std::optional<Buffer> batches = log_.ReadCachedBatches(range.end, max_bytes);
    if (!batches) {
      co_await context.scheduler.Acquire(context.runtime, WorkClass::kFlush, max_bytes);
      CO_ASSIGN_OR_RETURN(batches, co_await ReadBatches(range.end, max_bytes));
    }
    range.end = range.end + batches->size();
    range.pieces.push_back(std::move(*batches));
  }
  co_return range;
}

Task<Status> LogFlusher::FlushLogRange(LogAddress begin, const LogRange& range,
                                       FlushBuffer& buffer) {
  const RecordBitmap needed = needed_records_.CopyRange(begin, range.end);
  while (true) {
    Result<std::optional<ScanPosition>> position;
    co_await space_.context().runtime.RunOnWorker(
        [&](const std::stop_token& /*stop*/) { position = BufferRecords(range, needed, buffer); });
    CO_ASSIGN_OR_RETURN(const std::optional<ScanPosition> next, std::move(position));
    if (!next) co_return Status{};
    CO_RETURN_IF_ERROR(co_await WriteSegment(buffer));
    flushed_address_ = next->record_address;
    resume_address_ = next->batch_address;
  }
}

Result<std::optional<LogFlusher::ScanPosition>> LogFlusher::BufferRecords(
    const LogRange& range, const RecordBitmap& needed, FlushBuffer& buffer) const {
  for (const Buffer& piece : range.pieces) {
    for (std::string_view batches = piece.view(); !batches.empty();) {
      ASSIGN_OR_RETURN(const Batch batch, ReadBatch(batches));
      const LogAddress end = batch.end.address;
      if (end <= flushed_address_) continue;
      const size_t unflushed_bytes = std::min(batch.records.size(), end - flushed_address_);
      ByteReader records(batch.records.substr(batch.records.size() - unflushed_bytes));
      while (!records.empty()) {
        std::string_view encoded = records.remaining();
        const LogAddress address{end.value - encoded.size()};
        const Record record = ReadRecord(records);
        if (!records.ok()) {
          return MakeError(ErrorCode::kMalformed, "malformed record at log address {}", address);
        }
        encoded.remove_suffix(records.remaining().size());
        // Each record locates the next one, and another core has written them.
        const auto size = static_cast<ptrdiff_t>(encoded.size());
        PrefetchMemory(encoded.end(),
                       kLogPrefetchDistanceBytes - std::min(size, kLogPrefetchDistanceBytes),
                       kLogPrefetchDistanceBytes);
        if (!needed.Contains(address)) continue;
        BufferRecord(record, encoded, address, buffer);
        if (buffer.IsFull()) return ScanPosition{address + encoded.size(), batch.address};
      }
    }
  }
  return std::nullopt;
}

void LogFlusher::BufferRecord(const Record& record, std::string_view encoded, LogAddress address,
                              FlushBuffer& buffer) const {
  if (const auto* put = std::get_if<PutRecord>(&record)) {
    if (!IsDroppedAtCut(put->slot, address)) buffer.AddPut(*put, encoded, address);
  } else if (const auto* deletion = std::get_if<DeleteRecord>(&record)) {
    if (!IsDroppedAtCut(deletion->slot, address)) buffer.AddDelete(*deletion);
  } else if (const auto* expiry = std::get_if<ExpiryRecord>(&record)) {
    if (!IsDroppedAtCut(expiry->slot, address)) buffer.AddExpiry(*expiry);
  }
}

Task<Status> LogFlusher::WriteSegment(FlushBuffer& buffer) {
  // Salted tombstones take more space than deleting small unsalted keys frees.
  const auto is_unsalted = [&](SegmentHandle segment) {
    return space_.segments()[segment].content.file->salt() == 0;
  };
  const bool omits_salt = !buffer.has_put() && space_.context().MustMinimizeGarbage() &&
                          std::ranges::any_of(space_.segments().listed(), is_unsalted);
  CO_ASSIGN_OR_RETURN(SegmentBuilder builder,
                      co_await SegmentBuilder::Create(space_, WorkClass::kFlush, omits_salt));
  CO_RETURN_IF_ERROR(co_await buffer.WriteTo(builder));
  CO_ASSIGN_OR_RETURN(const SegmentHandle segment, co_await builder.Finish(has_replaced_cut_));

  // A slot that was dropped after the cut is live in this checkpoint, and dead in later ones.
  SegmentSet& segments = space_.segments();
  frozen_files_.push_back(segments[segment].content);
  SlotSet dropped_slots;
  for (const Drop& drop : drops_after_cut_) dropped_slots = dropped_slots | drop.slots;
  segments.List(segment, segments.ReserveSequence(), dropped_slots);
  space_.context().runtime.ReachProbe("key_index.segment_flushed");
  co_return Status{};
}

}  // namespace pinkv

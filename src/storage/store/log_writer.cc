#include "storage/store/log_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/serialization.h"
#include "storage/store/applicable_records.h"

namespace pinkv {
namespace {

// A batch of this size is appended without waiting for the end of the commit group.
constexpr size_t kMaxOpenBatchBytes = 64 * kKiB;
constexpr size_t kMaxSpareWriteSetCount = 4;

Status ValidateImportedRecords(std::string_view records, const SlotTable& slots) {
  if (records.size() > kMaxBatchBytes - kBatchHeaderBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "{} bytes of imported records exceed one batch",
                     records.size());
  }
  const auto is_importable = [&]<typename T>(const T& record) {
    if constexpr (std::is_same_v<T, ControlRecord>) {
      return false;
    } else {
      return slots.GetAccess(record.slot) == SlotAccess::kNotOwned;
    }
  };
  for (ByteReader reader(records); !reader.empty();) {
    const size_t offset = records.size() - reader.remaining().size();
    const Record record = ReadRecord(reader);
    if (!reader.ok() || !IsApplicable(record) || !std::visit(is_importable, record)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the imported record at offset {} is not a data record of an unowned slot",
                       offset);
    }
  }
  return {};
}

}  // namespace

LogWriter::LogWriter(StoreCore& core, TransactionTable& transactions, ImportTable& imports)
    : core_(core),
      transactions_(transactions),
      imports_(imports),
      batch_opened_(core.runtime),
      scope_(core.runtime) {
  scope_.Spawn(SealBatchesAtEndOfGroup());
}

void LogWriter::Start() {
  transactions_.AbortTransactions(SlotSet::All());
  core_.is_writing = true;
  pending_end_ = core_.applied.address;
  time_ = appended_time_ = core_.logged_time;
  expiry_state_ = core_.expiry_state;
  floor_change_end_ = pending_end_;
}

void LogWriter::Stop() {
  transactions_.AbortAndDrain();
  core_.is_writing = false;
  ++stop_count_;
  is_batch_open_ = false;
  if (!clock_gate_.held_batches().empty()) imports_.TruncateRecords(core_.log->end().address);
  clock_gate_.Clear();
  overlay_.Clear();
  core_.sources.ClearPendingSequences();
  pending_changes_.clear();
  core_.slots.RemoveAllHolds();
  imported_records_end_ = expiring_records_end_ = time_reset_end_ = {};
  ClearPendingSlots();
}

std::optional<KeyInfo> LogWriter::FindNewestState(SlotId slot, const KeyDigest& digest) const {
  const Overlay::Entry* entry = overlay_.FindEntry(slot, digest);
  return entry != nullptr ? entry->info : core_.keys->Find(slot, digest);
}

Status LogWriter::CheckWriting() const {
  if (core_.is_writing) return {};
  return MakeError(ErrorCode::kUnavailable, "this shard copy is not the primary");
}

bool LogWriter::MayHaveExpiringKeys() const {
  return core_.keys->CountExpiringKeys() > 0 ||
         core_.applied.address < std::max(expiring_records_end_, imported_records_end_);
}

void LogWriter::HandleAppliedBatch(LogAddress end) {
  overlay_.RemoveAppliedBatch(end);
  if (end == activation_end_) ClearPendingSlots();
  if (!pending_changes_.empty() && pending_changes_.front().end == end) {
    core_.slots.RemoveHold(pending_changes_.front().held_slots);
    pending_changes_.pop_front();
  }
}

std::unique_ptr<WriteSet> LogWriter::AcquireWriteSet() {
  if (spare_write_sets_.empty()) return std::make_unique<WriteSet>();
  std::unique_ptr<WriteSet> writes = std::move(spare_write_sets_.back());
  spare_write_sets_.pop_back();
  return writes;
}

void LogWriter::RecycleWriteSet(std::unique_ptr<WriteSet> writes) {
  if (spare_write_sets_.size() == kMaxSpareWriteSetCount) return;
  writes->Clear();
  spare_write_sets_.push_back(std::move(writes));
}

LogAddress LogWriter::AddWrites(SlotId slot, WriteSet& writes) {
  const size_t byte_count = writes.records().size();
  if (byte_count >= Overlay::kMinMovedBytes) SealBatch();
  OpenBatch();
  overlay_.AddWrites(slot, writes);
  pending_end_ = pending_end_ + byte_count;
  for (const KeyWrite& write : writes.key_writes()) {
    if (write.info && write.info->GetNextDeadline() != kNoExpiry)
      expiring_records_end_ = pending_end_;
  }
  if (overlay_.GetNewestRecords().size() >= kMaxOpenBatchBytes) SealBatch();
  return pending_end_;
}

void LogWriter::AppendUnheldWrites() {
  SealBatch();
  clock_gate_.AppendIndependentPrefix();
}

LogAddress LogWriter::AppendShardChange(ShardChange change) {
  SealBatch();
  UpdateTime();
  if (change.import) {
    PINKV_CHECK(imports_.Find(*change.import) != nullptr, "import {} is absent", *change.import);
    change.expiry = AdoptSourceTime(change.imported_slots, imports_.GetSourceTime(*change.import));
    if (SlotSet slots = imports_.GetLostSlots(*change.import) & change.imported_slots;
        !slots.empty()) {
      change.loss = {.lost_slots = std::move(slots)};
    }
    imports_.AddRecord({*change.import, pending_end_});
  }
  AppendControlRecord(change);
  return pending_end_;
}

void LogWriter::AppendControlRecord(const ShardChange& change) {
  SealBatch();
  std::string records;
  AppendRecord(records, ControlRecord{Encode(change)});
  AppendBatch(/*has_control_record=*/true, records);
  if (change.import) expiring_records_end_ = pending_end_;
  if (SlotSet slots = change.GetInvalidatedSlots(); !slots.empty()) {
    transactions_.AbortTransactions(slots);
    core_.slots.AddHold(slots);
    pending_changes_.push_back({pending_end_, std::move(slots)});
  }
  // Writes to new slots follow this record in the log, so they can share its commit. Imported
  // records bypass the overlay, so transactions would not see unapplied ones.
  if (SlotSet new_slots = change.owned_slots.value_or(SlotSet()) - core_.slots.owned_slots();
      !new_slots.empty() && core_.applied.address >= imported_records_end_) {
    activation_end_ = pending_end_;
    core_.slots.SetPendingSlots(std::move(new_slots));
  }
}

Result<LogAddress> LogWriter::AppendImportedRecords(std::string_view records,
                                                    UnixMillis logged_time) {
  RETURN_IF_ERROR(CheckWriting());
  RETURN_IF_ERROR(ValidateImportedRecords(records, core_.slots));
  RETURN_IF_ERROR(CheckImportedTime({.logged_time = logged_time}));
  SealBatch();
  if (!records.empty()) {
    AppendBatch(/*has_control_record=*/false, records);
    imported_records_end_ = pending_end_;
  }
  return pending_end_;
}

Task<Result<LogAddress>> LogWriter::DeleteAllKeys(std::function<Status()> check_precondition) {
  while (true) {
    CO_RETURN_IF_ERROR(CheckWriting());
    if (check_precondition) CO_RETURN_IF_ERROR(check_precondition());
    const SlotSet slots = core_.slots.GetAccessibleSlots();
    CO_RETURN_IF_ERROR(core_.sources.CheckNotFollowing(slots));
    if (core_.slots.HasHeldSlots()) {
      // Whoever holds a slot relies on its data not changing.
      co_await core_.state_changed.Wait();
    } else if (transactions_.HasTransactions(slots)) {
      core_.slots.AddHold(slots);
      const absl::Cleanup release_hold = [&, stop_count = stop_count_] {
        if (stop_count == stop_count_) core_.slots.RemoveHold(slots);
      };
      transactions_.AbortTransactions(slots);
      co_await transactions_.WaitForTransactions(slots);
    } else {
      co_return AppendShardChange({.dropped_slots = slots});
    }
  }
}

Task<> LogWriter::SealBatchesAtEndOfGroup() {
  while (true) {
    while (!is_batch_open_) co_await batch_opened_.Wait();
    co_await core_.commit_group.WaitForEnd();
    SealBatch();
  }
}

void LogWriter::OpenBatch() {
  if (is_batch_open_) return;
  is_batch_open_ = true;
  pending_end_ = pending_end_ + kBatchHeaderBytes;
  overlay_.OpenBatch(pending_end_);
  batch_opened_.NotifyAll();
}

void LogWriter::SealBatch() {
  if (!std::exchange(is_batch_open_, false)) return;
  const LogAddress expected_end = pending_end_;
  AppendBatch(/*has_control_record=*/false, overlay_.GetNewestRecords(),
              ClockGate::RecordLifetime::kUntilApplied);
  PINKV_CHECK(pending_end_ == expected_end, "log end={} expected={}", pending_end_, expected_end);
}

void LogWriter::ClearPendingSlots() {
  activation_end_ = {};
  core_.slots.SetPendingSlots({});
}

void LogWriter::AppendBatch(bool has_control_record, std::string_view records,
                            ClockGate::RecordLifetime lifetime) {
  pending_end_ = clock_gate_.AppendBatch(time_, has_control_record, records, lifetime);
  appended_time_ = time_;
}

}  // namespace pinkv

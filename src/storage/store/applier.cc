#include "storage/store/applier.h"

#include <algorithm>
#include <bitset>

#include "base/serialization.h"
#include "storage/store/applicable_records.h"

namespace pinkv {
namespace {

constexpr size_t kStepRecordCount = 2048;
// A record counts as one more for each multiple of this size: its value is copied to the cache.
constexpr size_t kBytesPerRecordCost = 2 * kKiB;
constexpr uint64_t kMaxReadBytes = kMiB;
// A larger batch is applied in several steps, and is assumed to conflict with every transaction.
constexpr size_t kMaxSmallBatchBytes = 96 * kKiB;
// RangeIndex::IsOverloaded has no notification.
constexpr Duration kOverloadPollInterval = 1ms;
// How long running reads may keep a replica from applying its log.
constexpr Duration kBlockingReadTimeout = 100ms;
// About one window of small records.
constexpr size_t kPrefetchedRecordBytes = 8 * kKiB;

void PrefetchMemberWrite(RangeIndex& ranges, const Record& record) {
  if (const auto* field = std::get_if<FieldRecord>(&record)) {
    ranges.PrefetchWrite({field->slot, field->collection}, field->field);
  } else if (const auto* score = std::get_if<ScoreRecord>(&record)) {
    ranges.PrefetchWrite({score->slot, score->collection}, score->member);
  }
}

}  // namespace

ObjectId Applier::DecodedRecord::GetObjectId() const {
  return collection == CollectionId{} ? ObjectId::ForKey(key.slot, key.digest)
                                      : ObjectId::ForCollection(key.slot, collection);
}

Applier::Applier(StoreCore& core, TransactionTable& transactions, WatchTable& watches,
                 ImportTable& imports, Checkpointer& checkpointer, LogWriter& writer)
    : core_(core),
      transactions_(transactions),
      watches_(watches),
      imports_(imports),
      checkpointer_(checkpointer),
      writer_(writer),
      read_ahead_finished_(core.runtime),
      committed_(core.runtime),
      scope_(core.runtime) {}

void Applier::Start() { scope_.Spawn(Run()); }

void Applier::Stop() {
  scope_.CancelAll();
  wait_reason_ = WaitReason::kCommit;
  read_abort_time_ = kNoDeadline;
  current_.reset();
  later_batches_ = {};
  buffer_ = {};
  read_ahead_address_.reset();
  read_ahead_result_.reset();
  transactions_.SetAdmissionPaused(false);
}

void Applier::HandleCommit() {
  if (wait_reason_ == WaitReason::kTransactions) AbortReadsBeforeNewEpoch();
  if (wait_reason_ != WaitReason::kCommit && wait_reason_ != WaitReason::kDurability) return;
  wait_reason_ = RunStep();
  if (wait_reason_ != WaitReason::kCommit) committed_.NotifyAll();
}

Task<> Applier::Run() {
  while (core_.HasIndexes()) {
    wait_reason_ = RunStep();
    if (wait_reason_ != WaitReason::kTransactions) read_abort_time_ = kNoDeadline;
    const Status status = co_await Wait(wait_reason_);
    if (!status) core_.context.report_failure(status.error());
  }
}

Task<Status> Applier::Wait(WaitReason reason) {
  switch (reason) {
    case WaitReason::kCommit:
      co_await committed_.Wait();
      break;
    case WaitReason::kDurability:
      co_await core_.progress.Wait();
      break;
    case WaitReason::kNextTurn:
      co_await core_.runtime.Yield();
      break;
    case WaitReason::kLogRead:
      co_return co_await ReadBatches();
    case WaitReason::kTransactions:
      core_.runtime.ReachProbe("store.apply_waits_for_transaction");
      co_await transactions_.changed().Wait(read_abort_time_ > core_.runtime.Now()
                                                ? read_abort_time_
                                                : core_.runtime.Now() + kBlockingReadTimeout);
      break;
    case WaitReason::kRangeIndex:
      co_await core_.runtime.Sleep(kOverloadPollInterval);
      break;
    case WaitReason::kImport: {
      const ImportId id = *current_->change->import;
      if (imports_.Find(id) != nullptr) co_return co_await imports_.Prepare(id);
      co_return MakeError(ErrorCode::kCorruption, "the files of import {} are missing", id);
    }
  }
  co_return Status{};
}

Task<Status> Applier::ReadBatches() {
  while (read_ahead_address_ && !read_ahead_result_) co_await read_ahead_finished_.Wait();
  const LogAddress address = core_.applied.address;
  if (std::exchange(read_ahead_address_, std::nullopt) != address) {
    co_await ReadAhead(address, std::min(CountApplicableBytes(), kMaxReadBytes));
  }
  CO_ASSIGN_OR_RETURN(buffer_, *std::exchange(read_ahead_result_, std::nullopt));
  later_batches_ = buffer_.view();

  const LogAddress next_address = address + buffer_.size();
  if (CountApplicableBytes() > buffer_.size() && !core_.log->ReadCachedBatches(next_address, 0)) {
    read_ahead_address_ = next_address;
    scope_.Spawn(
        ReadAhead(next_address, std::min(CountApplicableBytes() - buffer_.size(), kMaxReadBytes)));
  }
  co_return Status{};
}

Task<> Applier::ReadAhead(LogAddress address, uint64_t max_bytes) {
  read_ahead_result_ = co_await core_.log->ReadBatches(address, max_bytes);
  read_ahead_finished_.NotifyAll();
}

Applier::WaitReason Applier::RunStep() {
  for (size_t cost = 0; core_.HasIndexes(); ++cost) {
    if (!current_) {
      if (const std::optional<WaitReason> reason = LoadNextBatch()) return *reason;
    }
    if (cost >= kStepRecordCount) return WaitReason::kNextTurn;
    if (const std::optional<WaitReason> reason = CheckPreconditions()) return *reason;
    core_.ranges->SetPosition({current_->batch.end.epoch, current_->batch.end.address});
    if (current_->change) {
      ApplyShardChange(*current_->change, current_->batch.address + kBatchHeaderBytes);
    } else {
      cost += ApplyRecords();
      if (!current_->unapplied_records.empty()) {
        core_.has_partial_batch = true;
        return WaitReason::kNextTurn;
      }
    }
    FinishBatch();
  }
  return WaitReason::kCommit;
}

std::optional<Applier::WaitReason> Applier::LoadNextBatch() {
  if (core_.is_apply_deferred || core_.IsApplyLimited()) return WaitReason::kCommit;
  if (later_batches_.empty()) {
    buffer_ = {};
    if (core_.applied.address >= core_.commit_address) return WaitReason::kCommit;
    const uint64_t byte_count = CountApplicableBytes();
    if (byte_count == 0) return WaitReason::kDurability;
    std::optional<Buffer> cached =
        core_.log->ReadCachedBatches(core_.applied.address, std::min(byte_count, kMaxReadBytes));
    if (!cached) return WaitReason::kLogRead;
    buffer_ = std::move(*cached);
    later_batches_ = buffer_.view();
  }
  const auto read_batch = [&]() -> Status {
    ASSIGN_OR_RETURN(const Batch batch, ReadBatch(later_batches_));
    // A peer supplies the commit address, and a manifest the first applied address.
    if (batch.address != core_.applied.address || batch.end.address > core_.commit_address) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the batch [{}, {}) does not fit applied address {} and commit address {}",
                       batch.address, batch.end.address, core_.applied.address,
                       core_.commit_address);
    }
    current_ = CurrentBatch{.batch = batch, .unapplied_records = batch.records};
    if (batch.has_control_record) {
      ASSIGN_OR_RETURN(current_->change, ReadShardChange(batch));
    }
    return {};
  };
  const Status status = read_batch();
  if (status) return std::nullopt;
  core_.context.report_failure(status.error());
  return WaitReason::kCommit;
}

std::optional<Applier::WaitReason> Applier::CheckPreconditions() {
  if (transactions_.is_draining()) return WaitReason::kTransactions;
  if (const std::optional<ShardChange>& change = current_->change) {
    if (change->import &&
        (imports_.Find(*change->import) == nullptr || !imports_.IsPrepared(*change->import))) {
      return WaitReason::kImport;
    }
  } else if (!core_.is_writing && !current_->batch.records.empty() &&
             core_.ranges->IsOverloaded() && !checkpointer_.is_out_of_space()) {
    // The primary limits admission instead: its records are in memory already. A flush without
    // disk space may need a later deletion.
    return WaitReason::kRangeIndex;
  }
  if (transactions_.running().empty()) return std::nullopt;
  const std::vector<TransactionEntry*> conflicts = FindConflictingTransactions();
  if (conflicts.empty()) return std::nullopt;
  // New transactions would delay the batch indefinitely.
  transactions_.SetAdmissionPaused(true);
  AbortReadsBeforeNewEpoch();
  if (core_.is_writing) return WaitReason::kTransactions;
  read_abort_time_ = std::min(read_abort_time_, core_.runtime.Now() + kBlockingReadTimeout);
  if (core_.runtime.Now() >= read_abort_time_) {
    for (TransactionEntry* entry : conflicts) entry->is_aborted = entry->needs_primary = true;
  }
  return WaitReason::kTransactions;
}

// A new primary serves only once it has applied its epoch record.
void Applier::AbortReadsBeforeNewEpoch() {
  if (core_.applied.epoch < core_.log->end().epoch) transactions_.AbortTransactions(SlotSet::All());
}

std::vector<TransactionEntry*> Applier::FindConflictingTransactions() {
  const auto select_transactions = [this](const auto& is_conflicting) {
    std::vector<TransactionEntry*> entries;
    for (TransactionEntry& entry : transactions_.running()) {
      if (is_conflicting(entry)) entries.push_back(&entry);
    }
    return entries;
  };
  if (current_->change) {
    const SlotSet slots = current_->change->GetInvalidatedSlots();
    return select_transactions(
        [&](const TransactionEntry& entry) { return slots.Contains(entry.slot); });
  }
  if (core_.is_writing) return {};
  if (current_->unapplied_records.size() > kMaxSmallBatchBytes) {
    return select_transactions([](const TransactionEntry&) { return true; });
  }
  ObjectSet changed_objects;
  std::bitset<kSlotCount> used_slots;
  std::bitset<kSlotCount> changed_slots;
  for (const TransactionEntry& entry : transactions_.running()) used_slots.set(entry.slot.value);
  DecodedRecord decoded;
  std::string_view records = current_->unapplied_records;
  while (!records.empty() && DecodeRecord(records, nullptr, decoded)) {
    if (!decoded.changes_data || !used_slots.test(decoded.key.slot.value)) continue;
    changed_slots.set(decoded.key.slot.value);
    changed_objects.insert(decoded.GetObjectId());
  }
  return select_transactions([&](const TransactionEntry& entry) {
    const auto is_changed = [&](const Key& key) {
      if (changed_objects.contains(ObjectId::ForKey(entry.slot, key.digest))) return true;
      const std::optional<KeyInfo> info = core_.keys->Find(entry.slot, key.digest);
      return info && info->collection != CollectionId{} &&
             changed_objects.contains(ObjectId::ForCollection(entry.slot, info->collection));
    };
    return changed_slots.test(entry.slot.value) &&
           (CoversSlot(entry.keys) || std::ranges::any_of(entry.keys, is_changed));
  });
}

size_t Applier::ApplyRecords() {
  const CurrentBatch& current = *current_;
  const bool is_large = current.batch.records.size() > kMaxSmallBatchBytes;
  const size_t known_digest_count = writer_.overlay().CountKeyRecords(current.batch.end.address);
  size_t cost = 0;
  // A record that stops the store also clears the overlay, which has the known digests.
  while (!core_.failure && !current.unapplied_records.empty() &&
         (!is_large || cost < kStepRecordCount)) {
    // Each record locates the next one, so their cache misses would not overlap by themselves.
    const std::string_view records = current.unapplied_records;
    PrefetchMemory(records.data(), 0,
                   static_cast<ptrdiff_t>(std::min(records.size(), kPrefetchedRecordBytes)));
    size_t window_size = 0;
    lookups_.clear();
    for (; window_size < window_.size() && !current.unapplied_records.empty(); ++window_size) {
      DecodedRecord& decoded = window_[window_size];
      if (!DecodeNextRecord(known_digest_count, decoded)) return cost;
      cost += 1 + decoded.size / kBytesPerRecordCost;
      if (!decoded.changes_data || decoded.collection != CollectionId{}) continue;
      core_.keys->PrefetchSlot(decoded.key.slot);
      lookups_.push_back(decoded.key);
    }
    core_.keys->Prefetch(lookups_);
    for (const DecodedRecord& decoded : std::span(window_).first(window_size)) {
      if (!decoded.changes_data) {
        if (const auto* record = std::get_if<WatchRecord>(&decoded.record)) {
          ApplyWatchRecord(*record);
        } else if (const auto* source = std::get_if<SourcePositionRecord>(&decoded.record)) {
          core_.sources.ApplyPosition(source->slot, source->sequence, source->position);
        }
        continue;
      }
      if (is_large) TrackCollection(decoded);
      ApplyRecord(decoded);
    }
  }
  return cost;
}

bool Applier::DecodeNextRecord(size_t known_digest_count, DecodedRecord& decoded) {
  CurrentBatch& current = *current_;
  const KeyDigest* known_digest = current.key_record_count < known_digest_count
                                      ? &writer_.overlay().GetDigest(current.key_record_count)
                                      : nullptr;
  if (!DecodeRecord(current.unapplied_records, known_digest, decoded)) [[unlikely]] {
    core_.context.report_failure(MakeError(ErrorCode::kMalformed,
                                           "malformed or unsupported log record at address {}",
                                           decoded.address)
                                     .error());
    return false;
  }
  if (!decoded.changes_data) return true;
  if (decoded.collection == CollectionId{}) {
    ++current.key_record_count;
    // A put overwrites the cached value in place.
    decoded.key.reads_value = std::holds_alternative<PutRecord>(decoded.record);
  } else if (!core_.is_writing) {
    PrefetchMemberWrite(*core_.ranges, decoded.record);
  }
  return true;
}

bool Applier::DecodeRecord(std::string_view& records, const KeyDigest* known_digest,
                           DecodedRecord& decoded) const {
  ByteReader reader(records);
  decoded.address = {current_->batch.end.address.value - records.size()};
  decoded.record = ReadRecord(reader);
  if (!reader.ok() || std::holds_alternative<ControlRecord>(decoded.record) ||
      !IsApplicable(decoded.record))
    return false;
  decoded.size = static_cast<uint32_t>(records.size() - reader.remaining().size());
  records = reader.remaining();
  decoded.collection = {};
  decoded.changes_data = true;
  std::visit(
      [&]<typename T>(const T& record) {
        if constexpr (requires { record.slot; }) decoded.key.slot = record.slot;
        if constexpr (std::is_same_v<T, AnnotationRecord> || std::is_same_v<T, WatchRecord> ||
                      std::is_same_v<T, SourcePositionRecord>) {
          decoded.changes_data = false;
        } else if constexpr (std::is_same_v<T, PutRecord>) {
          decoded.key.digest =
              known_digest != nullptr ? *known_digest : core_.hasher.ComputeDigest(record.key);
        } else if constexpr (requires { record.digest; }) {
          decoded.key.digest = record.digest;
        } else if constexpr (requires { record.collection; }) {
          decoded.collection = record.collection;
        }
      },
      decoded.record);
  return true;
}

void Applier::TrackCollection(const DecodedRecord& decoded) {
  CollectionId collection = decoded.collection;
  if (collection == CollectionId{}) {
    collection =
        core_.keys->Find(decoded.key.slot, decoded.key.digest).value_or(KeyInfo{}).collection;
  }
  if (collection == CollectionId{}) return;
  core_.partial_batch_collections.insert(ObjectId::ForCollection(decoded.key.slot, collection));
}

void Applier::ApplyRecord(const DecodedRecord& decoded) {
  // The primary marks a watch when the write enters the overlay.
  if (!watches_.empty() && !core_.is_writing) watches_.MarkModified(decoded.GetObjectId());
  if (!core_.logged_watches.empty()) core_.logged_watches.MarkModified(decoded.GetObjectId());
  if (transactions_.has_scripts() && !core_.is_writing) {
    transactions_.RecordWrite(decoded.GetObjectId());
  }
  // The checkpoint from which a sync will install that slot includes the record.
  if (!core_.missing_slots.empty() && core_.missing_slots.Contains(decoded.key.slot)) return;
  std::visit(
      [&]<typename T>(const T& record) {
        if constexpr (std::is_same_v<T, PutRecord>) {
          core_.keys->Apply(record, decoded.key.digest, decoded.address, decoded.size);
        } else if constexpr (requires { record.digest; }) {
          core_.keys->Apply(record, decoded.address);
        } else if constexpr (std::is_same_v<T, FieldRecord> || std::is_same_v<T, ScoreRecord> ||
                             std::is_same_v<T, MemberRecord> ||
                             std::is_same_v<T, RangeTombstoneRecord>) {
          core_.ranges->Apply(record);
        }
      },
      decoded.record);
}

void Applier::ApplyWatchRecord(const WatchRecord& record) {
  const Result<WatchUpdate> update = Decode<WatchUpdate>(record.payload);
  if (!update) return core_.context.report_failure(update.error());
  core_.logged_watches.ApplyUpdate(record.slot, *update);
}

void Applier::ApplyShardChange(const ShardChange& change, LogAddress address) {
  if (change.expiry) {
    core_.expiry_state = change.expiry->state;
    if (change.expiry->resets_time) core_.logged_time = current_->batch.logged_time;
    if (change.ChangesOnlyExpiryState()) return;
  }
  if (const SlotSet cleared = change.dropped_slots | change.imported_slots; !cleared.empty()) {
    core_.keys->DropSlots(cleared, address);
    core_.ranges->DropSlots(cleared);
    core_.sources.ClearSlots(cleared);
    // Their earlier data no longer matters, and every copy has the files of an import.
    core_.missing_slots = core_.missing_slots - cleared;
    core_.logged_watches.ClearSlots(cleared,
                                    change.owned_slots.value_or(core_.slots.owned_slots()));
  }
  if (change.import) imports_.Install(*change.import, change.imported_slots, address);
  if (change.owned_slots) core_.slots.SetOwnedSlots(*change.owned_slots);
  core_.slots.SetLostSlots(change.UpdateLostSlots(core_.slots.lost_slots()));
  if (change.migration_state) core_.migration_state = *change.migration_state;
  if (change.property_updates) core_.properties.Apply(*change.property_updates);
  if (change.source) core_.sources.ApplyChange(*change.source);
  watches_.MarkSlotsModified(change.GetReplacedSlots(), change.dropped_slots);
  if (core_.key_observer != nullptr && !change.GetInvalidatedSlots().empty()) {
    core_.key_observer->HandleReplacedSlots();
  }
  core_.state_changed.NotifyAll();
}

void Applier::FinishBatch() {
  const bool computes_digest = current_->change && current_->change->computes_digest;
  core_.applied = current_->batch.end;
  if (current_->change) core_.log->ForgetControlBatches(core_.applied.address);
  core_.logged_time = std::max(core_.logged_time, current_->batch.logged_time);
  current_.reset();
  if (!core_.partial_batch_collections.empty()) core_.partial_batch_collections.clear();
  if (std::exchange(core_.has_partial_batch, false)) transactions_.changed().NotifyAll();
  transactions_.SetAdmissionPaused(false);
  writer_.HandleAppliedBatch(core_.applied.address);
  core_.progress.NotifyAll();
  if (computes_digest && core_.IsReadable()) checkpointer_.HandleDigestRecord();
  checkpointer_.HandleAppliedBatch();
}

uint64_t Applier::CountApplicableBytes() const {
  return std::min(core_.commit_address, core_.log->durable_address()) - core_.applied.address;
}

}  // namespace pinkv

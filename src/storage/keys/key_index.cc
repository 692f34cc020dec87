#include "storage/keys/key_index.h"

#include <algorithm>
#include <numeric>

#include "base/check.h"
#include "base/serialization.h"
#include "storage/keys/compaction.h"
#include "storage/keys/compaction_planner.h"
#include "storage/keys/index_verification.h"
#include "storage/keys/key_loader.h"
#include "storage/keys/live_key_counter.h"
#include "storage/keys/segment_repair.h"
#include "storage/keys/value_loader.h"
#include "storage/keys/value_reader.h"
#include "storage/log/repair_source.h"
#include "storage/log/rewrite_space.h"
#include "storage/log/stored_expiry.h"

namespace pinkv {
namespace {

constexpr uint64_t kMemoryBytesPerSection = 9;
// In units of one examined cell.
constexpr size_t kExpiryStepCost = 8192;
constexpr size_t kExpiredKeyCost = 32;
constexpr Duration kLeasePollInterval = 1s;
// A failed compaction fills the disk for a moment, so it is not repeated often.
constexpr Duration kCompactionRetryInterval = 10 * kOutOfSpaceRetryInterval;

}  // namespace

Task<Result<std::unique_ptr<KeyIndex>>> KeyIndex::Open(StorageContext& context, RecordLog& log,
                                                       KeyIndexSnapshot snapshot, LogAddress cut) {
  CO_ASSIGN_OR_RETURN(auto space, co_await LoadKeys(context, std::move(snapshot)));
  co_return std::make_unique<KeyIndex>(std::move(space), log, cut);
}

Task<Result<std::unique_ptr<KeySpace>>> KeyIndex::LoadKeys(StorageContext& context,
                                                           KeyIndexSnapshot snapshot) {
  CO_RETURN_IF_ERROR(CheckFormatVersion(snapshot));
  CO_ASSIGN_OR_RETURN(const VerifiedIndexes indexes,
                      co_await VerifyIndexes(context, snapshot.files, std::nullopt));
  auto space = std::make_unique<KeySpace>(context);
  KeyLoader loader(*space, std::nullopt);
  CO_RETURN_IF_ERROR(co_await loader.Load(std::move(snapshot.files), indexes));
  loader.Install(SlotSet::All());
  co_return space;
}

KeyIndex::KeyIndex(std::unique_ptr<KeySpace> space, RecordLog& log, LogAddress cut)
    : context_(space->context()),
      owned_space_(std::move(space)),
      flusher_(space_, log, cut),
      values_(std::make_unique<ValueReader>(space_, log, flusher_)),
      value_loader_(std::make_unique<ValueLoader>(*values_)),
      import_mutex_(context_.runtime, 1),
      segments_changed_(context_.runtime),
      scope_(context_.runtime, &context_.background_group) {
  for (const SlotId slot : SlotSet::All().ToVector()) RecountKeys(slot);
  expiring_key_count_ = CountExpiringKeysIn(SlotSet::All());
  scope_.Spawn(RunCompactions());
}

KeyIndex::~KeyIndex() = default;

// ---- Lookups

void KeyIndex::Prefetch(std::span<const KeyLookup> lookups) const {
  space_.tables().PrefetchAll(lookups);
  for (const KeyLookup& lookup : lookups) {
    if (!lookup.reads_value) continue;
    if (const KeyEntry* entry = space_.tables().FindEntry(lookup.slot, lookup.digest)) {
      values_->Prefetch(*entry);
    }
  }
}

std::optional<KeyInfo> KeyIndex::Find(SlotId slot, const KeyDigest& digest) const {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  if (!entry) return std::nullopt;
  return space_.tables().FindTable(slot)->GetInfo(*entry);
}

bool KeyIndex::IsCollectionLive(SlotId slot, CollectionId collection) const {
  const KeyTable* table = space_.tables().FindTable(slot);
  return table && table->HasCollection(collection);
}

uint64_t KeyIndex::CountKeysIn(const SlotSet& slots) const {
  uint64_t count = 0;
  for (const auto [first, last] : slots.ranges()) {
    count += std::reduce(key_counts_.begin() + first.value, key_counts_.begin() + last.value + 1);
  }
  return count;
}

void KeyIndex::RecountKeys(SlotId slot) {
  const KeyTable* table = space_.tables().FindTable(slot);
  key_counts_[slot.value] = table ? table->key_count() - table->CountAnchors() : 0;
}

uint64_t KeyIndex::CountExpiringKeysIn(const SlotSet& slots) const {
  uint64_t count = 0;
  for (const SlotId slot : slots.ToVector()) {
    if (const KeyTable* table = space_.tables().FindTable(slot))
      count += table->expiring_key_count();
  }
  return count;
}

uint64_t KeyIndex::GetIndexMemoryBytes() const {
  return space_.GetMemoryBytes() + flusher_.GetMemoryBytes();
}

void KeyIndex::SetSectionMemoryLimit(uint64_t limit_bytes) {
  max_section_count_ = limit_bytes / kMemoryBytesPerSection;
}

// ---- Values

std::optional<PutRecord> KeyIndex::ReadCached(SlotId slot, const KeyDigest& digest) {
  return values_->ReadCached(slot, digest);
}

std::optional<std::string_view> KeyIndex::FindCachedName(SlotId slot,
                                                         const KeyDigest& digest) const {
  return values_->FindCachedName(slot, digest);
}

uint64_t KeyIndex::GetUncachedSize(SlotId slot, const KeyDigest& digest) const {
  return values_->GetUncachedSize(slot, digest);
}

Task<Result<PutRecord>> KeyIndex::Read(SlotId slot, KeyDigest digest, Buffer& storage,
                                       ReadScope scope) {
  return values_->Read(slot, digest, storage, scope);
}

Semaphore& KeyIndex::large_read_mutex() { return values_->large_read_mutex(); }

void KeyIndex::SetCacheCapacity(uint64_t capacity_bytes) {
  values_->cache().SetCapacity(capacity_bytes);
}

std::optional<LogAddress> KeyIndex::FindCurrentSince(SlotId slot, const KeyDigest& digest) const {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  if (!entry) return std::nullopt;
  if (!entry->location().is_in_log()) return std::max(flusher_.frozen_cut(), last_import_end_);
  return entry->location().GetAddress(flusher_.flushed_address()) + 1;
}

bool KeyIndex::StartRepairs() {
  bool has_damage = false;
  for (const SegmentHandle handle : space_.segments().listed()) {
    const DataFile& file = *space_.segments()[handle].content.file->data_file();
    has_damage |= context_.repair->IsDamaged(file);
    if (context_.repair->IsRepairDue(file)) segments_changed_.NotifyAll();
  }
  return has_damage;
}

Task<> KeyIndex::AuditLostRecords(LossAudit& audit) {
  return pinkv::AuditLostRecords(space_, audit);
}

// ---- Scans

std::optional<uint32_t> KeyIndex::Scan(SlotId slot, uint32_t cursor, size_t count,
                                       const KeyVisitor& visit) const {
  const KeyTable* table = space_.tables().FindTable(slot);
  if (!table) return std::nullopt;
  return table->Scan(cursor, count, [&](const KeyEntry& entry) {
    visit(slot, entry.digest, table->GetInfo(entry));
  });
}

bool KeyIndex::ScanExpired(UnixMillis now, const KeyVisitor& visit) {
  ExpiryCycle& cycle = expiry_cycle_;
  if (now < cycle.earliest_expiry) return false;
  for (size_t cost = 0; cost < kExpiryStepCost && cycle.slot.value < kSlotCount; ++cost) {
    KeyTable::ExpiryScan scan;
    if (KeyTable* table = space_.tables().FindTable(cycle.slot)) {
      scan = table->ScanExpired(cycle.cursor, now, [&](const KeyEntry& entry) {
        visit(cycle.slot, entry.digest, table->GetInfo(entry));
        cost += kExpiredKeyCost;
      });
    }
    cost += scan.scanned_entry_count;
    cycle.earliest_passed_expiry = std::min(cycle.earliest_passed_expiry, scan.earliest_expiry);
    cycle.cursor = scan.next_cursor.value_or(0);
    if (!scan.next_cursor) ++cycle.slot.value;
  }
  if (cycle.slot.value == kSlotCount) cycle = {.earliest_expiry = cycle.earliest_passed_expiry};
  return now >= cycle.earliest_expiry;
}

// ---- Committed records

void KeyIndex::Apply(const PutRecord& record, const KeyDigest& digest, LogAddress address,
                     uint32_t size) {
  KeyTable& table = space_.tables().GetOrCreateTable(record.slot);
  auto [entry, is_new] = table.FindOrInsert(digest);
  if (!is_new) space_.segments().RemoveReference(entry);
  const bool replaces_flushed_record = !is_new && flusher_.MarkSuperseded(entry);
  flusher_.MarkNeeded(address);
  entry.SetLogLocation(address, replaces_flushed_record);
  entry.size_class = EncodeSizeClass(size);
  values_->HandlePut(entry, record);
  const KeyInfo info = GetKeyInfo(record);
  TrackExpiry(record.slot, digest, table.GetInfo(entry), info);
  // Only an extended entry can be an anchor, so most overwrites leave the count's cache line alone.
  const bool was_extended = entry.is_extended();
  table.SetInfo(entry, info);
  if (is_new || was_extended || entry.is_extended()) RecountKeys(record.slot);
}

void KeyIndex::Apply(const DeleteRecord& record, LogAddress address) {
  KeyTable& table = space_.tables().GetOrCreateTable(record.slot);
  KeyEntry* entry = table.Find(record.digest);
  if (!entry) return;
  space_.segments().RemoveReference(*entry);
  if (flusher_.MarkSuperseded(*entry)) flusher_.MarkNeeded(address);
  TrackExpiry(record.slot, record.digest, table.GetInfo(*entry), {});
  values_->HandleDelete(*entry);
  table.Erase(*entry);
  RecountKeys(record.slot);
}

void KeyIndex::Apply(const ExpiryRecord& record, LogAddress address) {
  KeyTable& table = space_.tables().GetOrCreateTable(record.slot);
  KeyEntry* entry = table.Find(record.digest);
  if (!entry) return;
  flusher_.MarkNeeded(address);
  const KeyInfo info = table.GetInfo(*entry);
  KeyInfo new_info = info;
  new_info.expiry = record.expiry;
  TrackExpiry(record.slot, record.digest, info, new_info);
  table.SetExpiry(*entry, record.expiry);
  if (entry->is_extended()) RecountKeys(record.slot);
}

void KeyIndex::TrackExpiry(SlotId slot, const KeyDigest& digest, const KeyInfo& old_info,
                           const KeyInfo& new_info) {
  for (LiveKeyCounter* counter : live_key_counters_) {
    counter->HandleKeyChange(slot, digest, old_info, new_info);
  }
  if (old_info.GetNextDeadline() != kNoExpiry) --expiring_key_count_;
  const UnixMillis deadline = new_info.GetNextDeadline();
  if (deadline == kNoExpiry) return;
  ++expiring_key_count_;
  expiry_cycle_.LowerBounds(deadline);
}

// ---- Whole slots

void KeyIndex::DropSlots(const SlotSet& slots, LogAddress address) {
  if (slots.empty()) return;
  for (LiveKeyCounter* counter : live_key_counters_) counter->HandleDroppedSlots(slots);
  expiring_key_count_ -= CountExpiringKeysIn(slots);
  for (const SlotId slot : slots.ToVector()) {
    space_.RetireTable(space_.tables().ExchangeTable(slot, nullptr));
    RecountKeys(slot);
  }
  space_.segments().DropSlots(slots);
  flusher_.DropSlots(slots, address);
  if (compaction_) compaction_->DropSlots(slots);
  segments_changed_.NotifyAll();
}

Task<Status> KeyIndex::PrepareImport(ImportId id, KeyIndexSnapshot snapshot) {
  if (IsImportPrepared(id)) co_return Status{};
  CO_RETURN_IF_ERROR(CheckFormatVersion(snapshot));
  const Semaphore::Permit permit = co_await import_mutex_.Acquire();
  if (IsImportPrepared(id)) co_return Status{};
  // The apply loop may be waiting for this, so it has the highest priority.
  CO_ASSIGN_OR_RETURN(const VerifiedIndexes indexes,
                      co_await VerifyIndexes(context_, snapshot.files, WorkClass::kFlush));
  auto loader = std::make_unique<KeyLoader>(space_, WorkClass::kFlush);
  CO_RETURN_IF_ERROR(co_await loader->Load(std::move(snapshot.files), indexes));
  imports_[id] = std::move(loader);
  co_return Status{};
}

void KeyIndex::DiscardImport(ImportId id) { imports_.erase(id); }

void KeyIndex::ImportSlots(ImportId id, const SlotSet& slots, LogAddress address) {
  const auto import = imports_.extract(id);
  PINKV_CHECK(import, "import {} is not prepared", id);
  DropSlots(slots, address);
  last_import_end_ = address + 1;
  import.mapped()->Install(slots);
  for (const SlotId slot : slots.ToVector()) RecountKeys(slot);
  expiring_key_count_ += CountExpiringKeysIn(slots);
  expiry_cycle_.LowerBounds(0);
}

// ---- Checkpoints and compaction

void KeyIndex::Freeze(LogAddress cut) {
  flusher_.Freeze(cut);
  frozen_replaced_bytes_ = space_.segments().replaced_bytes();
}

Task<Result<KeyIndexSnapshot>> KeyIndex::Flush() {
  Result<FileSet> files = co_await flusher_.Flush();
  segments_changed_.NotifyAll();
  if (!files) co_return std::unexpected(files.error());
  released_replaced_bytes_ = frozen_replaced_bytes_;
  co_return KeyIndexSnapshot{std::move(*files), Encode(kValueSegmentFormatVersion)};
}

uint64_t KeyIndex::GetObsoleteBytes() const {
  return space_.segments().replaced_bytes() - released_replaced_bytes_;
}

Task<> KeyIndex::RunCompactions() {
  CompactionPlanner planner(space_);
  while (true) {
    co_await context_.runtime.Yield();
    auto [inputs, worker_count, needs_polling] = co_await planner.ChooseInputs(max_section_count_);
    inputs = SelectInputsAroundDamage(space_, std::move(inputs));
    if (inputs.empty()) {
      co_await segments_changed_.Wait(needs_polling ? context_.runtime.Now() + kLeasePollInterval
                                                    : kNoDeadline);
      continue;
    }
    uint64_t output_bytes = 0;
    for (const SegmentHandle input : inputs) {
      output_bytes += space_.segments()[input].usage.retained_bytes();
    }
    DiskReservation reservation = ReserveRewriteSpace(context_, output_bytes);
    compaction_ = std::make_unique<Compaction>(space_, inputs);
    const Status status = co_await compaction_->Run(worker_count);
    reservation = {};
    compaction_.reset();
    // After kUnavailable the repair of an input is deferred, so the next plan omits it.
    if (status || status.error().code == ErrorCode::kUnavailable) continue;
    if (status.error().code != ErrorCode::kNoSpace) {
      co_return context_.report_failure(status.error());
    }
    co_await context_.runtime.Sleep(kCompactionRetryInterval);
  }
}

}  // namespace pinkv

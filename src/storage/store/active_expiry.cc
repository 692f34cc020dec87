#include "storage/store/active_expiry.h"

#include "base/slot_ranges.h"
#include "runtime/async/combinators.h"
#include "storage/keys/value_segment.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

// The delay after a step when no key is due, when few are, and when the step deleted many.
constexpr Duration kIdleDelay = 100ms;
constexpr Duration kSearchDelay = 5ms;
constexpr Duration kBacklogDelay = 500us;
constexpr size_t kBacklogKeyCount = 16;
// In units of one examined key.
constexpr size_t kSweepStepCost = 4096;
constexpr size_t kSweptKeyCost = 16;
constexpr size_t kSweepPageKeyCount = 256;
constexpr size_t kMaxConcurrentNameReads = 8;
// After a backlog of this age, expiry takes more of the disk, before expired keys fill the node.
constexpr Duration kMaxBacklogDuration = 5min;
constexpr size_t kMaxConcurrentBacklogNameReads = 64;
constexpr Duration kNameRetryDelay = 5s;
constexpr size_t kMaxDueHashCount = 1024;
constexpr Duration kHashRetryDelay = 1s;

bool IsKeyDue(const KeyInfo& info, UnixMillis time) {
  return info.expiry != kNoExpiry && GetDeadline(info.expiry) <= time;
}

}  // namespace

ActiveExpiry::ActiveExpiry(StoreCore& core, TransactionTable& transactions, LogWriter& writer,
                           const ResourceMonitor& resources, ActivityCount& readers)
    : core_(core),
      transactions_(transactions),
      writer_(writer),
      resources_(resources),
      readers_(readers),
      scope_(core.runtime) {
  scope_.Spawn(Run());
}

Task<> ActiveExpiry::Run() {
  while (true) {
    if (!core_.is_writing) {
      backlog_start_time_.reset();
      co_await core_.state_changed.Wait();
    } else if (core_.keys->CountExpiringKeys() == 0 && core_.expiry_state.floors.empty()) {
      backlog_start_time_.reset();
      co_await core_.progress.Wait();
      co_await core_.runtime.Sleep(kIdleDelay);
    } else {
      const Duration delay = RunStep();
      if (!unnamed_keys_.empty()) co_await DeleteUnnamedKeys();
      co_await core_.runtime.Sleep(delay);
    }
  }
}

Duration ActiveExpiry::RunStep() {
  if (resources_.IsOverloaded()) return kSearchDelay;
  if (!resources_.CheckWrite(WriteKind::kKeyDeletion)) return kIdleDelay;
  writer_.UpdateTime();
  if (!backlog_start_time_) backlog_start_time_ = core_.runtime.Now();
  if (!deferred_keys_.empty() && core_.runtime.Now() >= name_retry_time_) deferred_keys_ = {};
  size_t deleted_count = 0;
  const bool may_have_more = core_.keys->ScanExpired(
      writer_.time(), [&](SlotId slot, const KeyDigest& digest, const KeyInfo& info) {
        if (core_.sources.IsFollowing(slot) && !info.IsTemporaryKey()) return;
        if (IsNameReadDeferred(slot, digest)) return;
        const bool is_key_due = IsKeyDue(info, writer_.time());
        if (is_key_due ? transactions_.IsAliveForScript(slot, GetDeadline(info.expiry))
                       : !ShouldReportHash(slot, digest, info)) {
          return;
        }
        // A pending write or deletion would make the read of its name useless.
        if (is_key_due && writer_.overlay().FindEntry(slot, digest) != nullptr) return;
        if (!info.field_deadlines.empty() || NeedsName(info)) {
          unnamed_keys_.emplace_back(slot, digest);
        } else if (!DeleteIfUnused(slot, digest, info)) {
          return;
        }
        ++deleted_count;
      });
  if (!may_have_more) backlog_start_time_.reset();
  if (SweepFloors() || deleted_count >= kBacklogKeyCount) return kBacklogDelay;
  return may_have_more ? kSearchDelay : kIdleDelay;
}

bool ActiveExpiry::NeedsName(const KeyInfo& info) const {
  if (info.IsTemporaryKey()) return false;
  return core_.context.is_log_annotated ||
         (core_.key_observer != nullptr && core_.key_observer->NeedsExpiredKeyNames());
}

bool ActiveExpiry::IsNameReadDeferred(SlotId slot, const KeyDigest& digest) const {
  return !deferred_keys_.empty() && deferred_keys_.contains(ObjectId::ForKey(slot, digest));
}

bool ActiveExpiry::SweepFloors() {
  SlotSet floored_slots;
  for (const ExpiryWatermark& floor : writer_.expiry_state().floors) {
    floored_slots = floored_slots | floor.slots;
  }
  if (floored_slots.empty()) return false;
  if (core_.applied.address < writer_.floor_change_end()) return false;
  // The deletions and overlay entries that the sweep has passed do not survive a stop.
  if (sweep_.floor_change_end != writer_.floor_change_end() ||
      sweep_.stop_count != writer_.stop_count()) {
    sweep_ = {.floor_change_end = writer_.floor_change_end(), .stop_count = writer_.stop_count()};
  }
  std::vector<SlotRange> swept_slots;
  size_t budget = kSweepStepCost;
  for (const SlotId slot : floored_slots.ToVector()) {
    // A slot that arrives or leaves keeps its floors for as long as it has keys.
    const bool is_empty = core_.keys->CountKeys(slot) == 0;
    if (!is_empty &&
        (core_.slots.GetAccess(slot) != SlotAccess::kOwned || core_.sources.IsFollowing(slot))) {
      continue;
    }
    if (!is_empty && !SweepSlot(slot, budget)) break;
    swept_slots.push_back({slot, slot});
  }
  if (!swept_slots.empty()) writer_.RemoveFloors(UniteSlotRanges(swept_slots));
  return budget == 0;
}

bool ActiveExpiry::SweepSlot(SlotId slot, size_t& budget) {
  if (std::exchange(sweep_.slot, slot) != slot) sweep_.cursor = 0;
  bool has_remaining_key = false;
  const auto visit = [&](SlotId /*slot*/, const KeyDigest& digest, const KeyInfo& info) {
    // An overlay entry replaces the key, and precedes the removal of the floor in the log.
    const bool is_due = core_.expiry_state.IsBelowFloor(slot, info.expiry) &&
                        writer_.overlay().FindEntry(slot, digest) == nullptr;
    if (is_due && IsNameReadDeferred(slot, digest)) {
      has_remaining_key = true;
      return;
    }
    // No deadline tells an archive's readers that such a key has expired.
    if (is_due && core_.context.is_log_annotated && !info.IsTemporaryKey()) {
      unnamed_keys_.emplace_back(slot, digest);
      has_remaining_key = true;
      budget = 0;
    } else if (is_due && !DeleteIfUnused(slot, digest, info)) {
      has_remaining_key = true;
    }
    budget -= std::min(budget, is_due ? kSweptKeyCost : 1);
  };
  while (budget > 0) {
    const std::optional<uint32_t> next_cursor =
        core_.keys->Scan(slot, sweep_.cursor, kSweepPageKeyCount, visit);
    if (has_remaining_key) return false;
    sweep_.cursor = next_cursor.value_or(0);
    if (!next_cursor) return true;
  }
  return false;
}

Task<DueHash> ActiveExpiry::TakeDueHash() {
  while (due_hashes_.empty()) co_await hash_found_.Wait();
  DueHash hash = std::move(due_hashes_.front());
  due_hashes_.pop_front();
  co_return hash;
}

bool ActiveExpiry::ShouldReportHash(SlotId slot, const KeyDigest& digest, const KeyInfo& info) {
  if (core_.runtime.Now() >= report_reset_time_) {
    reported_hashes_ = {};
    report_reset_time_ = core_.runtime.Now() + kHashRetryDelay;
  }
  if (due_hashes_.size() + unnamed_keys_.size() >= kMaxDueHashCount ||
      core_.slots.GetAccess(slot) != SlotAccess::kOwned) {
    return false;
  }
  const UnixMillis deadline = info.field_deadlines.earliest;
  return std::exchange(reported_hashes_[ObjectId::ForKey(slot, digest)], deadline) != deadline;
}

Task<> ActiveExpiry::DeleteUnnamedKeys() {
  const ActivityCount::Guard guard = readers_.AddOperation();
  const auto keys = std::exchange(unnamed_keys_, {});
  are_losses_confirmed_.reset();
  const bool is_behind =
      backlog_start_time_ && core_.runtime.Now() - *backlog_start_time_ >= kMaxBacklogDuration;
  (void)co_await RunConcurrently(
      core_.runtime, keys.size(),
      is_behind ? kMaxConcurrentBacklogNameReads : kMaxConcurrentNameReads,
      [&](size_t index) { return DeleteAfterReadingName(keys[index].first, keys[index].second); });
}

// The voters alone decide a kDataLoss, and a copy that is down soon stops being one.
Task<bool> ActiveExpiry::IsNameLost(Error error) {
  RepairSource* repair = core_.context.repair;
  if (error.code != ErrorCode::kDataLoss) co_return false;
  if (repair == nullptr) co_return true;
  // The check covers only the records that a repair has marked as lost.
  if (repair->has_damage()) co_return false;
  if (!are_losses_confirmed_) {
    are_losses_confirmed_ = (co_await repair->CheckLossesAreConfirmed(SlotSet::All())).has_value();
  }
  co_return *are_losses_confirmed_;
}

// A key that it skips is still due, so a later step finds it again.
Task<Status> ActiveExpiry::DeleteAfterReadingName(SlotId slot, KeyDigest digest) {
  if (!core_.is_writing || !core_.keys->Find(slot, digest)) co_return {};
  Buffer storage;
  std::optional<std::string> name(core_.keys->FindCachedName(slot, digest));
  if (!name) {
    // The removal of fields finds the value in the cache.
    const bool is_hash = !core_.keys->Find(slot, digest)->field_deadlines.empty();
    const auto record = co_await core_.keys->Read(slot, digest, storage,
                                                  is_hash ? ReadScope::kAnyCopy : ReadScope::kName);
    if (record) {
      name = record->key;
    } else if (record.error().code == ErrorCode::kDataLoss) {
      name = FindKeyName(storage.view(), core_.hasher, digest);
    }
    if (!name && core_.context.is_log_annotated && !co_await IsNameLost(record.error())) {
      // Another copy may still have the name, without which the archive's readers keep the key.
      deferred_keys_.insert(ObjectId::ForKey(slot, digest));
      if (deferred_keys_.size() == 1) name_retry_time_ = core_.runtime.Now() + kNameRetryDelay;
      co_return {};
    }
  }
  if (!core_.is_writing || core_.sources.IsFollowing(slot) ||
      !resources_.CheckWrite(WriteKind::kKeyDeletion)) {
    co_return {};
  }
  writer_.UpdateTime();
  const std::optional<KeyInfo> info = core_.keys->Find(slot, digest);
  if (info && IsKeyDue(*info, writer_.time())) {
    if (transactions_.IsAliveForScript(slot, GetDeadline(info->expiry))) co_return {};
    DeleteIfUnused(slot, digest, *info, name);
  } else if (info && core_.expiry_state.IsBelowFloor(slot, info->expiry)) {
    DeleteIfUnused(slot, digest, *info, name);
  } else if (info && name && !info->field_deadlines.empty()) {
    due_hashes_.push_back({slot, std::move(*name)});
    hash_found_.NotifyAll();
  }
  co_return {};
}

bool ActiveExpiry::DeleteIfUnused(SlotId slot, const KeyDigest& digest, const KeyInfo& info,
                                  std::optional<std::string_view> name) {
  // An overlay entry or a running transaction may give the key a later expiry than the index has.
  const Key key{.digest = digest};
  if (writer_.overlay().FindEntry(slot, digest) != nullptr ||
      !transactions_.CanStart(slot, {&key, 1}, TransactionMode::kReadWrite)) {
    return false;
  }
  writes_.Clear();
  if (core_.context.is_log_annotated) {
    writes_.AddAnnotation(
        name && !info.IsTemporaryKey()
            ? AnnotationRecord{slot, AnnotationKind::kExpired, info.type, 0, *name}
            : AnnotationRecord{slot, AnnotationKind::kInternal});
  }
  writes_.AddDelete(slot, digest);
  const LogAddress address = writer_.AddWrites(slot, writes_);
  if (info.IsTemporaryKey()) return true;
  ++core_.context.counters.expired_key_count;
  if (core_.key_observer != nullptr) {
    core_.key_observer->HandleExpiredKey(slot, digest, info, name, address);
  }
  return true;
}

}  // namespace pinkv

// ScanKeys and CountLiveKeys.
#include <algorithm>

#include "runtime/async/combinators.h"
#include "storage/keys/live_key_counter.h"
#include "storage/store/key_name_cache.h"
#include "storage/store/scan_position.h"
#include "storage/store/store_impl.h"
#include "storage/store/transaction.h"

namespace pinkv {
namespace {

constexpr size_t kMaxPageKeyCount = 1024;
constexpr size_t kReadConcurrency = 8;
// The end of a transaction is not a notification of the store's progress.
constexpr Duration kHoldPollInterval = 5ms;
constexpr Duration kDecisionTimeout = 8s;
// Exceeds the interval of a replica's acknowledgements, and that in which it applies the log.
constexpr Duration kLongWriteDelay = 150ms;

struct Candidate {
  SlotId slot;
  KeyDigest digest;
  KeyInfo info;                   // When the page began.
  std::optional<ScannedKey> key;  // Stays empty if the key is gone before it is read.
  bool needs_disk_read = false;
};

struct CandidatePage {
  std::vector<Candidate> candidates;
  uint64_t next_cursor = 0;
};

// Visits the keys from `position` to the next multiple of kScanCursorAlignment, and returns that
// multiple, or nullopt if the slot has no further key.
std::optional<uint32_t> AlignPosition(const KeyIndex& keys, SlotId slot,
                                      std::optional<uint32_t> position,
                                      const KeyIndex::KeyVisitor& visit) {
  while (position && *position % kScanCursorAlignment != 0) {
    const uint64_t boundary = AlignUp(uint64_t{*position}, kScanCursorAlignment);
    bool has_reached_boundary = false;
    position =
        keys.Scan(slot, *position, 1, [&](SlotId, const KeyDigest& digest, const KeyInfo& info) {
          has_reached_boundary = digest.words[0] >= boundary;
          if (!has_reached_boundary) visit(slot, digest, info);
        });
    if (has_reached_boundary) return static_cast<uint32_t>(boundary);
  }
  return position;
}

CandidatePage FindCandidates(const KeyIndex& keys, const SlotSet& slots, uint64_t cursor,
                             size_t count) {
  CandidatePage page;
  page.candidates.reserve(count);
  const KeyIndex::KeyVisitor add_candidate = [&](SlotId slot, const KeyDigest& digest,
                                                 const KeyInfo& info) {
    page.candidates.push_back({slot, digest, info, std::nullopt});
  };
  const uint64_t first_slot = cursor >> 32;
  for (const SlotRange& range : slots.ranges()) {
    for (uint64_t slot = std::max<uint64_t>(range.first.value, first_slot);
         slot <= range.last.value; ++slot) {
      std::optional<uint32_t> position = slot == first_slot ? static_cast<uint32_t>(cursor) : 0;
      while (position) {
        if (page.candidates.size() >= count) {
          page.next_cursor = slot << 32 | *position;
          return page;
        }
        const SlotId slot_id{static_cast<uint16_t>(slot)};
        position = keys.Scan(slot_id, *position, count - page.candidates.size(), add_candidate);
        position = AlignPosition(keys, slot_id, position, add_candidate);
      }
    }
  }
  return page;
}

// Whether the applied log shows that a key with `stored_expiry` is alive, or that it has expired.
// Otherwise a write may yet extend it, and a primary logs the time that will decide it.
bool RequestExpiryDecision(StoreCore& core, LogWriter& writer, SlotId slot,
                           UnixMillis stored_expiry) {
  if (stored_expiry == kNoExpiry || IsExpirySuspended(core.sources, slot)) return true;
  if (!writer.UpdateTime() || writer.IsTimeResetPending()) return false;
  const UnixMillis deadline = GetDeadline(stored_expiry);
  if (deadline > writer.time() || core.expiry_state.IsBelowFloor(slot, stored_expiry)) return true;
  if (deadline <= core.logged_time) return !core.expiry_state.IsHeld(slot, stored_expiry);
  writer.RequireLoggedTime(deadline);
  return false;
}

Task<Result<std::optional<KeyInfo>>> FindUnexpiredKey(StoreCore& core, LogWriter& writer,
                                                      SlotId slot, KeyDigest digest) {
  const MonotonicTime deadline = core.runtime.Now() + kDecisionTimeout;
  while (core.runtime.Now() < deadline) {
    CO_RETURN_IF_ERROR(core.CheckReadable());
    // The rest of a partial batch may recreate or extend the key.
    if (!core.has_partial_batch) {
      const std::optional<KeyInfo> info = core.keys->Find(slot, digest);
      if (!info) co_return std::nullopt;
      if (RequestExpiryDecision(core, writer, slot, info->expiry)) {
        const bool is_expired = core.IsExpired(slot, info->expiry, core.logged_time);
        co_return is_expired ? std::nullopt : info;
      }
    }
    co_await core.progress.WaitFor(kHoldPollInterval);
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "the expiry or write of a key in slot {} was not applied within {} s", slot,
                      kDecisionTimeout / 1s);
}

std::optional<std::string_view> FindNameInMemory(StoreCore& core, const KeyNameCache* names,
                                                 const Candidate& candidate) {
  const auto name = names != nullptr
                        ? names->FindName(core.hasher, candidate.slot, candidate.digest)
                        : std::nullopt;
  return name ? name : core.keys->FindCachedName(candidate.slot, candidate.digest);
}

// ReadCandidate without a coroutine. Returns false if that would wait.
bool TryReadCandidate(StoreCore& core, LogWriter& writer, const KeyNameCache* names,
                      Candidate& candidate) {
  const KeyInfo& info = candidate.info;
  if (!RequestExpiryDecision(core, writer, candidate.slot, info.expiry)) return false;
  if (core.IsExpired(candidate.slot, info.expiry, core.logged_time)) return true;
  const auto name = FindNameInMemory(core, names, candidate);
  if (name) candidate.key = ScannedKey{std::string(*name), info.type};
  return name.has_value();
}

Task<Status> ReadCandidate(StoreCore& core, LogWriter& writer, const KeyNameCache* names,
                           Candidate& candidate) {
  CO_ASSIGN_OR_RETURN(const std::optional<KeyInfo> info,
                      co_await FindUnexpiredKey(core, writer, candidate.slot, candidate.digest));
  if (!info) co_return Status{};
  Buffer storage;
  auto name = FindNameInMemory(core, names, candidate);
  if (!name) {
    candidate.needs_disk_read = true;
    const LogAddress applied_address = core.applied.address;
    const auto stored =
        co_await core.keys->Read(candidate.slot, candidate.digest, storage, ReadScope::kName);
    // A scan locks no key, so one may be deleted, and then recreated, while its read waits.
    if (!stored && stored.error().code == ErrorCode::kNotFound &&
        (!core.IsReadable() || core.has_partial_batch || core.applied.address != applied_address)) {
      co_return co_await ReadCandidate(core, writer, names, candidate);
    }
    if (stored) {
      name = stored->key;
    } else if (stored.error().code == ErrorCode::kDataLoss) {
      name = FindKeyName(storage.view(), core.hasher, candidate.digest);
    }
    if (!name) co_return std::unexpected(stored.error());
  }
  candidate.key = ScannedKey{std::string(*name), info->type};
  co_return Status{};
}

Status CheckKeysAreCertain(const KeyIndex& keys, const SlotSet& slots) {
  if (!keys.space().pool().has_had_uncertain_key()) return {};
  for (const SlotId slot : slots.ToVector()) {
    const KeyTable* table = keys.space().tables().FindTable(slot);
    if (table != nullptr && table->has_uncertain_keys()) return MakeUncertainKeyError(slot);
  }
  return {};
}

// Checks only the slots between the cursors, so that a whole scan checks each about once.
Status CheckPageIsLoaded(const StoreCore& core, const SlotSet& slots, uint64_t cursor,
                         uint64_t next_cursor) {
  if (core.sources.sessions().empty() || cursor >> 32 >= kSlotCount) return {};
  const uint64_t last_slot = next_cursor == 0 ? kSlotCount - 1 : next_cursor >> 32;
  const SlotSet page_slots(SlotId{static_cast<uint16_t>(cursor >> 32)},
                           SlotId{static_cast<uint16_t>(last_slot)});
  return CheckSlotsAreLoaded(core.sources, page_slots & slots & core.slots.owned_slots());
}

// Starts at a batch boundary. Nullopt if slots were replaced meanwhile, or if a running write may
// extend a key whose deadline is not after `time`.
Task<std::optional<uint64_t>> TryCountLiveKeys(StoreCore& core, SlotSet slots, UnixMillis time) {
  const ExpiryState state = core.expiry_state;
  UnixMillis max_deadline = time;
  for (const ExpiryWatermark& floor : state.floors)
    max_deadline = std::max(max_deadline, floor.time);
  bool has_held_key = false;
  const auto is_expired = [&](SlotId slot, UnixMillis stored_expiry) {
    if (!state.IsExpired(slot, stored_expiry, time) || IsExpirySuspended(core.sources, slot)) {
      return false;
    }
    has_held_key |= state.IsHeld(slot, stored_expiry);
    return true;
  };
  LiveKeyCounter counter(*core.keys, slots & core.slots.owned_slots(), max_deadline, is_expired);
  while (counter.RunStep() && !has_held_key) {
    co_await core.runtime.Yield();
    if (!core.IsReadable()) co_return std::nullopt;
  }
  co_return has_held_key ? std::nullopt : counter.key_count();
}

}  // namespace

// A replica that has stopped applying the log cannot extend the delay.
void StoreImpl::RecordStarvedReplicaKeyCount() {
  if (!core_.expiry_state.holds.empty())
    long_write_delay_end_ = core_.runtime.Now() + kLongWriteDelay;
}

bool StoreImpl::AreLongWritesDelayed() const {
  return IsKeyCountBlocked() || core_.runtime.Now() < long_write_delay_end_;
}

Task<Result<uint64_t>> CountLiveKeys(Store& store, SlotSet slots) {
  StoreCore& core = store.impl().core_;
  MonotonicTime deadline = core.runtime.Now() + kDecisionTimeout;
  const auto is_counted = [&](const PendingExpiryUpdate& hold) {
    return slots.Contains(hold.slot);
  };
  const auto precedes_count = [&, start_time = core.logged_time](const PendingExpiryUpdate& hold) {
    return is_counted(hold) && hold.time <= start_time;
  };
  bool is_starved = false;
  ActivityCount::Guard starvation_guard;
  while (core.runtime.Now() < deadline) {
    while (core.applied.address < store.impl().writer_.activation_end())
      co_await core.progress.Wait();
    while (core.IsReadable() && core.has_partial_batch) co_await core.progress.Wait();
    CO_RETURN_IF_ERROR(core.CheckReadable());
    const ActivityCount::Guard guard = store.impl().readers_.AddOperation();
    CO_RETURN_IF_ERROR(CheckKeysAreCertain(*core.keys, slots & core.slots.owned_slots()));
    CO_RETURN_IF_ERROR(CheckSlotsAreLoaded(core.sources, slots & core.slots.owned_slots()));
    const UnixMillis time = core.logged_time;
    const bool has_hold = std::ranges::any_of(core.expiry_state.holds, is_counted);
    const bool has_earlier_hold = std::ranges::any_of(core.expiry_state.holds, precedes_count);
    // The search ignores later holds, and can take long.
    if (!has_hold) starvation_guard.reset();
    if (const auto key_count = co_await TryCountLiveKeys(core, slots, time)) {
      CO_RETURN_IF_ERROR(CheckSlotsAreLoaded(core.sources, slots & core.slots.owned_slots()));
      co_return *key_count;
    }
    if (has_hold && !has_earlier_hold) {
      // The writes that were running at the start have ended. Those that run now are the last.
      if (!std::exchange(is_starved, true)) deadline = core.runtime.Now() + kDecisionTimeout;
      starvation_guard = store.impl().starved_key_counts_.AddOperation();
    }
    co_await core.runtime.Sleep(kHoldPollInterval);
  }
  co_return MakeError(ErrorCode::kUnavailable,
                      "a running write kept the expiry of a key undecided for {} s",
                      kDecisionTimeout / 1s);
}

Task<Result<ScanPage>> ScanKeys(Store& store, SlotSet slots, uint64_t cursor, size_t count,
                                KeyNameCache* names) {
  StoreCore& core = store.impl().core_;
  // A short page keeps the client from timing out, and leaves the disk to the read-ahead.
  if (names != nullptr && !co_await names->WaitForNames(cursor)) count = 1;
  while (core.applied.address < store.impl().writer_.activation_end())
    co_await core.progress.Wait();
  while (core.IsReadable() && core.has_partial_batch) co_await core.progress.Wait();
  CO_RETURN_IF_ERROR(core.CheckReadable());
  const ActivityCount::Guard guard = store.impl().readers_.AddOperation();
  CandidatePage found = FindCandidates(*core.keys, slots & core.slots.owned_slots(), cursor,
                                       std::clamp<size_t>(count, 1, kMaxPageKeyCount));
  CO_RETURN_IF_ERROR(CheckPageIsLoaded(core, slots, cursor, found.next_cursor));
  std::vector<Candidate*> waiting;
  for (Candidate& candidate : found.candidates) {
    if (!TryReadCandidate(core, store.impl().writer_, names, candidate))
      waiting.push_back(&candidate);
  }
  CO_RETURN_IF_ERROR(
      co_await RunConcurrently(core.runtime, waiting.size(), kReadConcurrency, [&](size_t index) {
        return ReadCandidate(core, store.impl().writer_, names, *waiting[index]);
      }));
  CO_RETURN_IF_ERROR(CheckPageIsLoaded(core, slots, cursor, found.next_cursor));
  if (names != nullptr) {
    names->RecordPage(core, cursor, found.next_cursor, found.candidates.size(),
                      std::ranges::count(found.candidates, true, &Candidate::needs_disk_read));
  }
  ScanPage page{.next_cursor = found.next_cursor};
  page.keys.reserve(found.candidates.size());
  for (Candidate& candidate : found.candidates) {
    if (candidate.key) page.keys.push_back(std::move(*candidate.key));
  }
  co_return page;
}

}  // namespace pinkv

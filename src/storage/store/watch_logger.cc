#include "storage/store/watch_logger.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"

namespace pinkv {
namespace {

constexpr Duration kAgeInterval = 1s;
// A watch leaves room for this many others of its size, up to kMaxReservedBytes.
constexpr uint64_t kReservedWatchCount = 256;
constexpr uint64_t kMaxReservedBytes = kMaxLoggedWatchBytes / 4;

}  // namespace

WatchLogger::WatchLogger(StoreCore& core, LogWriter& writer)
    : core_(core), writer_(writer), scope_(core.runtime) {
  scope_.Spawn(Run());
}

// A host may take as much as it leaves free, so other hosts find room. Large watches reach that
// limit first, so the small ones of the same host do too.
Status WatchLogger::CheckCapacity(uint64_t host_hash, uint64_t watch_bytes) const {
  const LoggedWatchTable& table = core_.logged_watches;
  const uint64_t used_bytes = table.size_bytes() + table.unapplied_bytes();
  const uint64_t host_bytes = table.GetHostBytes(host_hash) + table.unapplied_bytes();
  const uint64_t reserved_bytes = std::min(kReservedWatchCount * watch_bytes, kMaxReservedBytes);
  if (used_bytes + host_bytes + reserved_bytes <= kMaxLoggedWatchBytes) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "this host's open watches exceed its share of the shard's {} bytes; a watch "
                   "whose connection closes without EXEC, DISCARD or UNWATCH stays open for {} s",
                   kMaxLoggedWatchBytes, kAbandonedWatchLifetime / 1s);
}

LogAddress WatchLogger::AddKeys(LoggedWatchId id, uint64_t host_hash, std::span<const Key> keys) {
  PINKV_CHECK(core_.is_writing && core_.slots.GetAccess(id.slot) != SlotAccess::kNotOwned);
  WatchUpdate update{id.watch_number, host_hash, /*covers_slot=*/keys.empty(), {}};
  for (const Key& key : keys) {
    const KeyInfo info = writer_.FindNewestState(id.slot, key.digest).value_or(KeyInfo{});
    update.keys.push_back({key.digest, info.collection});
  }
  core_.logged_watches.Attach(id.slot, update);
  return AppendUpdate(id.slot, update);
}

void WatchLogger::EndWatch(LoggedWatchId id) {
  if (!core_.is_writing) return;
  switch (core_.slots.GetAccess(id.slot)) {
    case SlotAccess::kNotOwned:
      return;
    case SlotAccess::kHeld:
      // A handoff relies on the slot getting no more records.
      return deferred_ends_.push_back({id, writer_.stop_count()});
    case SlotAccess::kOwned:
    case SlotAccess::kLost:
      core_.logged_watches.MarkEnded(id);
      AppendUpdate(id.slot, {.watch_number = id.watch_number});
  }
}

Task<> WatchLogger::Run() {
  while (true) {
    while (!core_.is_writing) co_await core_.state_changed.Wait();
    co_await core_.runtime.Sleep(kAgeInterval);
    RetryDeferredEnds();
    if (core_.is_writing) EndOldWatches();
  }
}

// A stop of the writer may have discarded the block that ended a watch, which then stays abandoned.
void WatchLogger::RetryDeferredEnds() {
  for (const auto& [id, stop_count] : std::exchange(deferred_ends_, {})) {
    if (stop_count == writer_.stop_count()) EndWatch(id);
  }
}

// It counts intervals, so neither a step of the clock nor a pause shortens a lifetime.
void WatchLogger::EndOldWatches() {
  for (auto& [id, age] : core_.logged_watches.abandoned_ages()) {
    // The client of an imported watch can reach this shard only after the handoff.
    const SlotAccess access = core_.slots.GetAccess(id.slot);
    if (access == SlotAccess::kNotOwned || access == SlotAccess::kHeld) {
      age = 0;
    } else if (++age > kAbandonedWatchLifetime / kAgeInterval) {
      age = 0;
      EndWatch(id);
    }
  }
}

LogAddress WatchLogger::AppendUpdate(SlotId slot, const WatchUpdate& update) {
  std::unique_ptr<WriteSet> writes = writer_.AcquireWriteSet();
  writes->AddWatchRecord({slot, Encode(update)});
  const LogAddress end = writer_.AddWrites(slot, *writes);
  writer_.RecycleWriteSet(std::move(writes));
  return end;
}

}  // namespace pinkv

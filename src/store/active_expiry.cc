#include "store/active_expiry.h"

namespace pinkv {
namespace {

// The delay after a step when no key is due, when few are, and when the step deleted many.
constexpr Duration kIdleDelay = 100ms;
constexpr Duration kSearchDelay = 5ms;
constexpr Duration kBacklogDelay = 500us;
constexpr size_t kBacklogKeyCount = 16;

}  // namespace

ActiveExpiry::ActiveExpiry(StoreCore& core, TransactionTable& transactions, LogWriter& writer,
                           const ResourceMonitor& resources)
    : core_(core),
      transactions_(transactions),
      writer_(writer),
      resources_(resources),
      scope_(core.runtime) {
  scope_.Spawn(Run());
}

Task<> ActiveExpiry::Run() {
  while (true) {
    if (!core_.is_writing) {
      co_await core_.state_changed.Wait();
    } else if (core_.keys->CountExpiringKeys() == 0) {
      co_await core_.progress.Wait();
      co_await core_.runtime.Sleep(kIdleDelay);
    } else {
      co_await core_.runtime.Sleep(RunStep());
    }
  }
}

Duration ActiveExpiry::RunStep() {
  if (resources_.IsOverloaded()) return kSearchDelay;
  if (!resources_.CheckWrite(/*adds_data=*/false)) return kIdleDelay;
  size_t deleted_count = 0;
  const bool may_have_more = core_.keys->ScanExpired(
      writer_.AdvanceTime(), [&](SlotId slot, const KeyDigest& digest, const KeyInfo& /*info*/) {
        if (DeleteIfUnused(slot, digest)) ++deleted_count;
      });
  if (deleted_count >= kBacklogKeyCount) return kBacklogDelay;
  return may_have_more ? kSearchDelay : kIdleDelay;
}

bool ActiveExpiry::DeleteIfUnused(SlotId slot, const KeyDigest& digest) {
  // An overlay entry or a running transaction may give the key a later expiry than the index has.
  const Key key{.digest = digest};
  if (writer_.overlay().FindEntry(slot, digest) != nullptr ||
      !transactions_.CanStart(slot, {&key, 1}, TransactionMode::kReadWrite)) {
    return false;
  }
  writes_.Clear();
  writes_.AddDelete(slot, digest);
  writer_.AddWrites(slot, writes_);
  return true;
}

}  // namespace pinkv

// The state that the components of one Store share. Internal to src/storage/store.
#pragma once

#include <memory>

#include "base/check.h"
#include "storage/keys/key_index.h"
#include "storage/range/range_index.h"
#include "storage/store/key.h"
#include "storage/store/key_observer.h"
#include "storage/store/logged_watch_table.h"
#include "storage/store/source_rules.h"
#include "storage/store/store_view.h"

namespace pinkv {

struct StoreCore : VisibleStoreState {
  using VisibleStoreState::VisibleStoreState;
  // The leases go before the indexes, as they were opened after them.
  ~StoreCore() { leases.reset(); }

  // True if `keys` and `ranges` exist and follow the log, although slots may be missing.
  bool HasIndexes() const { return are_indexes_running && !failure; }
  bool IsApplyLimited() const { return applied.address >= apply_limit && !missing_slots.empty(); }
  // True if they also have every slot, and may be read.
  bool IsReadable() const { return state == StoreState::kComplete && !failure; }
  Status CheckReadable() const {
    RETURN_IF_ERROR(CheckHealthy());
    if (IsReadable()) return {};
    return MakeError(ErrorCode::kUnavailable, "the shard copy is not seeded");
  }
  void SetState(StoreState new_state) {
    state = new_state;
    context.is_seeding = new_state != StoreState::kComplete;
    slots.SetAccessible(new_state == StoreState::kComplete);
  }
  Status CheckHealthy() const {
    if (failure) return std::unexpected(*failure);
    return {};
  }
  // The anchors expire even where expiry is suspended.
  bool IsExpired(SlotId slot, UnixMillis stored_expiry, UnixMillis now) const {
    return expiry_state.IsExpired(slot, stored_expiry, now) &&
           (!IsExpirySuspended(sources, slot) || stored_expiry == kAnchorExpiry);
  }
  // Stops the store if `error`, from an operation on its own files, is a storage failure.
  void ReportIfFatal(const Error& error) const {
    if (IsStorageFailure(error.code)) context.report_failure(error);
  }

  bool are_indexes_running = false;
  LogAddress apply_limit{UINT64_MAX};  // See ReplicatedLog::LimitApply.
  // True while the indexes also hold a part of the batch that follows `applied`.
  bool has_partial_batch = false;
  // The collections that the partial batch has written or detached from their key. The rest of the
  // batch may attach them to one.
  ObjectSet partial_batch_collections;
  LoggedWatchTable logged_watches{runtime};
  KeyObserver* key_observer = nullptr;

  std::unique_ptr<KeyIndex> keys;
  std::unique_ptr<RangeIndex> ranges;
};

}  // namespace pinkv

// The read-only state of a Store, which every one of its interfaces needs. All accessors are
// inline.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/slots.h"
#include "runtime/async/synchronization.h"
#include "storage/log/record_log.h"
#include "storage/retention/lease_registry.h"
#include "storage/store/commit_group.h"
#include "storage/store/expiry_state.h"
#include "storage/store/shard_clock.h"
#include "storage/store/shard_properties.h"
#include "storage/store/slot_table.h"
#include "storage/store/source_table.h"
#include "storage/store/store_options.h"

namespace pinkv {

// The part of StoreCore that StoreView exposes.
struct VisibleStoreState {
  VisibleStoreState(Runtime& runtime, BackgroundScheduler& scheduler, StoreOptions store_options,
                    std::unique_ptr<FileRegistry> file_registry,
                    std::function<void(const Error&)> report_failure)
      : runtime(runtime),
        options(std::move(store_options)),
        hasher(options.hash_seed),
        files(std::move(file_registry)),
        context{runtime,
                scheduler,
                *files,
                hasher,
                options.segment_size_bytes,
                std::move(report_failure)} {
    context.repair = options.repair;
  }

  Runtime& runtime;
  const StoreOptions options;
  const KeyHasher hasher;
  const std::unique_ptr<FileRegistry> files;
  StorageContext context;
  Notifier progress{runtime};
  Notifier state_changed{runtime};
  CommitGroup commit_group{runtime, options.group_commit, runtime.FindInputTick()};
  ShardClock clock{runtime};

  StoreState state = StoreState::kEmpty;
  std::optional<Error> failure;
  bool is_writing = false;
  LogAddress commit_address;
  bool is_apply_deferred = false;
  uint64_t apply_request_count = 0;
  // The indexes lack these slots as of `applied`.
  SlotSet missing_slots = SlotSet::All();

  // The shard as of `applied`.
  LogPosition applied;
  UnixMillis logged_time = 0;
  ExpiryState expiry_state;
  SlotTable slots{state_changed};
  std::string migration_state;
  ShardProperties properties;
  SourceTable sources;

  std::unique_ptr<RecordLog> log;
  std::unique_ptr<LeaseRegistry> leases;
};

class StoreView {
 public:
  StoreState state() const { return visible_->state; }
  // Set by an I/O error or corruption. The store then writes, deletes and serves nothing.
  const std::optional<Error>& failure() const { return visible_->failure; }
  // Notified when the log's end, the durable or applied address, or a memory limit changes.
  Notifier& progress() { return visible_->progress; }
  // Notified when state(), failure(), is_writing(), slot access, migration_state(), properties()
  // or a source session changes.
  Notifier& state_changed() { return visible_->state_changed; }

  StorageContext& context() { return visible_->context; }
  ConditionScope conditions() const { return visible_->options.conditions; }
  LeaseRegistry& leases() { return *visible_->leases; }
  ShardClock& clock() { return visible_->clock; }
  CommitGroup& commit_group() { return visible_->commit_group; }

  // For reading. BeginFullSync replaces the object, so keep no reference across a suspension.
  const RecordLog& log() const { return *visible_->log; }
  LogAddress commit_address() const { return visible_->commit_address; }
  const LogPosition& applied() const { return visible_->applied; }
  bool is_apply_deferred() const { return visible_->is_apply_deferred; }
  uint64_t apply_request_count() const { return visible_->apply_request_count; }
  bool is_writing() const { return visible_->is_writing; }

  // The slots that a full sync has yet to install. Once there is none, the next checkpoint makes
  // the store complete.
  const SlotSet& missing_slots() const { return visible_->missing_slots; }

  // ---- The shard as of applied(). An incomplete copy shows no slots and no migration state.

  const SlotSet& owned_slots() const { return HideIfIncomplete(&visible_->slots.owned_slots()); }
  // See SlotTable. Transactions on these slots fail with kDataLoss.
  const SlotSet& lost_slots() const { return HideIfIncomplete(&visible_->slots.lost_slots()); }
  uint64_t ownership_version() const { return visible_->slots.ownership_version(); }
  const std::string& migration_state() const {
    return HideIfIncomplete(&visible_->migration_state);
  }
  const ShardProperties& properties() const { return visible_->properties; }
  const SourceTable& sources() const { return visible_->sources; }
  UnixMillis logged_time() const { return visible_->logged_time; }
  const ExpiryState& expiry_state() const { return visible_->expiry_state; }
  // Constant time. A primary has access to a new slot as soon as it has appended the change.
  SlotAccess GetSlotAccess(SlotId slot) const {
    return visible_->failure ? SlotAccess::kNotOwned : visible_->slots.GetAccess(slot);
  }

 protected:
  ~StoreView() = default;

  VisibleStoreState* visible_ = nullptr;  // Set by the implementation's constructor.

 private:
  template <typename T>
  const T& HideIfIncomplete(const T* value) const {
    static const T kEmptyValue;
    return state() == StoreState::kComplete ? *value : kEmptyValue;
  }
};

}  // namespace pinkv

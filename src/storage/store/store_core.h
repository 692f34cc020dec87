// The state that the components of one Store share. Internal to src/storage/store.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/check.h"
#include "storage/keys/key_index.h"
#include "storage/log/record_log.h"
#include "storage/range/range_index.h"
#include "storage/retention/lease_registry.h"
#include "storage/store/commit_group.h"
#include "storage/store/expiry_state.h"
#include "storage/store/key.h"
#include "storage/store/shard_clock.h"
#include "storage/store/slot_table.h"
#include "storage/store/store_options.h"

namespace pinkv {

struct StoreCore {
  StoreCore(Runtime& runtime, BackgroundScheduler& scheduler, StoreOptions store_options,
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

  // True if `keys` and `ranges` exist and may be used.
  bool IsReadable() const { return state == StoreState::kComplete && !failure; }
  Status CheckReadable() const {
    RETURN_IF_ERROR(CheckHealthy());
    if (IsReadable()) return {};
    return MakeError(ErrorCode::kUnavailable, "the shard copy is not seeded");
  }
  void SetState(StoreState new_state) {
    state = new_state;
    context.is_seeding = new_state != StoreState::kComplete;
  }
  Status CheckHealthy() const {
    if (failure) return std::unexpected(*failure);
    return {};
  }
  // Stops the store if `error`, from an operation on its own files, is a storage failure.
  void ReportIfFatal(const Error& error) const {
    if (IsStorageFailure(error.code)) context.report_failure(error);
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

  // The shard as of `applied`.
  LogPosition applied;
  UnixMillis logged_time = 0;
  ExpiryState expiry_state;
  SlotTable slots{state_changed};
  std::string migration_state;
  // True while the indexes also hold a part of the batch that follows `applied`.
  bool has_partial_batch = false;
  // The collections that the partial batch has written or detached from their key. The rest of the
  // batch may attach them to one.
  ObjectSet partial_batch_collections;

  std::unique_ptr<RecordLog> log;
  std::unique_ptr<KeyIndex> keys;
  std::unique_ptr<RangeIndex> ranges;
  std::unique_ptr<LeaseRegistry> leases;
};

}  // namespace pinkv

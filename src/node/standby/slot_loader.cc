#include "node/standby/slot_loader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logging.h"
#include "base/slot_ranges.h"
#include "node/standby/archive_end.h"
#include "server/following/session_changes.h"
#include "streaming/archive/scratch_store.h"
#include "streaming/archive/time_text.h"
#include "streaming/archiver/messages.h"
#include "streaming/changes/cursor.h"
#include "tools/backup/archive_restore.h"

namespace pinkv::standby {
namespace {

using archive::RestorePlan;

constexpr Duration kIdleDelay = 200ms;
constexpr Duration kCatalogInterval = 2s;
// A failed load may have replayed hours of log.
constexpr Duration kMaxRetryDelay = 1min;
// A log that has stood still for so long may never get its end, as when its region is lost.
constexpr Duration kMinStallDuration = 10s;
constexpr Duration kMaxStallCheckInterval = 5min;
// So high that the slot skips every transaction of a follower that has not seen the load yet.
constexpr uint64_t kSequenceIncrement = uint64_t{1} << 32;

class SlotLoader {
 public:
  explicit SlotLoader(StandbyContext& context)
      : context_(context), runtime_(context.copy.runtime), store_(context.copy.store) {}

  Task<> Run() {
    following::StandbyProgress& progress = context_.progress;
    SlotSet attempted_slots;
    MonotonicTime retry_time;
    Duration retry_delay = kCatalogInterval;
    for (;; co_await runtime_.Sleep(kIdleDelay)) {
      progress.waiting_slots = progress.waiting_slots & GetStandbySlots(store_);
      const SlotSet slots = progress.waiting_slots;
      if (slots.empty()) {
        progress.load_error.clear();
        progress.is_loading = false;
        attempted_slots = {};
      }
      const bool has_new_slots = !(slots - attempted_slots).empty();
      if (slots.empty() || (!has_new_slots && runtime_.Now() < retry_time)) continue;
      progress.is_loading |= has_new_slots;
      const Status status = co_await LoadAvailableSlots(slots);
      // The follower lists the slots that are left.
      attempted_slots = slots - loaded_slots_;
      const bool is_transient = !status && archive::IsTransient(status.error());
      progress.is_loading = is_transient || !loaded_slots_.empty();
      progress.load_error = status ? "" : status.error().message;
      retry_delay = status || is_transient ? kCatalogInterval
                                           : std::min<Duration>(2 * retry_delay, kMaxRetryDelay);
      retry_time = runtime_.Now() + retry_delay;
      if (!status)
        LogWarning("{}: cannot load the standby: {}", context_.copy.GetName(), status.error());
    }
  }

 private:
  bool NeedsLoad(SlotId slot) const {
    const std::optional<StandbyPosition> position = FindStandbyPosition(store_, slot);
    return !position || position->is_outdated;
  }

  // An outdated slot gains nothing from a plan that ends where its log did.
  SlotSet SelectImprovedSlots(const archive::Catalog& catalog, const RestorePlan& plan) const {
    return FilterSlots(plan.slots, [&](SlotId slot) {
      const std::optional<StandbyPosition> position = FindStandbyPosition(store_, slot);
      return !position || (position->is_outdated && IsImprovement(catalog, plan, *position));
    });
  }

  // Continues after a failure, and returns the last one.
  Task<Status> LoadAvailableSlots(SlotSet slots) {
    loaded_slots_ = {};
    CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalog(context_.archive));
    Status result;
    for (RestorePlan plan : archive::Timeline(catalog).PlanLatestStates(slots)) {
      plan.slots = SelectImprovedSlots(catalog, plan);
      if (plan.slots.empty()) continue;
      context_.progress.is_loading = true;
      if (Status status = co_await LoadPlan(std::move(plan)); !status) result = std::move(status);
    }
    co_return result;
  }

  Task<Status> LoadPlan(RestorePlan plan) {
    context_.load_time = plan.time;
    const absl::Cleanup forget_time = [this] { context_.load_time.reset(); };
    CO_ASSIGN_OR_RETURN(const archive::Snapshot snapshot,
                        co_await ReadPlannedSnapshot(context_.archive, plan));
    CO_ASSIGN_OR_RETURN(const changes::LogTrack track,
                        co_await changes::FindTrackAfter(context_.archive, plan));
    const auto count_bytes = std::bind_front(archive::CountSlotBytes, std::cref(snapshot.body));
    Status result;
    for (SlotSet remaining = plan.slots; !(remaining & store_.owned_slots()).empty();) {
      plan.slots =
          SelectRestoreRun(remaining & store_.owned_slots(), kTargetReplayRunBytes, count_bytes);
      remaining = remaining - plan.slots;
      if (Status status = co_await ImportRun(plan, {track.shard, track.point}); !status) {
        result = std::move(status);
      }
    }
    co_return result;
  }

  Task<Status> ImportRun(const RestorePlan& plan, StandbyPosition position) {
    const archive::Archive& source = context_.archive;
    TransferProgress transfer;
    CO_ASSIGN_OR_RETURN(
        RestoreFiles files,
        co_await context_.migrator.BuildRestoreFiles(
            Encode(archive::RestoreSource{source.location(), source.root().archive_id, plan}),
            transfer));
    // The standby's older data is better than none.
    const SlotSet lost_slots = files.losses.lost_slots & plan.slots;
    if (lost_slots != plan.slots) {
      const ImportId id{runtime_.GetRandom()};
      StagedImport staged(context_.copy, context_.migrator.active_imports(), id);
      CO_RETURN_IF_ERROR(co_await staged.AddLocalFiles(std::move(files.checkpoint)));
      CO_RETURN_IF_ERROR(co_await CommitImport(id, plan.slots - lost_slots, position));
    }
    if (lost_slots.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await MarkUnloadedSlotsAsLost(lost_slots, position));
    co_return MakeError(ErrorCode::kDataLoss, "the source has lost slots {}",
                        lost_slots.ToString());
  }

  // Returns those of `slots` that still await a load of this session, once none is held.
  Task<Result<SlotSet>> WaitForLoadableSlots(SlotSet slots) {
    while (following::SelectUnheldSlots(store_, slots) != (slots & store_.owned_slots())) {
      co_await store_.state_changed().Wait();
    }
    CO_RETURN_IF_ERROR(context_.term.Check());
    co_return FilterSlots(slots & GetStandbySlots(store_), [&](SlotId slot) {
      return NeedsLoad(slot) && *store_.sources().FindSession(slot) == context_.session;
    });
  }

  // They become outdated too, so they do not prevent a promotion, and are loaded after a repair.
  Task<Status> MarkUnloadedSlotsAsLost(SlotSet slots, StandbyPosition position) {
    CO_ASSIGN_OR_RETURN(slots, co_await WaitForLoadableSlots(slots));
    slots = FilterSlots(slots, [&](SlotId slot) { return !FindStandbyPosition(store_, slot); });
    if (slots.empty()) co_return {};
    position.is_outdated = true;
    const uint64_t sequence = following::GetMaxSequence(store_, slots) + kSequenceIncrement;
    // The keys of a slot that is not lost yet are those that `--replace` replaces.
    store_.AppendShardChange(
        {.dropped_slots = slots - store_.lost_slots(),
         .loss = LossChange{.lost_slots = slots},
         .source = SourceChange{slots, context_.session, sequence, Encode(position)}});
    ++context_.load_count;
    context_.progress.slots = {};
    co_return co_await context_.term.WaitForCommit();
  }

  Task<Status> CommitImport(ImportId id, SlotSet slots, StandbyPosition position) {
    CO_ASSIGN_OR_RETURN(slots, co_await WaitForLoadableSlots(slots));
    if (slots.empty()) co_return {};
    const uint64_t sequence = following::GetMaxSequence(store_, slots) + kSequenceIncrement;
    store_.AppendShardChange(
        {.import = id,
         .imported_slots = slots,
         .source = SourceChange{slots, context_.session, sequence, Encode(position)}});
    ++context_.load_count;
    context_.progress.slots = {};
    runtime_.ReachProbe("standby.load_appended");
    CO_RETURN_IF_ERROR(co_await context_.term.WaitForCommit());
    loaded_slots_ = loaded_slots_ | slots;
    LogInfo("{}: the standby has loaded {} slots as of {}", context_.copy.GetName(), slots.size(),
            archive::FormatTime(position.point.time));
    co_return {};
  }

  StandbyContext& context_;
  Runtime& runtime_;
  Store& store_;
  SlotSet loaded_slots_;  // By the last LoadAvailableSlots.
};

Task<Status> FindSupersededSlots(StandbyContext& context) {
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalog(context.archive));
  const ArchiveEnd end(catalog);
  const Store& store = context.copy.store;
  context.superseded_slots = FilterSlots(GetStandbySlots(store), [&](SlotId slot) {
    const std::optional<StandbyPosition> position = FindStandbyPosition(store, slot);
    return position && !position->is_outdated &&
           end.FindContinuation(slot, *position) == Continuation::kSnapshot;
  });
  co_return {};
}

Task<> WatchForStalledLog(StandbyContext& context) {
  for (Duration delay = kMinStallDuration;;) {
    const std::optional<UnixMillis> time = context.follower_time;
    const MonotonicTime deadline = context.copy.runtime.Now() + delay;
    while (context.follower_time == time && context.copy.runtime.Now() < deadline) {
      co_await context.copy.runtime.Sleep(kIdleDelay);
    }
    const bool is_checked =
        time && context.follower_time == time && co_await FindSupersededSlots(context);
    delay = is_checked ? std::min<Duration>(2 * delay, kMaxStallCheckInterval) : kMinStallDuration;
  }
}

}  // namespace

Task<> LoadSlotsWhenNeeded(StandbyContext& context) {
  TaskScope scope(context.copy.runtime);
  scope.Spawn(WatchForStalledLog(context));
  SlotLoader loader(context);
  co_await loader.Run();
}

}  // namespace pinkv::standby

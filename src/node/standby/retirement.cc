#include "node/standby/retirement.h"

#include "base/condition.h"
#include "node/standby/standby_formats.h"
#include "server/following/session_changes.h"
#include "streaming/archiver/uploader.h"

namespace pinkv::standby {
namespace {

// As often as the log is uploaded.
constexpr Duration kMarkPollInterval = 1500ms;
constexpr Duration kSlotPollInterval = 100ms;

// The uploader reports an unreachable store, but not a failure of this one object.
Task<PromotionMark> WaitForMark(Store& store, const ObjectStoreFactory& open_store,
                                const ArchiveSettings& settings) {
  Runtime& runtime = store.context().runtime;
  Condition unreadable(store.conditions(), "promotion_mark_unreadable", Severity::kWarning);
  std::unique_ptr<archive::Archive> source;
  for (;; co_await runtime.Sleep(kMarkPollInterval)) {
    if (source == nullptr) {
      source = (co_await archive::Archive::Open(runtime, open_store, archive::GetLocation(settings),
                                                settings.archive_id))
                   .value_or(nullptr);
    }
    if (source == nullptr) continue;
    const auto mark = co_await FindPromotionMark(*source);
    if (mark && *mark) co_return **mark;
    if (mark) {
      unreadable.Clear();
    } else if (co_await source->CheckRoot() && !co_await FindPromotionMark(*source)) {
      unreadable.Raise(fmt::format(
          "the cluster takes writes, although a standby may have been promoted: {}", mark.error()));
    }
  }
}

}  // namespace

Task<> RetireAfterPromotion(ServedCopy& copy, ObjectStoreFactory open_store,
                            ArchiveSettings settings) {
  Runtime& runtime = copy.store.context().runtime;
  const PromotionMark mark = co_await WaitForMark(copy.store, open_store, settings);
  // Each primary decides alone, and this number is the same on all of them.
  const SourceSession session{.number = static_cast<uint64_t>(std::max<UnixMillis>(mark.time, 1)),
                              .kind = SourceKind::kRetired,
                              .source = settings.url};
  for (;; co_await runtime.Sleep(kSlotPollInterval)) {
    SlotSet slots = copy.store.owned_slots();
    for (const SessionSlots& entry : copy.store.sources().sessions()) {
      if (entry.session.state == SessionState::kFollowing ||
          entry.session.number == session.number) {
        slots = slots - entry.slots;
      }
    }
    if (slots.empty()) continue;
    (void)co_await following::ChangeSessions(
        copy, {following::SessionAction::kRetire, {std::move(slots), session}});
  }
}

}  // namespace pinkv::standby

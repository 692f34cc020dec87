#include "tools/feed/change_feed.h"

#include "base/logging.h"
#include "runtime/async/combinators.h"
#include "server/commands/glob.h"
#include "streaming/archive/retention.h"
#include "streaming/archive/time_text.h"
#include "streaming/changes/change_decoder.h"
#include "streaming/changes/log_follower.h"
#include "tools/feed/change_json.h"

namespace pinkv {
namespace {

using changes::LogFollower;

constexpr size_t kMaxOutputBytes = kMiB;
// A cursor has about 40 bytes per shard, and its file is synced.
constexpr Duration kCheckpointInterval = 500ms;
constexpr Duration kIdleCheckpointInterval = 10s;

bool IsMatch(std::string_view pattern, std::string_view key) {
  GlobMatcher matcher(pattern, key);
  while (!matcher.result()) matcher.Advance();
  return matcher.result() == true;
}

Task<Result<changes::Cursor>> FindStart(archive::Archive& archive, const FeedOptions& options) {
  CO_ASSIGN_OR_RETURN(const archive::Catalog catalog, co_await LoadCatalog(archive));
  for (const Error& error : catalog.unreadable_objects) LogWarning("ignoring {}", error);
  const archive::Timeline timeline(catalog);
  const SlotSet slots = options.slots.value_or(SlotSet::All());
  std::optional<UnixMillis> time = options.start_time;
  if (const auto intervals = timeline.ListIntervals(slots);
      !time && !options.starts_at_end && !intervals.empty()) {
    time = intervals.back().from;
  }
  CO_ASSIGN_OR_RETURN(const auto plans, timeline.PlanRestore(slots, time));
  changes::Cursor cursor{.tracks = std::vector<changes::LogTrack>(plans.size())};
  const auto find_track = [&](size_t index) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(cursor.tracks[index],
                        co_await changes::FindTrackAfter(archive, plans[index]));
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(archive.runtime(), plans.size(),
                                              archive::kSmallRequestConcurrency, find_track));
  co_return cursor;
}

class ChangeFeed final : private changes::ChangeSink {
 public:
  ChangeFeed(archive::Archive& archive, FeedOptions options)
      : archive_(archive),
        runtime_(archive.runtime()),
        options_(std::move(options)),
        registration_(archive, options_.cursor ? options_.cursor->GetTime() : 0),
        follower_(archive, options_.follows ? LogFollower::Extent::kEndless
                                            : LogFollower::Extent::kCurrentEnd) {}

  Task<Status> Run() {
    CO_RETURN_IF_ERROR(CheckCursor());
    co_await registration_.Register();
    Status status = co_await Start();
    if (status) status = co_await PrintEvents();
    // The registration of a saved cursor lasts until the next run has its own.
    co_await (status && options_.save_cursor ? registration_.Renew() : registration_.Unregister());
    co_return status;
  }

 private:
  Status CheckCursor() const {
    if (!options_.cursor) return {};
    if (options_.cursor->archive_id != archive_.root().archive_id) {
      return MakeError(ErrorCode::kInvalidArgument, "the cursor is of another archive than {}",
                       archive_.location().url);
    }
    const SlotSet slots = options_.slots.value_or(SlotSet()) - options_.cursor->GetSlots();
    if (slots.empty()) return {};
    return MakeError(ErrorCode::kInvalidArgument, "the cursor lacks slots {}", slots.ToString());
  }

  Task<Status> Start() {
    if (options_.cursor) {
      follower_.AddCursor(*options_.cursor);
      follower_.RemoveSlots(~options_.slots.value_or(SlotSet::All()));
      co_return {};
    }
    CO_ASSIGN_OR_RETURN(changes::Cursor cursor, co_await FindStart(archive_, options_));
    follower_.AddCursor(std::move(cursor));
    // A relative start must not move when the command is repeated.
    CO_RETURN_IF_ERROR(co_await WriteCheckpoint());
    co_await registration_.Renew();
    co_return {};
  }

  Task<Status> PrintEvents() {
    while (true) {
      CO_ASSIGN_OR_RETURN(const std::optional<changes::LogEvent> event, follower_.ReadNextEvent());
      if (event) {
        CO_RETURN_IF_ERROR(co_await PrintEvent(*event));
        if (!runtime_.IsTimeSliceOver() && output_.size() < kMaxOutputBytes) continue;
        co_await runtime_.Yield();
      } else if (!options_.follows && follower_.IsAtEnd()) {
        co_return co_await WriteCheckpoint();
      }
      const MonotonicTime due_time =
          checkpoint_time_ + (has_new_lines_ ? kCheckpointInterval : kIdleCheckpointInterval);
      if (runtime_.Now() >= due_time) {
        CO_RETURN_IF_ERROR(co_await WriteCheckpoint());
      } else if (event ? output_.size() >= kMaxOutputBytes : !output_.empty()) {
        CO_RETURN_IF_ERROR(co_await WriteOutput());
      } else if (!event) {
        co_await follower_.changed().Wait(due_time);
      }
    }
  }

  Task<Status> PrintEvent(const changes::LogEvent& event) {
    event_ = &event;
    if (event.reset && event.reset->cause == changes::ResetCause::kGap) {
      co_return co_await ReportGap(event.reset->slots);
    }
    if (event.reset) AppendResetLine(output_, event, *event.reset);
    // Which slots share an event depends on the reader's timing, so each has an id of its own.
    for (const SlotId slot : event.flushed_slots.ToVector()) AppendFlushLine(output_, event, slot);
    has_new_lines_ |= !output_.empty();
    if (event.records.empty()) co_return {};
    CO_ASSIGN_OR_RETURN(const SlotSet omitted_slots,
                        co_await DecodeChanges(archive_, event, *this));
    co_return omitted_slots.empty() ? Status() : co_await ReportGap(omitted_slots);
  }

  Task<Status> ReportGap(SlotSet slots) {
    CO_RETURN_IF_ERROR(co_await WriteOutput());
    co_return MakeError(ErrorCode::kDataLoss,
                        "the archive has a gap: it lacks changes of slots {} before {}. Read their "
                        "keys from the cluster, and start without a cursor --from a later time",
                        slots.ToString(), archive::FormatTime(event_->end.time));
  }

  void AddChange(const changes::Change& change) override {
    const std::optional<std::string>& pattern = options_.pattern;
    if (pattern && !IsMatch(*pattern, change.key) &&
        (change.operation != changes::Operation::kRename || !IsMatch(*pattern, change.value))) {
      return;
    }
    AppendChangeLine(output_, *event_, change);
    has_new_lines_ = true;
  }

  Task<Status> WaitForCapacity() override {
    co_return output_.size() < kMaxOutputBytes ? Status() : co_await WriteOutput();
  }

  Task<Status> WriteOutput() {
    const Status status = co_await options_.write_lines(output_);
    output_.clear();
    co_return status;
  }

  Task<Status> WriteCheckpoint() {
    const changes::Cursor cursor = follower_.GetCursor();
    std::string text = FormatCursor(cursor);
    // The checkpoint line needs a read of its own. A consumer with an input buffer makes that read
    // only once it has processed the earlier lines.
    const bool waits_for_consumer = has_new_lines_ && options_.wait_until_read;
    if (waits_for_consumer) {
      CO_RETURN_IF_ERROR(co_await WriteOutput());
      CO_RETURN_IF_ERROR(co_await options_.wait_until_read());
    }
    AppendCheckpointLine(output_, text, cursor.GetTime());
    CO_RETURN_IF_ERROR(co_await WriteOutput());
    if (waits_for_consumer) CO_RETURN_IF_ERROR(co_await options_.wait_until_read());
    if (options_.save_cursor) CO_RETURN_IF_ERROR(co_await options_.save_cursor(std::move(text)));
    registration_.set_time(cursor.GetTime());
    checkpoint_time_ = runtime_.Now();
    has_new_lines_ = false;
    co_return {};
  }

  archive::Archive& archive_;
  Runtime& runtime_;
  const FeedOptions options_;
  archive::ReaderRegistration registration_;
  LogFollower follower_;
  const changes::LogEvent* event_ = nullptr;  // While it is printed.
  std::string output_;
  bool has_new_lines_ = false;  // Since the last checkpoint.
  MonotonicTime checkpoint_time_ = runtime_.Now();
};

}  // namespace

Task<Status> RunChangeFeed(archive::Archive& archive, FeedOptions options) {
  CO_RETURN_IF_ERROR(CheckHasLog(archive));
  ChangeFeed feed(archive, std::move(options));
  co_return co_await feed.Run();
}

Status CheckHasLog(const archive::Archive& archive) {
  if (archive.root().kind == archive::ArchiveKind::kContinuous) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "{} holds only backups; this command needs the log of `pinkv archive start`",
                   archive.location().url);
}

}  // namespace pinkv

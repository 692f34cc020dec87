#include "node/standby/standby_service.h"

#include <absl/cleanup/cleanup.h>

#include "base/condition.h"
#include "node/standby/archive_follower.h"
#include "node/standby/retirement.h"
#include "node/standby/session_repair.h"
#include "node/standby/slot_loader.h"
#include "node/standby/source_time.h"
#include "server/connection/client_session.h"
#include "server/following/following_service.h"
#include "streaming/archive/retention.h"
#include "streaming/archive/time_text.h"

namespace pinkv::standby {
namespace {

using following::PrimaryTerm;
using following::StandbyProgress;

constexpr Duration kRetryDelay = 1s;
constexpr Duration kReportInterval = 250ms;
constexpr UnixMillis kMaxLagMillis = 30'000;

std::optional<SourceSession> FindRunningSession(const Store& store, SourceKind kind) {
  for (const auto& [slots, session] : store.sources().sessions()) {
    if (session.kind == kind && session.state == SessionState::kFollowing &&
        !(slots & store.owned_slots()).empty()) {
      return session;
    }
  }
  return std::nullopt;
}

class FollowingServices {
 public:
  FollowingServices(CopyContext& context, ObjectStoreFactory open_store, ClientPort& port)
      : context_(context), open_store_(std::move(open_store)), port_(port) {}

  Task<> Run() {
    scope_.Spawn(UpdateTasksOn(store_.state_changed()));
    scope_.Spawn(UpdateTasksOn(context_.cluster.changed()));
    co_await following::ServeFollowers(context_.peers, port_, progress_,
                                       [this] { return AdoptFinalSourceTimes(copy_, tracks_); });
  }

 private:
  Task<> UpdateTasksOn(Notifier& changed) {
    while (true) {
      UpdateTasks();
      co_await changed.Wait();
    }
  }

  void UpdateTasks() {
    const bool is_primary = store_.is_writing() && !store_.failure();
    const bool is_new_term = !term_ || !term_->is_current();
    const std::optional<SourceSession> session =
        is_primary ? FindRunningSession(store_, SourceKind::kStandby) : std::nullopt;
    if (is_new_term || session != session_) {
      standby_scope_.CancelAll();
      session_ = session;
      term_.emplace(copy_);
      if (session) standby_scope_.Spawn(RunStandby());
    }

    const SlotSet lost_slots = is_primary ? SelectLostSlotsWithoutSource(store_) : SlotSet();
    if (std::exchange(lost_slots_, lost_slots) != lost_slots) {
      repair_scope_.CancelAll();
      if (!lost_slots.empty()) repair_scope_.Spawn(RepairStandbySessions(context_, copy_));
    }

    const std::optional<ClusterRecord>& cluster = context_.cluster.view()->cluster;
    const bool has_archive =
        is_primary && cluster && cluster->archive && cluster->archive->is_running;
    const auto settings = has_archive ? cluster->archive : std::nullopt;
    if (std::exchange(archive_settings_, settings) != settings) {
      retirement_scope_.CancelAll();
      if (settings) retirement_scope_.Spawn(RetireAfterPromotion(copy_, open_store_, *settings));
    }
    if (const auto retired =
            is_primary ? FindRunningSession(store_, SourceKind::kRetired) : std::nullopt) {
      retired_.Raise(fmt::format("a standby of {} has been promoted", retired->source));
    } else {
      retired_.Clear();
    }
  }

  Task<> RunStandby() {
    Runtime& runtime = context_.runtime;
    Condition lagging(store_.conditions(), "standby_lagging", Severity::kWarning);
    StandbyProgress& progress = progress_.emplace();
    const absl::Cleanup forget_progress = [this] {
      progress_.reset();
      tracks_.clear();
      copy_.standby_time.reset();
    };
    Result<std::unique_ptr<archive::Archive>> source;
    while (!(source = co_await OpenArchive())) {
      progress.store_error = source.error().message;
      lagging.Raise(progress.store_error);
      co_await runtime.Sleep(kRetryDelay);
    }
    StandbyContext standby{context_,  port_,    copy_.migrator, *term_,
                           *session_, **source, progress,       tracks_};
    archive::ReaderRegistration registration(**source, store_.clock().EstimateTime());
    TaskScope scope(runtime);
    scope.Spawn(FollowArchive(standby));
    scope.Spawn(LoadSlotsWhenNeeded(standby));
    for (bool is_registered = false;; co_await runtime.Sleep(kReportInterval)) {
      progress.store_error = (*source)->transient_failure().value_or(Error{}).message;
      copy_.standby_time = progress.source_time;
      UpdateCondition(lagging, progress);
      if (!standby.follower_time && !standby.load_time) continue;
      registration.set_time(std::min(standby.follower_time.value_or(kMaxUnixMillis),
                                     standby.load_time.value_or(kMaxUnixMillis)));
      if (!std::exchange(is_registered, true)) scope.Spawn(registration.Register());
    }
  }

  Task<Result<std::unique_ptr<archive::Archive>>> OpenArchive() {
    CO_ASSIGN_OR_RETURN(const auto source, Decode<StandbySource>(session_->source));
    co_return co_await archive::Archive::Open(context_.runtime, open_store_, source.location,
                                              source.archive_id);
  }

  void UpdateCondition(Condition& lagging, const StandbyProgress& progress) {
    std::string detail;
    if (!progress.unloaded_slots.empty()) {
      detail = fmt::format("the standby has yet to load {} slots", progress.unloaded_slots.size());
    } else if (progress.source_time &&
               store_.clock().EstimateTime() - *progress.source_time > kMaxLagMillis) {
      detail = fmt::format("the standby has the writes until {}",
                           archive::FormatTime(*progress.source_time));
    } else {
      return lagging.Clear();
    }
    const std::string cause = progress.DescribeDelay();
    lagging.Raise(cause.empty() ? detail : detail + ": " + cause);
  }

  CopyContext& context_;
  const ObjectStoreFactory open_store_;
  ClientPort& port_;
  ServedCopy& copy_ = *port_.context.copy;
  Store& store_ = context_.store;

  std::optional<PrimaryTerm> term_;
  std::optional<SourceSession> session_;  // Of the standby.
  std::optional<StandbyProgress> progress_;
  std::vector<changes::LogTrack> tracks_;
  SlotSet lost_slots_;  // Those of `repair_scope_`.
  std::optional<ArchiveSettings> archive_settings_;
  Condition retired_{store_.conditions(), "cluster_retired", Severity::kWarning};
  TaskScope standby_scope_{context_.runtime};
  TaskScope retirement_scope_{context_.runtime};
  TaskScope repair_scope_{context_.runtime};
  TaskScope scope_{context_.runtime};
};

}  // namespace

Task<> RunFollowingServices(CopyContext& context, ObjectStoreFactory open_store, ClientPort& port) {
  FollowingServices services(context, std::move(open_store), port);
  co_await services.Run();
}

}  // namespace pinkv::standby

#include "cluster/migration/route_publisher.h"

#include "cluster/migration/ownership_repair.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kUnconfirmedHandoffDelay = 2s;

}  // namespace

RoutePublisher::RoutePublisher(OwnershipLog& log)
    : log_(log), context_(log.context()), scope_(context_.runtime) {
  // Before the first request is served.
  DropSupersededSlots(log_);
  HandOffToSavedOwners(log_);
  scope_.Spawn(PublishRoutes());
  scope_.Spawn(FinishHandoffs());
  scope_.Spawn(RevertAbandonedHandoffs());
}

Task<> RoutePublisher::PublishRoutes() {
  StoreView& store = context_.store;
  while (true) {
    const auto view = context_.cluster.view();
    const auto published = view->routes.find(context_.shard);
    const Result<MigrationState> state = DecodeMigrationState(store.migration_state());
    if (state && published != view->routes.end()) {
      const auto& [current, revision] = published->second;
      RoutingRecord next{.id = context_.shard,
                         .claims = state->GetClaims(store.owned_slots()),
                         .address = store.applied().address};
      next.handoff_positions = ListUnpublishedHandoffs(*view, store);
      next.saved_claims = FindOrphanedSavedClaims(*view, context_.shard, next.claims);
      // After `pinkv recover-etcd`, other shards may wait to learn that this one has no slots.
      const bool is_awaited =
          !current.IsPublished() && view->cluster && view->cluster->recovery_count > 0;
      const bool has_changed =
          next.claims != current.claims || next.saved_claims != current.saved_claims;
      if ((has_changed || is_awaited) && next.address >= current.address &&
          FindOrphanedClaims(*view, context_.shard, next.claims).empty()) {
        context_.runtime.ReachProbe("migration.publishing_route");
        // The next pass compares with the view again, whatever the outcome is.
        (void)co_await SwapRecord(context_.metadata, next, revision);
      }
    }
    co_await store.state_changed().WaitFor(kRetryDelay);
  }
}

Task<> RoutePublisher::FinishHandoffs() {
  while (true) {
    DropSupersededSlots(log_);
    for (const Handoff& handoff : std::vector(log_.pending().state.handoffs)) {
      if (IsHandoffConfirmed(*context_.cluster.view(), handoff) &&
          log_.Append([&](Ownership& ownership) { return ownership.FinishHandoff(handoff.id); })) {
        context_.runtime.ReachProbe("migration.dropping");
      }
    }
    co_await context_.cluster.changed().WaitFor(kRetryDelay);
  }
}

Task<> RoutePublisher::RevertAbandonedHandoffs() {
  while (true) {
    const std::vector<Handoff> handoffs = log_.pending().state.handoffs;
    co_await context_.runtime.Sleep(kUnconfirmedHandoffDelay);
    for (const Handoff& handoff : handoffs) {
      if (log_.pending().state.FindHandoff(handoff.id) != nullptr) {
        // A failure, as while the target has no primary, is retried in the next pass.
        (void)co_await RevertAbandonedHandoff(log_, handoff);
      }
    }
  }
}

}  // namespace pinkv

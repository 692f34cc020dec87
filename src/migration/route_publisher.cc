#include "migration/route_publisher.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 200ms;

// A shard publishes only committed state, and a slot's generation rises only by a handoff. A claim
// of the handoff's generation or a later one therefore proves that the target has activated it.
bool IsConfirmed(const ClusterView& view, const Handoff& handoff) {
  return std::ranges::any_of(view.routes, [&](const auto& route) {
    return std::ranges::any_of(route.second.record.claims, [&](const SlotClaim& claim) {
      return claim.generation >= handoff.generation && !(claim.slots & handoff.slots).empty();
    });
  });
}

}  // namespace

RoutePublisher::RoutePublisher(OwnershipLog& log)
    : log_(log), context_(log.context()), scope_(context_.runtime) {
  scope_.Spawn(PublishRoutes());
  scope_.Spawn(FinishHandoffs());
}

Task<> RoutePublisher::PublishRoutes() {
  Store& store = context_.store;
  while (true) {
    const auto view = context_.cluster.view();
    const auto published = view->routes.find(context_.shard);
    const Result<MigrationState> state = DecodeMigrationState(store.migration_state());
    if (state && published != view->routes.end()) {
      const auto& [current, revision] = published->second;
      const RoutingRecord next{context_.shard, state->GetClaims(store.owned_slots()),
                               store.applied().address};
      if (next.claims != current.claims && next.address > current.address) {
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
    for (const Handoff& handoff : std::vector(log_.pending().state.handoffs)) {
      if (IsConfirmed(*context_.cluster.view(), handoff) &&
          log_.Append([&](Ownership& ownership) { return ownership.FinishHandoff(handoff.id); })) {
        context_.runtime.ReachProbe("migration.dropping");
      }
    }
    co_await context_.cluster.changed().WaitFor(kRetryDelay);
  }
}

}  // namespace pinkv

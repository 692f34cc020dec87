#include "migration/route_publisher.h"

#include "migration/ownership_repair.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 200ms;
constexpr Duration kUnconfirmedHandoffDelay = 2s;

}  // namespace

RoutePublisher::RoutePublisher(OwnershipLog& log)
    : log_(log), context_(log.context()), scope_(context_.runtime) {
  DropSupersededSlots(log_);  // Before the first request is served.
  scope_.Spawn(PublishRoutes());
  scope_.Spawn(FinishHandoffs());
  scope_.Spawn(RevertAbandonedHandoffs());
}

std::optional<MetadataTransaction> RoutePublisher::PlanPublication(
    const ClusterView& view, const Versioned<RoutingRecord>& published,
    std::vector<SlotClaim> claims) const {
  if (claims == published.record.claims ||
      !FindOrphanedClaims(view, context_.shard, claims).empty()) {
    return std::nullopt;
  }
  const LogPosition applied = context_.store.applied();
  MetadataTransaction transaction;
  if (applied.address <= published.record.address) {
    // Either this primary is deposed, or `recover-shard` has shortened the log.
    const auto shard = view.shards.find(context_.shard);
    if (!log_.is_current() || shard == view.shards.end() ||
        shard->second.record.epoch != applied.epoch) {
      return std::nullopt;
    }
    RequireUnchanged(transaction, shard->second);
  }
  AddSwap(transaction,
          RoutingRecord{context_.shard, std::move(claims),
                        std::max(applied.address, published.record.address)},
          published.revision);
  return transaction;
}

Task<> RoutePublisher::PublishRoutes() {
  Store& store = context_.store;
  while (true) {
    const auto view = context_.cluster.view();
    const auto published = view->routes.find(context_.shard);
    const Result<MigrationState> state = DecodeMigrationState(store.migration_state());
    if (state && published != view->routes.end()) {
      if (auto transaction =
              PlanPublication(*view, published->second, state->GetClaims(store.owned_slots()))) {
        context_.runtime.ReachProbe("migration.publishing_route");
        // The next pass compares with the view again, whatever the outcome is.
        (void)co_await context_.metadata.Commit(std::move(*transaction));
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
      if (log_.pending().state.FindHandoff(handoff.id) != nullptr &&
          context_.cluster.view()->SupportsFormatLevel(kVersion03FormatLevel)) {
        // A failure, as while the target has no primary, is retried in the next pass.
        (void)co_await RevertAbandonedHandoff(log_, handoff);
      }
    }
  }
}

}  // namespace pinkv

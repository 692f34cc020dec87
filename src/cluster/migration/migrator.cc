#include "cluster/migration/migrator.h"

#include "cluster/membership/timeouts.h"
#include "cluster/migration/lost_slot_service.h"
#include "cluster/migration/migration_runner.h"
#include "cluster/migration/ownership_repair.h"
#include "cluster/migration/route_publisher.h"
#include "cluster/migration/slot_exporter.h"
#include "cluster/migration/uncertain_handoffs.h"

namespace pinkv {

struct Migrator::PrimaryTasks {
  PrimaryTasks(OwnershipLog ownership_log, std::multiset<ImportId>& active_imports,
               RestoreFileBuilder build_restore_files)
      : log(std::move(ownership_log)),
        exporter(log),
        backups(log, active_imports, std::move(build_restore_files)),
        runner(log, active_imports),
        publisher(log),
        resolver(log),
        lost_slots(log) {}

  OwnershipLog log;
  SlotExporter exporter;
  BackupService backups;
  MigrationRunner runner;
  RoutePublisher publisher;
  UncertainHandoffResolver resolver;
  LostSlotService lost_slots;
};

Migrator::Migrator(CopyContext& context, Replicator& replicator,
                   RestoreFileBuilder build_restore_files)
    : context_(context),
      replicator_(replicator),
      build_restore_files_(std::move(build_restore_files)),
      imports_(context, replicator),
      file_exporter_(context, replicator),
      scope_(context.runtime) {
  scope_.Spawn(FollowRole());
  scope_.Spawn(context.peers.Serve(PeerService::kMigration,
                                   std::bind_front(&Migrator::AnswerRequest, this)));
}

Migrator::~Migrator() = default;

const MigrationState& Migrator::GetCommittedState() const {
  if (const std::string& encoded = context_.store.migration_state(); encoded != encoded_state_) {
    if (Result<MigrationState> state = DecodeMigrationState(encoded)) {
      encoded_state_ = encoded;
      decoded_state_ = std::move(*state);
    } else {
      context_.store.context().report_failure(
          {ErrorCode::kUnsupportedVersion, "the log holds migration state of an unknown format"});
    }
  }
  return decoded_state_;
}

bool Migrator::IsAwaitingActivation(SlotId slot) const {
  const auto& incoming = GetCommittedState().incoming;
  if (incoming && incoming->is_prepared && incoming->slots.Contains(slot)) return true;
  // A new primary gets the source's redirects before it has replayed the prepare record.
  const Store& store = context_.store;
  return replicator_.role() == ServingRole::kNone && replicator_.FindPrimary() == nullptr &&
         store.state() == StoreState::kComplete && store.applied() != store.log().end() &&
         IsMigrationTarget(context_, slot);
}

std::optional<ShardId> Migrator::FindHandoffTarget(SlotId slot) const {
  for (const Handoff& handoff : GetCommittedState().handoffs) {
    if (handoff.slots.Contains(slot)) return handoff.target;
  }
  return {};
}

Status Migrator::CheckSlotsAreKnown() const {
  const MigrationState& state = GetCommittedState();
  if (std::ranges::count(state.handoffs, kUnconfirmableGeneration, &Handoff::generation) == 0 &&
      FindUnadoptedSlots(context_, state).empty()) {
    return {};
  }
  return MakeError(ErrorCode::kUnavailable,
                   "Shard {} was recovered, and does not know all of its slots yet",
                   context_.shard);
}

Status Migrator::CheckKeysAreKnown(const SlotSet& slots) const {
  RETURN_IF_ERROR(CheckSlotsAreKnown());
  const Store& store = context_.store;
  if (store.lost_slots().empty()) return {};
  const SlotSet lost_slots = slots & store.lost_slots() & store.owned_slots();
  return lost_slots.empty() ? Status() : MakeLostSlotsError(lost_slots);
}

// A new primary has applied its whole log, so the committed state is also the pending state.
Task<> Migrator::FollowRole() {
  Store& store = context_.store;
  while (true) {
    if (primary_tasks_ && !primary_tasks_->log.is_current()) primary_tasks_.reset();
    const MigrationState& state = GetCommittedState();
    if (!primary_tasks_ && store.is_writing() && !store.failure()) {
      primary_tasks_ = std::make_unique<PrimaryTasks>(
          OwnershipLog(context_, replicator_, {store.owned_slots(), state}),
          imports_.active_imports(), build_restore_files_);
    }
    co_await store.state_changed().Wait();
  }
}

template <typename Request>
Task<> Migrator::DispatchRequest(Request request, std::unique_ptr<PeerConnection> connection) {
  if constexpr (requires { imports_.Answer(request, *connection); }) {
    co_await imports_.Answer(std::move(request), *connection);
  } else if constexpr (requires { file_exporter_.Answer(request, *connection); }) {
    co_await file_exporter_.Answer(std::move(request), *connection);
  } else if constexpr (std::is_same_v<Request, AppliedHandoffRequest>) {
    Result<HandoffOutcome> decision = MakeError(
        ErrorCode::kUnavailable, "{} has not applied handoff {}", context_.GetName(), request.id);
    if (const Handoff* handoff = GetCommittedState().FindHandoff(request.id)) {
      decision = MakeHandoffOutcome(context_, handoff->generation);
    }
    co_await connection->Reply(std::move(decision));
  } else if (!primary_tasks_) {
    co_await connection->Reply<HandoffOutcome>(
        MakeError(ErrorCode::kUnavailable, "{} is not the primary", context_.GetName()));
  } else if constexpr (std::is_same_v<Request, RestoreRequest> ||
                       std::is_same_v<Request, PrepareRestoreRequest> ||
                       std::is_same_v<Request, PrepareFlushRequest> ||
                       std::is_same_v<Request, ChangeOutcomeRequest> ||
                       std::is_same_v<Request, MigratedSlotsRequest> ||
                       std::is_same_v<Request, BackupCutRequest>) {
    primary_tasks_->backups.Accept(std::move(request), std::move(connection));
  } else if constexpr (std::is_same_v<Request, AcceptLossRequest> ||
                       std::is_same_v<Request, LostSlotsRequest>) {
    primary_tasks_->lost_slots.Accept(std::move(request), std::move(connection));
  } else {
    primary_tasks_->exporter.Accept(std::move(request), std::move(connection));
  }
}

Task<> Migrator::AnswerRequest(std::unique_ptr<PeerConnection> connection) {
  auto request =
      co_await WithTimeout(context_.runtime, kPeerTimeout, connection->Receive<MigrationRequest>());
  if (!request) co_return;
  co_await std::visit(
      [&](auto& typed) { return DispatchRequest(std::move(typed), std::move(connection)); },
      *request);
}

}  // namespace pinkv

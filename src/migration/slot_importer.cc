#include "migration/slot_importer.h"

#include "base/logging.h"
#include "migration/import_staging.h"
#include "replication/timeouts.h"

namespace pinkv {
namespace {

constexpr Duration kRetryDelay = 50ms;
// How long a broken tail stream is retried without progress before the files are given up.
constexpr Duration kTailRetryTimeout = 15s;

// Fails once the source has been silent for kPeerTimeout, or etcd names another primary for it.
Task<Result<Decision>> WatchSource(CopyContext& context, const PeerConnection& connection,
                                   const bool& is_receiving, std::function<bool()> is_primary) {
  uint64_t received_bytes = 0;
  Duration silence{};
  while (silence < kPeerTimeout && is_primary()) {
    co_await context.runtime.Sleep(kHeartbeatInterval);
    const bool is_silent =
        std::exchange(received_bytes, connection.received_bytes()) == connection.received_bytes();
    silence = is_silent && is_receiving ? silence + kHeartbeatInterval : Duration{};
  }
  co_return MakeError(ErrorCode::kUnavailable, "the source's primary is silent or was replaced");
}

}  // namespace

Result<PeerAddress> SlotImporter::FindSourcePrimary(ShardId source) const {
  const auto& shards = context_.cluster.view()->shards;
  if (const auto entry = shards.find(source); entry != shards.end()) {
    const ShardRecord& record = entry->second.record;
    if (const Member* primary = record.FindMember(record.primary)) return primary->GetPeerAddress();
  }
  return MakeError(ErrorCode::kUnavailable, "shard {} has no primary", source);
}

template <typename Response>
Task<Result<Response>> SlotImporter::CallSource(ShardId source, MigrationRequest request) {
  CO_ASSIGN_OR_RETURN(PeerAddress primary, FindSourcePrimary(source));
  co_return co_await context_.peers.Call<Response>(std::move(primary), PeerService::kMigration,
                                                   std::move(request), kPeerTimeout);
}

Task<Status> SlotImporter::Import(ShardId source, SlotSet slots, TransferProgress& progress) {
  if (!(slots & log_.pending().state.GetHandedOffSlots()).empty()) {
    co_return MakeError(ErrorCode::kConflict, "an earlier handoff of these slots is not finished");
  }
  CO_ASSIGN_OR_RETURN(const ExportPlan plan,
                      co_await CallSource<ExportPlan>(source, PlanExportRequest{slots}));
  const IncomingSlots incoming{ImportId{context_.runtime.GetRandom()}, source, plan.slots & slots};
  leased_run_ = incoming;
  CO_ASSIGN_OR_RETURN(LogAddress tail_address,
                      co_await ImportFiles(incoming, plan.minimum_cut, progress));

  MonotonicTime deadline = context_.runtime.Now() + kTailRetryTimeout;
  while (true) {
    const LogAddress previous_address = tail_address;
    const Result<Decision> handoff = co_await FollowTail(incoming, tail_address);
    if (handoff) co_return co_await Activate(*handoff);
    context_.runtime.ReachProbe("migration.tail_broken");
    if (log_.pending().state.incoming->is_prepared) {
      const auto decision = co_await CallSource<Decision>(source, DecisionRequest{incoming.id});
      if (decision && decision->generation) co_return co_await Activate(*decision);
    }
    if (tail_address > previous_address) deadline = context_.runtime.Now() + kTailRetryTimeout;
    const ErrorCode code = handoff.error().code;
    if ((code != ErrorCode::kUnavailable && code != ErrorCode::kTimeout) ||
        context_.runtime.Now() >= deadline) {
      co_return std::unexpected(handoff.error());
    }
    co_await context_.runtime.Sleep(kRetryDelay);
  }
}

Task<Result<LogAddress>> SlotImporter::ImportFiles(IncomingSlots incoming, LogAddress minimum_cut,
                                                   TransferProgress& progress) {
  CO_ASSIGN_OR_RETURN(PeerAddress primary, FindSourcePrimary(incoming.source));
  StagedImport staged(context_, active_imports_, incoming.id);
  context_.runtime.ReachProbe("migration.copying");
  const CheckpointLeaseRequest lease{
      .slots = incoming.slots, .minimum_cut = minimum_cut, .pins_log = true};
  CO_ASSIGN_OR_RETURN(const LogAddress cut,
                      co_await staged.Download(std::move(primary), lease, progress));
  CO_RETURN_IF_ERROR(
      log_.Append([&](Ownership& ownership) { return ownership.BeginImport(incoming); }));
  context_.runtime.ReachProbe("migration.importing");
  CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
  co_return cut;
}

Task<Status> SlotImporter::AppendTail(std::string_view records, UnixMillis logged_time) {
  Store& store = context_.store;
  while (store.IsOverloaded()) co_await store.progress().Wait();
  CO_RETURN_IF_ERROR(log_.CheckPrimary());
  CO_RETURN_IF_ERROR(store.AppendImportedRecords(records, logged_time));
  co_return {};
}

Task<Result<Decision>> SlotImporter::FollowTail(const IncomingSlots& incoming,
                                                LogAddress& tail_address) {
  CO_ASSIGN_OR_RETURN(const PeerAddress primary, FindSourcePrimary(incoming.source));
  CO_ASSIGN_OR_RETURN(
      const auto connection,
      co_await WithTimeout(context_.runtime, kPeerTimeout,
                           context_.peers.Connect(primary, PeerService::kMigration)));
  connection->Send(
      MigrationRequest(TailRequest{incoming.id, context_.shard, incoming.slots, tail_address}));

  bool is_receiving = false;
  const auto receive_messages = [&]() -> Task<Result<Decision>> {
    while (true) {
      is_receiving = true;
      CO_ASSIGN_OR_RETURN(const TailMessage message, co_await connection->Receive<TailMessage>());
      is_receiving = false;
      if (const auto* records = std::get_if<TailRecords>(&message)) {
        CO_RETURN_IF_ERROR(co_await AppendTail(connection->payload(), records->logged_time));
        tail_address = records->end;
      } else if (const auto* commit = std::get_if<CommitTail>(&message)) {
        if (commit->prepares) {
          CO_RETURN_IF_ERROR(log_.Append(std::mem_fn(&Ownership::PrepareImport)));
          context_.runtime.ReachProbe("migration.preparing");
        }
        CO_RETURN_IF_ERROR(co_await log_.WaitForCommit());
        connection->Send(TailCommitted{commit->sequence});
        if (commit->prepares) context_.runtime.ReachProbe("migration.prepared");
      } else if (const auto& decision = std::get<Decision>(message);
                 decision.generation && log_.pending().state.incoming->is_prepared) {
        co_return decision;
      } else {
        co_return MakeError(ErrorCode::kInvalidArgument, "unexpected decision in the tail stream");
      }
    }
  };
  co_return co_await Race(context_.runtime, receive_messages(),
                          WatchSource(context_, *connection, is_receiving, [&] {
                            return FindSourcePrimary(incoming.source) == primary;
                          }));
}

Task<Status> SlotImporter::Activate(Decision decision) {
  leased_run_.reset();
  CO_RETURN_IF_ERROR(log_.CheckPrimary());
  CO_RETURN_IF_ERROR(context_.store.AppendImportedRecords({}, decision.logged_time));
  CO_RETURN_IF_ERROR(log_.Append(
      [&](Ownership& ownership) { return ownership.ActivateImport(*decision.generation); }));
  context_.runtime.ReachProbe("migration.activating");
  co_return co_await log_.WaitForCommit();
}

Task<Status> SlotImporter::Settle() {
  const std::optional<IncomingSlots> incoming = log_.pending().state.incoming;
  const std::optional<IncomingSlots> run = incoming ? incoming : leased_run_;
  if (!run) co_return {};
  leased_run_.reset();
  context_.runtime.ReachProbe("migration.settling");
  const auto decision = co_await CallSource<Decision>(
      run->source, DecisionRequest{.id = run->id, .releases_lease = true});
  if (!incoming) co_return {};
  // Without a prepare record there can be no handoff, so the source's answer is not needed.
  // Neither can a removed source have one: it is removed only when all its handoffs are activated.
  if (incoming->is_prepared && !context_.cluster.view()->IsShardRemoved(run->source)) {
    if (!decision) co_return std::unexpected(decision.error());
    if (decision->generation) co_return co_await Activate(*decision);
  }
  CO_RETURN_IF_ERROR(log_.Append(std::mem_fn(&Ownership::AbortImport)));
  context_.runtime.ReachProbe("migration.aborting");
  co_return co_await log_.WaitForCommit();
}

}  // namespace pinkv

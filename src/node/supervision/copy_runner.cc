#include "node/supervision/copy_runner.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "cluster/clock/clock_monitor.h"
#include "cluster/election/load_publisher.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/migration/source_shard.h"
#include "cluster/peer_reads/peer_reads.h"
#include "cluster/repair/startup_fetcher.h"
#include "node/admin/admin_client.h"
#include "node/admin/admin_commands.h"
#include "node/admin/client_view.h"
#include "node/admin/copy_verifier.h"
#include "node/admin/full_disk_handover.h"
#include "node/admin/full_replica_resync.h"
#include "node/admin/recovery_fencing.h"
#include "node/admin/saturation_monitor.h"
#include "node/standby/standby_service.h"
#include "node/supervision/copy_health.h"
#include "node/supervision/format_converter.h"
#include "node/supervision/kept_file_collector.h"
#include "node/supervision/node_registration.h"
#include "node/supervision/primary_takeover.h"
#include "node/supervision/scrubber.h"
#include "server/connection/client_server.h"
#include "storage/log/log_marker.h"
#include "streaming/archiver/archiver.h"
#include "tools/salvage/closed_member_finder.h"
#include "tools/salvage/closed_record_finder.h"

namespace pinkv {
namespace {

// A removed copy keeps redirecting for this long, so that clients refresh their slot maps.
constexpr Duration kRemovalGracePeriod = 2s;

Task<Result<CopyExit>> WaitForFailure(Store& store) {
  while (!store.failure()) co_await store.state_changed().Wait();
  co_return std::unexpected(*store.failure());
}

// The lease of a running upload keeps a removed copy open, unless the node has to reopen it.
bool MustFinishUploads(const CopyContext& context) {
  const ClusterView& view = *context.cluster.view();
  const auto placement = view.placements.find(context.shard);
  return context.transfers.has_uploads() && placement != view.placements.end() &&
         !placement->second.record.HasNode(context.self.node);
}

Task<Result<CopyExit>> WaitForRemoval(CopyContext& context, Replicator& replicator) {
  while (!replicator.is_removed() && !context.cluster.view()->IsShardRemoved(context.shard)) {
    if (replicator.is_outdated()) co_return CopyExit::kOutdated;
    co_await replicator.role_changed().WaitFor(kRemovalGracePeriod);
  }
  do {
    co_await context.runtime.Sleep(kRemovalGracePeriod);
  } while (MustFinishUploads(context));
  co_return CopyExit::kRemoved;
}

Task<Result<CopyExit>> WaitForResync(NodeLoop& loop, ServedCopy& copy) {
  co_await WaitUntilResyncFreesDisk(loop, copy);
  co_return CopyExit::kOversized;
}

Task<Result<CopyExit>> WaitForStop(NodeLoop& loop) {
  while (!loop.is_closing_copies) co_await loop.shutdown_changed.Wait();
  co_return MakeError(ErrorCode::kAborted, "the node is stopping");
}

Task<> TransferPrimaryRoleAtShutdown(NodeLoop& loop, ServedCopy& copy) {
  ++loop.pending_role_transfer_count;
  const absl::Cleanup count_role_transfer = [&] {
    --loop.pending_role_transfer_count;
    loop.shutdown_changed.NotifyAll();
  };
  while (!loop.is_stopping) co_await loop.shutdown_changed.Wait();
  if (const Status status = co_await copy.replicator.TransferPrimaryRole(); !status) {
    LogWarning("shard {}: cannot hand over the primary role: {}", copy.shard, status.error());
  }
}

Task<> EnableFormatsAfterUpgrade(NodeLoop& loop, Store& store) {
  while (!loop.cluster.view()->IsFormatLevel5Enabled()) co_await loop.cluster.changed().Wait();
  store.context().is_format_level_5_enabled = true;
}

// A log that version 0.5 has written last has no marker.
Status CheckStoppedLogExists(const NodeState& node, const Store& store,
                             const CopyOptions& options) {
  const std::optional<StoppedCopy> stop = node.closed_copies.FindStop(options.identity.id);
  if (!stop || store.log().end().address >= stop->durable_address ||
      !store.log().ListRecoverySegments({}).empty()) {
    return {};
  }
  return MakeError(ErrorCode::kCorruption,
                   "the files *.log of {} are missing; they ended at address {}",
                   options.store.directory, stop->durable_address);
}

// A crash of version 0.5 leaves no stop record either. But a copy becomes a voter after its sync or
// salvage, by a record in its own log. etcd has a promotion that follows the last checkpoint.
Status CheckVoterHasLog(const ClusterView& view, const Store& store, const CopyOptions& options) {
  if (store.state() != StoreState::kComplete) return {};
  ASSIGN_OR_RETURN(const auto membership, FindLoggedMembership(store));
  if (!membership) return {};
  const ShardRecord& record = GetShardRecord(view, options.identity.shard);
  const auto is_this_voter = [&](const Member& member) {
    return member.is_voter && member.copy == options.identity.id;
  };
  if (std::ranges::none_of(membership->members, is_this_voter) &&
      (record.epoch != membership->epoch || std::ranges::none_of(record.members, is_this_voter))) {
    return {};
  }
  return MakeError(ErrorCode::kCorruption, "the files *.log of {} are missing; it has been a voter",
                   options.store.directory);
}

// A copy can be promoted before it has stored a batch, so a marker overrides CheckVoterHasLog.
Task<Status> CheckUnmarkedLog(NodeLoop& loop, Store& store, const CopyOptions& options) {
  if (!store.log().ListRecoverySegments({}).empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const bool has_marker, co_await HasAnyLogMarker(store.context().files));
  if (has_marker) co_return {};
  CO_RETURN_IF_ERROR(CheckVoterHasLog(*loop.cluster.view(), store, options));
  co_await MarkLogAsUnstarted(store.context().files);
  co_return {};
}

// Only the first opening has it, because a later one may have promised more.
std::optional<StoppedCopy> TakeProvableStop(NodeState& node, CopyId copy, const Store& store) {
  std::optional<StoppedCopy> stop = node.closed_copies.TakeStop(copy);
  const bool is_provable =
      stop && !stop->incarnations.empty() && store.log().end().address >= stop->durable_address;
  return is_provable ? stop : std::nullopt;
}

// The ports open after recovery, so that a caller is refused instead of waiting in the backlog.
Task<Result<CopyExit>> OpenAndServeCopy(NodeLoop& loop, const CopyOptions& options) {
  Runtime& runtime = loop.runtime;
  NodeState& node = loop.node;
  const CopyIdentity& identity = options.identity;
  const MonotonicTime start_time = runtime.Now();
  salvage::ClosedRecordFinder finder(node.options.data_directory);
  salvage::ClosedMemberFinder member_finder(runtime, node.scheduler, node.options.data_directory);
  PeerNetwork startup_peers(runtime, nullptr, options.cluster_id, identity.id,
                            node.options.security.peers);
  StartupFetcher startup_fetcher(runtime, startup_peers, loop.cluster, identity.shard, identity.id);
  RepairService repair(runtime, options.store.conditions,
                       std::bind_front(&salvage::ClosedRecordFinder::FindRecords, &finder),
                       std::bind_front(&salvage::ClosedMemberFinder::FindMembers, &member_finder),
                       std::bind_front(&salvage::ClosedMemberFinder::FindOutdatedMembers,
                                       &member_finder, identity.shard));
  StoreOptions store_options = options.store;
  store_options.repair = &repair;
  store_options.max_unpaged_string_bytes = node.options.max_unpaged_string_bytes;
  repair.set_startup_fetcher(&startup_fetcher);
  CO_ASSIGN_OR_RETURN(const auto store, co_await Store::Open(runtime, node.scheduler,
                                                             node.disk_space, store_options));
  repair.set_startup_fetcher(nullptr);
  // Store::Open creates an empty store if the directory has vanished since the supervisor's check.
  CO_RETURN_IF_ERROR(co_await DataDirectory::CheckIdentityExists(runtime, options.store.directory));
  CO_RETURN_IF_ERROR(CheckStoppedLogExists(node, *store, options));
  CO_RETURN_IF_ERROR(co_await CheckUnmarkedLog(loop, *store, options));
  store->context().files.set_writes_salted_files(true);
  if (loop.is_stopping) co_return MakeError(ErrorCode::kAborted, "the node is stopping");
  CO_ASSIGN_OR_RETURN(const auto client_listener, loop.ListenOnPort(identity.client_port));
  CO_ASSIGN_OR_RETURN(auto peer_listener, loop.ListenOnPort(identity.peer_port()));
  PeerNetwork peers(runtime, std::move(peer_listener), options.cluster_id, identity.id,
                    node.options.security.peers);
  TransferService transfers(*store, peers);
  CopyContext context{.runtime = runtime,
                      .store = *store,
                      .peers = peers,
                      .transfers = transfers,
                      .metadata = *loop.metadata,
                      .cluster = loop.cluster,
                      .shard = identity.shard,
                      .self = {.copy = identity.id,
                               .node = node.options.name,
                               .host = node.options.advertised_host,
                               .client_port = identity.client_port,
                               .peer_port = identity.peer_port()},
                      .directory = options.store.directory,
                      .ask_most_nodes = std::bind_front(AskMostNodes, std::ref(loop)),
                      .sync_group_bytes = node.options.sync_group_bytes,
                      .inherited_state = node.closed_copies.FindState(identity.shard),
                      .unproven_stop = TakeProvableStop(node, identity.id, *store)};
  CO_ASSIGN_OR_RETURN(const auto replicator, co_await Replicator::Open(context));
  const absl::Cleanup keep_promise = [&] {
    if (auto state = replicator->DescribeClosedCopy()) {
      node.closed_copies.RecordState(identity.shard, std::move(*state));
    }
  };
  archive::Archiver archiver(
      context, *replicator,
      {node.options.open_object_store, node.archive_jobs, node.options.data_directory,
       node.options.memory_bytes, loop.cleanup_scope});
  Migrator migrator(context, *replicator,
                    std::bind_front(&archive::Archiver::BuildRestoreFiles, &archiver));

  ServedCopy copy{identity.shard, identity.id, *store, *replicator, migrator};
  loop.open_copies[identity.shard] = &copy;
  CopyVerifier verifier(runtime, *store, *replicator);
  loop.verifiers[identity.shard] = &verifier;
  loop.open_peer_ports.insert(identity.peer_port());
  const absl::Cleanup unregister = [&] {
    loop.open_copies.erase(identity.shard);
    loop.verifiers.erase(identity.shard);
    loop.open_peer_ports.erase(identity.peer_port());
    if (!loop.is_closing_copies) return;
    if (const auto stop = replicator->DescribeOrderlyStop()) node.closed_copies.RecordStop(*stop);
    loop.shutdown_changed.NotifyAll();
  };
  ClientContext client_context = MakeClientContext(loop, identity.client_port, &copy);
  const ClockMonitor clock_monitor(context, [&loop](Endpoint endpoint) {
    return FetchWallTime(loop.runtime, std::move(endpoint), loop.GetNodeCredentials());
  });
  TaskScope scope(runtime);
  scope.Spawn(ExitOnceReplaced(loop, *replicator));
  scope.Spawn(TransferPrimaryRoleAtShutdown(loop, copy));
  scope.Spawn(EnableFormatsAfterUpgrade(loop, *store));
  scope.Spawn(HandOverFromFullDisk(loop, copy));
  scope.Spawn(AnnouncePrimary(loop, copy));
  scope.Spawn(PublishPrimaryLoad(context, *replicator, copy.request_count));
  scope.Spawn(MonitorSaturation(loop, copy));
  scope.Spawn(MonitorWrites(runtime, copy));
  scope.Spawn(MonitorOtherReplicas(context, *replicator));
  scope.Spawn(ReplaceUnreachablePrimary(context, *replicator, node.options.security.peers.tls));
  scope.Spawn(repair.Run(context, *replicator));
  scope.Spawn(RunPeerReadClient(context, node.read_load));
  scope.Spawn(RunPeerReadServer(context, node.read_load));
  scope.Spawn(WarmValueCache(context));
  scope.Spawn(ScrubCopy(*store, repair, node.options.scrub_interval));
  scope.Spawn(ConvertOlderFormats(loop, context, repair));
  scope.Spawn(CollectKeptFiles(loop, options.store.directory));
  scope.Spawn(DataDirectory::ScrubCopyIdentity(runtime, options.store.directory, node.options.name,
                                               options.cluster_id, identity,
                                               node.options.scrub_interval));
  scope.Spawn(ServeClients(client_context, *client_listener,
                           std::bind_front(standby::RunFollowingServices, std::ref(context),
                                           node.options.open_object_store)));
  LogInfo("shard {}: opened copy {:016x} on port {} in {} ms", identity.shard, identity.id,
          identity.client_port, (runtime.Now() - start_time) / 1ms);
  co_return co_await Race(
      runtime, Race(runtime, WaitForFailure(*store), WaitForStop(loop)),
      Race(runtime, WaitForRemoval(context, *replicator), WaitForResync(loop, copy)));
}

}  // namespace

Task<Result<CopyExit>> RunCopy(NodeLoop& loop, CopyOptions options) {
  Result<CopyExit> exit = co_await OpenAndServeCopy(loop, options);
  co_await loop.runtime.file_system().WaitForCancelledOperations();
  co_return exit;
}

}  // namespace pinkv

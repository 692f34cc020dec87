#include "node/supervision/node.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "cluster/placement/coordinator.h"
#include "cluster/placement/export_selection.h"
#include "cluster/placement/liveness.h"
#include "cluster/placement/planner.h"
#include "node/admin/admin_commands.h"
#include "node/admin/client_view.h"
#include "node/admin/domain_sharing_monitor.h"
#include "node/admin/etcd_health.h"
#include "node/admin/message_links.h"
#include "node/admin/monitoring_server.h"
#include "node/admin/node_conditions.h"
#include "node/admin/node_probe.h"
#include "node/admin/overload_monitor.h"
#include "node/admin/placement_requests.h"
#include "node/admin/record_exchange.h"
#include "node/admin/upgrade_monitor.h"
#include "node/admin/view_confirmer.h"
#include "node/admin/watch_relay.h"
#include "node/supervision/copy_supervisor.h"
#include "node/supervision/etcd_restore_check.h"
#include "node/supervision/listen_retry.h"
#include "node/supervision/lost_voters.h"
#include "node/supervision/memory_budget.h"
#include "node/supervision/node_registration.h"
#include "node/supervision/stop_record.h"
#include "server/connection/client_memory.h"
#include "server/connection/client_server.h"

namespace pinkv {
namespace {

constexpr Duration kRoleTransferTimeout = 5s;
constexpr Duration kRollbackReportRetryDelay = 500ms;
// How long a starting node waits for etcd alone.
constexpr Duration kRegistrationTimeout = 1s;
constexpr Duration kSurveyRetryDelay = 500ms;

Task<Status> TransferPrimaryRoles(NodeLoop& loop) {
  loop.BeginShutdown();
  const MonotonicTime deadline = loop.runtime.Now() + kRoleTransferTimeout;
  while (loop.pending_role_transfer_count > 0) {
    if (co_await loop.shutdown_changed.Wait(deadline)) continue;
    LogWarning("{} copies did not hand over their role in time", loop.pending_role_transfer_count);
    break;
  }
  co_return {};
}

Task<Status> DrainReplicaReaders(NodeLoop& loop) {
  for (const auto& [shard, copy] : loop.open_copies) {
    copy->is_stopping = true;
    copy->stop_time = loop.runtime.Now();
  }
  return DrainClients(loop.runtime, loop.client_ports);
}

Task<bool> ProbePath(NodeLoop& loop, std::vector<std::string> path) {
  co_return (co_await SendProbe(loop, std::move(path))).has_value();
}

}  // namespace

Node::Node(const NodeOptions& options, std::span<Runtime* const> runtimes,
           const MetadataStoreFactory& create_metadata_store)
    : state_{.options = options,
             .info = {.name = options.name,
                      .zone = options.zone,
                      .seed_endpoint = {options.advertised_host, options.port},
                      .data_directory = options.data_directory,
                      .process_id = options.process_id,
                      .started_at = runtimes[kControlLoopIndex]->GetUnixTime(),
                      .thread_count = runtimes.size(),
                      .security = options.security,
                      .keyspace_events = options.keyspace_events}},
      directory_(*runtimes[kControlLoopIndex], options.data_directory, options.name),
      saved_metadata_(*runtimes[kControlLoopIndex], options.data_directory) {
  ApplyLimits(options);
  for (Runtime* runtime : runtimes) {
    loops_.push_back(std::make_shared<NodeLoop>(
        state_, *runtime, CreateFencedMetadata(create_metadata_store(*runtime), fence_)));
    state_.loops.push_back({runtime, loops_.back()});
  }
  unfenced_metadata_ = create_metadata_store(control_loop().runtime);
  control_loop().view_confirmer = std::make_shared<ViewConfirmer>(control_loop());
}

Task<Status> Node::Run() {
  NodeLoop& loop = control_loop();
  CO_ASSIGN_OR_RETURN(const DataDirectoryContents contents, co_await directory_.Open());
  CO_RETURN_IF_ERROR(co_await saved_metadata_.Load());
  loop.saved_view = saved_metadata_.newest_view();
  has_stop_record_ = co_await LoadStopRecord(loop, contents);
  CO_ASSIGN_OR_RETURN(
      const auto listener,
      co_await ListenWithRetry(loop.runtime, loop.GetBindEndpoint(state_.options.port)));
  const Endpoint monitoring_endpoint{
      state_.options.metrics_bind_address,
      static_cast<uint16_t>(state_.options.port + kMonitoringPortOffset)};
  CO_ASSIGN_OR_RETURN(const auto monitoring_listener,
                      co_await ListenWithRetry(loop.runtime, monitoring_endpoint));
  LogInfo("node {} listens on {}", state_.options.name, state_.info.seed_endpoint.ToString());
  ClientContext client_context = MakeClientContext(loop, state_.options.port, nullptr);
  client_context.conditions = state_.conditions.GetNodeScope();
  TaskScope scope(loop.runtime);
  scope.Spawn(ServeClients(client_context, *listener));
  scope.Spawn(ServeMonitoring(loop, *monitoring_listener));
  scope.Spawn(MonitorEtcdHealth(loop));
  CO_RETURN_IF_ERROR(co_await Race(
      loop.runtime, Race(loop.runtime, RegisterAndFollowEtcd(contents), RunCopies(contents)),
      WaitForShutdown()));
  co_await CloseCopiesAndRecordStop(loop);
  co_return {};
}

void Node::ApplyLimits(const NodeOptions& options) {
  state_.info.memory_limit_bytes = options.memory_bytes;
  state_.info.max_connection_count = options.max_client_count;
  UpdateClientMemoryLimits(state_.info, state_.counters);
  state_.disk_space.SetLeaseCap(options.lease_cap_bytes);
  state_.scheduler.SetTransferRates(options.max_transfer_bytes_per_second,
                                    options.min_transfer_bytes_per_second);
}

void Node::RequestShutdown() {
  const NodeState::LoopHandle& handle = state_.loops[kControlLoopIndex];
  handle.runtime->Post([target = handle.loop] {
    if (const auto loop = target.lock()) loop->BeginShutdown();
  });
}

// If etcd loses its data or holds another cluster, the copies keep serving from the last view.
void Node::CheckAndPublishView(const std::shared_ptr<const ClusterView>& view) {
  has_etcd_view_ = true;
  // Outdated records could elect a stale copy, and make this node's current ones look redundant.
  // A node without copies would answer for those that it had as a lost disk.
  if (view->cluster && fence_.cluster_id == 0 && exit_status_) {
    exit_status_ = saved_metadata_.CheckRecoverySource(*view->cluster, state_.options.name);
    const RecordVersion used = GetRecordVersion(*saved_metadata_.newest_view());
    if (exit_status_ && control_loop().has_provisional_view &&
        GetRecordVersion(*view).recovery_id != used.recovery_id) {
      exit_status_ =
          MakeError(ErrorCode::kConflict, "`pinkv recover-etcd` has run; restart this node");
    }
  }
  if (!exit_status_) return control_loop().cluster.changed().NotifyAll();
  Status status = CheckClusterId(directory_.cluster_id(), view->cluster);
  if (status) {
    status = saved_metadata_.CheckNoRollback(view);
    has_detected_rollback_ = !status;
  }
  if (status && view->rollback_report) {
    status = exit_status_ =
        MakeError(ErrorCode::kInvalidArgument,
                  "etcd has lost writes: {}; stop all nodes and use `pinkv recover-etcd`",
                  *view->rollback_report);
  }
  fence_.is_closed = !status;
  if (!status) {
    LogError("ignoring revision {} of etcd: {}", view->revision, status.error());
    etcd_mismatch_.Raise(status.error().message);
    control_loop().cluster.changed().NotifyAll();
    return;
  }
  etcd_mismatch_.Clear();
  state_.is_registered = true;
  fence_.view.Replace(view);
  if (view->cluster) fence_.cluster_id = view->cluster->cluster_id;
  PublishView(view, /*is_provisional=*/false);
}

void Node::PublishView(const std::shared_ptr<const ClusterView>& view, bool is_provisional) {
  for (const NodeState::LoopHandle& handle : state_.loops) {
    handle.runtime->Post([target = handle.loop, view, is_provisional] {
      const auto loop = target.lock();
      if (!loop) return;
      loop->has_provisional_view = is_provisional;
      loop->cluster.Update(view);
    });
  }
  PublishClientView(control_loop(), view);
}

Task<> Node::StartWithoutEtcd() {
  Runtime& runtime = control_loop().runtime;
  co_await runtime.Sleep(kRegistrationTimeout);
  std::string last_message;
  while (!has_etcd_view_) {
    const Status status = co_await PublishProvisionalView();
    if (status) co_return;
    if (std::exchange(last_message, status.error().message) != status.error().message) {
      LogInfo("cannot start without etcd: {}", status.error());
    }
    co_await runtime.Sleep(kSurveyRetryDelay);
  }
}

Task<Status> Node::PublishProvisionalView() {
  const auto saved_view = saved_metadata_.newest_view();
  CO_RETURN_IF_ERROR(CheckCanStartWithoutEtcd(state_, *saved_view));
  CO_RETURN_IF_ERROR(CheckClusterId(directory_.cluster_id(), saved_view->cluster));
  CO_ASSIGN_OR_RETURN(const auto view, co_await FetchNewestRecords(control_loop(), saved_view));
  CO_RETURN_IF_ERROR(CheckCanStartWithoutEtcd(state_, *view));
  CO_RETURN_IF_ERROR(co_await CheckNameIsUnused(
      control_loop(), view->nodes.at(state_.info.name).record, directory_.cluster_id()));
  if (has_etcd_view_) co_return {};
  CO_RETURN_IF_ERROR(saved_metadata_.AcceptBorrowedView(view));
  LogWarning("starting without etcd, from the records of revision {}", view->revision);
  control_loop().runtime.ReachProbe("node.started_without_etcd");
  fence_.is_closed = true;
  control_loop().has_provisional_view = true;
  PublishView(view, /*is_provisional=*/true);
  co_return {};
}

Task<Status> Node::ExchangeRollbackReports() {
  NodeLoop& loop = control_loop();
  while (!has_detected_rollback_) {
    CO_RETURN_IF_ERROR(exit_status_);
    co_await loop.cluster.changed().Wait();
  }
  while (!co_await saved_metadata_.ReportRollback(*unfenced_metadata_, state_.options.name)) {
    co_await loop.runtime.Sleep(kRollbackReportRetryDelay);
  }
  while (true) co_await loop.cluster.changed().Wait();
}

// The fence of a node that has started without etcd opens only with the first accepted view.
Task<Status> Node::RegisterAndFollowEtcd(const DataDirectoryContents& contents) {
  NodeLoop& loop = control_loop();
  MetadataStore& metadata = *unfenced_metadata_;
  const uint64_t start_id = loop.runtime.GetRandom() | 1;
  CO_ASSIGN_OR_RETURN(
      const Revision revision,
      co_await RegisterNode(loop, metadata, directory_.cluster_id(), contents, start_id));
  if (const Status status = co_await CheckEtcdNotRestored(
          loop.runtime, metadata, state_.options.data_directory, directory_.cluster_id() != 0);
      !status) {
    (void)co_await saved_metadata_.ReportRollback(metadata, state_.options.name);
    co_return status;
  }
  RelayedMetadata relayed_metadata(loop, [&] { return saved_metadata_.ListRecords(metadata); });
  TaskScope scope(loop.runtime);
  scope.Spawn(WatchCluster(loop.runtime, relayed_metadata,
                           std::bind_front(&Node::CheckAndPublishView, this)));
  const NodeOptions& options = state_.options;
  scope.Spawn(RunPlanner(loop.runtime, *loop.metadata, loop.cluster, options.name,
                         options.primary_spread_delay));
  const LivenessContext liveness{
      .runtime = loop.runtime,
      .metadata = *loop.metadata,
      .cluster = loop.cluster,
      .node_name = options.name,
      .repair_delay = options.repair_delay,
      .probe_path = std::bind_front(ProbePath, std::ref(loop)),
      .probe_copy = std::bind_front(ProbeCopy, std::ref(loop)),
      .can_delegate_writes = std::bind_front(CanDelegateEtcdWrites, std::ref(loop)),
      .conditions = state_.conditions.GetNodeScope()};
  scope.Spawn(MonitorSuccessors(liveness));
  scope.Spawn(RepairUnreachableCopies(liveness));
  scope.Spawn(ClearOwnDownFlags(liveness));
  scope.Spawn(RunCoordinator(liveness, std::bind_front(MeasureAvailableShards, std::ref(loop))));
  scope.Spawn(MonitorDomainSharing(loop));
  scope.Spawn(MonitorUpgrade(loop));
  scope.Spawn(saved_metadata_.SaveChanges(loop.cluster));
  scope.Spawn(SupersedeLostVoters(loop));
  scope.Spawn(PublishNodeConditions(loop, has_left_topology_));
  if (has_stop_record_) scope.Spawn(DeleteStopRecordOnceRegistered(loop));
  co_return co_await Race(loop.runtime, WaitForRegistrationLoss(loop, revision, start_id),
                          ExchangeRollbackReports());
}

Task<Status> Node::RunCopies(const DataDirectoryContents& contents) {
  NodeLoop& loop = control_loop();
  TaskScope scope(loop.runtime);
  if (directory_.cluster_id() != 0) scope.Spawn(StartWithoutEtcd());
  scope.Spawn(BalanceMemory(loop));
  scope.Spawn(MonitorOverload(loop));
  scope.Spawn(RunMessageLinks(loop));
  while (!loop.cluster.view()->cluster) co_await loop.cluster.changed().Wait();
  const ClusterRecord cluster = *loop.cluster.view()->cluster;
  if (directory_.cluster_id() == 0) {
    CO_RETURN_IF_ERROR(co_await directory_.BindToCluster(cluster.cluster_id));
  }
  CopySupervisor supervisor(loop, directory_, cluster, contents);
  co_return std::unexpected(co_await supervisor.Run());
}

Task<Status> Node::WaitForShutdown() {
  NodeLoop& loop = control_loop();
  while (!loop.is_stopping && loop.exit_status) co_await loop.shutdown_changed.Wait();
  CO_RETURN_IF_ERROR(loop.exit_status);
  LogInfo("node {} hands over its primary roles and stops", state_.options.name);
  co_await loop.CallOnAllLoops<Status>(TransferPrimaryRoles);
  // Some clients close their connections to a copy that leaves the topology, and then send the
  // unanswered writes again. So the writers leave first.
  co_await loop.CallOnAllLoops<Status>(
      [](NodeLoop& loop) { return DrainClients(loop.runtime, loop.client_ports); });
  has_left_topology_ = true;
  loop.shutdown_changed.NotifyAll();
  for (const Status& status : co_await loop.CallOnAllLoops<Status>(DrainReplicaReaders)) {
    if (!status) LogWarning("{}", status.error());
  }
  co_return {};
}

}  // namespace pinkv

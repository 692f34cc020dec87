#include "node/admin/admin_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <array>
#include <set>
#include <span>

#include "cluster/migration/slot_exporter.h"
#include "cluster/placement/copy_moves.h"
#include "cluster/placement/initialization.h"
#include "node/admin/archive_settings.h"
#include "node/admin/client_view.h"
#include "node/admin/cluster_status.h"
#include "node/admin/cluster_update.h"
#include "node/admin/copy_verifier.h"
#include "node/admin/disk_loss.h"
#include "node/admin/full_disk_handover.h"
#include "node/admin/loss_acceptance.h"
#include "node/admin/node_activity.h"
#include "node/admin/node_probe.h"
#include "node/admin/operation_requests.h"
#include "node/admin/placement_requests.h"
#include "node/admin/record_exchange.h"
#include "node/admin/recovery_fencing.h"
#include "node/admin/shard_recovery.h"
#include "node/admin/verification.h"
#include "node/admin/view_confirmer.h"
#include "node/admin/watch_relay.h"
#include "server/pubsub/key_event_classes.h"
#include "tools/backup/cluster_access.h"
#include "tools/salvage/held_slots.h"

namespace pinkv {
namespace {

struct AdminContext {
  NodeLoop& loop;
  uint16_t port;
  ServedCopy* copy;  // Null on the seed port.
};

using Parameters = std::span<const std::string>;
// Json converts implicitly from too many types to be the value of a Result.
using Reply = Task<Result<std::string>>;

Result<uint64_t> ParseNumber(std::string_view name, const std::string& text) {
  uint64_t number = 0;
  if (absl::SimpleAtoi(text, &number)) return number;
  return MakeError(ErrorCode::kInvalidArgument, "{} is {:?}, expected a number", name, text);
}

// The caller names the copy, because another one may have taken over the port.
Result<ServedCopy*> FindCopy(AdminContext& context, const std::string& id) {
  if (context.copy != nullptr && fmt::format("{:016x}", context.copy->id) == id)
    return context.copy;
  return MakeError(ErrorCode::kNotFound, "port {} does not belong to copy {:?}", context.port, id);
}

Reply FormatOperation(AdminContext& context, Result<OperationRecord> operation) {
  CO_RETURN_IF_ERROR(operation);
  co_return FormatJson(co_await CollectOperationStatus(context.loop, std::move(*operation)));
}

Reply HandleStatus(AdminContext& context, Parameters /*parameters*/) {
  co_return FormatJson(co_await CollectClusterStatus(context.loop));
}

Reply HandleNodeStatus(AdminContext& context, Parameters /*parameters*/) {
  co_await RefreshFreeDiskBytes(context.loop);
  co_return FormatJson(co_await CollectNodeReport(context.loop));
}

Reply HandleOverview(AdminContext& context, Parameters /*parameters*/) {
  co_return FormatJson(BuildClusterOverview(*context.loop.cluster.view()));
}

Reply HandleActivity(AdminContext& context, Parameters /*parameters*/) {
  co_return FormatJson(co_await CollectNodeActivity(context.loop, /*includes_hot_spots=*/true));
}

// The parameter is a duration, because the clock of the backup's machine may be wrong.
Reply HandleRecordBackup(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t age_ms, ParseNumber("AGE_MS", parameters[0]));
  const UnixMillis now = context.loop.runtime.GetUnixTime();
  if (std::cmp_greater_equal(age_ms, now)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "AGE_MS is {}, expected below {}", age_ms,
                        now);
  }
  MetadataStore& metadata = *context.loop.metadata;
  CO_ASSIGN_OR_RETURN(auto cluster, co_await FetchRecordByKey<ClusterRecord>(
                                        metadata, GetRecordKey(ClusterRecord{})));
  cluster.record.last_backup_at = now - static_cast<UnixMillis>(age_ms);
  CO_RETURN_IF_ERROR(co_await SwapRecord(metadata, cluster.record, cluster.revision));
  co_return FormatJson(cluster.record.last_backup_at);
}

Reply HandleSetKeyspaceEvents(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const auto classes, KeyEventClasses::Parse(parameters[0]));
  const auto modify = [&](ClusterRecord& cluster) -> Result<bool> {
    if (cluster.min_format_level < kVersion05FormatLevel) {
      return MakeError(ErrorCode::kUnavailable, "it requires version 0.5 on every node");
    }
    return std::exchange(cluster.keyspace_events, classes.ToString()) != classes.ToString();
  };
  CO_RETURN_IF_ERROR(co_await UpdateClusterRecord(*context.loop.metadata, modify));
  co_return FormatJson(true);
}

Reply HandleArchiveSettings(AdminContext& context, Parameters /*parameters*/) {
  const std::optional<ClusterRecord>& cluster = context.loop.cluster.view()->cluster;
  co_return Encode(cluster ? cluster->archive : std::nullopt);
}

Reply HandleStartArchive(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(auto settings, Decode<ArchiveSettings>(parameters[0]));
  CO_RETURN_IF_ERROR(co_await StartArchive(*context.loop.metadata, std::move(settings)));
  co_return FormatJson(true);
}

Reply HandleStopArchive(AdminContext& context, Parameters /*parameters*/) {
  CO_RETURN_IF_ERROR(co_await StopArchive(*context.loop.metadata));
  co_return FormatJson(true);
}

Reply HandleProbe(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const PeerPorts ports,
                      co_await AnswerProbe(context.loop, {parameters.begin(), parameters.end()}));
  co_return FormatJson(ports);
}

Reply HandleTopology(AdminContext& context, Parameters /*parameters*/) {
  const ClusterView& view = *context.loop.cluster.view();
  Json topology = {
      {"revision", view.revision}, {"seeds", Json::array()}, {"shards", Json::array()}};
  for (const auto& [name, node] : view.nodes)
    topology["seeds"].push_back(node.record.seed_endpoint);
  for (const auto& [id, shard] : view.shards) topology["shards"].push_back(id);
  co_return FormatJson(topology);
}

Reply HandleLayout(AdminContext& context, Parameters /*parameters*/) {
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, DescribeLayout(*context.loop.cluster.view()));
  co_return Encode(layout);
}

Reply HandleRecoveryEpochs(AdminContext& context, Parameters /*parameters*/) {
  // With an outdated view, a backup would replace the one that has the lost keys.
  CO_RETURN_IF_ERROR(co_await ConfirmClientView(context.loop));
  CO_ASSIGN_OR_RETURN(const auto epochs,
                      CollectRecoveryEpochs(*context.loop.client_cluster.view()));
  co_return Encode(epochs);
}

Reply HandleCheckFormatLevel(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t level, ParseNumber("LEVEL", parameters[0]));
  CO_RETURN_IF_ERROR(
      context.loop.cluster.view()->CheckFormatLevel(std::min<uint64_t>(level, UINT32_MAX)));
  co_return FormatJson(true);
}

Reply HandleChanges(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t cluster_id, ParseNumber("CLUSTER_ID", parameters[0]));
  CO_ASSIGN_OR_RETURN(const uint64_t revision, ParseNumber("REVISION", parameters[1]));
  co_return co_await ServeChanges(context.loop, cluster_id, static_cast<Revision>(revision));
}

Reply HandleView(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t cluster_id, ParseNumber("CLUSTER_ID", parameters[0]));
  CO_ASSIGN_OR_RETURN(const uint64_t revision, ParseNumber("REVISION", parameters[1]));
  co_return co_await context.loop.CallOnLoop<Result<std::string>>(
      kControlLoopIndex, [cluster_id, revision](NodeLoop& loop) {
        return loop.view_confirmer->ServeView(cluster_id, static_cast<Revision>(revision));
      });
}

Reply HandleRecords(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t cluster_id, ParseNumber("CLUSTER_ID", parameters[0]));
  CO_ASSIGN_OR_RETURN(const uint64_t revision, ParseNumber("REVISION", parameters[1]));
  co_return co_await context.loop.CallOnLoop<Result<std::string>>(
      kControlLoopIndex, [cluster_id, revision](NodeLoop& loop) {
        return ServeRecords(loop, cluster_id, static_cast<Revision>(revision));
      });
}

// Version 0.5 sends it before it starts without etcd. Only nodes of that version confirm its
// orderly stops, so only those need to store the claim.
Reply HandleClaimStop(AdminContext& /*context*/, Parameters /*parameters*/) {
  co_return FormatJson(true);
}

Reply HandleAnnouncePrimary(AdminContext& context, Parameters parameters) {
  return ReceivePrimaryAnnouncement(context.loop, parameters[0]);
}

// It reads etcd, so that a node with a stale view fails and the caller asks another node.
Reply HandleOperation(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t id, ParseNumber("OPERATION_ID", parameters[0]));
  const auto operation = co_await FetchRecord<OperationRecord>(*context.loop.metadata, {id});
  if (!operation && operation.error().code == ErrorCode::kNotFound) co_return FormatJson(nullptr);
  CO_RETURN_IF_ERROR(operation);
  co_return co_await FormatOperation(context, operation->record);
}

Reply HandleMigrate(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const SlotSet slots, ParseSlots(parameters[0]));
  CO_ASSIGN_OR_RETURN(const ShardId target,
                      ParseShardId(*context.loop.cluster.view(), parameters[1]));
  co_return co_await FormatOperation(context,
                                     co_await RequestMigration(context.loop, slots, target));
}

Reply HandleReplaceNode(AdminContext& context, Parameters parameters) {
  co_return co_await FormatOperation(
      context, co_await RequestReplacement(context.loop, parameters[0], parameters[1]));
}

Reply HandleFailover(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ShardId shard,
                      ParseShardId(*context.loop.cluster.view(), parameters[0]));
  const auto node = parameters.size() > 1 ? std::optional(parameters[1]) : std::nullopt;
  co_return co_await FormatOperation(context, co_await RequestFailover(context.loop, shard, node));
}

Reply HandleDrainNode(AdminContext& context, Parameters parameters) {
  co_return co_await FormatOperation(context, co_await RequestDrain(context.loop, parameters[0]));
}

// The declaration holds even if no other node can take the copies, so that is no error.
Reply HandleDiskLost(AdminContext& context, Parameters parameters) {
  const std::string& node = parameters[0];
  CO_ASSIGN_OR_RETURN(const auto declaration, co_await DeclareDiskLost(context.loop, node));
  std::string drain_error;
  if (declaration.is_node_running) {
    // A drain would retire the node whose disk has just been replaced.
    drain_error = fmt::format("{} is running, and rebuilds its copies on its new disk", node);
  } else {
    const OperationRecord drain = co_await PrepareDrain(context.loop, node);
    const Status status = CheckDrain(*context.loop.cluster.view(), drain);
    if (!status) drain_error = status.error().message;
  }
  co_return FormatJson({{"copy_count", declaration.copy_count},
                        {"drain_error", drain_error},
                        {"is_node_running", declaration.is_node_running}});
}

Reply HandleAddShard(AdminContext& context, Parameters /*parameters*/) {
  co_return co_await FormatOperation(context, co_await RequestShardAddition(context.loop));
}

Reply HandleRemoveShard(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ShardId shard,
                      ParseShardId(*context.loop.cluster.view(), parameters[0]));
  co_return co_await FormatOperation(
      context, co_await RequestResharding(context.loop, {OperationType::kRemoveShard, shard}));
}

// A rebalance has no parameter. A resize has the shard count, and then the nodes to drain.
Result<ReshardingRequest> ParseReshardingRequest(Parameters parameters) {
  if (parameters.empty()) return ReshardingRequest{OperationType::kRebalance};
  ASSIGN_OR_RETURN(const uint64_t shard_count, ParseNumber("SHARD_COUNT", parameters[0]));
  if (shard_count == 0 || shard_count > kMaxShardCount) {
    return MakeError(ErrorCode::kInvalidArgument, "SHARD_COUNT is {}, expected 1 to {}",
                     shard_count, kMaxShardCount);
  }
  const std::set<std::string> nodes(parameters.begin() + 1, parameters.end());
  return ReshardingRequest{.type = OperationType::kResize,
                           .shard_count = shard_count,
                           .drained_nodes = {nodes.begin(), nodes.end()}};
}

Reply HandleResharding(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ReshardingRequest request, ParseReshardingRequest(parameters));
  co_return co_await FormatOperation(context, co_await RequestResharding(context.loop, request));
}

Reply HandlePlanResharding(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ReshardingRequest request, ParseReshardingRequest(parameters));
  CO_ASSIGN_OR_RETURN(const auto operation, co_await PrepareResharding(context.loop, request));
  co_return EncodeRecord(operation);
}

Reply HandleBalancer(AdminContext& context, Parameters parameters) {
  const std::string action = absl::AsciiStrToLower(parameters[0]);
  if (action != "pause" && action != "resume") {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "unknown action {:?}, expected PAUSE or RESUME", parameters[0]);
  }
  CO_RETURN_IF_ERROR(co_await SetBalancerPaused(*context.loop.metadata, action == "pause"));
  co_return FormatJson(true);
}

Reply HandleCancel(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t id, ParseNumber("OPERATION_ID", parameters[0]));
  CO_RETURN_IF_ERROR(co_await CancelOperation(context.loop, {id}));
  co_return co_await HandleOperation(context, parameters);
}

Reply HandleRecoverShard(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ShardId shard,
                      ParseShardId(*context.loop.cluster.view(), parameters[0]));
  ShardRecoveryRequest request{.shard = shard};
  for (size_t index = 1; index < parameters.size(); ++index) {
    const std::string option = absl::AsciiStrToLower(parameters[index]);
    if (option == "accept-data-loss") {
      request.accepts_data_loss = true;
    } else if (option == "from-node" && index + 1 < parameters.size()) {
      request.source_node = parameters[++index];
    } else {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "unknown option {:?}, expected FROM-NODE NAME or ACCEPT-DATA-LOSS",
                          parameters[index]);
    }
  }
  CO_ASSIGN_OR_RETURN(const std::string description,
                      co_await RecoverShard(context.loop, std::move(request)));
  co_return FormatJson(description);
}

Reply HandleAcceptLoss(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const SlotSet slots, ParseSlots(parameters[0]));
  CO_ASSIGN_OR_RETURN(const SlotSet accepted_slots, co_await AcceptSlotLoss(context.loop, slots));
  co_return FormatJson(accepted_slots);
}

Reply HandleRetainedCopies(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ShardId shard,
                      ParseShardId(*context.loop.cluster.view(), parameters[0]));
  co_return co_await DescribeRetainedCopies(context.loop, shard);
}

Reply HandleRecoveryFence(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ShardId shard,
                      ParseShardId(*context.loop.cluster.view(), parameters[0]));
  co_return co_await DescribeRecoveryFence(context.loop, shard);
}

Reply HandleForgetLogEnds(AdminContext& context, Parameters /*parameters*/) {
  return context.loop.CallOnLoop<Result<std::string>>(
      kControlLoopIndex, [](NodeLoop& loop) -> Reply {
        loop.retained_log_ends.InvalidateUnreliableEnds();
        co_return FormatJson(true);
      });
}

Reply HandleHeldSlots(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const auto* copy, FindCopy(context, parameters[0]));
  CO_ASSIGN_OR_RETURN(const SlotSet slots, co_await FindHeldSlots(copy->store));
  co_return FormatJson(slots);
}

Reply HandlePollVerification(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const auto* copy, FindCopy(context, parameters[0]));
  CO_ASSIGN_OR_RETURN(const uint64_t request_id, ParseNumber("REQUEST_ID", parameters[1]));
  CO_ASSIGN_OR_RETURN(const bool is_verified,
                      context.loop.verifiers.at(copy->shard)->PollVerification(request_id));
  co_return FormatJson(is_verified);
}

Reply HandleSlotLoad(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const auto* copy, FindCopy(context, parameters[0]));
  co_return co_await MeasureSlotLoads(context.loop.runtime, *copy);
}

Reply HandleVerify(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(const ShardId shard,
                      ParseShardId(*context.loop.cluster.view(), parameters[0]));
  CO_ASSIGN_OR_RETURN(const auto verification, co_await VerifyShard(context.loop, shard));
  co_return FormatJson(verification);
}

Reply HandlePrepareDigest(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(auto* copy, FindCopy(context, parameters[0]));
  CO_ASSIGN_OR_RETURN(const bool is_prepared, co_await PrepareDigest(context.loop, *copy));
  co_return FormatJson(is_prepared);
}

Reply HandleOrderDigest(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(auto* copy, FindCopy(context, parameters[0]));
  CO_ASSIGN_OR_RETURN(const LogAddress address, co_await OrderDigest(*copy));
  co_return FormatJson(address);
}

Reply HandlePollDigest(AdminContext& context, Parameters parameters) {
  CO_ASSIGN_OR_RETURN(auto* copy, FindCopy(context, parameters[0]));
  CO_ASSIGN_OR_RETURN(const uint64_t address, ParseNumber("ADDRESS", parameters[1]));
  CO_ASSIGN_OR_RETURN(const CopyDigest digest, co_await PollDigest(context.loop, *copy, {address}));
  co_return FormatJson(digest);
}

struct Subcommand {
  std::string_view name;
  std::string_view usage;
  size_t min_parameter_count;
  size_t max_parameter_count;
  Reply (*handler)(AdminContext&, Parameters);
};

constexpr auto kSubcommands = std::to_array<Subcommand>({
    {"status", "STATUS", 0, 0, HandleStatus},
    {"node-status", "NODE-STATUS", 0, 0, HandleNodeStatus},
    {"overview", "OVERVIEW", 0, 0, HandleOverview},
    {"activity", "ACTIVITY", 0, 0, HandleActivity},
    {"record-backup", "RECORD-BACKUP AGE_MS", 1, 1, HandleRecordBackup},
    {"set-keyspace-events", "SET-KEYSPACE-EVENTS CLASSES", 1, 1, HandleSetKeyspaceEvents},
    {"archive-settings", "ARCHIVE-SETTINGS", 0, 0, HandleArchiveSettings},
    {"start-archive", "START-ARCHIVE SETTINGS", 1, 1, HandleStartArchive},
    {"stop-archive", "STOP-ARCHIVE", 0, 0, HandleStopArchive},
    {"probe", "PROBE NODE [NODE [NODE]]", 1, kMaxProbePathLength, HandleProbe},
    {"topology", "TOPOLOGY", 0, 0, HandleTopology},
    {"layout", "LAYOUT", 0, 0, HandleLayout},
    {"recovery-epochs", "RECOVERY-EPOCHS", 0, 0, HandleRecoveryEpochs},
    {"check-format-level", "CHECK-FORMAT-LEVEL LEVEL", 1, 1, HandleCheckFormatLevel},
    {"changes", "CHANGES CLUSTER_ID REVISION", 2, 2, HandleChanges},
    {"view", "VIEW CLUSTER_ID REVISION", 2, 2, HandleView},
    {"records", "RECORDS CLUSTER_ID REVISION", 2, 2, HandleRecords},
    {"claim-stop", "CLAIM-STOP RECEIVER NODE START_ID", 3, 3, HandleClaimStop},
    {"announce-primary", "ANNOUNCE-PRIMARY ANNOUNCEMENT", 1, 1, HandleAnnouncePrimary},
    {"operation", "OPERATION OPERATION_ID", 1, 1, HandleOperation},
    {"migrate", "MIGRATE SLOTS SHARD", 2, 2, HandleMigrate},
    {"replace-node", "REPLACE-NODE OLD NEW", 2, 2, HandleReplaceNode},
    {"failover", "FAILOVER SHARD [NODE]", 1, 2, HandleFailover},
    {"drain-node", "DRAIN-NODE NAME", 1, 1, HandleDrainNode},
    {"disk-lost", "DISK-LOST NAME", 1, 1, HandleDiskLost},
    {"add-shard", "ADD-SHARD", 0, 0, HandleAddShard},
    {"remove-shard", "REMOVE-SHARD SHARD", 1, 1, HandleRemoveShard},
    {"rebalance", "REBALANCE", 0, 0, HandleResharding},
    {"plan-rebalance", "PLAN-REBALANCE", 0, 0, HandlePlanResharding},
    {"resize", "RESIZE SHARD_COUNT [DRAINED_NODE ...]", 1, SIZE_MAX, HandleResharding},
    {"plan-resize", "PLAN-RESIZE SHARD_COUNT [DRAINED_NODE ...]", 1, SIZE_MAX,
     HandlePlanResharding},
    {"balancer", "BALANCER PAUSE|RESUME", 1, 1, HandleBalancer},
    {"cancel", "CANCEL OPERATION_ID", 1, 1, HandleCancel},
    {"recover-shard", "RECOVER-SHARD SHARD [FROM-NODE NAME] [ACCEPT-DATA-LOSS]", 1, 4,
     HandleRecoverShard},
    {"accept-loss", "ACCEPT-LOSS SLOTS", 1, 1, HandleAcceptLoss},
    {"retained-copies", "RETAINED-COPIES SHARD", 1, 1, HandleRetainedCopies},
    {"recovery-fence", "RECOVERY-FENCE SHARD", 1, 1, HandleRecoveryFence},
    {"forget-log-ends", "FORGET-LOG-ENDS", 0, 0, HandleForgetLogEnds},
    {"held-slots", "HELD-SLOTS COPY_ID", 1, 1, HandleHeldSlots},
    {"poll-verification", "POLL-VERIFICATION COPY_ID REQUEST_ID", 2, 2, HandlePollVerification},
    {"slot-load", "SLOT-LOAD COPY_ID", 1, 1, HandleSlotLoad},
    {"verify", "VERIFY SHARD", 1, 1, HandleVerify},
    {"prepare-digest", "PREPARE-DIGEST COPY_ID", 1, 1, HandlePrepareDigest},
    {"order-digest", "ORDER-DIGEST COPY_ID", 1, 1, HandleOrderDigest},
    {"poll-digest", "POLL-DIGEST COPY_ID ADDRESS", 2, 2, HandlePollDigest},
});

// It may wait for other nodes or for a digest of the whole copy.
Task<Result<std::string>> ExecuteAdminCommand(AdminContext context,
                                              std::vector<std::string> arguments) {
  const std::string name = arguments.empty() ? "" : absl::AsciiStrToLower(arguments.front());
  const auto* subcommand = std::ranges::find(kSubcommands, name, &Subcommand::name);
  if (subcommand == kSubcommands.end()) {
    std::vector<std::string_view> names;
    std::ranges::transform(kSubcommands, std::back_inserter(names), &Subcommand::name);
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "unknown PINKV subcommand {:?}, expected one of: {}", name,
                        fmt::join(names, ", "));
  }
  const Parameters parameters = Parameters(arguments).subspan(1);
  if (parameters.size() < subcommand->min_parameter_count ||
      parameters.size() > subcommand->max_parameter_count) {
    co_return MakeError(ErrorCode::kInvalidArgument, "wrong number of arguments, expected PINKV {}",
                        subcommand->usage);
  }
  co_return co_await subcommand->handler(context, parameters);
}

}  // namespace

ClientContext MakeClientContext(NodeLoop& loop, uint16_t port, ServedCopy* copy) {
  return {
      .runtime = loop.runtime,
      .cluster = loop.client_cluster,
      .node = loop.node.info,
      .counters = loop.node.counters,
      .endpoint = {loop.node.options.advertised_host, port},
      .copy = copy,
      .execute_admin_command = std::bind_front(ExecuteAdminCommand, AdminContext{loop, port, copy}),
      .confirm_view = std::bind_front(ConfirmClientView, std::ref(loop)),
      .open_ports = &loop.client_ports,
      .script_closing_scope = &loop.script_closing_scope,
      .resident_bytes = &loop.node.resident_bytes};
}

}  // namespace pinkv

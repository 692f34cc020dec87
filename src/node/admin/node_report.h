// What only a node itself knows about its state: the reply to `PINKV NODE-STATUS`.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/condition_registry.h"
#include "cluster/election/replicator.h"
#include "cluster/metadata/cluster_view.h"
#include "cluster/metadata/json.h"
#include "runtime/async/runtime.h"
#include "server/connection/node_security.h"
#include "server/execution/slot_load_meter.h"
#include "streaming/archive/log_tracker.h"

namespace pinkv {

class NodeLoop;

struct LeaseReport {
  std::string holder;
  std::string type;  // "checkpoint" or "log".
  LogAddress address;
  uint64_t pinned_bytes = 0;
  int64_t idle_ms = 0;
};

struct StoreReport {
  LogAddress first_address;
  LogAddress applied_address;
  LogAddress end_address;
  uint64_t key_count = 0;
  uint64_t disk_bytes = 0;
  uint64_t index_memory_bytes = 0;
  uint64_t checkpoint_count = 0;
  Epoch end_epoch;           // Of the last batch in the log.
  bool is_complete = false;  // Otherwise it needs a full sync.
  // See StoreRepair::ListOlderFormatFiles. -1 if unknown: during an upgrade or a full sync.
  int64_t older_format_file_count = -1;
};

struct CopyReport {
  ShardId shard;
  CopyId id;  // Zero while the copy is not open.
  bool is_primary = false;
  bool is_serving = false;  // As primary or as replica.
  bool has_caught_up_since_restart = false;
  Epoch epoch;
  Epoch promised_epoch{};         // The copy follows no primary of a lower epoch.
  bool has_primary_role = false;  // Even if it cannot serve.
  std::string detail;             // Why it does not serve.
  StoreReport store;
  std::vector<ReplicationStatus::Replica> followers;  // The name is part of the wire format.
  std::vector<LeaseReport> leases;
  uint64_t request_count = 0;
  int64_t reopened_ms =
      -1;  // The time since it was opened with its data; -1 if it was opened empty.
  // The age of the oldest connection of a client that has named its library; -1 if there is none.
  int64_t library_client_ms = -1;
  bool follows_primary = false;
  // It has recently redirected a request, and has a client that multiplexes its connection.
  bool may_renew_redirects = false;
  std::optional<VoterConfiguration> pending_configuration{};  // Only unless it serves.
  bool is_converting = false;  // It converts files of older formats, or waits for its turn.
  std::optional<ShardSaturation> saturation{};
  LatencyHistogram commit_waits;                  // Not in the JSON form.
  std::optional<archive::CursorState> archive{};  // Not in the JSON form.
  std::optional<UnixMillis> standby_lag_ms{};     // Not in the JSON form.
};

struct NodeReport {
  std::string name;
  uint64_t cluster_id = 0;  // 0 if unknown.
  int64_t pid = 0;
  UnixMillis started_at = 0;
  std::string version;
  uint32_t format_level = 0;  // Of the build. Version 0.4 reports none.
  std::string data_dir;
  Revision revision = 0;  // Of its ClusterView.
  uint64_t lease_bytes = 0;
  uint64_t lease_cap_bytes = 0;
  uint64_t leases_revoked = 0;
  uint64_t connection_count = 0;
  uint64_t free_disk_bytes = 0;
  std::vector<CopyReport> copies;
  std::vector<ConditionReport> conditions;
};

void to_json(Json& output, Severity severity);
void from_json(const Json& input, Severity& severity);
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ConditionReport, name, shard, severity, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicationStatus::Replica, copy, is_caught_up, lag_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(VoterConfiguration, primary, replica_voters, witness)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ShardSaturation, cause, hot_slot, hot_key)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LeaseReport, holder, type, address, pinned_bytes,
                                                idle_ms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(StoreReport, first_address, applied_address,
                                                end_address, key_count, disk_bytes,
                                                index_memory_bytes, checkpoint_count, end_epoch,
                                                is_complete, older_format_file_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(CopyReport, shard, id, is_primary, is_serving,
                                                has_caught_up_since_restart, epoch, detail, store,
                                                followers, leases, request_count, reopened_ms,
                                                library_client_ms, follows_primary,
                                                may_renew_redirects, pending_configuration,
                                                is_converting, promised_epoch, saturation,
                                                has_primary_role)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeReport, name, cluster_id, pid, started_at,
                                                version, data_dir, revision, lease_bytes,
                                                lease_cap_bytes, leases_revoked, connection_count,
                                                free_disk_bytes, copies, conditions, format_level)

// Asks every event loop of this node.
Task<NodeReport> CollectNodeReport(NodeLoop& loop);

// Asks the seed port of `node`, with a short timeout.
Task<Result<NodeReport>> FetchNodeReport(Runtime& runtime, NodeRecord node,
                                         AdminCredentials credentials);

// By node name.
using NodeReports = std::map<std::string, Result<NodeReport>>;
// Asks the nodes concurrently.
Task<NodeReports> FetchNodeReports(Runtime& runtime, std::vector<NodeRecord> nodes,
                                   AdminCredentials credentials);
Task<NodeReports> FetchNodeReports(Runtime& runtime, const ClusterView& view,
                                   AdminCredentials credentials);

// Null unless the member's copy is open.
const CopyReport* FindMemberReport(const NodeReports& reports, const Member& member);

}  // namespace pinkv

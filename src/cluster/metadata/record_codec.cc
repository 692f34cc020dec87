#include "cluster/metadata/record_codec.h"

#include <algorithm>
#include <array>
#include <span>
#include <stdexcept>
#include <utility>

#include "cluster/metadata/json.h"

#include "base/checksum.h"

namespace pinkv {
namespace {

constexpr int kRecordFormatVersion = 1;
// The versions of the ClusterRecord have the same fields. A node does not start unless it knows the
// version, so these keep the releases below a format level out of the cluster.
constexpr int kLevel4ClusterFormatVersion = 2;
constexpr int kLevel5ClusterFormatVersion = 3;
constexpr int kLevel6ClusterFormatVersion = 4;

constexpr auto kOperationTypeNames = std::to_array<std::string_view>(
    {"sync", "migration", "replace-node", "failover", "drain-node", "add-shard", "remove-shard",
     "rebalance", "resize", "relieve-shard"});
constexpr auto kOperationStateNames =
    std::to_array<std::string_view>({"queued", "running", "succeeded", "failed", "cancelled"});

template <typename Enum>
Enum ParseEnum(const Json& input, std::span<const std::string_view> names) {
  const auto name = std::ranges::find(names, input.get<std::string>());
  if (name == names.end()) throw std::out_of_range("unknown name " + FormatJson(input));
  return static_cast<Enum>(name - names.begin());
}

}  // namespace

std::string_view GetName(OperationType type) {
  return kOperationTypeNames.at(std::to_underlying(type));
}
std::string_view GetName(OperationState state) {
  return kOperationStateNames.at(std::to_underlying(state));
}

void to_json(Json& output, OperationType type) { output = GetName(type); }
void to_json(Json& output, OperationState state) { output = GetName(state); }
void from_json(const Json& input, OperationType& type) {
  type = ParseEnum<OperationType>(input, kOperationTypeNames);
}
void from_json(const Json& input, OperationState& state) {
  state = ParseEnum<OperationState>(input, kOperationStateNames);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RecoverySource, recovery_id, revision,
                                                missing_nodes, recovery_count,
                                                discarded_recovery_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RemovedRecovery, shard, epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ArchiveSettings, archive_id, url, endpoint,
                                                key_file, log_retention_ms, retention_ms,
                                                snapshot_interval_ms, change_count, is_running)

#define PINKV_CLUSTER_FIELDS                                                               \
  cluster_id, hash_seed, initial_shard_count, created_shard_count, initial_node_count,     \
      removed_shards, recovery_count, last_backup_at, recovery_source, removed_recoveries, \
      min_format_level
void to_json(Json& nlohmann_json_j, const ClusterRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, PINKV_CLUSTER_FIELDS)
  if (nlohmann_json_t.archive) NLOHMANN_JSON_TO(archive)
  if (nlohmann_json_t.keyspace_events) NLOHMANN_JSON_TO(keyspace_events)
  if (nlohmann_json_t.is_balancer_paused) NLOHMANN_JSON_TO(is_balancer_paused)
}
void from_json(const Json& nlohmann_json_j, ClusterRecord& nlohmann_json_t) {
  const ClusterRecord nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM_WITH_DEFAULT, PINKV_CLUSTER_FIELDS, keyspace_events,
                      archive, is_balancer_paused)
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(OperationCounterRecord, last_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeRecord, name, seed_endpoint, zone, is_retired,
                                                is_down, is_lost, format_level, is_stopping,
                                                is_disk_low, is_disk_full, secret_proof,
                                                is_disk_failed, is_overloaded, lost_copies, host_id,
                                                boot_id, stop_id, max_copy_count, is_memory_low,
                                                is_cpu_starved, stolen_cpu_percent, start_id,
                                                unawaited_shards)

// An array, because every listing of the prefix includes all reservations.
void to_json(Json& output, const PortReservation& reservation) {
  output = {reservation.client_port, reservation.shard, reservation.seed_port};
}
void from_json(const Json& input, PortReservation& reservation) {
  reservation = {input.at(0), input.at(1), input.at(2)};
}
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PortRecord, name, reservations)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, copy, node, host, client_port, peer_port, is_voter)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Reservation, epoch, election_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Succession, copy, predecessor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Incarnation, number, id)

// The other fields are absent in the records of older versions.
#define PINKV_REQUIRED_SHARD_FIELDS \
  id, initial_slots, epoch, primary, members, reserved_epoch, reserved_by
// Each of these is omitted while it has its default value.
#define PINKV_OPTIONAL_SHARD_FIELDS                                                         \
  rebuilt_epoch, missing_copy_count, change_count, witness, reservations, is_quorum_waived, \
      successions, node_count, abandoned_copies, incarnations
#define PINKV_JSON_TO_UNLESS_DEFAULT(field) \
  if (nlohmann_json_t.field != nlohmann_json_default_obj.field) NLOHMANN_JSON_TO(field)
void to_json(Json& nlohmann_json_j, const ShardRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, PINKV_REQUIRED_SHARD_FIELDS, recovery_epoch)
  const ShardRecord nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(PINKV_JSON_TO_UNLESS_DEFAULT, PINKV_OPTIONAL_SHARD_FIELDS)
}
void from_json(const Json& nlohmann_json_j, ShardRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, PINKV_REQUIRED_SHARD_FIELDS)
  const ShardRecord nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM_WITH_DEFAULT, recovery_epoch, PINKV_OPTIONAL_SHARD_FIELDS)
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RecoveryChoice, shard_epoch, node, end_epoch,
                                                end_address, is_damaged, is_lossless)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(UncertainHandoff, operation_id, target, slots)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RecoveryRecord, id, recovery_epoch, choice,
                                                absent_nodes, other_closed_copies,
                                                uncertain_handoffs)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PrimaryRequest, node, epoch)

// The other fields are absent in the records of version 0.2.
#define PINKV_REQUIRED_PLACEMENT_FIELDS id, nodes, primary_request
void to_json(Json& nlohmann_json_j, const PlacementRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, PINKV_REQUIRED_PLACEMENT_FIELDS, primary_load, pinned_epoch)
  const PlacementRecord nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(PINKV_JSON_TO_UNLESS_DEFAULT, saturated_epoch, is_saturation_steady)
}
void from_json(const Json& nlohmann_json_j, PlacementRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, PINKV_REQUIRED_PLACEMENT_FIELDS)
  const PlacementRecord nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM_WITH_DEFAULT, primary_load, pinned_epoch, saturated_epoch,
                      is_saturation_steady)
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SlotClaim, slots, generation)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HandoffPosition, source, epoch, address)

void to_json(Json& nlohmann_json_j, const RoutingRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, id, claims, address)
  if (!nlohmann_json_t.saved_claims.empty()) NLOHMANN_JSON_TO(saved_claims)
  if (!nlohmann_json_t.handoff_positions.empty()) NLOHMANN_JSON_TO(handoff_positions)
}
void from_json(const Json& nlohmann_json_j, RoutingRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, id, claims, address)
  nlohmann_json_t.saved_claims = nlohmann_json_j.value("saved_claims", std::vector<SlotClaim>{});
  nlohmann_json_t.handoff_positions =
      nlohmann_json_j.value("handoff_positions", std::vector<HandoffPosition>{});
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SlotMove, source, target, slots, bytes, migration)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CopyMove, shard, source_node, target_node, bytes, is_started)

#define PINKV_OPERATION_FIELDS                                                               \
  id, type, state, shard, slots, source_node, target_node, attempt, bytes_done, bytes_total, \
      detail, created_at, finished_at, epoch, moved_shards, excluded_nodes, slot_moves,      \
      copy_moves, parent, needs_compaction, needs_other_node
#define PINKV_RESIZE_FIELDS added_shards, removed_shards, drained_nodes
void to_json(Json& nlohmann_json_j, const OperationRecord& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, PINKV_OPERATION_FIELDS)
  const OperationRecord nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(PINKV_JSON_TO_UNLESS_DEFAULT, PINKV_RESIZE_FIELDS)
}
void from_json(const Json& nlohmann_json_j, OperationRecord& nlohmann_json_t) {
  const OperationRecord nlohmann_json_default_obj;
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM_WITH_DEFAULT, PINKV_OPERATION_FIELDS, PINKV_RESIZE_FIELDS)
}

uint32_t GetRequiredFormatLevel(const ClusterRecord& record) {
  const bool has_level_4_content =
      record.hash_seed.starts_with(kSipHashSeedPrefix) || !record.removed_recoveries.empty();
  return std::max(record.min_format_level, has_level_4_content ? kVersion04FormatLevel : 1);
}

template <typename Record>
std::string EncodeRecord(const Record& record) {
  int version = kRecordFormatVersion;
  if constexpr (std::is_same_v<Record, ClusterRecord>) {
    const uint32_t level = GetRequiredFormatLevel(record);
    if (level >= kVersion04FormatLevel) version = kLevel4ClusterFormatVersion;
    if (level >= kVersion05FormatLevel) version = kLevel5ClusterFormatVersion;
    if (level >= kVersion06FormatLevel) version = kLevel6ClusterFormatVersion;
  }
  return FormatVersionedJson(record, version);
}

template <typename Record>
Result<Record> DecodeRecord(std::string_view key, std::string_view value) {
  constexpr int kMaxVersion =
      std::is_same_v<Record, ClusterRecord> ? kLevel6ClusterFormatVersion : kRecordFormatVersion;
  auto record = ParseVersionedJson<Record>(value, kMaxVersion);
  for (int version = kMaxVersion - 1; version >= kRecordFormatVersion && !record &&
                                      record.error().code == ErrorCode::kUnsupportedVersion;
       --version) {
    record = ParseVersionedJson<Record>(value, version);
  }
  if (!record) return MakeError(record.error().code, "etcd key {:?}: {}", key, record.error());
  if (GetRecordKey(*record) != key) {
    return MakeError(ErrorCode::kMalformed, "etcd key {:?} holds the record of {:?}", key,
                     GetRecordKey(*record));
  }
  return record;
}

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a type.
#define PINKV_INSTANTIATE_CODEC(Record)             \
  template std::string EncodeRecord(const Record&); \
  template Result<Record> DecodeRecord(std::string_view, std::string_view)
// NOLINTEND(bugprone-macro-parentheses)

PINKV_INSTANTIATE_CODEC(ClusterRecord);
PINKV_INSTANTIATE_CODEC(OperationCounterRecord);
PINKV_INSTANTIATE_CODEC(NodeRecord);
PINKV_INSTANTIATE_CODEC(PortRecord);
PINKV_INSTANTIATE_CODEC(ShardRecord);
PINKV_INSTANTIATE_CODEC(PlacementRecord);
PINKV_INSTANTIATE_CODEC(RoutingRecord);
PINKV_INSTANTIATE_CODEC(RecoveryRecord);
PINKV_INSTANTIATE_CODEC(OperationRecord);

}  // namespace pinkv

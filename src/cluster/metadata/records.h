// The records that a cluster keeps in etcd. See docs/formats/etcd.md.
#pragma once

#include <algorithm>
#include <compare>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/slots.h"
#include "cluster/rpc/peer_network.h"

namespace pinkv {

// The number of copies that a placement names.
inline constexpr size_t kCopiesPerShard = 3;

// The input of the last `pinkv recover-etcd`, by which a node detects outdated exports.
struct RecoverySource {
  uint64_t recovery_id = 0;  // Random. 0 if unknown, because a release before 0.4 wrote the record.
  int64_t revision = 0;      // The newest one in the exports, in the etcd that was lost.
  std::vector<std::string> missing_nodes;
  std::optional<uint32_t> recovery_count{};  // Of that etcd. By default, one below the cluster's.
  // Earlier recoveries from outdated exports, whose records some nodes have saved.
  std::vector<uint64_t> discarded_recovery_ids{};
};

// The ShardRecord::recovery_epoch of a removed shard.
struct RemovedRecovery {
  ShardId shard;
  Epoch epoch;
};

// Written by `pinkv archive start` and `stop`. Requires format level 5.
struct ArchiveSettings {
  uint64_t archive_id = 0;  // Of the root object at `url`.
  std::string url;
  std::string endpoint;
  std::string key_file;  // A path on every node.
  int64_t log_retention_ms = 0;
  int64_t retention_ms = 0;
  int64_t snapshot_interval_ms = 0;
  uint64_t change_count = 0;  // Each start or stop increments it.
  bool is_running = false;

  bool operator==(const ArchiveSettings&) const = default;
};

// Written by `pinkv init`.
struct ClusterRecord {
  uint64_t cluster_id = 0;
  std::string hash_seed;  // Printable text.
  uint32_t initial_shard_count = 0;
  uint32_t created_shard_count = 0;  // Creating many shards takes several transactions.
  // The first placements wait for this many nodes. 0: until nodes stop registering.
  uint32_t initial_node_count = 0;
  std::vector<ShardId> removed_shards;  // Their copies are deleted, and their ids never reused.
  // How often `pinkv recover-etcd` has run. Revisions are comparable only at equal counts.
  uint32_t recovery_count = 0;
  UnixMillis last_backup_at = 0;  // The start of the last complete backup; 0 if there is none.
  RecoverySource recovery_source;
  std::vector<RemovedRecovery> removed_recoveries;
  // No node below this format level can start. Releases before 0.4 leave it at 0.
  uint32_t min_format_level = 0;
  std::optional<ArchiveSettings> archive{};
  std::optional<std::string> keyspace_events{};  // From CONFIG SET. Requires format level 5.
  bool is_balancer_paused = false;  // By `pinkv balancer pause`. Requires format level 5.
};

// A data format is written only once every node has the level that introduced it.
inline constexpr uint32_t kVersion04FormatLevel = 4;  // Every format that version 0.4 adds.
inline constexpr uint32_t kVersion05FormatLevel = 5;  // Every format that version 0.5 adds.
inline constexpr uint32_t kVersion06FormatLevel = 6;  // Every format that version 0.6 adds.
inline constexpr uint32_t kFormatLevel = kVersion06FormatLevel;

struct NodeRecord {
  std::string name;
  Endpoint seed_endpoint;
  std::string zone;         // Empty if the node shares no failure domain.
  bool is_retired = false;  // Replaced or drained, so the planner does not select it for a copy.
  // Another node sets these two, and the node itself clears them. See placement/liveness.h.
  bool is_down = false;
  bool is_lost = false;
  uint32_t format_level = 1;  // The kFormatLevel of the node's build.
  // The node itself writes these. See admin/node_conditions.h.
  bool is_stopping = false;     // Clients are not told about its replicas.
  bool is_disk_low = false;     // New copies go to other nodes where zones allow.
  bool is_disk_full = false;    // Only the space that its copies reserve is free.
  std::string secret_proof;     // See admin/secret_proof.h. Releases before 0.3 wrote none.
  bool is_disk_failed = false;  // Its copies move away. See supervision/disk_tester.h.
  bool is_cpu_starved = false;  // Its primaries move away. See admin/overload_monitor.h.
  bool is_overloaded = false;   // It gets no further primary. See admin/overload_monitor.h.
  // The copies on the disk that an operator has declared lost. See admin/disk_loss.h.
  std::vector<CopyId> lost_copies{};
  // Each may be empty. See ShareDomain in failure_domains.h.
  std::string host_id{};
  std::string boot_id{};
  uint64_t stop_id = 0;  // Nonzero from an orderly stop of version 0.5 until the next start.
  // The copies whose indexes fit its memory; 0 if there is room for several more. The node itself
  // writes these two, from format level 5 on.
  uint32_t max_copy_count = 0;
  bool is_memory_low = false;  // That many copies are placed on it.
  // Its machine's recent steal time, rounded down. From format level 5 on.
  uint32_t stolen_cpu_percent = 0;
  // Random for each process that registers the name. Version 0.5 resets it to 0.
  uint64_t start_id = 0;
  // Repairs of these shards do not wait for the node's voter. See supervision/missing_voter.h.
  std::vector<ShardId> unawaited_shards{};

  bool operator==(const NodeRecord&) const = default;
};

// The pair of ports from `client_port` serves only `shard`, for the node with `seed_port`.
struct PortReservation {
  uint16_t client_port = 0;
  ShardId shard;
  uint16_t seed_port = 0;

  auto operator<=>(const PortReservation&) const = default;
};

// The reservations in one block of an address's ports. It only grows, and no view contains it. See
// metadata/port_reservations.h.
struct PortRecord {
  std::string name;  // "ADDRESS/FIRST_PORT".
  std::vector<PortReservation> reservations;
};

struct Member {
  CopyId copy;
  std::string node;
  std::string host;
  uint16_t client_port = 0;
  uint16_t peer_port = 0;
  bool is_voter = false;  // Otherwise a learner. The primary is a voter.

  bool operator==(const Member&) const = default;
  Endpoint GetClientEndpoint() const { return {host, client_port}; }
  PeerAddress GetPeerAddress() const { return {copy, {host, peer_port}}; }
};

// An attempt to become primary. An etcd that has lost writes reuses epochs, but not these ids.
struct Reservation {
  Epoch epoch;
  uint64_t election_id = 0;

  bool operator==(const Reservation&) const = default;
};

// `copy` counts for quorums in place of `predecessor`, a closed copy on its node.
struct Succession {
  CopyId copy;
  CopyId predecessor;

  bool operator==(const Succession&) const = default;
};

// One opening of a copy by a process. A later one is higher. See membership/incarnation_table.h.
struct Incarnation {
  uint64_t number = 0;  // 0 before format level 6.
  uint64_t id = 0;      // Random, because two processes may choose one number.

  auto operator<=>(const Incarnation&) const = default;
};
using IncarnationMap = std::map<CopyId, Incarnation>;

// A shard's active configuration and highest reserved epoch. After its creation only the shard's
// own copies and `pinkv recover-shard` write it, by compare-and-swap.
struct ShardRecord {
  ShardId id;
  SlotSet initial_slots;  // Owned at log address 0.
  Epoch epoch;
  CopyId primary;  // Zero while the epoch is 0.
  std::vector<Member> members;
  Epoch reserved_epoch;
  CopyId reserved_by;
  Epoch recovery_epoch;  // Of the last accepted data loss. Older copies may hold the lost writes.
  // The epoch that `pinkv recover-etcd` wrote, and how many of the shard's copies it had to omit.
  Epoch rebuilt_epoch{};
  uint32_t missing_copy_count = 0;
  // The remaining fields require format level 5. See membership/logged_membership.h.
  uint32_t change_count = 0;  // The logged membership changes in `epoch`.
  CopyId witness{};           // A learner that counts for quorums while there are only two voters.
  std::vector<Reservation> reservations{};  // That of `epoch`, and the later ones.
  std::vector<Succession> successions{};
  bool is_quorum_waived = false;  // By `pinkv recover-shard`, until the members have one again.
  // Of the cluster, as its primary knows it. See membership/recovery_fence.h.
  uint32_t node_count = 0;
  // The members at the time of an accepted data loss that have not become voters again.
  std::vector<CopyId> abandoned_copies{};
  IncarnationMap incarnations{};  // Of the members. Requires format level 6.

  bool operator==(const ShardRecord&) const = default;
  const Member* FindMember(CopyId copy) const {
    const auto member = std::ranges::find(members, copy, &Member::copy);
    return member == members.end() ? nullptr : &*member;
  }
  bool HasVoterOn(std::string_view node) const {
    return std::ranges::any_of(
        members, [&](const Member& member) { return member.is_voter && member.node == node; });
  }
};

// The copy that a dry run of `pinkv recover-shard` has named. Void in any other `shard_epoch`.
struct RecoveryChoice {
  Epoch shard_epoch;
  std::string node;
  Epoch end_epoch;
  LogAddress end_address;
  bool is_damaged = false;
  bool is_lossless = false;  // The recovery only waives the quorum.
};

// What the closed copies on other nodes may add to the survivor of a `pinkv recover-shard`.
enum class OtherClosedCopies : uint8_t {
  kNone,
  kNotLater,  // They may have what the survivor cannot read.
  kLater,     // One has writes after the survivor's log.
};

// Slots that a migration may have handed off in the part of the log that a recovery has lost.
struct UncertainHandoff {
  uint64_t operation_id = 0;
  ShardId target;
  SlotSet slots;
};

// Written only by version 0.4 and later, so a node of an older version cannot erase its fields.
struct RecoveryRecord {
  ShardId id;
  Epoch recovery_epoch;  // A view raises ShardRecord::recovery_epoch to it.
  std::optional<RecoveryChoice> choice{};
  std::vector<std::string> absent_nodes{};  // The first election does not wait for their hosts.
  OtherClosedCopies other_closed_copies = OtherClosedCopies::kNone;  // For the survivor's salvage.
  std::vector<UncertainHandoff> uncertain_handoffs{};  // The shard's primary resolves them.
};

// Asks the primary of `epoch` to hand its role to the voter on `node`. Void in any other epoch.
struct PrimaryRequest {
  std::string node;
  Epoch epoch;
};

// Where a shard's copies should be. Each named node creates a copy, and the shard's primary changes
// the membership to match. The first node is the first primary.
struct PlacementRecord {
  ShardId id;
  std::vector<std::string> nodes;
  std::optional<PrimaryRequest> primary_request;
  uint64_t primary_load = 0;  // Written by the primary. See election/load_publisher.h.
  // The primary of this epoch is where `pinkv failover` put it, or on the same node. Only
  // `primary-spread-delay` lets the planner move it.
  Epoch pinned_epoch;
  // The primary writes these two, from format level 5 on. See admin/saturation_monitor.h.
  Epoch saturated_epoch{};            // The primary of this epoch cannot keep up with its requests.
  bool is_saturation_steady = false;  // For so long, and on the same slots, that some should move.

  bool HasNode(std::string_view node) const { return std::ranges::count(nodes, node) > 0; }
};

struct SlotClaim {
  SlotSet slots;
  uint64_t generation = 0;  // 0 for initial slots; each handoff raises it.

  bool operator==(const SlotClaim&) const = default;
};

// A committed position in the log of `source`, at or after one of its handoffs.
struct HandoffPosition {
  ShardId source;
  Epoch epoch;
  LogAddress address;

  bool operator==(const HandoffPosition&) const = default;
};

// A shard's part of the routing map; it follows the shard's log. A slot is routed to the claim with
// the highest generation.
struct RoutingRecord {
  ShardId id;
  std::vector<SlotClaim> claims;
  LogAddress address;  // The claims are the state at this address, which never decreases.
  // What the shard claimed before `pinkv recover-etcd`, until those slots are claimed again. They
  // route nothing, because they may be outdated. See migration/ownership_repair.h.
  std::vector<SlotClaim> saved_claims;
  // Of the handoffs behind `claims` that their sources had not published. Format level 6.
  std::vector<HandoffPosition> handoff_positions{};

  bool IsPublished() const { return !claims.empty() || address != LogAddress{}; }
};

using OperationId = Identifier<struct OperationIdTag, uint64_t>;

enum class OperationType {
  kSync,
  kMigration,
  kReplaceNode,
  kFailover,
  kDrainNode,
  kAddShard,
  kRemoveShard,
  kRebalance,
  // These two require format level 5.
  kResize,
  kRelieveShard
};
enum class OperationState { kQueued, kRunning, kSucceeded, kFailed, kCancelled };

struct SlotMove {
  ShardId source;
  ShardId target;
  SlotSet slots;
  uint64_t bytes = 0;     // An estimate.
  OperationId migration;  // Zero until the move has started.

  bool operator==(const SlotMove&) const = default;
};

struct CopyMove {
  ShardId shard;
  std::string source_node;
  std::string target_node;
  uint64_t bytes = 0;  // An estimate.
  bool is_started = false;

  bool operator==(const CopyMove&) const = default;
};

// A long operation. The receiving copy reports a sync, the target shard's primary runs a migration,
// and the planner runs the rest.
struct OperationRecord {
  OperationId id;
  OperationType type = OperationType::kSync;
  OperationState state = OperationState::kQueued;
  ShardId shard;            // The shard that it changes. Migration: the target.
  SlotSet slots;            // Migration.
  std::string source_node;  // Sync: the source. Replacement and drain: the old node.
  std::string target_node;  // Sync: the receiver. Replacement and failover: the new node.
  uint32_t attempt = 0;
  uint64_t bytes_done = 0;
  uint64_t bytes_total = 0;
  std::string detail;  // Why it waits, retries or failed.
  UnixMillis created_at = 0;
  UnixMillis finished_at = 0;
  Epoch epoch;                        // Failover: the epoch whose primary was asked.
  std::vector<ShardId> moved_shards;  // Replacement: the placements that it has changed.
  // Unreachable when it was requested. The reconciler keeps them current if it has a plan.
  std::vector<std::string> excluded_nodes;
  // The current plan of a rebalance, resize, removal or relief. See placement/reconciler.h.
  std::vector<SlotMove> slot_moves;
  std::vector<CopyMove> copy_moves;
  OperationId parent;             // The operation that started it, if any.
  bool needs_compaction = false;  // Sync: it may fit its receiver once the sources have compacted.
  // Sync, format level 5: its shard lacks a voter, and its receiver has long lacked disk space.
  bool needs_other_node = false;
  // The target of a resize.
  std::vector<ShardId> added_shards{};
  std::vector<ShardId> removed_shards{};
  std::vector<std::string> drained_nodes{};

  bool operator==(const OperationRecord&) const = default;
  bool IsFinished() const { return state >= OperationState::kSucceeded; }
};

}  // namespace pinkv

// The decisions of `pinkv recover-etcd`.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/membership/logged_membership.h"
#include "cluster/placement/plan_step.h"

namespace pinkv {

// What the data directory of a stopped node holds.
struct NodeExport {
  enum class CopyState {
    kMayBeComplete,  // Also if its manifest is unreadable, or the export is from version 0.3.
    kUninitialized,  // It has never had a log.
    kSeeding
  };

  struct Copy {
    ShardId shard;
    CopyId id;
    uint16_t client_port = 0;
    uint16_t peer_port = 0;
    std::optional<Epoch> end_epoch{};  // Of its log, if that is readable.
    CopyState state = CopyState::kMayBeComplete;
    // Releases before 0.5 export neither of these.
    bool is_log_damaged = false;                   // It may have ended later than `end_epoch`.
    std::optional<LoggedMembership> membership{};  // The newest in its log, if that is intact.
  };

  std::string name;
  std::vector<Copy> copies;
  std::vector<MetadataEntry> records;  // Possibly stale.
  // The shards of its retained and damaged copies that may have a log. Version 0.3 exports none.
  std::optional<std::vector<ShardId>> retained_shards{};
};

// A way in which the rebuilt records may lose acknowledged writes of one shard.
struct RebuildLoss {
  enum class Kind { kPossibleMove, kMissingCopies, kIncompleteCopies, kDivergedCopies };

  ShardId shard;
  Kind kind = Kind::kMissingCopies;
  std::vector<std::string> nodes;
  // Of the saved records, so that the same loss in a later disaster is not equal.
  uint32_t recovery_count = 0;
  Revision revision = 0;

  bool operator==(const RebuildLoss&) const = default;
};

// The losses for which RebuildMetadata requires `accepts_data_loss`. Fails where that would anyway.
Result<std::vector<RebuildLoss>> ListRebuildLosses(std::vector<NodeExport> exports,
                                                   std::span<const std::string> missing_nodes);
// One line for each.
std::string DescribeLosses(std::span<const RebuildLoss> losses);

// The records for an empty etcd, with the ClusterRecord last. Every copy on disk becomes a voter,
// so the first election hears from all of them and recovers the highest log, however stale the
// saved records are. Only a copy that an accepted loss has abandoned becomes a learner. A
// shard without a complete copy gets no voter, and bootstraps only if it has never served. Fails
// unless each node with a copy is in `exports` or in `missing_nodes`, and if the missing nodes
// could hold the only two copies of a write, unless `accepts_data_loss` is set. `recovery_id` is
// random and not 0. After a loss, `now` raises the epochs above those of the missing nodes.
Result<std::vector<MetadataTransaction::Write>> RebuildMetadata(
    std::vector<NodeExport> exports, std::span<const std::string> missing_nodes,
    bool accepts_data_loss = false, uint64_t recovery_id = 1, UnixMillis now = 0);

}  // namespace pinkv

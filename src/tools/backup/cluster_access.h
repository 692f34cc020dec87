// How a backup or restore, which runs outside the cluster, reaches its shards.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

struct ClusterLayout {
  struct Shard {
    ShardId id;
    SlotSet slots;                    // By the routing map, so possibly outdated.
    std::vector<PeerAddress> voters;  // The primary is first.
  };

  uint64_t cluster_id = 0;
  std::string hash_seed;
  std::vector<Shard> shards;  // Those that have a primary.
};

// Fails with kUnavailable before the cluster is initialized.
Result<ClusterLayout> DescribeLayout(const ClusterView& view);

// The ShardRecord::recovery_epoch of each shard that has accepted a data loss, even a removed one.
using RecoveryEpochs = std::map<ShardId, Epoch>;

// Fails with kUnavailable before the cluster is initialized.
Result<RecoveryEpochs> CollectRecoveryEpochs(const ClusterView& view);

struct ClusterAccess {
  Runtime& runtime;
  std::function<Task<Result<ClusterLayout>>()> fetch_layout;  // Calls may be concurrent.
  std::function<Task<Result<RecoveryEpochs>>()> fetch_recovery_epochs;
  PeerSecurity security;
  // An address of this machine at which the nodes can connect to it. Only a restore needs one.
  std::string host = "127.0.0.1";
};

// How long a backup or restore retries without progress, and its delay between two attempts.
inline constexpr Duration kShardRetryTimeout = 1min;
inline constexpr Duration kShardRetryDelay = 200ms;

// A node that has just started has no view of the cluster yet.
Task<Result<ClusterLayout>> FetchLayoutWithRetry(const ClusterAccess& cluster);
Task<Result<RecoveryEpochs>> FetchRecoveryEpochsWithRetry(const ClusterAccess& cluster);
// An address that includes every write that the shard has acknowledged.
Task<Result<LogAddress>> FetchBackupCut(PeerNetwork& network, const ClusterLayout::Shard& shard);
// The voter `preferred`, or else a replica. Moves on after each two failures.
PeerAddress SelectBackupSource(const ClusterLayout::Shard& shard, CopyId preferred,
                               size_t failure_count);

// A peer port of this process, on a free port.
struct LocalPeer {
  PeerAddress address;
  std::unique_ptr<PeerNetwork> network;
};

Result<LocalPeer> OpenLocalPeer(const ClusterAccess& cluster, uint64_t cluster_id);

// Processes some or all of `slots` on `shard`, and returns those that it has finished.
using ShardStep = std::function<Task<Result<SlotSet>>(ClusterLayout::Shard shard, SlotSet slots)>;

// Runs `step` on the owner of each slot in `slots`, on `concurrency` shards at a time, until all
// are finished. Follows slots that migrate and retries through failovers; fails once nothing has
// finished, and the result of `count_advances` has not grown, for a minute of retries.
Task<Status> ProcessSlotsByOwner(const ClusterAccess& cluster, SlotSet slots, size_t concurrency,
                                 ShardStep step,
                                 std::function<uint64_t()> count_advances = nullptr);
// The same, but the next step of a shard does not wait for the other shards. After a failure it
// awaits `prepare_cancellation`, if given, and then cancels the running steps.
Task<Status> ProcessShardsIndependently(const ClusterAccess& cluster, SlotSet slots,
                                        size_t concurrency, ShardStep step,
                                        std::function<uint64_t()> count_advances,
                                        std::function<Task<>()> prepare_cancellation = nullptr);

}  // namespace pinkv

#include "tools/backup/cluster_flush.h"

#include <map>

#include "cluster/migration/change_requests.h"
#include "runtime/async/combinators.h"

namespace pinkv {
namespace {

// No round starts after it. It is longer than a failover.
constexpr Duration kRetryTimeout = 20s;
constexpr Duration kShardTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxConcurrentFlushCount = 64;

// Each slot is flushed, or in `unflushed_slots_`, or in one of `unresolved_changes_`.
class ClusterFlush {
 public:
  ClusterFlush(const ClusterAccess& cluster, uint64_t cluster_id)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        peers_(runtime_, /*listener=*/nullptr, cluster_id, CopyId{}, cluster.security) {}

  Task<Status> Run() {
    while (true) {
      const Result<ClusterLayout> layout = co_await cluster_.fetch_layout();
      const auto flush_shard = [&](size_t index) -> Task<Status> {
        const ClusterLayout::Shard& shard = layout->shards[index];
        if (const Status status = co_await FlushShard(shard); !status) {
          cause_ = fmt::format("shard {}: {}", shard.id, status.error());
        }
        co_return {};
      };
      cause_ = layout ? "no primary owns them" : layout.error().message;
      (void)co_await RunConcurrently(runtime_, layout ? layout->shards.size() : 0,
                                     kMaxConcurrentFlushCount, flush_shard);
      if (unflushed_slots_.empty() && unresolved_changes_.empty()) co_return {};
      if (runtime_.Now() >= deadline_) co_return DescribeFailure();
      co_await runtime_.Sleep(kRetryDelay);
    }
  }

 private:
  Task<Status> FlushShard(const ClusterLayout::Shard& shard) {
    if (unresolved_changes_.contains(shard.id)) CO_RETURN_IF_ERROR(co_await ResolveChange(shard));
    const SlotSet slots = shard.slots & unflushed_slots_;
    if (slots.empty()) co_return {};
    CO_ASSIGN_OR_RETURN(
        const auto connection,
        co_await WithTimeout(runtime_, kShardTimeout,
                             peers_.Connect(shard.voters.front(), PeerService::kMigration)));
    connection->Send(MigrationRequest(PrepareFlushRequest{slots}));
    CO_ASSIGN_OR_RETURN(
        const PreparedChange change,
        co_await WithTimeout(runtime_, kShardTimeout, connection->Receive<PreparedChange>()));
    unflushed_slots_ = unflushed_slots_ - change.slots;
    unresolved_changes_[shard.id] = change;
    const Duration timeout = std::max<Duration>(deadline_ - runtime_.Now(), kShardTimeout);
    const Status status = co_await WithTimeout(
        runtime_, timeout, CommitPreparedChange(runtime_, *connection, kShardTimeout));
    if (status) {
      unresolved_changes_.erase(shard.id);
    } else if (runtime_.Now() >= deadline_) {
      // No further round would fence it.
      (void)co_await ResolveChange(shard);
    }
    co_return status;
  }

  Task<Status> ResolveChange(const ClusterLayout::Shard& shard) {
    const PreparedChange change = unresolved_changes_.at(shard.id);
    CO_ASSIGN_OR_RETURN(
        const ChangeOutcome outcome,
        co_await FetchChangeOutcome(peers_, shard.voters.front(), change, kShardTimeout));
    if (!outcome.is_committed) unflushed_slots_ = unflushed_slots_ | change.slots;
    unresolved_changes_.erase(shard.id);
    co_return {};
  }

  Status DescribeFailure() const {
    SlotSet unknown_slots;
    for (const auto& [id, change] : unresolved_changes_)
      unknown_slots = unknown_slots | change.slots;
    std::string message = fmt::format("slots {} may not be flushed: {}",
                                      (unflushed_slots_ | unknown_slots).ToString(), cause_);
    if (!unknown_slots.empty()) {
      message += fmt::format("; the flush of slots {} has an unknown outcome, and may still commit",
                             unknown_slots.ToString());
    }
    return std::unexpected(Error{ErrorCode::kUnavailable, std::move(message)});
  }

  const ClusterAccess& cluster_;
  Runtime& runtime_;
  PeerNetwork peers_;
  MonotonicTime deadline_ = runtime_.Now() + kRetryTimeout;
  SlotSet unflushed_slots_ = SlotSet::All();
  std::map<ShardId, PreparedChange> unresolved_changes_;
  std::string cause_;
};

}  // namespace

Task<Status> FlushCluster(const ClusterAccess& cluster) {
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, co_await cluster.fetch_layout());
  ClusterFlush flush(cluster, layout.cluster_id);
  co_return co_await flush.Run();
}

}  // namespace pinkv

#include "node/supervision/copy_health.h"

#include <utility>

#include "base/debounced_condition.h"
#include "cluster/membership/messages.h"
#include "cluster/membership/timeouts.h"

namespace pinkv {
namespace {

constexpr Duration kWriteSampleInterval = 250ms;
// Longer than a failover, during which writes wait too.
constexpr Duration kStallDelay = 1s;
constexpr Duration kReplicaProbeInterval = 5s;
constexpr Duration kReplicaRetryInterval = 500ms;
// By then the primary has demoted a replica that it cannot reach either.
constexpr Duration kReplicaUnreachableDelay = 2 * kDemotionLag;

// The two stages of a write, at one time: its execution, and then its commit.
struct WriteSample {
  uint64_t started_count = 0;
  uint64_t finished_count = 0;
  LogAddress pending_end;
  LogAddress applied_address;
};

WriteSample TakeWriteSample(const ServedCopy& copy) {
  const LogAddress applied_address = copy.store.applied().address;
  return {copy.started_write_count, copy.finished_write_count,
          copy.store.is_writing() ? copy.store.GetPendingEnd() : applied_address, applied_address};
}

// Fails if a stage has passed on fewer writes between the samples than it held at the first. By
// Little's law, the mean wait there then exceeds the interval. One slow write among others passes.
Status CheckWriteProgress(const WriteSample& previous, const WriteSample& current) {
  if (current.applied_address < std::min(previous.pending_end, current.pending_end)) {
    return MakeError(ErrorCode::kTimeout, "{} bytes of log wait for a disk or a replica",
                     current.pending_end - current.applied_address);
  }
  if (current.finished_count < previous.started_count) {
    return MakeError(ErrorCode::kTimeout, "{} writes wait to execute, and {} ended in {} ms",
                     current.started_count - current.finished_count,
                     current.finished_count - previous.finished_count, kWriteSampleInterval / 1ms);
  }
  return {};
}

// Writes that are only held count as stalled.
Status CheckWritesAreAccepted(const Store& store) {
  Status status = store.is_writing() ? store.CheckGrowth() : Status{};
  if (!status && status.error().code == ErrorCode::kUnavailable) return {};
  return status;
}

// A failover needs a second voter, and nothing else uses the link between two replicas.
Task<Status> PollOtherReplicas(CopyContext& context) {
  const auto view = context.cluster.view();
  if (!view->shards.contains(context.shard)) co_return {};
  const ShardRecord& shard = view->shards.at(context.shard).record;
  Status status;
  for (const Member& member : shard.members) {
    if (!member.is_voter || member.copy == shard.primary || member.copy == context.self.copy) {
      continue;
    }
    const auto reply =
        co_await context.peers.Call<PollReply>(member.GetPeerAddress(), PeerService::kMembership,
                                               MembershipRequest(PollRequest{}), kPeerTimeout);
    if (!reply) {
      status = MakeError(reply.error().code, "a failover needs {}, which does not answer: {}",
                         member.node, reply.error());
    }
  }
  co_return status;
}

}  // namespace

Task<> MonitorWrites(Runtime& runtime, ServedCopy& copy) {
  const ConditionScope scope = copy.store.conditions();
  DebouncedCondition stalled(scope, "writes_stalled", Severity::kUnhealthy, kStallDelay);
  DebouncedCondition refused(scope, "writes_refused", Severity::kUnhealthy);
  DebouncedCondition connections_refused(scope, "connections_refused", Severity::kUnhealthy);
  WriteSample previous = TakeWriteSample(copy);
  while (true) {
    co_await runtime.Sleep(kWriteSampleInterval);
    const MonotonicTime now = runtime.Now();
    const WriteSample current = TakeWriteSample(copy);
    stalled.AddSample(now, CheckWriteProgress(std::exchange(previous, current), current));
    refused.AddSample(now, CheckWritesAreAccepted(copy.store));
    connections_refused.AddSample(now, std::exchange(copy.connection_refusal, {}));
  }
}

Task<> MonitorOtherReplicas(CopyContext& context, const Replicator& replicator) {
  Runtime& runtime = context.runtime;
  DebouncedCondition unreachable(context.store.conditions(), "replica_unreachable",
                                 Severity::kUnhealthy, kReplicaUnreachableDelay);
  while (true) {
    co_await runtime.Sleep(unreachable.needs_samples() ? kReplicaRetryInterval
                                                       : kReplicaProbeInterval);
    Status status;
    if (replicator.role() == ServingRole::kReplica) status = co_await PollOtherReplicas(context);
    unreachable.AddSample(runtime.Now(), status);
  }
}

}  // namespace pinkv

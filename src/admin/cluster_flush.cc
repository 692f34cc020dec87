#include "admin/cluster_flush.h"

#include <set>

#include "admin/admin_client.h"
#include "base/serialization.h"

namespace pinkv {
namespace {

// No round starts after it. It is longer than a failover.
constexpr Duration kRetryTimeout = 20s;
constexpr Duration kShardTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kMaxConcurrentFlushCount = 64;

std::vector<Endpoint> ListPrimaries(const ClusterView& view, const SlotSet& slots) {
  std::set<std::optional<ShardId>> owners;
  for (const SlotId slot : slots.ToVector()) owners.insert(view.FindSlotOwner(slot));
  std::vector<Endpoint> endpoints;
  for (const auto& [id, shard] : view.shards) {
    const Member* primary = shard.record.FindMember(shard.record.primary);
    if (primary != nullptr && owners.contains(id))
      endpoints.push_back(primary->GetClientEndpoint());
  }
  return endpoints;
}

// Returns the flushed slots.
Task<Result<SlotSet>> FlushShard(NodeLoop& loop, Endpoint primary) {
  CO_ASSIGN_OR_RETURN(const auto socket, co_await ConnectForAdministration(
                                             loop.runtime, primary, loop.GetNodeCredentials()));
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await CallCommand(*socket, {"FLUSHALL", "WITHSLOTS"}));
  co_return Decode<SlotSet>(reply);
}

}  // namespace

Task<Status> FlushCluster(NodeLoop& loop) {
  Runtime& runtime = loop.runtime;
  const MonotonicTime deadline = runtime.Now() + kRetryTimeout;
  SlotSet remaining_slots = SlotSet::All();
  while (true) {
    const std::shared_ptr<const ClusterView> view = loop.client_cluster.view();
    if (view->cluster && !view->SupportsFormatLevel(kVersion03FormatLevel)) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "ERR a seed port flushes the cluster only once every node runs version "
                          "0.3; send the command to each primary in CLUSTER SLOTS");
    }
    const std::vector<Endpoint> primaries = ListPrimaries(*view, remaining_slots);
    std::string cause = "no primary owns them";
    const auto flush_shard = [&](size_t index) -> Task<Status> {
      const Result<SlotSet> slots =
          co_await WithTimeout(runtime, kShardTimeout, FlushShard(loop, primaries[index]));
      if (slots) {
        remaining_slots = remaining_slots - *slots;
      } else {
        cause = fmt::format("{}: {}", primaries[index].ToString(), slots.error());
      }
      co_return {};
    };
    (void)co_await RunConcurrently(runtime, primaries.size(), kMaxConcurrentFlushCount,
                                   flush_shard);
    if (remaining_slots.empty()) co_return {};
    if (runtime.Now() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "ERR slots {} may not be flushed: {}",
                          remaining_slots.ToString(), cause);
    }
    co_await runtime.Sleep(kRetryDelay);
  }
}

}  // namespace pinkv

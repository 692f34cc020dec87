#include "node/admin/loss_acceptance.h"

#include "cluster/migration/messages.h"
#include "tools/backup/cluster_access.h"

namespace pinkv {
namespace {

constexpr Duration kShardTimeout = 5s;
constexpr size_t kConcurrentShardCount = 16;

}  // namespace

Task<Result<SlotSet>> AcceptSlotLoss(NodeLoop& loop, SlotSet slots) {
  const auto view = loop.cluster.view();
  CO_RETURN_IF_ERROR(view->CheckFormatLevel(kVersion05FormatLevel));
  CO_ASSIGN_OR_RETURN(const ClusterLayout layout, DescribeLayout(*view));
  PeerNetwork peers(loop.runtime, /*listener=*/nullptr, layout.cluster_id, CopyId{},
                    loop.node.options.security.peers);
  const auto fetch_layout = [&]() -> Task<Result<ClusterLayout>> {
    co_return DescribeLayout(*loop.cluster.view());
  };
  const ClusterAccess cluster{.runtime = loop.runtime, .fetch_layout = fetch_layout};
  SlotSet accepted_slots;
  const auto accept_in_shard = [&](ClusterLayout::Shard shard,
                                   SlotSet routed_slots) -> Task<Result<SlotSet>> {
    CO_ASSIGN_OR_RETURN(const AcceptedLoss result,
                        co_await peers.Call<AcceptedLoss>(
                            shard.voters.front(), PeerService::kMigration,
                            MigrationRequest(AcceptLossRequest{routed_slots}), kShardTimeout));
    accepted_slots = accepted_slots | result.accepted_slots;
    co_return result.owned_slots;
  };
  CO_RETURN_IF_ERROR(co_await ProcessSlotsByOwner(cluster, std::move(slots), kConcurrentShardCount,
                                                  accept_in_shard));
  co_return accepted_slots;
}

}  // namespace pinkv

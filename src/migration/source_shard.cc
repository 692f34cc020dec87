#include "migration/source_shard.h"

#include <algorithm>

#include "replication/shard_metadata.h"

namespace pinkv {

const ShardRecord& SourceShard::GetRecord() const {
  return GetShardRecord(*context_.cluster.view(), id_);
}

Result<PeerAddress> SourceShard::FindPrimary() const {
  const ShardRecord& record = GetRecord();
  if (const Member* primary = record.FindMember(record.primary)) return primary->GetPeerAddress();
  return MakeError(ErrorCode::kUnavailable, "shard {} has no primary", id_);
}

Task<Result<Member>> SourceShard::SelectExporter(std::string previous_node,
                                                 size_t skip_count) const {
  const auto view = context_.cluster.view();
  const auto placement = view->placements.find(id_);
  const CopyId primary = GetRecord().primary;
  std::vector<Member> candidates = GetRecord().members;
  std::erase_if(candidates, [&](const Member& member) {
    const bool is_placed =
        placement != view->placements.end() && placement->second.record.HasNode(member.node);
    return member.copy != primary && member.node != previous_node &&
           !(member.is_voter && is_placed);
  });
  std::ranges::sort(candidates, {}, [&](const Member& member) {
    return std::tuple(member.node != previous_node, member.copy == primary, member.copy);
  });
  for (size_t index = 0; index < candidates.size(); ++index) {
    const Member& member = candidates[(index + skip_count) % candidates.size()];
    if (member.copy == primary) co_return member;
    if (co_await CallCopy<Confirmation>(member.GetPeerAddress(), CheckExporterRequest{})) {
      co_return member;
    }
  }
  co_return MakeError(ErrorCode::kUnavailable, "no copy of shard {} can export", id_);
}

Task<Result<Decision>> SourceShard::FetchDecision(DecisionRequest request) const {
  const Result<Decision> decision = co_await CallPrimary<Decision>(request);
  if (decision) co_return decision;
  const ShardRecord record = GetRecord();
  for (const Member& member : record.members) {
    // A learner may have a history that `pinkv recover-shard` has abandoned.
    if (member.copy == record.primary || !member.is_voter) continue;
    const auto applied =
        co_await CallCopy<Decision>(member.GetPeerAddress(), AppliedHandoffRequest{request.id});
    if (!applied || !applied->generation) continue;
    // So may a voter, if the view lags behind that command.
    CO_ASSIGN_OR_RETURN(const auto current,
                        co_await FetchRecord<ShardRecord>(context_.metadata, id_));
    const Member* current_member = current.record.FindMember(member.copy);
    if (current.record.recovery_epoch == record.recovery_epoch && current_member != nullptr &&
        current_member->is_voter) {
      co_return applied;
    }
  }
  co_return decision;
}

const ShardRecord& GetShardRecord(const ClusterView& view, ShardId shard) {
  static const ShardRecord kAbsent;
  const auto entry = view.shards.find(shard);
  return entry == view.shards.end() ? kAbsent : entry->second.record;
}

}  // namespace pinkv

#include "cluster/migration/source_shard.h"

#include <algorithm>

#include "cluster/clock/clock_messages.h"
#include "cluster/clock/clock_vote.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/sync/upload_load.h"

namespace pinkv {

const ShardRecord& SourceShard::GetRecord() const {
  return GetShardRecord(*context_.cluster.view(), id_);
}

Task<Status> SourceShard::CheckTime() const {
  const auto read_time = [&]() -> Result<UnixMillis> {
    ShardClock& clock = context_.store.clock();
    clock.CheckContinuity();
    if (const auto correction_ms = clock.last_correction_ms()) {
      return context_.runtime.GetUnixTime() + *correction_ms;
    }
    return MakeError(ErrorCode::kUnavailable, "the target shard has no confirmed time yet");
  };
  CO_ASSIGN_OR_RETURN(const PeerAddress primary, FindPrimary());
  const MonotonicTime start_time = context_.runtime.Now();
  CO_ASSIGN_OR_RETURN(
      const ClockReading reading,
      NameNodes(primary.copy, co_await context_.peers.Call<ClockReading>(
                                  primary, PeerService::kClock, ClockRequest{}, kPeerTimeout)));
  CO_ASSIGN_OR_RETURN(const UnixMillis reply_time, read_time());
  // An earlier reading could precede a step that this shard has followed since.
  const UnixMillis request_time = reply_time - (context_.runtime.Now() - start_time) / 1ms;
  const std::optional<int64_t> correction_ms =
      reading.correction_ms ? reading.correction_ms : reading.last_correction_ms;
  if (!correction_ms) {
    co_return MakeError(ErrorCode::kUnavailable, "the source shard has no confirmed time yet");
  }
  const auto clamp_reading = [](int64_t millis) {
    return std::clamp(millis, -kMaxClockReadingMillis, kMaxClockReadingMillis);
  };
  const UnixMillis source_time = clamp_reading(reading.wall_time) + clamp_reading(*correction_ms);
  const int64_t difference_ms = std::max(request_time - source_time, source_time - reply_time);
  if (difference_ms <= ShardClock::kMaxAdjustmentMillis) co_return {};
  co_return MakeError(ErrorCode::kUnavailable,
                      "the target shard's time is {} ms {} the source's; correct the clocks",
                      difference_ms, request_time > source_time ? "ahead of" : "behind");
}

Result<PeerAddress> SourceShard::FindPrimary() const {
  const ShardRecord& record = GetRecord();
  if (const Member* primary = record.FindMember(record.primary)) return primary->GetPeerAddress();
  return MakeError(ErrorCode::kUnavailable, "shard {} has no primary", id_);
}

void SourceShard::AddNodeNames(CopyId copy, Error& error) const {
  const Member* member = GetRecord().FindMember(copy);
  if (member != nullptr &&
      (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnavailable)) {
    error.message = fmt::format("a request of {} to shard {} on {} failed: {}", context_.self.node,
                                id_, member->node, error.message);
  }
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
  UploadCounts upload_counts = CountOtherUploads(*view, context_.shard);
  // The first replica of this shard relays the files to the second.
  const std::vector<Member> chain =
      ListRelayChain(GetShardRecord(*view, context_.shard), context_.self.copy, upload_counts);
  if (chain.size() > 1) ++upload_counts.by_node[chain.front().node];
  std::ranges::sort(candidates, {}, [&](const Member& member) {
    return std::tuple(member.node != previous_node, member.copy == primary,
                      upload_counts.GetCount(member.node), member.copy);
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

Task<Result<HandoffOutcome>> SourceShard::FetchHandoffOutcome(HandoffOutcomeRequest request) const {
  const Result<HandoffOutcome> decision = co_await CallPrimary<HandoffOutcome>(request);
  if (decision) co_return decision;
  const ShardRecord record = GetRecord();
  for (const Member& member : record.members) {
    // A learner may have a history that `pinkv recover-shard` has abandoned.
    if (member.copy == record.primary || !member.is_voter) continue;
    const auto applied = co_await CallCopy<HandoffOutcome>(member.GetPeerAddress(),
                                                           AppliedHandoffRequest{request.id});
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

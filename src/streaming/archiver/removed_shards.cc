#include "streaming/archiver/removed_shards.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "streaming/archive/log_tracker.h"

namespace pinkv::archive {
namespace {

// A running target has usually archived its activation long before.
constexpr UnixMillis kActivationDelayMillis = 20'000;

// The times of the handoffs whose activation no log has. The spans do not name their targets.
std::vector<UnixMillis> ListUnansweredHandoffs(const Catalog& catalog) {
  std::set<ImportId> activations;
  for (const auto& [id, shard] : catalog.shards) {
    for (const LogSpan& span : shard.spans) {
      if (span.activation) activations.insert(span.activation->id);
    }
  }
  std::vector<UnixMillis> times;
  for (const auto& [id, shard] : catalog.shards) {
    for (const LogSpan& span : shard.spans) {
      if (span.handoff && !activations.contains(span.handoff->id)) times.push_back(span.begin.time);
    }
  }
  return times;
}

Task<Status> EndLog(Archive& archive, ShardId shard, UnixMillis time) {
  CO_ASSIGN_OR_RETURN(const uint64_t sequence,
                      co_await FindLogSequence(archive, shard, LogEnd::kNewest));
  LogHeader header;
  ShardState state;
  if (sequence > 0) {
    std::vector<Error> errors;
    CO_ASSIGN_OR_RETURN(auto newest,
                        co_await FindReadableLogHeader(archive, shard, sequence, 1, errors));
    header = std::move(newest).value_or(LogHeader{});
  }
  if (!header.spans.empty()) state.position = header.end().position;
  state.time = header.spans.empty() ? time : std::max(time, header.end().time);
  RestartLog(header, sequence + 1, sequence > 0 ? SpanOrigin::kGap : SpanOrigin::kStarted,
             std::move(state));
  CO_RETURN_IF_ERROR(co_await archive.WriteObject(GetLogName(shard, sequence + 1), Encode(header)));
  archive.runtime().ReachProbe("archive.removed_shard_ended");
  LogWarning("the archive lacks the last log of the removed shard {}", shard);
  co_return {};
}

}  // namespace

Task<Result<bool>> EndLogsOfRemovedShards(Archive& archive, std::shared_ptr<const ClusterView> view,
                                          UnixMillis time) {
  CO_ASSIGN_OR_RETURN(Catalog catalog, co_await LoadCatalog(archive));
  const std::vector<UnixMillis> handoff_times = ListUnansweredHandoffs(catalog);
  bool is_complete = true;
  for (const ShardId shard : view->cluster.value().removed_shards)
    catalog.shards.try_emplace(shard);
  for (const auto& [shard, entry] : catalog.shards) {
    if (!view->IsShardRemoved(shard)) continue;
    const std::vector<LogSpan>& spans = entry.spans;
    bool needs_end = !spans.empty() && !spans.back().owned_slots.empty();
    // It may be the target of a handoff that its log does not reach.
    for (const UnixMillis handoff_time : handoff_times) {
      if (!spans.empty() && spans.back().end.time > handoff_time + kActivationDelayMillis) continue;
      const bool is_overdue = time > handoff_time + kActivationDelayMillis;
      needs_end |= is_overdue;
      is_complete &= is_overdue;
    }
    if (needs_end) CO_RETURN_IF_ERROR(co_await EndLog(archive, shard, time));
  }
  co_return is_complete;
}

}  // namespace pinkv::archive

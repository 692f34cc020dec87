#include "client/failover_hints.h"

#include <algorithm>
#include <array>

namespace pinkv {
namespace {

// Each hint makes a client read the topology, so only this many shards give one per failover. They
// are those whose ids follow.
constexpr size_t kHintingShardCount = 3;
constexpr size_t kMaxHintCount = 8;
constexpr Duration kHintLifetime = 60s;
// The prefixes of the CLIENT SETINFO names of the libraries that are known to act on a hint.
constexpr auto kLibraryPrefixes =
    std::to_array<std::string_view>({"ioredis", "node-redis", "Glide"});

}  // namespace

FailoverHints::FailoverHints(ClientContext& context, RequestRouter& router)
    : context_(context), router_(router), scope_(context.runtime) {
  if (context.copy != nullptr) scope_.Spawn(WatchPrimaries());
}

std::optional<std::string> FailoverHints::TakeHint(uint64_t& next_number,
                                                   std::string_view library_name) {
  const bool is_known_library = std::ranges::any_of(
      kLibraryPrefixes, [&](std::string_view prefix) { return library_name.starts_with(prefix); });
  const uint64_t first_number = count_ - recent_hints_.size();
  next_number = is_known_library ? std::max(next_number, first_number) : count_;
  while (next_number < count_) {
    const Hint& hint = recent_hints_[next_number++ - first_number];
    const Topology& topology = router_.GetTopology();
    const auto shard = std::ranges::find(topology, hint.shard, &TopologyShard::id);
    if (context_.runtime.Now() - hint.time >= kHintLifetime || shard == topology.end() ||
        shard->slots.empty()) {
      continue;
    }
    context_.runtime.ReachProbe("client.failover_hinted");
    return FormatRouteError({Route::kRedirect, &shard->voters.front()}, shard->slots.front().first);
  }
  return std::nullopt;
}

Task<> FailoverHints::WatchPrimaries() {
  while (true) {
    UpdatePrimaries(*context_.cluster.view());
    co_await context_.cluster.changed().Wait();
  }
}

void FailoverHints::UpdatePrimaries(const ClusterView& view) {
  const std::map<ShardId, CopyId> previous_primaries = std::exchange(primaries_, {});
  auto entry = view.shards.find(context_.copy->shard);
  if (entry == view.shards.end()) return;
  while (primaries_.size() < std::min(kHintingShardCount, view.shards.size() - 1)) {
    entry = std::prev(entry == view.shards.begin() ? view.shards.end() : entry);
    const ShardRecord& shard = entry->second.record;
    primaries_[shard.id] = shard.primary;
    const auto previous = previous_primaries.find(shard.id);
    if (previous == previous_primaries.end()) continue;
    // An election demotes the previous primary only if that did not answer.
    const Member* previous_primary = shard.FindMember(previous->second);
    if (previous_primary == nullptr || previous_primary->is_voter) continue;
    recent_hints_.push_back({shard.id, context_.runtime.Now()});
    if (recent_hints_.size() > kMaxHintCount) recent_hints_.pop_front();
    ++count_;
  }
}

}  // namespace pinkv

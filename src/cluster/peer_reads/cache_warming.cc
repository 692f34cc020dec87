#include <deque>

#include "cluster/metadata/failure_domains.h"
#include "cluster/peer_reads/peer_read_messages.h"
#include "cluster/peer_reads/peer_reads.h"

namespace pinkv {
namespace {

// With pages of 128 KiB, a transfer takes at most 26 MB/s of the link.
constexpr Duration kPagePause = 5ms;
constexpr Duration kPageTimeout = 5s;
constexpr Duration kRetryDelay = 1s;
constexpr int kMaxAttemptCount = 5;
constexpr size_t kMaxQueuedPageCount = 12;

// Returns nullopt if there is none, or if it is this copy or shares its host and so its disk.
std::optional<Member> FindRemotePrimary(const CopyContext& context) {
  const ClusterView& view = *context.cluster.view();
  const auto shard = view.shards.find(context.shard);
  if (shard == view.shards.end()) return {};
  const Member* primary = shard->second.record.FindMember(shard->second.record.primary);
  if (primary == nullptr || ShareHost(view, *primary, context.self)) return {};
  return *primary;
}

bool IsLeaving(const CopyContext& context, const Member& member) {
  const auto& placements = context.cluster.view()->placements;
  const auto placement = placements.find(context.shard);
  return placement != placements.end() && !placement->second.record.HasNode(member.node);
}

// A copy that is not about to succeed `source` takes only the frequent items.
Task<Status> CopyCache(CopyContext& context, Member source) {
  Runtime& runtime = context.runtime;
  StoreRepair records(context.store);
  CO_ASSIGN_OR_RETURN(const auto connection,
                      co_await WithTimeout(
                          runtime, kPageTimeout,
                          context.peers.Connect(source.GetPeerAddress(), PeerService::kValueRead)));
  // A delayed feed reaches a page's address tens of milliseconds after the page has arrived.
  std::deque<CachePage> pages;
  for (bool is_last = false; !is_last || !pages.empty();) {
    if (!is_last) {
      connection->Send(PeerReadRequest{.asks_for_cache_page = true});
      CO_ASSIGN_OR_RETURN(CachePage page, co_await WithTimeout(runtime, kPageTimeout,
                                                               connection->Receive<CachePage>()));
      is_last = page.is_last || !(page.are_frequent_items_left || IsLeaving(context, source));
      if (!page.items.empty()) pages.push_back(std::move(page));
    }
    while (!pages.empty() && (is_last || pages.size() == kMaxQueuedPageCount ||
                              pages.front().history.end <= context.store.applied().address)) {
      CO_ASSIGN_OR_RETURN(const bool has_room, co_await records.AdoptCachePage(pages.front()));
      if (!has_room) co_return {};
      pages.pop_front();
      co_await runtime.Yield();
    }
    co_await runtime.Sleep(kPagePause);
  }
  co_return {};
}

}  // namespace

Task<> WarmValueCache(CopyContext& context) {
  Store& store = context.store;
  while (true) {
    while (store.state() != StoreState::kComplete) co_await store.state_changed().Wait();
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      const std::optional<Member> primary = FindRemotePrimary(context);
      if (!primary || co_await CopyCache(context, *primary)) break;
      co_await context.runtime.Sleep(kRetryDelay);
    }
    while (store.state() == StoreState::kComplete) co_await store.state_changed().Wait();
  }
}

}  // namespace pinkv

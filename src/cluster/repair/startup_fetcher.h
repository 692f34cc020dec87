// Asks the other copies for member versions while this copy's store is still opening.
#pragma once

#include "cluster/metadata/cluster_view.h"
#include "cluster/rpc/peer_network.h"
#include "storage/log/repair_source.h"

namespace pinkv {

class StartupFetcher {
 public:
  StartupFetcher(Runtime& runtime, PeerNetwork& peers, ClusterViewCache& cluster, ShardId shard,
                 CopyId self)
      : runtime_(runtime), peers_(peers), cluster_(cluster), shard_(shard), self_(self) {}

  // A prefix of `interval` from the copies that answer. They may be starting too, and may be
  // waiting for this one, so it waits only after RequireMoreAnswers. All calls share one timeout.
  Task<MemberCandidates> FetchCandidates(MemberInterval interval);
  // See RepairSource::RequireMoreCandidates.
  bool RequireMoreAnswers();

 private:
  Task<Result<MemberCandidates>> FetchFromPeer(Member peer, MemberInterval interval);

  Runtime& runtime_;
  PeerNetwork& peers_;
  ClusterViewCache& cluster_;
  ShardId shard_;
  CopyId self_;
  std::optional<MonotonicTime> deadline_;
  size_t required_answer_count_ = 0;
  // Of the calls since RequireMoreAnswers that omitted a copy before the deadline.
  std::optional<size_t> lowest_answer_count_;
};

}  // namespace pinkv

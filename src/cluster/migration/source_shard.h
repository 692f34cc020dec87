// The target primary's view of the shard that it takes slots from.
#pragma once

#include <vector>

#include "cluster/membership/copy_context.h"
#include "cluster/membership/timeouts.h"
#include "cluster/migration/messages.h"

namespace pinkv {

class SourceShard {
 public:
  SourceShard(CopyContext& context, ShardId id) : context_(context), id_(id) {}

  // Valid until the task suspends.
  const ShardRecord& GetRecord() const;
  Result<PeerAddress> FindPrimary() const;

  // Selects the copy whose files are downloaded. In order of preference: the one on
  // `previous_node`, a replica that is not being replaced, the primary. `skip_count` rotates that
  // order. A replica that does not answer is passed over.
  Task<Result<Member>> SelectExporter(std::string previous_node, size_t skip_count) const;

  // Fails unless the time of the source agrees with this shard's. A shard that has adopted a wrong
  // time would expire keys that the source keeps.
  Task<Status> CheckTime() const;

  // Asks the primary. If that fails, another voter may know of a committed handoff.
  Task<Result<HandoffOutcome>> FetchHandoffOutcome(HandoffOutcomeRequest request) const;

  template <typename Response>
  Task<Result<Response>> CallCopy(PeerAddress copy, MigrationRequest request) const {
    return context_.peers.Call<Response>(std::move(copy), PeerService::kMigration,
                                         std::move(request), kPeerTimeout);
  }

  template <typename Response>
  Task<Result<Response>> CallPrimary(MigrationRequest request) const {
    CO_ASSIGN_OR_RETURN(const PeerAddress primary, FindPrimary());
    co_return NameNodes(primary.copy, co_await CallCopy<Response>(primary, std::move(request)));
  }

  // Names both ends in an error of a connection to `copy`, because `status` shows only its message.
  template <typename Value>
  Result<Value> NameNodes(CopyId copy, Result<Value> result) const {
    if (!result) AddNodeNames(copy, result.error());
    return result;
  }

 private:
  void AddNodeNames(CopyId copy, Error& error) const;

  CopyContext& context_;
  ShardId id_;
};

// A record without members if the view lacks the shard.
const ShardRecord& GetShardRecord(const ClusterView& view, ShardId shard);

}  // namespace pinkv

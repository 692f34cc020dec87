// What the distributed components of one shard copy share. Everything in it outlives them.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "cluster/metadata/cluster_view.h"
#include "cluster/rpc/peer_network.h"
#include "cluster/transfer/transfer_service.h"
#include "storage/store/store.h"

namespace pinkv {

struct CopyContext {
  Runtime& runtime;
  Store& store;
  PeerNetwork& peers;
  TransferService& transfers;
  MetadataStore& metadata;
  ClusterViewCache& cluster;
  ShardId shard;
  Member self;            // `is_voter` is unused. The copy id is durable in `directory`.
  std::string directory;  // Holds the copy's state files.
  // Whether most nodes answer, and know of no recovery that ends that epoch of the shard.
  std::function<Task<bool>(ShardRecord, Epoch)> ask_most_nodes;
  // Succeeds once etcd or the named node knows that this process runs. See stop_record.h.
  std::function<Task<Status>(std::string)> claim_last_stop;
  // The members, perhaps including this one, whose clocks other machines contradict.
  std::set<CopyId> wrong_clocks;
  uint64_t sync_group_bytes = 0;  // See NodeOptions.
  // The last promise of the node's previous copy of the shard, if this process has closed that.
  std::optional<Epoch> inherited_promise{};
  // Set once the disk is proven to be that of an orderly stop of a trusted copy, with this promise.
  std::optional<Epoch> promise_at_stop{};

  // Prefix of the copy's log messages.
  std::string GetName() const { return fmt::format("shard {} on {}", shard, self.node); }
};

}  // namespace pinkv

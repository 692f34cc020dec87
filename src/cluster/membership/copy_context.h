// What the distributed components of one shard copy share. Everything in it outlives them.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>

#include "cluster/membership/incarnation_table.h"
#include "cluster/membership/stopped_copy.h"
#include "cluster/metadata/cluster_view.h"
#include "cluster/rpc/peer_network.h"
#include "cluster/transfer/transfer_service.h"
#include "storage/store/store.h"

namespace pinkv {

// What a copy that had restored its promise leaves to the next one in the same process.
struct ClosedCopyState {
  Epoch promise;
  IncarnationTable incarnations;
};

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
  // The members, perhaps including this one, whose clocks other machines contradict.
  std::set<CopyId> wrong_clocks;
  uint64_t sync_group_bytes = 0;                     // See NodeOptions.
  std::optional<ClosedCopyState> inherited_state{};  // Of the node's previous copy of the shard.
  // The orderly stop that the disk records, until the proof that it is current succeeds or fails.
  std::optional<StoppedCopy> unproven_stop{};
  // Set once the disk is proven to be that of an orderly stop of a trusted copy, with this promise.
  std::optional<Epoch> promise_at_stop{};

  // Prefix of the copy's log messages.
  std::string GetName() const { return fmt::format("shard {} on {}", shard, self.node); }
};

}  // namespace pinkv

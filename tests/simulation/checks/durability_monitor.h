// Records on which disks each token has become durable, by parsing the writes to log segments (P1).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "simulation/checks/words.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

class DurabilityMonitor {
 public:
  explicit DurabilityMonitor(SimulatedCluster& cluster);

  bool IsOnTwoDisks(Word token);
  // False if the token is on one host or in one zone, although the voters of its shard have spanned
  // two in every configuration that its primary can have used. Requires IsOnTwoDisks.
  bool IsInEnoughDomains(Word token, FailureDomain domain);

 private:
  struct Holders {
    const SimulatedNode* first_node;
    ShardId shard;
    Revision primary_revision = 0;  // What the primary's node knew before the token could commit.
    bool has_second_node = false;
    std::array<bool, kFailureDomains.size()> second_domains{};
  };

  Holders MakeHolders(const SimulatedNode& node, const std::string& path);
  bool HaveVotersSpannedDomains(ShardId shard, Revision first_revision, FailureDomain domain);
  // Finds the writes that became durable later, by a sync or by surviving a power loss.
  void ScanDurableFiles();
  void ScanWrite(const SimulatedNode& node, const std::string& path, uint64_t offset,
                 std::string_view bytes);

  SimulatedCluster& cluster_;
  bool is_rescanning_ = false;
  // By copy directory: the last log bytes, in which a token's header may have begun.
  absl::flat_hash_map<std::string, std::string> unscanned_bytes_;
  absl::flat_hash_map<Word, Holders> holders_;
};

}  // namespace pinkv

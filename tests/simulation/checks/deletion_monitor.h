// Checks that no node discards a checkpoint unless other disks hold the same data intact. It reads
// the disks themselves, and uses neither etcd's member lists nor what the nodes report.
#pragma once

#include <map>
#include <set>
#include <string>

#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

class DeletionMonitor {
 public:
  explicit DeletionMonitor(SimulatedCluster& cluster);

  // Called before each rename on the disk of `node`. Aborts if it discards needed data.
  void CheckRename(const SimulatedNode& node, const std::string& path, const std::string& new_path);

 private:
  void CheckDiscard(const SimulatedNode& node, const std::string& directory);
  uint64_t CountDamage() const;
  void RecordSmallDisks();

  SimulatedCluster& cluster_;
  // By directory: CountDamage() when it was closed. No rule can foresee later damage.
  std::map<std::string, uint64_t> damage_counts_;
  std::set<std::string> nodes_with_small_disk_;  // At any time so far.
  // Those that have begun a full sync themselves. A scenario may also reset a store directly.
  std::set<std::string> seeding_nodes_;
};

}  // namespace pinkv

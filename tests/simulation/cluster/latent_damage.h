// Damages the stored values and members of several copies at once, without stopping any.
//
// Invariant: a slot's values are damaged on at most one node, and so are its members, until all
// damaged files are gone. Every record therefore exists twice, although no copy need be intact.
// The checks do not learn of this damage: they allow no lost key and no discarded copy for it.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

class LatentDamage {
 public:
  explicit LatentDamage(SimulatedCluster& cluster) : cluster_(cluster) {}

  // Flips bits and makes bytes unreadable. Returns false if no copy has a suitable file.
  bool Inject();
  bool HasDamagedFile() const;

 private:
  // Returns false if another node has damage in the drawn section's data.
  bool DamageFile(SimulatedNode& node, const FileSetEntry& entry);

  SimulatedCluster& cluster_;
  std::map<std::pair<SlotId, FileKind>, const SimulatedNode*> damaged_nodes_;
  std::vector<std::weak_ptr<Inode>> damaged_files_;
};

}  // namespace pinkv

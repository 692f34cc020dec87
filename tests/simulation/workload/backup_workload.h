// Takes incremental backups into one directory while the cluster runs, and interrupts some of them.
#pragma once

#include "simulation/workload/key_workload.h"
#include "tools/backup/cluster_access.h"

namespace pinkv {

// For a backup or restore on the cluster's client machine.
ClusterAccess MakeClusterAccess(SimulatedCluster& cluster);

class BackupWorkload {
 public:
  BackupWorkload(Traffic& traffic, KeyWorkload& keys) : traffic_(traffic), keys_(keys) {}

  // Ends after the traffic stops. Aborts the process if a backup fails in a run without faults.
  Task<> Run();
  // Restores the directory into a new cluster, during a migration and a crash. Aborts the process
  // unless each key there has a state that it had at some time during the backup.
  void RestoreAndCheck();

 private:
  Traffic& traffic_;
  KeyWorkload& keys_;
  std::optional<KeyWorkload::PossibleStates> expected_states_;  // Set once a backup has succeeded.
};

}  // namespace pinkv

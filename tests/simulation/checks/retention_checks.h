// P4 and P5, judged from the files on a node's disk. No counter of the server is used.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

// Fails if a table in the directory of `path` names that data file or needs its part of the log,
// now or after a power loss.
Status CheckDeletion(const SimulatedNode& node, const std::string& path);
// Fails if a power loss could change a value segment or range run that the manifest or an import of
// the copy in `directory` names.
Status CheckFilesAreDurable(const SimulatedNode& node, const std::string& directory);
// Fails if the files that only lease tables name exceed the node's cap.
Status CheckLeaseCap(const SimulatedNode& node);
// For an idle, settled cluster: fails if a disk has a copy that is not a member, a checkpoint
// lease, a download, an unused import, or a data file that nothing names.
Status CheckNoLeakedFiles(SimulatedCluster& cluster);

// From now on, aborts the process if one of the first three checks fails for a change of a disk.
void EnforceRetention(SimulatedCluster& cluster);

}  // namespace pinkv

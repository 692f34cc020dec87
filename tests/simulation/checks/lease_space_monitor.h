// Aborts the process if a primary refuses writes for lack of disk space while a lease on its node
// keeps data that could be deleted.
#pragma once

#include <map>
#include <string>

#include "simulation/cluster/simulated_node.h"

namespace pinkv {

class LeaseSpaceMonitor {
 public:
  // Call it after each turn of `node`.
  void InspectNode(const SimulatedNode& node);

 private:
  // Consecutive turns with both a refusal and a pinning lease.
  struct Overlap {
    MonotonicTime first_time;
    MonotonicTime last_time;
  };

  std::map<std::string, Overlap> overlaps_;  // By node name.
};

}  // namespace pinkv

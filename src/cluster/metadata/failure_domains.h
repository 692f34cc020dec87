// The hosts and zones that a set of nodes spans.
#pragma once

#include <span>
#include <string>

#include "cluster/metadata/cluster_view.h"

namespace pinkv {

struct FailureDomainCounts {
  size_t host_count = 0;
  size_t zone_count = 0;  // A node without a zone counts as a zone of its own.
};

// Ignores repeated names, and names that are not registered in `view`.
FailureDomainCounts CountFailureDomains(const ClusterView& view,
                                        std::span<const std::string> nodes);

}  // namespace pinkv

// `PINKV PROBE`: a request that travels along a path of nodes, to test the links between them.
#pragma once

#include <string>
#include <vector>

#include "admin/node_loop.h"

namespace pinkv {

inline constexpr size_t kMaxProbePathLength = 3;

// Succeeds if this node reaches the first node of `path`, and each of them the next one. A node
// below format level 3 cannot forward a probe, so the path ends there.
Task<Status> SendProbe(NodeLoop& loop, std::vector<std::string> path);

// Fails unless `path` starts with this node, its event loops run, and the rest of the path works.
Task<Status> AnswerProbe(NodeLoop& loop, std::vector<std::string> path);

}  // namespace pinkv

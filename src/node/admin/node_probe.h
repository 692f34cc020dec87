// `PINKV PROBE`: a request that travels along a path of nodes, to test the links between them.
#pragma once

#include <string>
#include <vector>

#include "node/loops/node_loop.h"

namespace pinkv {

inline constexpr size_t kMaxProbePathLength = 3;

using PeerPorts = std::vector<uint16_t>;

// Succeeds if this node reaches the first node of `path`, and each of them the next one: at its
// seed port, and at one of its open peer ports if it has any. Returns those of the first node. A
// node below format level 3 can neither list its ports nor forward a probe, so the path ends there.
Task<Result<PeerPorts>> SendProbe(NodeLoop& loop, std::vector<std::string> path);

// Fails unless `path` starts with this node, its event loops run, and the rest of the path works.
// Returns this node's open peer ports.
Task<Result<PeerPorts>> AnswerProbe(NodeLoop& loop, std::vector<std::string> path);

// Fails unless this node and that of `member` reach each other, and this node also reaches the peer
// port of `member` if it is open.
Task<Status> ProbeCopy(NodeLoop& loop, Member member);

}  // namespace pinkv

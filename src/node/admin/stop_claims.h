// Remembers the processes of other nodes that have started without etcd. Each claims the last
// orderly stop of its node, whether or not its disk knows of that. See supervision/stop_record.h.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/placement/export_selection.h"
#include "node/loops/node_loop.h"
#include "runtime/async/state_file.h"

namespace pinkv {

struct StopClaim {
  std::string node;
  uint64_t start_id = 0;  // Random for each process.
  // Of that node's record in etcd, at some time after the claim. It covers no later stop.
  std::optional<RecordVersion> version{};
};

// Belongs to the control loop.
class StopClaims {
 public:
  StopClaims(Runtime& runtime, std::string data_directory);

  // Of this process.
  uint64_t start_id() const { return start_id_; }
  // Returns once `claim` is durable.
  Task<Status> AddClaim(StopClaim claim);
  // Whether no other process has claimed the stop that replaced `claim.version` in etcd.
  Task<Result<bool>> IsOnlyClaim(StopClaim claim);
  // Gives each claim its version, whenever etcd answers.
  Task<> VersionClaims(NodeLoop& loop);

 private:
  Task<Result<std::vector<StopClaim>>> ReadClaims();
  Task<Status> VersionPendingClaims(NodeLoop& loop);

  uint64_t start_id_;
  StateFile file_;
  Semaphore mutex_;
  // By node and start id. Each copy of a node sends the claim, and only the first may use the disk.
  std::set<std::pair<std::string, uint64_t>> durable_claims_;
  bool may_have_pending_claims_ = true;
  Notifier claim_added_;
};

// AddClaim for this process on the node named `peer`, unless this node has registered.
Task<Status> ClaimLastStop(NodeLoop& loop, std::string peer);
// IsOnlyClaim for this process on the node named `peer`. The stop has replaced `revision`.
Task<Result<bool>> CheckStopClaims(NodeLoop& loop, std::string peer, Revision revision);

}  // namespace pinkv

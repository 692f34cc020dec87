// Remembers which process was the first to resume from another node's orderly stop. See
// supervision/stop_record.h.
#pragma once

#include <map>
#include <string>

#include "node/loops/node_loop.h"
#include "runtime/async/state_file.h"

namespace pinkv {

struct StopClaim {
  std::string node;
  uint64_t stop_id = 0;
  uint64_t start_id = 0;  // Random for each process.
};

// Belongs to the control loop.
class StopClaims {
 public:
  StopClaims(Runtime& runtime, std::string data_directory);

  // Returns whether no other process has claimed that stop, once a claim of it is durable.
  Task<Result<bool>> AddClaim(StopClaim claim);

 private:
  StateFile file_;
  Semaphore mutex_;
};

// AddClaim on the node named `peer`.
Task<Result<bool>> SendStopClaim(NodeLoop& loop, std::string peer, StopClaim claim);

}  // namespace pinkv

// Shows another node that this copy is current and that all of its files are readable, so that the
// node may delete an older copy. See supervision/retained_copies.h.
#pragma once

#include <map>
#include <set>

#include "cluster/election/replicator.h"

namespace pinkv {

class CopyVerifier {
 public:
  CopyVerifier(Runtime& runtime, Store& store, Replicator& replicator);

  // True once a pass that began after the first call with `request_id` has ended. A pass takes a
  // checkpoint of every acknowledged write and reads all of its files from the disk. Fails while
  // the copy does not serve or has damaged or lost data.
  Result<bool> PollVerification(uint64_t request_id);

 private:
  struct Request {
    uint64_t pass_number = 0;
    MonotonicTime poll_time;
  };

  Task<> RunPasses();
  Task<Status> TakeCurrentCheckpoint();
  // Reads the files that are not in `verified_ids`. Returns false if one is damaged.
  Task<bool> VerifyCheckpoint(std::set<FileId>& verified_ids);

  Runtime& runtime_;
  Store& store_;
  Replicator& replicator_;
  std::map<uint64_t, Request> requests_;
  // Passes are numbered from 1.
  uint64_t requested_pass_ = 0;
  uint64_t started_pass_ = 0;
  uint64_t finished_pass_ = 0;
  MonotonicTime finish_time_;
  Status pass_status_;  // Why the running pass makes no progress.
  TaskScope scope_;
};

}  // namespace pinkv

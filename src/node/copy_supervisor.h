// Creates, reopens and deletes the shard copies of one node. Runs on the control loop.
//
// Invariants:
//   - A copy's id and ports are durable before it opens, and a damaged copy's id is never reused.
//   - A directory is deleted only after etcd confirms that its shard does not name the copy.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "admin/node_loop.h"
#include "node/data_directory.h"

namespace pinkv {

class CopySupervisor {
 public:
  // Starts the copies in `contents`. `directory` is bound to `cluster`.
  CopySupervisor(NodeLoop& loop, DataDirectory& directory, ClusterRecord cluster,
                 const DataDirectoryContents& contents);

  // Creates a copy for each placement that names this node. Returns only if a copy has a format
  // that this version cannot read.
  Task<Error> Run();

 private:
  struct HostedCopy {
    CopyIdentity identity;
    size_t loop_index = 0;
    bool is_saved = false;
  };

  void StartCopy(CopyIdentity identity, bool is_saved);
  size_t SelectLoop() const;
  Result<uint16_t> SelectClientPort();

  Task<> SuperviseCopy(HostedCopy& copy);
  Task<Status> AssignPorts(HostedCopy& copy);
  Task<Status> RunCopyOnce(HostedCopy& copy);
  Task<> DeleteDamagedCopy(CopyIdentity copy);
  Task<> DeleteDirectory(std::string path);
  Task<> RetryUntilSuccess(std::string description, std::function<Task<Status>()> attempt);

  NodeLoop& loop_;
  DataDirectory& directory_;
  ClusterRecord cluster_;
  std::map<ShardId, HostedCopy> copies_;
  std::optional<Error> fatal_error_;
  TaskScope scope_;
};

}  // namespace pinkv

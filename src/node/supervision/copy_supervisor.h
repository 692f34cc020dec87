// Creates, reopens and closes the shard copies of one node. Runs on the control loop. It deletes
// nothing: a closed copy goes to RetainedCopies.
//
// Invariants:
//   - A copy's id and ports are durable before it opens, and a damaged copy's id is never reused.
//   - No copy opens in a directory that has vanished, or supersedes a voter that is only missing.
//   - Only media damage and persistent I/O errors make the node rebuild a voter.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "node/loops/node_loop.h"
#include "node/supervision/copy_runner.h"
#include "node/supervision/data_directory.h"
#include "node/supervision/disk_tester.h"
#include "node/supervision/port_allocator.h"
#include "node/supervision/retained_copies.h"

namespace pinkv {

class CopySupervisor {
 public:
  // Starts the copies in `contents`. `directory` is bound to `cluster`.
  CopySupervisor(NodeLoop& loop, DataDirectory& directory, ClusterRecord cluster,
                 const DataDirectoryContents& contents);

  // Creates a copy for each placement that names this node. Returns only if a copy has a format
  // that this version cannot read, or if a directory has vanished.
  Task<Error> Run();

 private:
  struct HostedCopy {
    CopyIdentity identity;
    size_t loop_index = 0;
    bool is_saved = false;
    bool has_directory = false;  // A live one, with an identity file.
    // Where its files are until they are installed in its directory.
    std::optional<std::string> source_path;
    bool needs_salvage = false;
    int io_failure_count = 0;  // Recent ones, on a disk that works otherwise.
    int invariant_failure_count = 0;
    int withdrawal_count = 0;  // Recent stops with kAborted.
  };

  void StartMissingCopy(const ShardRecord& shard, const PlacementRecord& placement);
  HostedCopy& StartCopy(CopyIdentity identity, bool is_saved);
  size_t SelectLoop() const;
  void UpdateProbeListener();

  Task<> SuperviseCopy(HostedCopy& copy);
  // Sets `fatal_error_` if the directory of the node or of `copy` has vanished.
  Task<Status> CheckDirectories(const HostedCopy& copy);
  Task<Result<CopyExit>> RunCopyOnce(HostedCopy& copy);
  Task<Status> SalvageRetainedCopies(HostedCopy& copy);
  Task<Status> AssignPorts(HostedCopy& copy);
  // Nullopt if the copy should be opened again.
  Task<std::optional<CopyDirectoryKind>> HandleFailure(HostedCopy& copy, Error error);
  // Returns false if the copy is no voter, or if the shard cannot do without it.
  Task<bool> SupersedeWithdrawnCopy(const HostedCopy& copy);
  Task<bool> ShouldRebuildInconsistentCopy(const HostedCopy& copy);
  // A voter for which it returns true is superseded in etcd.
  Task<bool> ShouldRebuildUnreadableCopy(const HostedCopy& copy, Error error);
  Task<> RetainCopy(const HostedCopy& copy, CopyDirectoryKind kind, ReusePolicy reuse_policy);

  NodeLoop& loop_;
  DataDirectory& directory_;
  ClusterRecord cluster_;
  RetainedCopies retained_;
  DiskTester disk_;
  PortAllocator ports_;
  std::map<ShardId, HostedCopy> copies_;
  // Those that the data directory has had since the start, and those that were given up.
  std::set<CopyId> known_copies_;
  // Each is rebuilt once, so that a bug does not fill the disk with damaged copies.
  std::set<ShardId> inconsistent_shards_;
  std::optional<Error> fatal_error_;
  TaskScope probe_listener_scope_;
  TaskScope scope_;
};

}  // namespace pinkv

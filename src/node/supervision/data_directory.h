// A node's data directory: its identity and its copies. See docs/formats/data-directory.md.
//
// Invariants:
//   - The directory is bound to a cluster before it holds a copy.
//   - At most one directory per shard is live.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "runtime/async/runtime.h"
#include "storage/store/copy_directory.h"

namespace pinkv {

struct CopyIdentity {
  ShardId shard;
  CopyId id;
  uint16_t client_port = 0;  // 0 until ports are assigned, and if the identity file is unreadable.

  bool operator==(const CopyIdentity&) const = default;
  uint16_t peer_port() const { return client_port + 1; }
};

struct DataDirectoryContents {
  std::map<ShardId, CopyIdentity> copies;
  std::vector<CopyDirectory> retained_copies;  // Including the damaged ones.
  std::vector<std::string> removed_paths;      // Their deletion was interrupted.
};

class DataDirectory {
 public:
  DataDirectory(Runtime& runtime, std::string path, std::string node_name)
      : runtime_(runtime), path_(std::move(path)), owner_{.node_name = std::move(node_name)} {}

  // Creates the directory if necessary. A copy without an identity file is marked as damaged. Fails
  // with kConflict if the directory belongs to another node.
  Task<Result<DataDirectoryContents>> Open();

  // 0 until the directory is bound.
  uint64_t cluster_id() const { return owner_.cluster_id; }
  Task<Status> BindToCluster(uint64_t cluster_id);

  CopyDirectory GetCopyDirectory(const CopyIdentity& copy, CopyDirectoryKind kind) const {
    return {path_, copy.shard, copy.id, kind};
  }
  std::string GetCopyPath(const CopyIdentity& copy) const {
    return GetCopyDirectory(copy, CopyDirectoryKind::kLive).GetPath();
  }

  // The next three may be repeated after an error.

  // Durably creates the copy's directory, or updates its port.
  Task<Status> SaveCopy(CopyIdentity copy);
  // Durably renames the directory of a closed copy.
  Task<Status> RetainCopy(CopyIdentity copy, CopyDirectoryKind kind);
  // Durably makes the closed copy in `source_path` the live directory of `copy`.
  Task<Status> InstallCopy(std::string source_path, CopyIdentity copy);

  // Fails with kNotFound if `path`, the directory of the node or of a copy, has no identity file.
  static Task<Status> CheckIdentityExists(Runtime& runtime, std::string path);

  // Never returns. Once per `interval`, rewrites the identity file in `copy_path` if it is damaged.
  static Task<> ScrubCopyIdentity(Runtime& runtime, std::string copy_path, std::string node_name,
                                  uint64_t cluster_id, CopyIdentity copy, Duration interval);

 private:
  struct Owner {
    std::string node_name;
    uint64_t cluster_id = 0;
  };
  struct CopyFile {
    Owner owner;
    CopyIdentity copy;
  };

  Status AdoptOwner(const Owner& stored, const std::string& path);
  Task<Status> LoadEntry(std::string name, DataDirectoryContents& contents);

  Runtime& runtime_;
  std::string path_;
  Owner owner_;
};

}  // namespace pinkv

// The directory of a shard copy that is not open. See docs/formats/data-directory.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/store/manifest.h"

namespace pinkv {

inline constexpr const char* kManifestName = "manifest";
// Written after the manifest. Only a salvage reads it.
inline constexpr const char* kDuplicateManifestName = "manifest-duplicate";

enum class CopyDirectoryKind {
  kLive,
  kRetained,  // The copy has left its shard or has fallen behind its log, but it can be opened.
  kDamaged,
};

struct CopyDirectory {
  std::string data_directory;
  ShardId shard;
  CopyId id;
  CopyDirectoryKind kind = CopyDirectoryKind::kLive;

  std::string GetPath() const;
};

// Nullopt unless `name` is that of a CopyDirectory.
std::optional<CopyDirectory> ParseCopyDirectory(std::string data_directory,
                                                const std::string& name);
// The retained and damaged copies of `shard`.
Task<Result<std::vector<CopyDirectory>>> ListRetainedCopies(Runtime& runtime,
                                                            std::string data_directory,
                                                            ShardId shard);

struct CopyManifest {
  Manifest manifest;
  CheckpointMetadata metadata;  // Has only a cut unless the state is kComplete.
  std::optional<Error> error;   // Why the duplicate was read, which may be one publication older.
};

// Reads the manifest in `path` or else its duplicate, and no file that it names.
Task<Result<CopyManifest>> ReadCopyManifest(Runtime& runtime, std::string path,
                                            const KeyHasher& hasher);

struct ClosedLog {
  LogPosition end;
  ShardProperties properties;  // As of `end`, committed or not.
};

// Verifies the manifest in `path` and the log after its cut, and fails where Store::Open would for
// them. Fails with kNotFound unless the copy is complete. Needs no hash seed.
Task<Result<ClosedLog>> ReadClosedLog(Runtime& runtime, BackgroundScheduler& scheduler,
                                      std::string path);

}  // namespace pinkv

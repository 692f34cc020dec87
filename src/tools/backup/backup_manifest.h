// The table of contents of a backup directory. See docs/formats/backup.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "storage/store/live_data.h"
#include "storage/store/manifest.h"
#include "tools/backup/backup_part.h"

namespace pinkv {

// Its parts hold each slot exactly once.
struct BackupManifest {
  // One shard's state at one log address, restricted to `slots`.
  struct Part {
    std::string name;  // Of its subdirectory.
    SlotSet slots;
    CopyId source;  // Another backup from the same copy finds most files unchanged.
    StoredCheckpoint checkpoint;
    uint64_t size_bytes = 0;

    // `pinkv salvage` sets no source.
    bool IsSalvaged() const { return source == CopyId{}; }
    Result<CheckpointMetadata> DecodeMetadata(const KeyHasher& hasher) const;
  };

  uint64_t backup_id = 0;
  uint64_t cluster_id = 0;
  std::string hash_seed;
  UnixMillis started_at = 0;
  std::vector<Part> parts;  // Empty until the first backup has finished.
  // Absent in a salvage, before version 0.6, and if a source did not report its part.
  std::optional<LiveDataSize> live_size{};

  uint64_t CountBytes() const;
};

std::string FormatPartName(ShardId shard, size_t index);
// Returns the shard, or nullopt unless `name` is a result of FormatPartName.
std::optional<ShardId> ParsePartName(std::string_view name);

// Bytes of a running backup, verification or restore.
struct BackupProgress {
  uint64_t bytes_done = 0;
  uint64_t bytes_total = 0;
  uint64_t bytes_received = 0;
  SlotSet lost_slots{};  // They are lost in the backup, or have lost keys there.
};

// Nullopt if `directory` has no manifest.
Task<Result<std::optional<BackupManifest>>> ReadBackupManifest(Runtime& runtime,
                                                               std::string directory);
// Fails with kNotFound unless `directory` holds a finished backup.
Task<Result<BackupManifest>> ReadFinishedBackup(Runtime& runtime, std::string directory);
Task<Status> WriteBackupManifest(Runtime& runtime, std::string directory,
                                 const BackupManifest& manifest);

}  // namespace pinkv

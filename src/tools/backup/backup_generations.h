// The earlier backups of a directory. Each is a complete backup in a subdirectory, whose data files
// are hard links. See docs/formats/backup.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "tools/backup/backup_manifest.h"

namespace pinkv {

inline constexpr std::string_view kGenerationPrefix = "generation-";
inline constexpr uint32_t kDefaultGenerationCount = 2;

struct BackupGeneration {
  uint32_t number = 0;  // A later one has a higher number.
  UnixMillis started_at = 0;
  uint64_t size_bytes = 0;
};

std::string GetGenerationDirectory(std::string_view backup_directory, uint32_t number);

// The finished ones, oldest first.
Task<Result<std::vector<BackupGeneration>>> ListGenerations(Runtime& runtime,
                                                            std::string backup_directory);

// Makes `manifest`, the current backup of `backup_directory`, its newest generation. Has no effect
// if it is that already.
Task<Status> SaveGeneration(BackupEnvironment& environment, std::string backup_directory,
                            BackupManifest manifest);

// The numbers of the newest `count` of `generations`. Unless that is 0, also that of the last one
// before the data shrank by more than half, as in a flush, which further backups must not displace.
std::vector<uint32_t> SelectKeptGenerations(std::span<const BackupGeneration> generations,
                                            uint32_t count, uint64_t current_size_bytes);

// Deletes the unfinished generations, and those that SelectKeptGenerations omits.
Task<Status> PruneGenerations(BackupEnvironment& environment, std::string backup_directory,
                              uint32_t count, uint64_t current_size_bytes);

}  // namespace pinkv

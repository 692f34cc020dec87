// The earlier backups of a directory. Each is a complete backup in a subdirectory, whose data files
// are hard links. See docs/formats/backup.md.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "cluster/rpc/peer_network.h"
#include "tools/backup/backup_manifest.h"

namespace pinkv {

inline constexpr std::string_view kGenerationPrefix = "generation-";
inline constexpr uint32_t kDefaultGenerationCount = 2;

struct BackupGeneration {
  uint32_t number = 0;  // A later one has a higher number.
  UnixMillis started_at = 0;
  uint64_t size_bytes = 0;  // Of its files, with their garbage.
  std::optional<LiveDataSize> live_size{};
};

// The live data of `slots` on `source`, which has just supplied them. Nullopt if it does not
// answer.
Task<std::optional<LiveDataSize>> FetchLiveSize(PeerNetwork& network, PeerAddress source,
                                                SlotSet slots);
// An unknown part makes the total unknown.
void AddLiveSize(std::optional<LiveDataSize>& total, const std::optional<LiveDataSize>& part);

std::string GetGenerationDirectory(std::string_view backup_directory, uint32_t number);

// The finished ones, oldest first.
Task<Result<std::vector<BackupGeneration>>> ListGenerations(Runtime& runtime,
                                                            std::string backup_directory);

// Makes `manifest`, the current backup of `backup_directory`, its newest generation. Has no effect
// if it is that already.
Task<Status> SaveGeneration(BackupEnvironment& environment, std::string backup_directory,
                            BackupManifest manifest);

// The numbers of the newest `count` of `generations`. Unless that is 0, also of each from
// before a mass deletion: it has over twice the keys or bytes of `current`, or had them of a later
// backup and `current` lacks most of its keys. A later one of those with about as many replaces it.
std::vector<uint32_t> SelectKeptGenerations(std::span<const BackupGeneration> generations,
                                            uint32_t count, const BackupGeneration& current);

// Deletes the unfinished generations, and those that SelectKeptGenerations omits.
Task<Status> PruneGenerations(BackupEnvironment& environment, std::string backup_directory,
                              uint32_t count, const BackupManifest& current);

}  // namespace pinkv

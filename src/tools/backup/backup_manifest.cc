#include "tools/backup/backup_manifest.h"

#include <charconv>

#include "base/logging.h"
#include "base/serialization.h"
#include "runtime/async/state_file.h"

namespace pinkv {
namespace {

constexpr uint32_t kBackupFormatVersion = 1;
constexpr const char* kManifestName = "backup-manifest";
constexpr const char* kDuplicateManifestName = "backup-manifest-duplicate";

}  // namespace

Result<CheckpointMetadata> BackupManifest::Part::DecodeMetadata(const KeyHasher& hasher) const {
  ASSIGN_OR_RETURN(CheckpointParts parts, SplitCheckpoint({.cut_address = checkpoint.cut_address,
                                                           .metadata = checkpoint.metadata},
                                                          hasher));
  return std::move(parts.metadata);
}

uint64_t BackupManifest::CountBytes() const {
  uint64_t byte_count = 0;
  for (const Part& part : parts) byte_count += part.size_bytes;
  return byte_count;
}

std::string FormatPartName(ShardId shard, size_t index) {
  return fmt::format("shard-{}.{}", shard, index);
}

std::optional<ShardId> ParsePartName(std::string_view name) {
  ShardId shard;
  size_t index = 0;
  std::from_chars(name.begin() + (name.find('-') + 1), name.end(), shard.value);
  std::from_chars(name.begin() + (name.find('.') + 1), name.end(), index);
  return name == FormatPartName(shard, index) ? std::optional(shard) : std::nullopt;
}

Task<Result<std::optional<BackupManifest>>> ReadBackupManifest(Runtime& runtime,
                                                               std::string directory) {
  StateFile file(runtime, directory, kManifestName, kBackupFormatVersion);
  Result<std::optional<std::string>> stored = co_await file.Read();
  if (!stored && stored.error().code == ErrorCode::kCorruption) {
    StateFile duplicate(runtime, directory, kDuplicateManifestName, kBackupFormatVersion);
    if (auto recovered = co_await file.RecoverContent(duplicate)) {
      LogWarning("reading {} instead: {}", kDuplicateManifestName, stored.error());
      stored = std::move(recovered);
    }
  }
  CO_ASSIGN_OR_RETURN(const auto content, std::move(stored));
  if (!content) co_return std::nullopt;
  co_return Decode<BackupManifest>(*content);
}

Task<Result<BackupManifest>> ReadFinishedBackup(Runtime& runtime, std::string directory) {
  CO_ASSIGN_OR_RETURN(auto manifest, co_await ReadBackupManifest(runtime, directory));
  if (manifest && !manifest->parts.empty()) co_return std::move(*manifest);
  co_return MakeError(ErrorCode::kNotFound, "{} holds no finished backup", directory);
}

Task<Status> WriteBackupManifest(Runtime& runtime, std::string directory,
                                 const BackupManifest& manifest) {
  // The duplicate comes first, so that an error in writing it leaves the previous backup current.
  for (const char* name : {kDuplicateManifestName, kManifestName}) {
    StateFile file(runtime, directory, name, kBackupFormatVersion);
    CO_RETURN_IF_ERROR(co_await file.Write(Encode(manifest)));
  }
  co_return {};
}

}  // namespace pinkv

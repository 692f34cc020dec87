#include "backup/backup_manifest.h"

#include <charconv>

#include "base/serialization.h"
#include "io/state_file.h"

namespace pinkv {
namespace {

constexpr uint32_t kBackupFormatVersion = 1;
constexpr const char* kManifestName = "backup-manifest";

}  // namespace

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
  StateFile file(runtime, std::move(directory), kManifestName, kBackupFormatVersion);
  CO_ASSIGN_OR_RETURN(const auto content, co_await file.Read());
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
  StateFile file(runtime, std::move(directory), kManifestName, kBackupFormatVersion);
  co_return co_await file.Write(Encode(manifest));
}

}  // namespace pinkv

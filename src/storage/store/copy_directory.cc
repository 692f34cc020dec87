#include "storage/store/copy_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <array>
#include <utility>

#include "base/serialization.h"
#include "runtime/async/state_file.h"
#include "storage/log/log_recovery.h"
#include "storage/store/shard_change.h"

namespace pinkv {
namespace {

// Indexed by CopyDirectoryKind.
constexpr std::array<std::string_view, 3> kSuffixes = {"", ".retained", ".damaged"};

Task<Result<Manifest>> ReadManifestFile(Runtime& runtime, std::string path, std::string name) {
  StateFile file(runtime, path, name, kManifestFormatVersion, kSaltedManifestFormatVersion);
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> content, co_await file.Read());
  if (!content) co_return MakeError(ErrorCode::kCorruption, "{}/{} is missing", path, name);
  co_return Decode<Manifest>(*content);
}

}  // namespace

std::string CopyDirectory::GetPath() const {
  return fmt::format("{}/shard-{}-{:016x}{}", data_directory, shard, id,
                     kSuffixes.at(std::to_underlying(kind)));
}

std::optional<CopyDirectory> ParseCopyDirectory(std::string data_directory,
                                                const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, absl::ByAnyChar("-."));
  const std::string path = fmt::format("{}/{}", data_directory, name);
  CopyDirectory copy{.data_directory = std::move(data_directory)};
  if (parts.size() < 3 || !absl::SimpleAtoi(parts[1], &copy.shard.value) ||
      !absl::SimpleHexAtoi(parts[2], &copy.id.value)) {
    return std::nullopt;
  }
  for (size_t index = 0; index < kSuffixes.size(); ++index) {
    copy.kind = static_cast<CopyDirectoryKind>(index);
    if (copy.GetPath() == path) return copy;
  }
  return std::nullopt;
}

Task<Result<std::vector<CopyDirectory>>> ListRetainedCopies(Runtime& runtime,
                                                            std::string data_directory,
                                                            ShardId shard) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await runtime.file_system().ListDirectory(data_directory));
  std::vector<CopyDirectory> copies;
  for (const DirectoryEntry& entry : entries) {
    const std::optional<CopyDirectory> copy = ParseCopyDirectory(data_directory, entry.name);
    if (copy && copy->shard == shard && copy->kind != CopyDirectoryKind::kLive) {
      copies.push_back(*copy);
    }
  }
  co_return copies;
}

Task<Result<CopyManifest>> ReadCopyManifest(Runtime& runtime, std::string path,
                                            const KeyHasher& hasher) {
  CopyManifest copy;
  Result<Manifest> manifest = co_await ReadManifestFile(runtime, path, kManifestName);
  if (!manifest) {
    copy.error = manifest.error();
    manifest = co_await ReadManifestFile(runtime, path, kDuplicateManifestName);
    if (!manifest) co_return std::unexpected(*copy.error);
  }
  copy.manifest = std::move(*manifest);
  copy.metadata.cut = copy.manifest.seeding_origin;
  if (copy.manifest.state == StoreState::kComplete) {
    const StoredCheckpoint& stored = copy.manifest.checkpoint;
    CO_ASSIGN_OR_RETURN(CheckpointParts parts,
                        SplitCheckpoint({stored.cut_address, stored.metadata, {}}, hasher));
    copy.metadata = std::move(parts.metadata);
  }
  co_return copy;
}

Task<Result<ClosedLog>> ReadClosedLog(Runtime& runtime, BackgroundScheduler& scheduler,
                                      std::string path) {
  CO_ASSIGN_OR_RETURN(const Manifest manifest,
                      co_await ReadManifestFile(runtime, path, kManifestName));
  if (manifest.state != StoreState::kComplete) {
    co_return MakeError(ErrorCode::kNotFound, "{} has no checkpoint", path);
  }
  CO_ASSIGN_OR_RETURN(CheckpointMetadata metadata, ReadCheckpointMetadata(manifest.checkpoint));
  CO_ASSIGN_OR_RETURN(const auto files,
                      co_await FileRegistry::Open(runtime, scheduler, path, OpenMode::kReadOnly));
  CO_ASSIGN_OR_RETURN(const RecoveredLog log,
                      co_await RecoverLog(*files, manifest.log_id, std::move(metadata.cut)));
  ClosedLog closed{log.end.position, metadata.properties.value_or(ShardProperties{})};
  for (const ControlBatch& batch : log.control_batches) {
    CO_ASSIGN_OR_RETURN(const ShardChange change, ReadShardChange({.records = batch.records}));
    if (change.property_updates) closed.properties.Apply(*change.property_updates);
  }
  co_return closed;
}

}  // namespace pinkv

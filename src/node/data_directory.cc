#include "node/data_directory.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <optional>

#include "base/logging.h"
#include "base/serialization.h"
#include "io/state_file.h"

namespace pinkv {
namespace {

constexpr uint32_t kIdentityFormatVersion = 1;
constexpr const char* kIdentityFileName = "identity";

// Returns nullopt if the file is missing or damaged.
template <typename Content>
Task<Result<std::optional<Content>>> ReadIdentityFile(Runtime& runtime, std::string directory) {
  StateFile file(runtime, directory, kIdentityFileName, kIdentityFormatVersion);
  const auto bytes = co_await file.Read();
  if (bytes && !*bytes) co_return std::nullopt;
  Result<Content> content = bytes ? Decode<Content>(**bytes) : std::unexpected(bytes.error());
  if (content) co_return std::move(*content);
  if (content.error().code != ErrorCode::kCorruption) co_return std::unexpected(content.error());
  LogError("the identity file in {} is damaged: {}", directory, content.error());
  co_return std::nullopt;
}

Task<Status> WriteIdentityFile(Runtime& runtime, std::string directory, std::string content) {
  StateFile file(runtime, std::move(directory), kIdentityFileName, kIdentityFormatVersion);
  co_return co_await file.Write(std::move(content));
}

// Parses "shard-SHARD-COPY", with any suffix after a dot.
std::optional<CopyIdentity> ParseCopyName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, absl::ByAnyChar("-."));
  CopyIdentity copy;
  if (parts.size() < 3 || parts[0] != "shard" || !absl::SimpleAtoi(parts[1], &copy.shard.value) ||
      !absl::SimpleHexAtoi(parts[2], &copy.id.value)) {
    return std::nullopt;
  }
  return copy;
}

}  // namespace

// Each copy's identity file repeats the owner, which restores a damaged identity file of the node.
Task<Result<DataDirectoryContents>> DataDirectory::Open() {
  FileSystem& file_system = runtime_.file_system();
  CO_RETURN_IF_ERROR(co_await file_system.CreateDirectories(path_));
  CO_RETURN_IF_ERROR(co_await file_system.SyncDirectory(path_));
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadIdentityFile<Owner>(runtime_, path_));
  if (stored) CO_RETURN_IF_ERROR(AdoptOwner(*stored, path_));
  DataDirectoryContents contents;
  CO_ASSIGN_OR_RETURN(const auto entries, co_await file_system.ListDirectory(path_));
  for (const DirectoryEntry& entry : entries) {
    if (entry.is_directory) CO_RETURN_IF_ERROR(co_await LoadEntry(entry.name, contents));
  }
  if (!stored) CO_RETURN_IF_ERROR(co_await BindToCluster(owner_.cluster_id));
  co_return contents;
}

Task<Status> DataDirectory::BindToCluster(uint64_t cluster_id) {
  const Owner owner{owner_.node_name, cluster_id};
  CO_RETURN_IF_ERROR(co_await WriteIdentityFile(runtime_, path_, Encode(owner)));
  owner_ = owner;
  co_return {};
}

std::string DataDirectory::GetCopyPath(const CopyIdentity& copy) const {
  return fmt::format("{}/shard-{}-{:016x}", path_, copy.shard, copy.id);
}

std::string DataDirectory::GetDamagedCopyPath(const CopyIdentity& copy) const {
  return GetCopyPath(copy) + ".damaged";
}

Task<Status> DataDirectory::SaveCopy(CopyIdentity copy) {
  CO_RETURN_IF_ERROR(co_await runtime_.file_system().CreateDirectories(GetCopyPath(copy)));
  co_return co_await WriteIdentityFile(runtime_, GetCopyPath(copy), Encode(CopyFile{owner_, copy}));
}

Task<Status> DataDirectory::MarkDamaged(CopyIdentity copy) {
  FileSystem& file_system = runtime_.file_system();
  Status status = co_await file_system.Rename(GetCopyPath(copy), GetDamagedCopyPath(copy));
  if (!status && status.error().code != ErrorCode::kNotFound) co_return status;
  co_return co_await file_system.SyncDirectory(path_);
}

Status DataDirectory::AdoptOwner(const Owner& stored, const std::string& path) {
  if (stored.node_name != owner_.node_name) {
    return MakeError(ErrorCode::kConflict, "{} belongs to node {:?}, but the node's name is {:?}",
                     path, stored.node_name, owner_.node_name);
  }
  if (owner_.cluster_id != 0 && stored.cluster_id != owner_.cluster_id) {
    return MakeError(ErrorCode::kConflict, "{} belongs to cluster {}, but {} to cluster {}", path,
                     stored.cluster_id, path_, owner_.cluster_id);
  }
  owner_ = stored;
  return {};
}

Task<Status> DataDirectory::LoadEntry(std::string name, DataDirectoryContents& contents) {
  const std::optional<CopyIdentity> named = ParseCopyName(name);
  if (!named) co_return {};
  const std::string path = fmt::format("{}/{}", path_, name);
  if (name.ends_with(".removed")) contents.removed_paths.push_back(path);
  if (path == GetDamagedCopyPath(*named)) contents.damaged_copies.push_back(*named);
  if (path != GetCopyPath(*named)) co_return {};

  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadIdentityFile<CopyFile>(runtime_, path));
  if (!stored || GetCopyPath(stored->copy) != path) {
    LogError("{} has no valid identity file and is marked as damaged", path);
    contents.damaged_copies.push_back(*named);
    co_return co_await MarkDamaged(*named);
  }
  CO_RETURN_IF_ERROR(AdoptOwner(stored->owner, path));
  if (const auto [other, is_new] = contents.copies.emplace(named->shard, stored->copy); !is_new) {
    co_return MakeError(ErrorCode::kConflict,
                        "{} and {} are copies of one shard; move the obsolete one out of {}",
                        GetCopyPath(other->second), path, path_);
  }
  co_return {};
}

}  // namespace pinkv

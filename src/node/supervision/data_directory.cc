#include "node/supervision/data_directory.h"

#include <optional>

#include "base/logging.h"
#include "base/serialization.h"
#include "runtime/async/state_file.h"

namespace pinkv {
namespace {

constexpr uint32_t kIdentityFormatVersion = 1;
constexpr const char* kIdentityFileName = "identity";

// Fails with kNotFound if the file is missing.
template <typename Content>
Task<Result<Content>> ReadIdentityFile(Runtime& runtime, std::string directory) {
  StateFile file(runtime, directory, kIdentityFileName, kIdentityFormatVersion);
  CO_ASSIGN_OR_RETURN(const auto bytes, co_await file.Read());
  if (!bytes) co_return MakeError(ErrorCode::kNotFound, "{} has no identity file", directory);
  co_return Decode<Content>(*bytes);
}

Task<Status> WriteIdentityFile(Runtime& runtime, std::string directory, std::string content) {
  StateFile file(runtime, std::move(directory), kIdentityFileName, kIdentityFormatVersion);
  co_return co_await file.Write(std::move(content));
}

}  // namespace

// Each copy's identity file repeats the owner, which restores a damaged identity file of the node.
Task<Result<DataDirectoryContents>> DataDirectory::Open() {
  FileSystem& file_system = runtime_.file_system();
  CO_RETURN_IF_ERROR(co_await file_system.CreateDirectories(path_));
  CO_RETURN_IF_ERROR(co_await file_system.SyncDirectory(path_));
  const Result<Owner> stored = co_await ReadIdentityFile<Owner>(runtime_, path_);
  if (stored) {
    CO_RETURN_IF_ERROR(AdoptOwner(*stored, path_));
  } else if (stored.error().code == ErrorCode::kUnsupportedVersion ||
             stored.error().code == ErrorCode::kResourceExhausted) {
    co_return std::unexpected(stored.error());
  }
  DataDirectoryContents contents;
  CO_ASSIGN_OR_RETURN(const auto entries, co_await file_system.ListDirectory(path_));
  for (const DirectoryEntry& entry : entries) {
    if (entry.is_directory) CO_RETURN_IF_ERROR(co_await LoadEntry(entry.name, contents));
  }
  if (stored) co_return contents;
  // The error may be transient, and the file may be the only record of the cluster.
  if (stored.error().code == ErrorCode::kIo && owner_.cluster_id == 0) {
    co_return std::unexpected(stored.error());
  }
  if (stored.error().code != ErrorCode::kNotFound) {
    LogError("rewriting the node's identity file: {}", stored.error());
  }
  CO_RETURN_IF_ERROR(co_await BindToCluster(owner_.cluster_id));
  co_return contents;
}

Task<Status> DataDirectory::BindToCluster(uint64_t cluster_id) {
  const Owner owner{owner_.node_name, cluster_id};
  CO_RETURN_IF_ERROR(co_await WriteIdentityFile(runtime_, path_, Encode(owner)));
  owner_ = owner;
  co_return {};
}

// Any other error shows in the copy's own files, or is repaired by the scrubber.
Task<Status> DataDirectory::CheckIdentityExists(Runtime& runtime, std::string path) {
  const auto file = co_await runtime.file_system().OpenFile(
      fmt::format("{}/{}", path, kIdentityFileName), OpenMode::kReadOnly);
  if (file || file.error().code != ErrorCode::kNotFound) co_return {};
  co_return MakeError(ErrorCode::kNotFound,
                      "the identity file of {} has vanished while the node was running; check that "
                      "its volume is mounted, and restart the node",
                      path);
}

Task<> DataDirectory::ScrubCopyIdentity(Runtime& runtime, std::string copy_path,
                                        std::string node_name, uint64_t cluster_id,
                                        CopyIdentity copy, Duration interval) {
  StateFile file(runtime, std::move(copy_path), kIdentityFileName, kIdentityFormatVersion);
  const std::optional content = Encode(CopyFile{{std::move(node_name), cluster_id}, copy});
  while (true) {
    co_await runtime.Sleep(interval);
    co_await file.RewriteIfDamaged(content);
  }
}

Task<Status> DataDirectory::SaveCopy(CopyIdentity copy) {
  CO_RETURN_IF_ERROR(co_await runtime_.file_system().CreateDirectories(GetCopyPath(copy)));
  co_return co_await WriteIdentityFile(runtime_, GetCopyPath(copy), Encode(CopyFile{owner_, copy}));
}

Task<Status> DataDirectory::RetainCopy(CopyIdentity copy, CopyDirectoryKind kind) {
  FileSystem& file_system = runtime_.file_system();
  Status status =
      co_await file_system.Rename(GetCopyPath(copy), GetCopyDirectory(copy, kind).GetPath());
  if (!status && status.error().code != ErrorCode::kNotFound) co_return status;
  co_return co_await file_system.SyncDirectory(path_);
}

Task<Status> DataDirectory::InstallCopy(std::string source_path, CopyIdentity copy) {
  FileSystem& file_system = runtime_.file_system();
  if (!co_await file_system.ListDirectory(GetCopyPath(copy))) {
    // Its leases are void, and no cap counts them any more.
    const Status removed = co_await file_system.Remove(source_path + "/leases");
    if (!removed && removed.error().code != ErrorCode::kNotFound) co_return removed;
    CO_RETURN_IF_ERROR(
        co_await WriteIdentityFile(runtime_, source_path, Encode(CopyFile{owner_, copy})));
    CO_RETURN_IF_ERROR(co_await file_system.Rename(source_path, GetCopyPath(copy)));
  }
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
  const std::string path = fmt::format("{}/{}", path_, name);
  if (name.starts_with("shard-") && name.ends_with(".removed")) {
    contents.removed_paths.push_back(path);
  }
  const std::optional<CopyDirectory> named = ParseCopyDirectory(path_, name);
  if (!named) co_return {};
  if (named->kind != CopyDirectoryKind::kLive) {
    contents.retained_copies.push_back(*named);
    co_return {};
  }

  CopyIdentity copy{named->shard, named->id};
  const Result<CopyFile> stored = co_await ReadIdentityFile<CopyFile>(runtime_, path);
  if (stored && GetCopyPath(stored->copy) == path) {
    CO_RETURN_IF_ERROR(AdoptOwner(stored->owner, path));
    copy = stored->copy;
  } else if (stored || stored.error().code == ErrorCode::kNotFound) {
    LogError("{} has no identity file of its own and is marked as damaged", path);
    contents.retained_copies.push_back(GetCopyDirectory(copy, CopyDirectoryKind::kDamaged));
    co_return co_await RetainCopy(copy, CopyDirectoryKind::kDamaged);
  } else if (IsStorageFailure(stored.error().code)) {
    LogError("the identity of {} is taken from its name: {}", path, stored.error());
  } else {
    co_return std::unexpected(stored.error());
  }
  if (const auto [other, is_new] = contents.copies.emplace(copy.shard, copy); !is_new) {
    co_return MakeError(ErrorCode::kConflict,
                        "{} and {} are copies of one shard; move the obsolete one out of {}",
                        GetCopyPath(other->second), path, path_);
  }
  co_return {};
}

}  // namespace pinkv

// An object is written under a temporary name, and appears by link(2), which never replaces a file.
// The calls bypass FileSystem, so that a hung mount does not count as a stall of the node's disk.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <filesystem>
#include <tuple>

#include "base/units.h"
#include "runtime/objects/blocking_store.h"
#include "runtime/posix/posix.h"

namespace pinkv {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTemporaryDirectory = ".incomplete";
// A temporary file of this age is left over from a killed process.
constexpr Duration kMaxTemporaryAge = 24h;

// Any failure of a network file system may be temporary, and none is one of the caller's own disk.
std::unexpected<Error> MakeStoreError(int error_number, std::string_view operation,
                                      const fs::path& path) {
  const bool is_denied = error_number == EACCES || error_number == EPERM || error_number == EROFS;
  return MakeSystemError(is_denied ? ErrorCode::kPermissionDenied : ErrorCode::kUnavailable,
                         error_number, operation, path.native());
}

Status SyncDirectory(const fs::path& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory.is_valid() && fsync(directory.get()) == 0) return {};
  return MakeStoreError(errno, "sync directory", path);
}

// Objects have the mode 0600, so the nodes could not read one that belongs to root. It therefore
// gets the owner of `directory`. A mount that maps root to another user refuses that, and has
// chosen the owner itself.
void InheritOwner(const FileDescriptor& file, const fs::path& directory) {
  struct stat owner{};
  if (geteuid() == 0 && stat(directory.c_str(), &owner) == 0) {
    std::ignore = fchown(file.get(), owner.st_uid, owner.st_gid);
  }
}

Status CreateDirectories(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0) return {};
  if (errno == ENOENT) RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  if (mkdir(path.c_str(), S_IRWXU) == 0) {
    InheritOwner(
        FileDescriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)),
        path.parent_path());
  } else if (errno != EEXIST) {
    return MakeStoreError(errno, "create directory", path);
  }
  return SyncDirectory(path.parent_path());
}

Status WriteAndSync(const FileDescriptor& file, std::string_view content, const fs::path& path) {
  while (!content.empty()) {
    const ssize_t written_bytes = write(file.get(), content.data(), content.size());
    if (written_bytes < 0 && errno != EINTR) return MakeStoreError(errno, "write", path);
    content.remove_prefix(std::max<ssize_t>(written_bytes, 0));
  }
  if (fsync(file.get()) != 0) return MakeStoreError(errno, "sync", path);
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

class DirectoryStore final : public BlockingStore {
 public:
  explicit DirectoryStore(fs::path root) : root_(std::move(root)) {}

  Status CreateObject(const std::string& name, std::string_view content, const SendGate& /*gate*/,
                      const std::stop_token& /*stop*/) const override {
    const fs::path path = root_ / name;
    RETURN_IF_ERROR(CheckMounted());
    RETURN_IF_ERROR(CreateDirectories(root_ / kTemporaryDirectory));
    std::string temporary_path = root_ / kTemporaryDirectory / "XXXXXX";
    const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
    if (!file.is_valid()) return MakeStoreError(errno, "create", temporary_path);
    const absl::Cleanup remove_temporary_name = [&] { unlink(temporary_path.c_str()); };
    InheritOwner(file, root_);
    RETURN_IF_ERROR(WriteAndSync(file, content, path));
    RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
    const int error_number = link(temporary_path.c_str(), path.c_str()) == 0 ? 0 : errno;
    if (error_number != 0 && error_number != EEXIST) {
      return MakeStoreError(error_number, "link", path);
    }
    // The creator of an existing name may have been killed before it synced the directory.
    RETURN_IF_ERROR(SyncDirectory(path.parent_path()));
    RETURN_IF_ERROR(CheckMounted(path));
    if (error_number == 0) return {};
    return MakeError(ErrorCode::kAlreadyExists, "{} exists", path.native());
  }

  Result<std::string> ReadObject(const std::string& name, uint64_t max_bytes,
                                 const std::stop_token& /*stop*/) const override {
    Result<std::string> content = ReadFilePrefix(root_ / name, max_bytes);
    if (!content && content.error().code != ErrorCode::kNotFound) {
      content.error().code = ErrorCode::kUnavailable;
    }
    if (name == kRootObjectName) {
      if (content) has_read_root_object_ = true;
    } else if (!content) {
      RETURN_IF_ERROR(CheckMounted());
    }
    return content;
  }

  Result<std::vector<std::string>> ListChildren(const std::string& directory,
                                                const std::stop_token& /*stop*/) const override {
    std::vector<std::string> children;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / directory, error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      std::string name = entry->path().filename();
      if (name != kTemporaryDirectory) children.push_back(std::move(name));
    }
    if (error && error.value() != ENOENT) {
      return MakeStoreError(error.value(), "list", root_ / directory);
    }
    RETURN_IF_ERROR(CheckMounted());
    std::ranges::sort(children);
    return children;
  }

  Status DeleteObject(const std::string& name, const std::stop_token& /*stop*/) const override {
    const fs::path path = root_ / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return MakeStoreError(errno, "remove", path);
    RETURN_IF_ERROR(CheckMounted());
    if (fs::path(name).has_parent_path() && rmdir(path.parent_path().c_str()) == 0) {
      RemoveAbandonedTemporaryFiles();
    }
    return {};
  }

 private:
  // A mount may have come and gone while `new_object` was written, so that must be beside the root
  // object now.
  Status CheckMounted(const fs::path& new_object = {}) const {
    if (!has_read_root_object_) return {};
    const fs::path path = root_ / kRootObjectName;
    struct stat root_status{};
    if (stat(path.c_str(), &root_status) != 0)
      return MakeStoreError(errno, "find the mounted", path);
    struct stat object_status{};
    if (new_object.empty() || (stat(new_object.c_str(), &object_status) == 0 &&
                               object_status.st_dev == root_status.st_dev)) {
      return {};
    }
    return MakeError(ErrorCode::kUnavailable, "{} was remounted while {} was written",
                     root_.native(), new_object.native());
  }

  // An error leaves a file for the next call.
  void RemoveAbandonedTemporaryFiles() const {
    const auto max_time = fs::file_time_type::clock::now() - kMaxTemporaryAge;
    std::error_code error;
    for (fs::directory_iterator entry(root_ / kTemporaryDirectory, error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      if (entry->last_write_time(error) < max_time && !error) fs::remove(entry->path(), error);
    }
  }

  fs::path root_;
  mutable std::atomic<bool> has_read_root_object_ = false;
};

}  // namespace

std::unique_ptr<BlockingStore> MakeDirectoryStore(std::string directory) {
  return std::make_unique<DirectoryStore>(std::move(directory));
}

Result<std::string> ReadFilePrefix(const std::string& path, uint64_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!file.is_valid() || fstat(file.get(), &status) != 0)
    return MakeFileError(errno, "open", path);
  std::string content(std::min<uint64_t>(status.st_size, max_bytes), '\0');
  for (size_t size = 0; size < content.size();) {
    const ssize_t read_bytes = read(file.get(), &content[size], content.size() - size);
    if (read_bytes < 0 && errno != EINTR) return MakeFileError(errno, "read", path);
    if (read_bytes == 0) content.resize(size);
    size += std::max<ssize_t>(read_bytes, 0);
  }
  return content;
}

}  // namespace pinkv

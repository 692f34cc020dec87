#include "tools/cli/files.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <optional>
#include <thread>

#include "runtime/security/setting_files.h"

namespace pinkv {
namespace {

constexpr Duration kLockPollInterval = 10ms;

using Stream = std::unique_ptr<FILE, decltype([](FILE* file) { std::fclose(file); })>;

// Why `name`, one component of a path, is probably not meant literally.
std::optional<std::string_view> FindPathAmbiguity(const std::string& name, bool is_first) {
  if (name.empty()) return std::nullopt;
  if (is_first && name.starts_with('~')) return "starts with ~, which only a shell expands";
  if (name.contains('$') || (name.starts_with('%') && name.size() > 1) || name.ends_with('%')) {
    return "has a variable, which pinkv does not expand";
  }
  if (name.contains('\\') || std::ranges::any_of(name, absl::ascii_iscntrl)) {
    return "has a backslash or a control character";
  }
  if (is_first && name.ends_with(':')) return "starts with a drive letter or a URL scheme";
  for (const std::string_view quote : {"\"", "'", "\u2018", "\u2019", "\u201c", "\u201d"}) {
    if (name.starts_with(quote) || name.ends_with(quote)) return "includes quotes";
  }
  for (const std::string_view space : {" ", "\u00a0"}) {
    if (name.starts_with(space) || name.ends_with(space))
      return "has leading or trailing whitespace";
  }
  return std::nullopt;
}

}  // namespace

Result<std::string> ResolvePath(const std::string& path) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::absolute(path, error);
  if (!error) resolved = std::filesystem::weakly_canonical(resolved, error);
  if (error)
    return MakeError(ErrorCode::kInvalidArgument, "invalid path {:?}: {}", path, error.message());
  return (resolved.has_filename() ? resolved : resolved.parent_path()).string();
}

Result<bool> IsOnMemoryFileSystem(const std::string& path) {
  struct statfs status{};
  if (statfs(path.c_str(), &status) == 0) {
    return status.f_type == TMPFS_MAGIC || status.f_type == RAMFS_MAGIC;
  }
  if (errno != ENOENT || path == "/") return MakeFileError(errno, "cannot inspect", path);
  return IsOnMemoryFileSystem(std::filesystem::path(path).parent_path());
}

bool IsPathSetting(std::string_view name) {
  return name.ends_with("-file") || name.ends_with("-dir") || name == "--config";
}

Status CheckPathSyntax(const std::string& path) {
  if (path.empty()) return MakeError(ErrorCode::kInvalidArgument, "the value is empty");
  std::filesystem::path prefix;
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    const auto ambiguity = FindPathAmbiguity(name, /*is_first=*/prefix.empty());
    prefix /= name;
    // A directory named "~" is itself the result of such a mistake, and justifies no other path.
    std::error_code error;
    if (!ambiguity || std::filesystem::exists(prefix == "~" ? path : prefix.string(), error)) {
      continue;
    }
    return MakeError(ErrorCode::kInvalidArgument, "the path {:?} {}; write the plain absolute path",
                     path, *ambiguity);
  }
  return {};
}

Result<std::string> ReadTextFile(const std::string& path, uint64_t offset) {
  Result<std::string> text = ReadSmallFile(path, offset);
  if (text) return text;
  return MakeError(text.error().code, "cannot read {}: {}", path, text.error());
}

Status WriteTextFile(const std::string& path, std::string_view text) {
  const std::string temporary_path = path + ".tmp";
  const Stream file(std::fopen(temporary_path.c_str(), "we"));
  if (!file || std::fwrite(text.data(), 1, text.size(), file.get()) != text.size() ||
      std::fflush(file.get()) != 0 || fdatasync(fileno(file.get())) != 0 ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeFileError(errno, "cannot write", path);
  }
  return {};
}

Result<FileDescriptor> LockPath(const std::string& path, Duration timeout) {
  FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_valid()) return MakeFileError(errno, "cannot open", path);
  for (Duration waited = 0s; flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0;
       waited += kLockPollInterval) {
    if (errno != EWOULDBLOCK) return MakeFileError(errno, "cannot lock", path);
    if (waited >= timeout) {
      return MakeError(ErrorCode::kConflict, "{} is locked by another pinkv process", path);
    }
    std::this_thread::sleep_for(kLockPollInterval);
  }
  return descriptor;
}

void SpreadSubdirectories(const FileDescriptor& directory) {
  int flags = 0;
  if (ioctl(directory.get(), FS_IOC_GETFLAGS, &flags) != 0) return;
  flags |= FS_TOPDIR_FL;
  ioctl(directory.get(), FS_IOC_SETFLAGS, &flags);
}

bool IsPathReplaced(const FileDescriptor& descriptor, const std::string& path) {
  struct stat opened{};
  struct stat named{};
  if (stat(path.c_str(), &named) != 0) return errno == ENOENT;
  return fstat(descriptor.get(), &opened) == 0 &&
         (opened.st_dev != named.st_dev || opened.st_ino != named.st_ino);
}

Status WaitForWritesOfExitedProcesses(const std::string& directory, Duration timeout) {
  constexpr auto kOptions = std::filesystem::directory_options::skip_permission_denied;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, kOptions, error), end;
       !error && entry != end; entry.increment(error)) {
    // The node opens its files for reading and writing, so any other file is not one of them.
    std::error_code type_error;
    if (entry->is_regular_file(type_error) && access(entry->path().c_str(), R_OK | W_OK) == 0) {
      RETURN_IF_ERROR(LockPath(entry->path(), timeout));
    }
  }
  if (error) return MakeFileError(error.value(), "cannot list", directory);
  return {};
}

}  // namespace pinkv

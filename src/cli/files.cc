#include "cli/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <thread>

namespace pinkv {
namespace {

constexpr size_t kMaxTextFileBytes = kMiB;
constexpr Duration kLockPollInterval = 10ms;

using Stream = std::unique_ptr<FILE, decltype([](FILE* file) { std::fclose(file); })>;

}  // namespace

Result<std::string> ResolvePath(const std::string& path) {
  std::error_code error;
  std::filesystem::path resolved = std::filesystem::absolute(path, error);
  if (!error) resolved = std::filesystem::weakly_canonical(resolved, error);
  if (error)
    return MakeError(ErrorCode::kInvalidArgument, "invalid path {:?}: {}", path, error.message());
  return (resolved.has_filename() ? resolved : resolved.parent_path()).string();
}

Result<std::string> ReadTextFile(const std::string& path, uint64_t offset) {
  const Stream file(std::fopen(path.c_str(), "re"));
  if (!file || (offset > 0 && fseeko(file.get(), static_cast<off_t>(offset), SEEK_SET) != 0)) {
    return MakeFileError(errno, "cannot open", path);
  }
  std::string text(kMaxTextFileBytes + 1, '\0');
  text.resize(std::fread(text.data(), 1, text.size(), file.get()));
  if (std::ferror(file.get()) != 0) return MakeFileError(errno, "cannot read", path);
  if (text.size() > kMaxTextFileBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "{} is larger than {} bytes", path,
                     kMaxTextFileBytes);
  }
  return text;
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

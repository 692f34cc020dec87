// Blocking access to the small files of the command line: configuration, pid, log and lock files.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"
#include "runtime/posix/posix.h"

namespace pinkv {

// The absolute form of `path`, without symbolic links or a trailing slash. It need not exist.
Result<std::string> ResolvePath(const std::string& path);

// Whether the absolute `path` is on a tmpfs or a ramfs, or would be created on one.
Result<bool> IsOnMemoryFileSystem(const std::string& path);

// Whether the setting or flag `name` takes a path.
bool IsPathSetting(std::string_view name);
// Fails if `path` has syntax that only a shell or Windows interprets, such as "~" or "$HOME", or
// stray quotes or whitespace. It is accepted if that part of the path exists as written.
Status CheckPathSyntax(const std::string& path);

// ReadSmallFile, with `path` in the message of an error.
Result<std::string> ReadTextFile(const std::string& path, uint64_t offset = 0);
// Replaces the file atomically.
Status WriteTextFile(const std::string& path, std::string_view text);

// Locks a file or directory until the descriptor is closed or the process ends. Fails with
// kConflict if another process still holds the lock after `timeout`.
Result<FileDescriptor> LockPath(const std::string& path, Duration timeout);

// Asks ext4 to give each new subdirectory a block group of its own, like `chattr +T`. Without a
// journal, creating a file searches past every inode that was recently deleted in its group. See
// journal/slot-group-size.md. Other file systems refuse the hint, which is harmless.
void SpreadSubdirectories(const FileDescriptor& directory);

// Whether `path` no longer names the file or directory that `descriptor` has open. False if an I/O
// error leaves that unknown.
bool IsPathReplaced(const FileDescriptor& descriptor, const std::string& path);

// The kernel completes a killed process's io_uring writes after it has released that process's lock
// on `directory`. This waits until no file below `directory` has such a write, at most `timeout`
// for each file.
Status WaitForWritesOfExitedProcesses(const std::string& directory, Duration timeout);

}  // namespace pinkv

#include "runtime/posix/posix.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

namespace pinkv {

FileDescriptor::~FileDescriptor() {
  if (is_valid()) close(value_);
}

std::unexpected<Error> MakeSystemError(ErrorCode code, int error_number, std::string_view operation,
                                       std::string_view subject) {
  return MakeError(code, "{} {}: {}", operation, subject,
                   std::generic_category().message(error_number));
}

std::unexpected<Error> MakeFileError(int error_number, std::string_view operation,
                                     std::string_view path) {
  ErrorCode code = ErrorCode::kIo;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == EEXIST) code = ErrorCode::kAlreadyExists;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::kNoSpace;
  if (error_number == ECANCELED) {
    return MakeError(ErrorCode::kResourceExhausted,
                     "{} {}: io_uring cannot start a worker thread; raise the task limit",
                     operation, path);
  }
  for (const int shortage : {EMFILE, ENFILE, ENOMEM, ENOBUFS, ENOLCK, EAGAIN}) {
    if (error_number == shortage) code = ErrorCode::kResourceExhausted;
  }
  return MakeSystemError(code, error_number, operation, path);
}

namespace {

constexpr rlim_t kInitialDescriptorTableSize = 65536;

// Once a process has threads, each doubling of the table waits for an RCU grace period, which
// blocks every loop that opens a descriptor for 15 to 30 ms. A failure only leaves those waits.
void GrowDescriptorTable(rlim_t size) {
  const FileDescriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, size - 1));
}

}  // namespace

Status RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    if (setrlimit(RLIMIT_NOFILE, &limit) == 0) {
      GrowDescriptorTable(std::min(limit.rlim_cur, kInitialDescriptorTableSize));
      return {};
    }
  }
  return MakeSystemError(ErrorCode::kLimitExceeded, errno, "cannot raise", "RLIMIT_NOFILE");
}

}  // namespace pinkv

// File descriptors and errno, for the production runtime.
#pragma once

#include <string_view>
#include <utility>

#include "base/result.h"

namespace pinkv {

// Owns a file descriptor, or nothing if the value is negative.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(other.Release()) {}
  ~FileDescriptor();

  int get() const { return value_; }
  bool is_valid() const { return value_ >= 0; }
  int Release() { return std::exchange(value_, -1); }

 private:
  int value_;
};

// The message is "`operation` `subject`: description of `error_number`".
std::unexpected<Error> MakeSystemError(ErrorCode code, int error_number, std::string_view operation,
                                       std::string_view subject);
// The same, with the code that FileSystem specifies for `error_number`.
std::unexpected<Error> MakeFileError(int error_number, std::string_view operation,
                                     std::string_view path);

// Raises the process's limit on open descriptors to its hard limit.
Status RaiseOpenFileLimit();

}  // namespace pinkv

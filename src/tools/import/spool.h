// Temporary files for what a source sends faster than pinkv applies it. They have no name, so they
// end with the process. The calls block.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "runtime/posix/posix.h"

namespace pinkv {

class MappedFile {
 public:
  MappedFile(char* address, size_t size) : address_(address, Unmapper{size}) {}

  std::string_view bytes() const { return {address_.get(), address_.get_deleter().size}; }
  // Removes the pages from the process's memory. The bytes stay readable.
  void ReleasePages() const;

 private:
  struct Unmapper {
    void operator()(char* address) const;
    size_t size = 0;
  };

  std::unique_ptr<char, Unmapper> address_;
};

class SpoolFile {
 public:
  static Result<SpoolFile> Create(const std::string& directory);

  uint64_t size() const { return size_; }
  Status Append(std::string_view bytes);
  // Appends the bytes to `output`, and frees the disk space before their end.
  Status TakeBytes(uint64_t offset, size_t size, std::string& output);
  // The mapping may outlive this object.
  Result<MappedFile> Map() const;

 private:
  SpoolFile(FileDescriptor descriptor, const std::string& directory)
      : descriptor_(std::move(descriptor)), name_("a spool file in " + directory) {}

  FileDescriptor descriptor_;
  std::string name_;  // For messages.
  uint64_t size_ = 0;
  uint64_t freed_size_ = 0;
};

// A queue of bytes, of which only the oldest are in memory.
class StreamSpool {
 public:
  explicit StreamSpool(std::string directory) : directory_(std::move(directory)) {}

  bool empty() const { return memory_.empty() && !file_; }
  void Clear();
  Status Append(std::string_view bytes);
  // Moves a bounded number of bytes to the end of `output`.
  Status TakeBytes(std::string& output);

 private:
  std::string directory_;
  std::string memory_;
  std::optional<SpoolFile> file_;  // It has bytes that are not taken, which follow `memory_`.
  uint64_t file_offset_ = 0;
};

}  // namespace pinkv

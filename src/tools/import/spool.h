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

class SpoolFile {
 public:
  static Result<SpoolFile> Create(const std::string& directory);

  uint64_t size() const { return size_; }
  Status Append(std::string_view bytes);
  // Appends the bytes to `output`, and frees the disk space before their end.
  Status TakeBytes(uint64_t offset, size_t size, std::string& output);
  // Makes GetMappedBytes valid. Append then fails beyond 1 TiB.
  Status Map();
  // The whole file. Its address stays the same when it grows.
  std::string_view GetMappedBytes() const { return {mapping_.get(), size_}; }
  // Removes the mapped pages from the process's memory. The bytes stay readable.
  void ReleasePages() const;

 private:
  struct Unmapper {
    void operator()(char* address) const;
  };

  SpoolFile(FileDescriptor descriptor, const std::string& directory)
      : descriptor_(std::move(descriptor)), name_("a spool file in " + directory) {}

  FileDescriptor descriptor_;
  std::string name_;  // For messages.
  uint64_t size_ = 0;
  uint64_t freed_size_ = 0;
  std::unique_ptr<char, Unmapper> mapping_;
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

// Reference-counted memory for I/O.
#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

namespace pinkv {

// Alignment of direct I/O, and the unit that a torn write can damage.
inline constexpr size_t kBlockSize = 4096;

// A view of shared memory. Copies and slices share the bytes. A pending operation holds a copy, so
// cancelling its task never frees memory that the kernel uses.
class Buffer {
 public:
  Buffer() = default;
  // Uninitialized memory that starts at a multiple of kBlockSize.
  static Buffer Allocate(size_t size);
  // An aligned copy of `bytes`, zero-padded to a multiple of kBlockSize.
  static Buffer CopyPadded(std::string_view bytes);

  char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data(), size_}; }

  Buffer Slice(size_t offset, size_t size) const;

 private:
  Buffer(std::shared_ptr<char> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<char> data_;
  size_t size_ = 0;
};

}  // namespace pinkv

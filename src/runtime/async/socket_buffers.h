// The user-space buffers of a connection. Their bytes come from the memory pool and go back to it
// as soon as they are processed, so an idle connection holds none.
#pragma once

#include <sys/uio.h>

#include <absl/container/inlined_vector.h>

#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/async/buffer.h"

namespace pinkv {

// Copies as much of `bytes` as fits, and removes the filled prefix from `output`. Returns its size.
inline size_t MoveToPrefix(std::string_view bytes, std::span<char>& output) {
  const size_t size = bytes.copy(output.data(), output.size());
  output = output.subspan(size);
  return size;
}

// A growable byte array.
class PooledBytes {
 public:
  PooledBytes() = default;
  PooledBytes(PooledBytes&& other) noexcept { Swap(other); }
  PooledBytes& operator=(PooledBytes&& other) noexcept {
    Swap(other);
    return *this;
  }
  ~PooledBytes() { Clear(); }

  size_t size() const { return size_; }
  std::string_view view() const { return {data_, size_}; }

  void Reserve(size_t min_capacity);
  void Append(std::string_view bytes);
  void RemovePrefix(size_t size);
  // Releases the memory.
  void Clear();
  void Swap(PooledBytes& other);

 private:
  char* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// Received bytes. They become part of view() only at Publish, and views stay valid until
// InvalidateViews, however many bytes are appended in between.
class InputBuffer {
 public:
  std::string_view view() const {
    has_views_ = true;
    return {bytes_.view().begin() + consumed_size_, published_size_ - consumed_size_};
  }
  // The size of view(), without making a view.
  size_t published_size() const { return published_size_ - consumed_size_; }
  size_t unpublished_size() const { return bytes_.size() - published_size_ + overflow_size_; }

  void Consume(size_t size);
  void Append(std::string_view bytes) {
    if (has_views_ || overflow_size_ > 0) [[unlikely]]
      return AppendOverflow(bytes);
    bytes_.Append(bytes);
  }
  void InvalidateViews();
  // Also invalidates views. A large backlog takes several calls.
  void Publish();
  // MoveToPrefix for the unconsumed bytes, published or not. Invalidates views.
  void MoveTo(std::span<char>& output);

 private:
  void AppendOverflow(std::string_view bytes);
  void MoveOverflow();

  PooledBytes bytes_;
  // Bytes that arrived while `bytes_` could not be reallocated, and all later ones. Keeping them in
  // pieces avoids allocations beyond the pool's sizes, which cause page faults.
  std::vector<PooledBytes> overflow_;
  size_t overflow_size_ = 0;
  size_t consumed_size_ = 0;
  size_t published_size_ = 0;
  mutable bool has_views_ = false;
};

// Bytes to send. One batch is being sent and does not move, while the next one is appended to.
class OutputQueue {
 public:
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

  void Append(std::string_view bytes);
  void AppendBuffer(Buffer buffer);
  // The oldest bytes, in at most IOV_MAX parts. Valid until Consume or Clear. Requires !empty().
  std::span<iovec> GetNextParts();
  // `size` is at most the total size of the last GetNextParts.
  void Consume(size_t size);
  void Clear();

 private:
  struct Batch {
    PooledBytes bytes;
    // Each buffer is inserted at an offset in `bytes`.
    std::vector<std::pair<size_t, Buffer>> buffers;
  };

  void StartNextBatch();
  void ReleaseSentBatch();

  size_t size_ = 0;
  Batch next_batch_;
  Batch sending_batch_;
  absl::InlinedVector<iovec, 1> parts_;
  size_t sent_part_count_ = 0;
};

}  // namespace pinkv

#include "runtime/async/socket_buffers.h"

#include <algorithm>
#include <bit>
#include <climits>
#include <cstring>

#include "base/check.h"
#include "base/units.h"
#include "runtime/async/memory_pool.h"

namespace pinkv {

constexpr size_t kMinCapacity = 512;
// realloc remaps a block only if it exceeds 32 MiB, and may copy a smaller one in one long step.
// So a buffer skips the sizes between these. Untouched pages are not resident.
constexpr size_t kMaxCopiedCapacity = 4 * kMiB;
constexpr size_t kRemappedCapacity = 64 * kMiB;
// A larger allocation is replaced when its prefix is removed.
constexpr size_t kMaxRetainedCapacity = kMiB;
// Copying a smaller buffer is cheaper than a separate iovec.
constexpr size_t kMinReferencedSize = kKiB;
constexpr size_t kOverflowPieceBytes = 16 * kKiB;
// One Publish takes about this much of the overflow.
constexpr size_t kMovedOverflowBytes = 256 * kKiB;

void PooledBytes::Reserve(size_t min_capacity) {
  if (min_capacity <= capacity_) return;
  const size_t capacity = std::bit_ceil(
      std::max(min_capacity, min_capacity > kMaxCopiedCapacity ? kRemappedCapacity : kMinCapacity));
  data_ = static_cast<char*>(data_ == nullptr ? AllocatePooled(capacity)
                                              : GrowPooled(data_, capacity_, capacity));
  capacity_ = capacity;
}

void PooledBytes::Append(std::string_view bytes) {
  if (bytes.empty()) return;
  Reserve(size_ + bytes.size());
  std::memcpy(data_ + size_, bytes.data(), bytes.size());
  size_ += bytes.size();
}

void PooledBytes::RemovePrefix(size_t size) {
  if (size == size_) return Clear();
  if (capacity_ > kMaxRetainedCapacity) {
    PooledBytes suffix;
    suffix.Append(view().substr(size));
    return Swap(suffix);
  }
  size_ -= size;
  std::memmove(data_, data_ + size, size_);
}

void PooledBytes::Clear() {
  if (data_ != nullptr) FreePooled(data_, capacity_);
  data_ = nullptr;
  size_ = capacity_ = 0;
}

void PooledBytes::Swap(PooledBytes& other) {
  std::swap(data_, other.data_);
  std::swap(size_, other.size_);
  std::swap(capacity_, other.capacity_);
}

void InputBuffer::Consume(size_t size) {
  PINKV_CHECK(size <= published_size_ - consumed_size_, "size={} input_size={}", size,
              published_size_ - consumed_size_);
  consumed_size_ += size;
}

void InputBuffer::InvalidateViews() {
  has_views_ = false;
  // Moves no more bytes than were consumed, which keeps the total cost linear.
  if (consumed_size_ > 0 && consumed_size_ * 2 >= bytes_.size()) {
    bytes_.RemovePrefix(consumed_size_);
    published_size_ -= std::exchange(consumed_size_, 0);
  }
}

void InputBuffer::Publish() {
  InvalidateViews();
  if (overflow_size_ > 0) MoveOverflow();
  published_size_ = bytes_.size();
}

void InputBuffer::MoveTo(std::span<char>& output) {
  while (true) {
    consumed_size_ += MoveToPrefix(bytes_.view().substr(consumed_size_), output);
    published_size_ = std::max(published_size_, consumed_size_);
    if (consumed_size_ < bytes_.size()) break;
    bytes_.Clear();
    consumed_size_ = published_size_ = 0;
    if (overflow_.empty()) break;
    bytes_.Swap(overflow_.front());
    overflow_.erase(overflow_.begin());
    overflow_size_ -= bytes_.size();
  }
  // Later bytes then go into pieces, which are never copied to grow.
  has_views_ = true;
}

void InputBuffer::AppendOverflow(std::string_view bytes) {
  if (overflow_.empty() || overflow_.back().size() + bytes.size() > kOverflowPieceBytes)
    overflow_.emplace_back();
  overflow_.back().Append(bytes);
  overflow_size_ += bytes.size();
}

void InputBuffer::MoveOverflow() {
  size_t moved_size = 0;
  auto end = overflow_.begin();
  for (; end != overflow_.end() && moved_size < kMovedOverflowBytes; ++end)
    moved_size += end->size();
  bytes_.Reserve(bytes_.size() + moved_size);
  for (const PooledBytes& piece : std::span(overflow_.begin(), end)) bytes_.Append(piece.view());
  overflow_.erase(overflow_.begin(), end);
  overflow_size_ -= moved_size;
}

void OutputQueue::Append(std::string_view bytes) {
  size_ += bytes.size();
  next_batch_.bytes.Append(bytes);
}

void OutputQueue::AppendBuffer(Buffer buffer) {
  if (buffer.size() < kMinReferencedSize) return Append(buffer.view());
  size_ += buffer.size();
  next_batch_.buffers.emplace_back(next_batch_.bytes.size(), std::move(buffer));
}

std::span<iovec> OutputQueue::GetNextParts() {
  if (parts_.empty()) StartNextBatch();
  return {&parts_[sent_part_count_], std::min<size_t>(parts_.size() - sent_part_count_, IOV_MAX)};
}

void OutputQueue::StartNextBatch() {
  sending_batch_.bytes.Swap(next_batch_.bytes);
  sending_batch_.buffers.swap(next_batch_.buffers);
  const auto add_part = [this](std::string_view part) {
    if (!part.empty()) parts_.push_back({const_cast<char*>(part.data()), part.size()});
  };
  const std::string_view bytes = sending_batch_.bytes.view();
  size_t start = 0;
  for (const auto& [offset, buffer] : sending_batch_.buffers) {
    add_part(bytes.substr(start, offset - start));
    add_part(buffer.view());
    start = offset;
  }
  add_part(bytes.substr(start));
}

void OutputQueue::Consume(size_t size) {
  size_ -= size;
  for (; sent_part_count_ < parts_.size(); ++sent_part_count_) {
    iovec& part = parts_[sent_part_count_];
    if (size < part.iov_len) {
      part = {static_cast<char*>(part.iov_base) + size, part.iov_len - size};
      return;
    }
    size -= part.iov_len;
  }
  ReleaseSentBatch();
}

void OutputQueue::ReleaseSentBatch() {
  sending_batch_.bytes.Clear();
  sending_batch_.buffers.clear();
  parts_.resize(0);  // Unlike clear(), it keeps the capacity.
  sent_part_count_ = 0;
}

void OutputQueue::Clear() {
  ReleaseSentBatch();
  next_batch_.bytes.Clear();
  next_batch_.buffers.clear();
  size_ = 0;
}

}  // namespace pinkv

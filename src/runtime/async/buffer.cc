#include "runtime/async/buffer.h"

#include <algorithm>

#include "base/check.h"
#include "base/units.h"
#include "runtime/async/huge_page_buffers.h"
#include "runtime/async/memory_pool.h"

namespace pinkv {
namespace {

template <typename T>
struct PoolAllocator {
  using value_type = T;

  PoolAllocator() = default;
  template <typename Other>
  explicit PoolAllocator(const PoolAllocator<Other>& /*other*/) {}

  // NOLINTBEGIN(readability-identifier-naming)
  T* allocate(size_t count) { return static_cast<T*>(AllocatePooled(count * sizeof(T))); }
  void deallocate(T* block, size_t count) { FreePooled(block, count * sizeof(T)); }
  // NOLINTEND(readability-identifier-naming)
};

}  // namespace

Buffer Buffer::Allocate(size_t size) {
  if (std::shared_ptr<char> data = AllocateOnHugePage(size)) return {std::move(data), size};
  const size_t capacity = std::max(size, kBlockSize);
  return {std::shared_ptr<char>(
              static_cast<char*>(AllocatePooled(capacity)),
              [capacity](char* data) { FreePooled(data, capacity); }, PoolAllocator<char>()),
          size};
}

Buffer Buffer::CopyPadded(std::string_view bytes) {
  Buffer buffer = Allocate(AlignUp(bytes.size(), kBlockSize));
  std::fill(std::ranges::copy(bytes, buffer.data()).out, buffer.data() + buffer.size(), 0);
  return buffer;
}

Buffer Buffer::Slice(size_t offset, size_t size) const {
  PINKV_CHECK(offset <= size_ && size <= size_ - offset, "offset={} size={} buffer_size={}", offset,
              size, size_);
  return {std::shared_ptr<char>(data_, data() + offset), size};
}

}  // namespace pinkv

#include "runtime/async/memory_pool.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/memory_block.h"
#include "base/units.h"
#include "runtime/async/buffer.h"
#include "runtime/async/memory_pool_capacity.h"

namespace pinkv {
namespace {

// Size classes are multiples of kSmallStep up to kBlockSize, then multiples of kBlockSize.
constexpr size_t kSmallStep = 64;
constexpr size_t kSmallClassCount = kBlockSize / kSmallStep;
constexpr size_t kMaxPooledSize = kMiB;
constexpr size_t kMaxCachedBytes = 8 * kMiB;
constexpr size_t kMaxArenaBlockSize = 2 * kBlockSize;
constexpr size_t kMaxArenaCount = 64;

constexpr bool IsPooledSize(size_t size) {
  return !__has_feature(address_sanitizer) && size > 0 && size <= kMaxPooledSize;
}

constexpr size_t GetSizeClass(size_t size) {
  return size <= kBlockSize ? (size - 1) / kSmallStep
                            : kSmallClassCount - 1 + (size - 1) / kBlockSize;
}

constexpr size_t GetClassSize(size_t size_class) {
  return size_class < kSmallClassCount ? (size_class + 1) * kSmallStep
                                       : (size_class + 2 - kSmallClassCount) * kBlockSize;
}

void* AllocateUnpooled(size_t size) {
  void* block = nullptr;
  const size_t alignment = size >= kBlockSize ? kBlockSize : alignof(std::max_align_t);
  const int error = posix_memalign(&block, alignment, size);
  PINKV_CHECK(error == 0, "cannot allocate {} bytes", size);
  return block;
}

struct Node {
  Node* next;
};

// The small blocks of one huge page. Those that another thread frees pass to that thread.
class Arena {
 public:
  static bool Contains(const void* block) {
    return reinterpret_cast<uintptr_t>(block) - reinterpret_cast<uintptr_t>(pages_.data()) <
           sizeof(pages_);
  }

  void Enable() {
    const size_t index = used_page_count_++;
    if (index >= pages_.size()) return;
    begin_ = pages_[index].data();
    end_ = begin_ + kHugePageBytes;
    madvise(begin_, kHugePageBytes, MADV_HUGEPAGE);
  }

  // Null if it has no block of this class.
  void* Pop(size_t size_class) {
    if (size_class >= heads_.size()) return nullptr;
    if (Node* node = heads_[size_class]) [[likely]] {
      heads_[size_class] = node->next;
      // A device has written to the free buffers of reads, so no CPU cache has them.
      __builtin_prefetch(node->next, /*rw=*/1);
      return node;
    }
    const auto size = static_cast<ptrdiff_t>(GetClassSize(size_class));
    if (end_ - begin_ < size) return nullptr;
    // The end stays aligned to kBlockSize.
    return size % kBlockSize == 0 ? end_ -= size : std::exchange(begin_, begin_ + size);
  }

  void Push(size_t size_class, void* block) {
    heads_[size_class] = new (block) Node{heads_[size_class]};
  }

 private:
  // NOLINTBEGIN(readability-identifier-naming)
  alignas(kHugePageBytes) static inline std::array<std::array<char, kHugePageBytes>,
                                                   kMaxArenaCount> pages_;
  static inline std::atomic<size_t> used_page_count_ = 0;
  // NOLINTEND(readability-identifier-naming)

  char* begin_ = nullptr;
  char* end_ = nullptr;
  std::array<Node*, GetSizeClass(kMaxArenaBlockSize) + 1> heads_{};
};

// Trivially destructible, so that access needs no guard and is valid until the thread is gone.
class FreeLists {
 public:
  // Null if the list is empty.
  void* Pop(size_t size_class) {
    Node* node = heads_[size_class];
    if (node != nullptr) {
      heads_[size_class] = node->next;
      cached_bytes_ -= GetClassSize(size_class);
    }
    return node;
  }

  void Push(size_t size_class, void* block) {
    heads_[size_class] = new (block) Node{heads_[size_class]};
    cached_bytes_ += GetClassSize(size_class);
    if (cached_bytes_ > limit_bytes_) [[unlikely]] {
      EnforceLimit();
    }
  }

  void LowerLimit(size_t limit_bytes) {
    EnforceLimit();
    limit_bytes_ = std::min(limit_bytes_, limit_bytes);
  }

 private:
  // Allows caching from the thread's first Push until its exit.
  struct ThreadGuard {
    explicit ThreadGuard(FreeLists& lists) : lists(lists) { lists.limit_bytes_ = kMaxCachedBytes; }
    ~ThreadGuard() {
      lists.limit_bytes_ = 0;
      lists.EvictExcess();
    }
    FreeLists& lists;
  };

  [[gnu::noinline]] void EnforceLimit() {
    if (!std::exchange(has_guard_, true)) thread_local const ThreadGuard guard(*this);
    EvictExcess();
  }

  // Round-robin, so that sizes which are no longer requested do not occupy the cache forever.
  void EvictExcess() {
    while (cached_bytes_ > limit_bytes_) {
      std::free(Pop(eviction_class_));
      if (heads_[eviction_class_] == nullptr) {
        eviction_class_ = (eviction_class_ + 1) % heads_.size();
      }
    }
  }

  size_t cached_bytes_ = 0;
  size_t limit_bytes_ = 0;
  std::array<Node*, GetSizeClass(kMaxPooledSize) + 1> heads_{};
  size_t eviction_class_ = 0;
  bool has_guard_ = false;
};

constinit thread_local FreeLists free_lists;
constinit thread_local Arena arena;

}  // namespace

void LimitMemoryPool(size_t capacity_bytes) { free_lists.LowerLimit(capacity_bytes); }

void EnableMemoryPoolArena() { arena.Enable(); }

void* AllocatePooled(size_t size) {
  if (!IsPooledSize(size)) return AllocateUnpooled(size);
  const size_t size_class = GetSizeClass(size);
  if (void* block = arena.Pop(size_class)) return block;
  void* block = free_lists.Pop(size_class);
  return block != nullptr ? block : AllocateUnpooled(GetClassSize(size_class));
}

void FreePooled(void* block, size_t size) {
  if (!IsPooledSize(size)) return std::free(block);
  if (Arena::Contains(block)) return arena.Push(GetSizeClass(size), block);
  free_lists.Push(GetSizeClass(size), block);
}

void* GrowPooled(void* block, size_t old_size, size_t new_size) {
  if (old_size > kMaxPooledSize) {
    void* remapped = std::realloc(block, new_size);
    PINKV_CHECK(remapped != nullptr, "cannot allocate {} bytes", new_size);
    return remapped;
  }
  void* copy = std::memcpy(AllocatePooled(new_size), block, old_size);
  FreePooled(block, old_size);
  return copy;
}

}  // namespace pinkv

#include "base/memory_block.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <mutex>
#include <utility>

#include "base/check.h"
#include "base/huge_page_retention.h"

namespace pinkv {
namespace {

char* MapHugePage() {
  void* mapping =
      mmap(nullptr, 2 * kHugePageBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  PINKV_CHECK(mapping != MAP_FAILED, "out of memory: mmap failed with errno {}", errno);
  // The kernel maps downward. Keeping the highest aligned page lets it merge adjacent mappings.
  const size_t trailing_bytes = reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  const size_t leading_bytes = kHugePageBytes - trailing_bytes;
  char* page = static_cast<char*>(mapping) + leading_bytes;
  munmap(mapping, leading_bytes);
  if (trailing_bytes > 0) munmap(page + kHugePageBytes, trailing_bytes);
  madvise(page, kHugePageBytes, MADV_HUGEPAGE);
  return page;
}

// Thread-safe.
class HugePageReserve {
 public:
  char* Allocate() {
    if (const std::lock_guard lock(mutex_); head_ != nullptr) return PopPage();
    return MapHugePage();
  }

  void Free(char* page) {
    if (const std::lock_guard lock(mutex_); count_ < GetCapacity()) {
      ++count_;
      head_ = new (page) Node{head_};
      return;
    }
    munmap(page, kHugePageBytes);
  }

  void ChangeRetentionCount(int change) {
    const std::lock_guard lock(mutex_);
    retention_count_ += change;
  }

  void Refill(size_t max_count) {
    while (char* page = TakeExcessPage()) munmap(page, kHugePageBytes);
    for (size_t count = SetMaxCount(max_count); count < std::min(max_count / 2, kMaxRefillCount);
         ++count) {
      char* page = MapHugePage();
      *static_cast<volatile char*>(page) = 0;
      Free(page);
    }
  }

 private:
  static constexpr size_t kMaxRefillCount = 8;
  // The buffers of one transfer take up to about this many pages.
  static constexpr size_t kPagesPerRetention = 4;
  static constexpr int kMaxRetentionCount = 3;

  struct Node {
    Node* next;
  };

  // Returns the number of pages in the reserve.
  size_t SetMaxCount(size_t max_count) {
    const std::lock_guard lock(mutex_);
    max_count_ = max_count;
    return count_;
  }

  // Null if the reserve is within its capacity.
  char* TakeExcessPage() {
    const std::lock_guard lock(mutex_);
    return count_ > GetCapacity() ? PopPage() : nullptr;
  }

  // Both require `mutex_`.
  size_t GetCapacity() const {
    return max_count_ + kPagesPerRetention * std::min(retention_count_, kMaxRetentionCount);
  }
  char* PopPage() {
    --count_;
    return reinterpret_cast<char*>(std::exchange(head_, head_->next));
  }

  std::mutex mutex_;
  Node* head_ = nullptr;
  size_t count_ = 0;
  size_t max_count_ = 0;
  int retention_count_ = 0;
};

constinit HugePageReserve reserve;

}  // namespace

void RefillHugePageReserve(size_t capacity_bytes) {
  reserve.Refill(capacity_bytes / kHugePageBytes);
}

HugePageRetention::HugePageRetention() { reserve.ChangeRetentionCount(1); }

HugePageRetention::~HugePageRetention() { reserve.ChangeRetentionCount(-1); }

MemoryBlock::MemoryBlock(size_t size)
    : data_(size == kHugePageBytes ? reserve.Allocate() : new char[size], Deleter{size}) {}

void MemoryBlock::Deleter::operator()(char* data) const {
  if (size == kHugePageBytes) {
    reserve.Free(data);
  } else {
    delete[] data;
  }
}

}  // namespace pinkv

#include "runtime/async/huge_page_buffers.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <vector>

#include "base/memory_block.h"
#include "runtime/async/memory_pool_capacity.h"

namespace pinkv {
namespace {

constexpr size_t kUnitBytes = kHugePageBytes / 64;
constexpr size_t kMinBufferBytes = 64 * kKiB;
constexpr size_t kMaxBufferBytes = kMiB;

// Its buffers share its ownership.
struct Page {
  MemoryBlock memory{kHugePageBytes};
  // One bit per unit. Any thread sets bits; only the allocating thread clears them.
  std::atomic<uint64_t> free_units = ~uint64_t{0};
};

// Null if `page` has no `unit_count` adjacent free units.
std::shared_ptr<char> AllocateUnits(const std::shared_ptr<Page>& page, size_t unit_count) {
  uint64_t starts = page->free_units;
  for (size_t count = 1; count < unit_count; ++count) starts &= starts >> 1;
  if (starts == 0) return nullptr;
  const int first_unit = std::countr_zero(starts);
  const uint64_t mask = ((uint64_t{1} << unit_count) - 1) << first_unit;
  page->free_units &= ~mask;
  return {page->memory.data() + first_unit * kUnitBytes,
          [page, mask](char* /*data*/) { page->free_units |= mask; }};
}

class PageList {
 public:
  void Enable() { is_enabled_ = true; }

  std::shared_ptr<char> Allocate(size_t unit_count) {
    if (!is_enabled_) return nullptr;
    // First fit lets the newest pages drain after a burst.
    for (const std::weak_ptr<Page>& weak_page : pages_) {
      const std::shared_ptr<Page> page = weak_page.lock();
      if (std::shared_ptr<char> data = page ? AllocateUnits(page, unit_count) : nullptr) {
        return data;
      }
    }
    std::erase_if(pages_, [](const std::weak_ptr<Page>& page) { return page.expired(); });
    const auto page = std::make_shared<Page>();
    pages_.push_back(page);
    return AllocateUnits(page, unit_count);
  }

 private:
  bool is_enabled_ = false;
  std::vector<std::weak_ptr<Page>> pages_;
};

thread_local PageList page_list;

}  // namespace

void EnableHugePageBuffers() {
  page_list.Enable();
  EnableMemoryPoolArena();
}

std::shared_ptr<char> AllocateOnHugePage(size_t size) {
  if (size < kMinBufferBytes || size > kMaxBufferBytes) return nullptr;
  return page_list.Allocate(AlignUp(size, kUnitBytes) / kUnitBytes);
}

}  // namespace pinkv

// Keeps the pages of short-lived buffers from being unmapped and faulted in again.
#pragma once

namespace pinkv {

// While any exists, the process's huge-page reserve retains a few more freed pages than its
// capacity. The next refill after that releases them. See memory_block.h.
class HugePageRetention {
 public:
  HugePageRetention();
  HugePageRetention(const HugePageRetention&) = delete;
  HugePageRetention& operator=(const HugePageRetention&) = delete;
  ~HugePageRetention();
};

}  // namespace pinkv

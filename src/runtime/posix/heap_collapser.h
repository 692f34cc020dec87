// Moves the densely used parts of glibc's heaps to huge pages. See journal/heap-on-huge-pages.md.
//
// Connections, small tables and block indexes are scattered over the heap, so a request touches
// dozens of its pages, and in a VM each costs a two-level page walk. Marking the heap for huge
// pages instead would make an event loop take their faults, and make its free parts resident.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "base/units.h"

namespace pinkv {

// How far the resident size may exceed its target before the heap is trimmed. The caches keep a
// full node at that target, so it passes it slightly every few seconds.
uint64_t GetUntrimmedExcessBytes();

// A frame is an aligned range of the size of a huge page. Used by one thread, which is not an event
// loop's.
class HeapCollapser {
 public:
  // So long a frame must stay dense, so that a burst does not pay for pages that it frees soon.
  static constexpr Duration kMinDenseDuration = 4s;
  // Other threads' accesses to a frame wait for about a millisecond while the kernel copies it.
  static constexpr Duration kCollapseInterval = 200ms;

  // The kernel's side, which tests replace. Addresses are those of frames.
  class Memory {
   public:
    virtual ~Memory() = default;
    // In increasing order.
    virtual std::vector<uintptr_t> ListFrames() = 0;
    // Empty if a part of the frame is no longer mapped.
    virtual std::optional<size_t> CountResidentBytes(uintptr_t frame) = 0;
    virtual void CollapseFrame(uintptr_t frame) = 0;
  };
  static Memory& GetProcessMemory();

  explicit HeapCollapser(Memory& memory) : memory_(memory) {}

  // Examines a bounded number of frames, and collapses at most one, which adds at most a quarter of
  // a frame to the resident size.
  void RunStep(MonotonicTime now, bool may_collapse);
  // Follows a malloc_trim, which splits every huge page that has a free page.
  void RecordTrim() { frames_.clear(); }

  // The bytes of the heaps' frames that were not resident when they were last examined.
  uint64_t CountAbsentBytes() const;

 private:
  struct Frame {
    size_t absent_bytes = 0;
    std::optional<MonotonicTime> dense_since;
    bool is_collapsed = false;  // Also if the kernel has refused, so that it is asked only once.
  };

  void BeginPass(MonotonicTime now);

  Memory& memory_;
  std::map<uintptr_t, Frame> frames_;
  uintptr_t next_address_ = UINTPTR_MAX;  // Of the running pass.
  MonotonicTime next_pass_time_;
  MonotonicTime next_collapse_time_;
};

}  // namespace pinkv

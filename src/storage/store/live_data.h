// How much data a copy holds, without the garbage in its files.
#pragma once

#include "base/result.h"
#include "base/slots.h"
#include "runtime/async/task.h"

namespace pinkv {

class Store;

// Both are estimates. They omit expired keys, and members that no checkpoint has flushed.
struct LiveDataSize {
  LiveDataSize& operator+=(const LiveDataSize& other) {
    key_count += other.key_count;
    byte_count += other.byte_count;
    return *this;
  }

  uint64_t key_count = 0;
  uint64_t byte_count = 0;
};

// Reads no disk, and examines at most about a million keys.
Task<Result<LiveDataSize>> EstimateLiveData(Store& store, SlotSet slots);

}  // namespace pinkv

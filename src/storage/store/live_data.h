// How much data a copy holds, without the garbage in its files.
#pragma once

#include <vector>

#include "base/result.h"
#include "base/slots.h"
#include "runtime/async/task.h"

namespace pinkv {

class Store;

// The counts are estimates. They omit expired keys, and members that no checkpoint has flushed.
struct LiveDataSize {
  static constexpr size_t kKeySampleSize = 256;

  // Requires that `other` has other slots.
  LiveDataSize& operator+=(const LiveDataSize& other);
  // Whether the samples show that three quarters of the keys of `other` exist here. Both come from
  // one cluster.
  bool HasMostKeysOf(const LiveDataSize& other) const;

  uint64_t key_count = 0;
  uint64_t byte_count = 0;
  std::vector<uint64_t> key_sample{};  // The first 64 bits of the lowest digests, sorted.
};

// Reads no disk, and examines at most about a million keys.
Task<Result<LiveDataSize>> EstimateLiveData(Store& store, SlotSet slots);

}  // namespace pinkv

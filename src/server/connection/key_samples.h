// The keys of a port's latest sampled requests, from which its hottest keys and slots are computed.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/units.h"
#include "storage/store/key.h"

namespace pinkv {

// A key or a whole slot.
struct HotSpot {
  SlotId slot;
  std::string key;  // With C escapes, so printable ASCII. A truncated name ends with "...".
  double requests_per_second = 0;
  double writes_per_second = 0;
};

// Both lists are ordered by descending rate.
struct HotSpots {
  std::vector<HotSpot> slots;
  std::vector<HotSpot> keys;
};

class KeySamples {
 public:
  struct Sample {
    MonotonicTime time;
    uint32_t weight = 0;     // The number of requests that it stands for.
    uint32_t key_count = 0;  // Of the request.
    SlotId slot;
    bool is_write = false;
  };

  // `key` is a random one of the request's keys.
  void Add(const Sample& sample, const Key& key);
  // Covers the last 3 s, or less at a high sampling rate.
  HotSpots FindHotSpots(MonotonicTime now) const;

 private:
  struct Entry {
    Sample sample;
    KeyDigest digest;
    uint32_t name_size = 0;
    std::array<char, 88> name_prefix{};
  };

  std::vector<Entry> entries_;  // A ring buffer.
  size_t next_index_ = 0;
};

}  // namespace pinkv

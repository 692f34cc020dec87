// Redis Cluster hash slots.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/encoding.h"
#include "base/identifiers.h"

namespace pinkv {

inline constexpr uint16_t kSlotCount = 16384;

// CRC16 of the key, or of its hash tag, modulo kSlotCount.
SlotId ComputeSlot(std::string_view key);

// Both ends are inclusive.
struct SlotRange {
  SlotId first;
  SlotId last;

  bool operator==(const SlotRange&) const = default;
};

// A set of slots, stored as sorted, non-adjacent ranges.
class SlotSet {
 public:
  SlotSet() = default;
  // Requires first <= last < kSlotCount.
  SlotSet(SlotId first, SlotId last);
  explicit SlotSet(SlotId slot) : SlotSet(slot, slot) {}
  static SlotSet All() { return {SlotId{0}, SlotId{kSlotCount - 1}}; }

  bool empty() const { return ranges_.empty(); }
  size_t size() const;
  std::span<const SlotRange> ranges() const { return ranges_; }
  bool Contains(SlotId slot) const;
  std::vector<SlotId> ToVector() const;
  // For example "0-99,200".
  std::string ToString() const;

  SlotSet operator|(const SlotSet& other) const;
  SlotSet operator&(const SlotSet& other) const { return ~(~*this | ~other); }
  SlotSet operator-(const SlotSet& other) const { return ~(~*this | other); }
  SlotSet operator~() const;
  bool operator==(const SlotSet&) const = default;

  void EncodeTo(std::string& output) const;
  void DecodeFrom(ByteReader& reader);

 private:
  std::vector<SlotRange> ranges_;
};

}  // namespace pinkv

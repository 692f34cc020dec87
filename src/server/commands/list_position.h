// The keys of a list's elements in the range index. See docs/formats/lists.md.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "storage/range/entry.h"

namespace pinkv {

// A fixed-point number. Pushes count its whole part up or down, and LINSERT uses its fraction.
using ListPosition = unsigned __int128;

inline constexpr ListPosition kPositionStep = ListPosition{1} << 64;
inline constexpr ListPosition kInitialPosition = ListPosition{1} << 127;

// The position for a push at the end where `direction` starts, whose element is at `position`.
inline ListPosition GetPushPosition(ListPosition position, Direction direction) {
  position -= position % kPositionStep;
  return direction == Direction::kAscending ? position - kPositionStep : position + kPositionStep;
}

class PositionKey {
 public:
  explicit PositionKey(ListPosition position)
      : words_{std::byteswap(static_cast<uint64_t>(position >> 64)),
               std::byteswap(static_cast<uint64_t>(position))} {}

  static ListPosition Decode(std::string_view key) {
    return ListPosition{range::LoadKeyWord(key, 0)} << 64 | range::LoadKeyWord(key, 8);
  }
  // A fraction of zero is omitted.
  std::string_view view() const {
    return {reinterpret_cast<const char*>(words_.data()), words_[1] == 0 ? 8U : 16U};
  }

 private:
  std::array<uint64_t, 2> words_;
};

}  // namespace pinkv

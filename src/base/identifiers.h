// Integer types that do not convert into each other.
#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <utility>

namespace pinkv {

template <typename Tag, typename Integer>
struct Identifier {
  Integer value = 0;

  auto operator<=>(const Identifier&) const = default;

  template <typename State>
  friend State AbslHashValue(State state, Identifier id) {
    return State::combine(std::move(state), id.value);
  }
};

// Byte position in a shard's logical log. It names the same record on every copy.
using LogAddress = Identifier<struct LogAddressTag, uint64_t>;
// One term of one primary. Epoch 0 means that the shard has never had a primary.
using Epoch = Identifier<struct EpochTag, uint64_t>;
using SlotId = Identifier<struct SlotIdTag, uint16_t>;
using ShardId = Identifier<struct ShardIdTag, uint32_t>;
// Random incarnation id of a shard copy. A wiped copy takes a new one.
using CopyId = Identifier<struct CopyIdTag, uint64_t>;
// Names a data file within one copy's directory.
using FileId = Identifier<struct FileIdTag, uint64_t>;
// Random, nonzero id of a collection in the range index. It travels with its slot.
using CollectionId = Identifier<struct CollectionIdTag, uint64_t>;
// Random id of one exported set of slot files, and of the migration run that imports it.
using ImportId = Identifier<struct ImportIdTag, uint64_t>;

constexpr LogAddress operator+(LogAddress address, uint64_t byte_count) {
  return {address.value + byte_count};
}
constexpr uint64_t operator-(LogAddress end, LogAddress begin) { return end.value - begin.value; }

}  // namespace pinkv

template <typename Tag, typename Integer>
struct fmt::formatter<pinkv::Identifier<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(pinkv::Identifier<Tag, Integer> id, format_context& context) const {
    return formatter<Integer>::format(id.value, context);
  }
};

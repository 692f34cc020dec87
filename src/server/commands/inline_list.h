// A small list, edited in its stored encoding (docs/formats/inline-values.md).
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <string_view>

#include "server/commands/inline_collection.h"
#include "server/commands/rank_range.h"

namespace pinkv {

// The element is valid during the call, which must not write. Returning false ends the scan.
using ElementVisitor = absl::FunctionRef<bool(std::string_view element)>;

// The arguments of an edit must not point into this object.
class InlineList {
 public:
  InlineList() { Clear(); }

  // Copies `encoded`. Damaged elements are not detected, but never cause an out-of-bounds access.
  Status Load(std::string_view encoded);
  std::string_view encoded() const { return {bytes_.data(), size_bytes_}; }
  size_t element_count() const { return static_cast<uint8_t>(bytes_[kInlineCountOffset]); }

  // The ranks of all of these are within the list.
  void Scan(RankRange range, Direction direction, ElementVisitor visit) const;
  // Returns false, without an effect, if the result would exceed a threshold.
  [[nodiscard]] bool Insert(size_t rank, std::string_view element);
  void Remove(RankRange range);
  void Clear();

 private:
  // The offset of the element that is `count` elements after the one at `offset`.
  size_t SkipElements(size_t offset, size_t count) const;
  size_t FindOffset(size_t rank) const {
    return rank == element_count() ? size_bytes_ : SkipElements(kInlineHeaderBytes, rank);
  }

  size_t size_bytes_ = kInlineHeaderBytes;
  std::array<char, kMaxInlineBytes> bytes_;
};

}  // namespace pinkv

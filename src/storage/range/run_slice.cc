#include "storage/range/run_slice.h"

namespace pinkv::range {
namespace {

// The last element that satisfies the monotone `is_low`, or else the first. The loop has no
// data-dependent branch, and prefetches both candidates for the next comparison.
template <typename T, typename Predicate>
const T& FindLastLow(std::span<const T> elements, Predicate is_low) {
  const T* first = elements.data();
  for (size_t count = elements.size(); count > 1;) {
    const size_t half = count / 2;
    count -= half;
    __builtin_prefetch(first + count / 2);
    __builtin_prefetch(first + half + count / 2);
    first += __builtin_unpredictable(is_low(first[half])) ? half : 0;
  }
  return *first;
}

}  // namespace

EntryRange BlockPosition::PrefetchLikelyEntries(std::string_view key) const {
  // About two standard deviations for uniformly distributed keys.
  constexpr size_t kMargin = 12;
  const BlockInfo& block = info();
  if (!block.cached.is_cached()) return {};
  const Block view = block.GetCachedBlock();
  EntryRange range{0, view.count()};
  const uint64_t low = group().separator_words[block_index];
  const uint64_t high =
      block_index < extent->last_block ? group().separator_words[block_index + 1] : 0;
  // The first block of a key space has no lower bound.
  if (const uint64_t word = LoadKeyWord(key, 0); low != 0 && low < word && word < high) {
    const double fraction = static_cast<double>(word - low) / static_cast<double>(high - low);
    const auto index = static_cast<size_t>(fraction * static_cast<double>(view.count()));
    range = {index - std::min(index, kMargin), std::min(index + kMargin, range.end)};
  }
  block.cached.PrefetchHeader();
  view.Prefetch(range);
  return range;
}

int64_t RunSlice::GetTotalWeight() const {
  const BlockPosition last = GetFirstBlock(Direction::kDescending);
  return last.GetWeightBefore() + last.info().weights.total;
}

const Extent& RunSlice::FindExtent(std::string_view key) const {
  const uint64_t word = LoadKeyWord(key, 0);
  return FindLastLow(extents, [&](const Extent& extent) {
    if (extent.separator_word != word) [[likely]]
      return extent.separator_word < word;
    return extent.group->GetSeparator(extent.first_block) <= key;
  });
}

BlockPosition RunSlice::FindBlock(const Extent& extent, std::string_view key) {
  const uint64_t word = LoadKeyWord(key, 0);
  const uint64_t* words = extent.group->separator_words.data();
  const std::span candidates(words + extent.first_block, words + extent.last_block + 1);
  const uint64_t& found = FindLastLow(candidates, [&](const uint64_t& separator_word) {
    if (separator_word != word) [[likely]]
      return separator_word < word;
    return extent.group->GetSeparator(&separator_word - words) <= key;
  });
  const BlockPosition position{&extent, static_cast<size_t>(&found - words)};
  __builtin_prefetch(&position.info());
  return position;
}

BlockPosition RunSlice::GetFirstBlock(Direction direction) const {
  if (direction == Direction::kAscending) return {&extents.front(), extents.front().first_block};
  return {&extents.back(), extents.back().last_block};
}

bool RunSlice::Advance(BlockPosition& position, Direction direction) const {
  auto& [extent, block_index] = position;
  if (direction == Direction::kAscending) {
    if (block_index++ < extent->last_block) return true;
    if (extent == &extents.back()) return false;
    block_index = (++extent)->first_block;
  } else {
    if (block_index-- > extent->first_block) return true;
    if (extent == &extents.front()) return false;
    block_index = (--extent)->last_block;
  }
  return true;
}

Status VerifyBlock(BlockPosition position, std::string_view bytes) {
  const BlockGroup& group = position.group();
  const uint32_t offset = position.info().offset;
  if (Block::Verify(bytes, position.GetChecksumSeed(), position.extent->space_id)) return {};
  return MakeError(ErrorCode::kCorruption, "{}: the block at offset {} is damaged",
                   group.file->data_file()->path(), group.file_offset + offset);
}

}  // namespace pinkv::range

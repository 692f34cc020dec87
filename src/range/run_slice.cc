#include "range/run_slice.h"

namespace pinkv::range {
namespace {

bool StartsAtOrBelow(const BlockGroup& group, const BlockInfo& block, KeyPrefix prefix,
                     std::string_view key) {
  if (block.separator_prefix != prefix) return block.separator_prefix < prefix;
  return group.GetSeparator(&block - group.blocks.data()) <= key;
}

}  // namespace

int64_t RunSlice::GetTotalWeight() const {
  const BlockPosition last = GetFirstBlock(Direction::kDescending);
  return last.GetWeightBefore() + last.info().weights.total;
}

const Extent& RunSlice::FindExtent(std::string_view key) const {
  const KeyPrefix prefix(key);
  return *--std::partition_point(extents.begin() + 1, extents.end(), [&](const Extent& extent) {
    return StartsAtOrBelow(*extent.group, extent.group->blocks[extent.first_block], prefix, key);
  });
}

BlockPosition RunSlice::FindBlock(const Extent& extent, std::string_view key) {
  const KeyPrefix prefix(key);
  const BlockInfo* blocks = extent.group->blocks.data();
  const BlockInfo* next = std::partition_point(
      blocks + extent.first_block + 1, blocks + extent.last_block + 1,
      [&](const BlockInfo& block) { return StartsAtOrBelow(*extent.group, block, prefix, key); });
  return {&extent, static_cast<size_t>(next - blocks - 1)};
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
  const uint64_t seed =
      ComputeBlockSeed(position.extent->collection, group.offset_in_section + offset);
  if (Block::Verify(bytes, seed, position.extent->ordering)) return {};
  return MakeError(ErrorCode::kCorruption, "{}: the block at offset {} is damaged",
                   group.file->data_file()->path(), group.file_offset + offset);
}

}  // namespace pinkv::range

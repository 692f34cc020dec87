#include "range/chunk_inspection.h"

#include <algorithm>
#include <functional>

#include "range/bit_correction.h"

namespace pinkv::range {
namespace {

struct StoredBlock {
  FileRange range;
  uint64_t seed = 0;
  Ordering ordering = Ordering::kByField;
};

std::vector<StoredBlock> ListBlocks(std::span<const GroupIndex> indexes, FileRange chunk) {
  std::vector<StoredBlock> blocks;
  for (const GroupIndex& index : indexes) {
    const BlockGroup& group = *index.group;
    auto block = group.blocks.begin();
    for (const StoredExtent& extent : index.extents) {
      for (const auto end = block + extent.block_count; block != end; ++block) {
        const uint64_t offset = group.file_offset + block->offset;
        if (offset >= chunk.end || offset + block->size <= chunk.begin) continue;
        blocks.push_back({{offset, offset + block->size},
                          ComputeBlockSeed(group.file->salt(), extent.collection,
                                           group.offset_in_section + block->offset),
                          extent.ordering});
      }
    }
  }
  return blocks;
}

Task<bool> IsPreviousBlockIntact(std::span<const GroupIndex> indexes, const StoredBlock& block) {
  const std::vector<StoredBlock> earlier = ListBlocks(indexes, {0, block.range.begin});
  if (earlier.empty()) co_return false;
  const auto& [range, seed, ordering] = earlier.back();
  const Result<Buffer> bytes =
      co_await indexes.front().group->file->data_file()->file().Read(range.begin, range.size());
  co_return bytes&& Block::Verify(bytes->view(), seed, ordering);
}

}  // namespace

Task<ChunkDamage> InspectChunk(Executor& executor, std::span<const GroupIndex> indexes,
                               FileRange chunk, uint64_t boundary) {
  const std::vector<StoredBlock> blocks = ListBlocks(indexes, chunk);
  if (blocks.empty()) co_return ChunkDamage::kInvisible;
  const SectionFile& file = *indexes.front().group->file;
  const uint64_t begin = std::min(chunk.begin, blocks.front().range.begin);
  const uint64_t end = std::max(chunk.end, blocks.back().range.end);
  const Result<Buffer> bytes = co_await file.data_file()->file().Read(begin, end - begin);
  const auto is_chunk_intact = [&] {
    return file.CountIntactBytes(chunk.begin, bytes->view().substr(chunk.begin - begin)) > 0;
  };
  // If the chunk is intact now, the earlier read was wrong.
  if (!bytes || is_chunk_intact()) co_return ChunkDamage::kVisible;
  const auto slice_block = [&](const StoredBlock& block) {
    return bytes->Slice(block.range.begin - begin, block.range.size());
  };
  const auto is_block_intact = [&](const StoredBlock& block) {
    return Block::Verify(slice_block(block).view(), block.seed, block.ordering);
  };
  const auto damaged_count = std::ranges::count_if(blocks, std::not_fn(is_block_intact));
  if (damaged_count == 0) co_return ChunkDamage::kInvisible;
  const auto correct_block = [&](const StoredBlock& block) -> Task<bool> {
    if (block.range.size() > kMaxCorrectedBlockBytes) {
      const Section section = *file.sections().FindSectionAt(chunk.begin);
      const Result<std::string> corrected =
          co_await ReadCorrectedBytes(executor, indexes.front().group->file, section,
                                      std::max(chunk.begin, block.range.begin) - section.offset,
                                      std::min(chunk.end, block.range.end) - section.offset);
      co_return corrected.has_value();
    }
    const Buffer stored = slice_block(block);
    const auto is_intact = [&] { return Block::Verify(stored.view(), block.seed, block.ordering); };
    co_return co_await CorrectWrongByte(executor, {stored.data(), stored.size()}, is_intact) &&
        (damaged_count > 1 || is_chunk_intact());
  };
  // Current blocks fail their checksums under an outdated index, so damage is no evidence for the
  // index. The block across `boundary`, and one that ends before it, must match the index.
  // A lost write that starts within the chunk leaves older blocks too, so the block that the chunk
  // starts with, or the one before it, must match as well.
  if (boundary > 0 && !is_block_intact(blocks.front()) &&
      !co_await IsPreviousBlockIntact(indexes, blocks.front()) &&
      !co_await correct_block(blocks.front())) {
    co_return ChunkDamage::kAtBoundary;
  }
  const auto later = std::ranges::partition_point(
      blocks, [&](const StoredBlock& block) { return block.range.end <= boundary; });
  if (later != blocks.begin() && std::none_of(blocks.begin(), later, is_block_intact) &&
      !co_await correct_block(*std::prev(later))) {
    co_return ChunkDamage::kAtBoundary;
  }
  if (later != blocks.end() && later->range.begin < boundary && !is_block_intact(*later) &&
      !co_await correct_block(*later)) {
    co_return ChunkDamage::kAtBoundary;
  }
  co_return ChunkDamage::kVisible;
}

}  // namespace pinkv::range

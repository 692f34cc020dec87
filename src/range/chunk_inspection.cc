#include "range/chunk_inspection.h"

#include <algorithm>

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
        blocks.push_back(
            {{offset, offset + block->size},
             ComputeBlockSeed(extent.collection, group.offset_in_section + block->offset),
             extent.ordering});
      }
    }
  }
  return blocks;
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
  ChunkDamage damage = ChunkDamage::kInvisible;
  for (const StoredBlock& block : blocks) {
    const Buffer stored = bytes->Slice(block.range.begin - begin, block.range.size());
    const auto is_intact = [&] { return Block::Verify(stored.view(), block.seed, block.ordering); };
    if (is_intact()) continue;
    if (boundary <= block.range.begin || boundary >= block.range.end) {
      co_return ChunkDamage::kVisible;
    }
    if (stored.size() <= kMaxCorrectedBlockBytes &&
        co_await CorrectWrongByte(executor, {stored.data(), stored.size()}, is_intact) &&
        is_chunk_intact()) {
      co_return ChunkDamage::kVisible;
    }
    damage = ChunkDamage::kAtBoundary;
  }
  co_return damage;
}

}  // namespace pinkv::range

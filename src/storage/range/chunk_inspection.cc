#include "storage/range/chunk_inspection.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "storage/range/bit_correction.h"
#include "storage/range/damaged_block.h"

namespace pinkv::range {
namespace {

struct StoredBlock {
  FileRange range;
  uint64_t seed = 0;
  KeySpaceId space_id = KeySpaceId::kByField;
  CollectionId collection;
  const BlockGroup* group = nullptr;
  size_t index = 0;  // In `group`.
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
                          extent.space_id,
                          extent.collection,
                          &group,
                          static_cast<size_t>(block - group.blocks.begin())});
      }
    }
  }
  return blocks;
}

Task<bool> IsPreviousBlockIntact(std::span<const GroupIndex> indexes, const StoredBlock& block) {
  const std::vector<StoredBlock> earlier = ListBlocks(indexes, {0, block.range.begin});
  if (earlier.empty()) co_return false;
  const StoredBlock& previous = earlier.back();
  const FileRange range = previous.range;
  const Result<Buffer> bytes =
      co_await indexes.front().group->file->data_file()->file().Read(range.begin, range.size());
  co_return bytes&& Block::Verify(bytes->view(), previous.seed, previous.space_id);
}

PageBlock MakePageBlock(std::span<const GroupIndex> indexes, const StoredBlock& stored) {
  PageBlock block{
      stored.group->shared_from_this(),
      {.collection = stored.collection, .group = stored.group, .space_id = stored.space_id},
      stored.index,
      std::nullopt};
  const std::vector<StoredBlock> later = ListBlocks(indexes, {stored.range.end, UINT64_MAX});
  if (!later.empty() && later.front().collection == stored.collection &&
      later.front().space_id == stored.space_id) {
    block.end = later.front().group->GetSeparator(later.front().index);
  }
  return block;
}

// The readable entries of `run` in `interval` whose keys `block` may have too.
Task<LayerPage> ReadOlderLayer(RunRef run, const PageBlock& block, MemberInterval interval) {
  LayerPage layer;
  const RunSlice slice{run->FindExtents(GetKeySpace(interval))};
  if (slice.extents.empty()) co_return layer;
  BlockPosition position = slice.FindBlock(interval.begin);
  do {
    const BlockGroup& group = position.group();
    const Result<Buffer> bytes = co_await group.file->data_file()->file().Read(
        group.file_offset + position.info().offset, position.info().size);
    if (!bytes || !VerifyBlock(position, bytes->view())) continue;
    const Block view(bytes->view());
    for (size_t index = 0; index < view.count(); ++index) {
      const Entry entry = view.GetEntry(index);
      if (!interval.Contains(entry.key) || !block.MayContain(entry.key)) continue;
      layer.entries.emplace(entry.key,
                            LayerSum{std::string(entry.value), entry.weight, entry.IsRemoval()});
    }
  } while (slice.Advance(position, Direction::kAscending) &&
           interval.Contains(position.group().GetSeparator(position.block_index)));
  co_return layer;
}

// The newer runs and the log are not loaded yet, so their changes may be taken for the block's.
Task<std::string> GuessBlock(Executor& executor, RepairSource& repair, SlotId slot, PageBlock block,
                             std::string stored, std::span<const RunRef> older_runs) {
  MemberInterval remaining = block.GetInterval(slot);
  DamagedBlock damaged(block, /*salt=*/0, std::move(stored));
  while (true) {
    Result<MemberCandidates> page = co_await repair.FetchCandidates(remaining);
    if (!page) co_return {};
    std::vector<LayerPage> layers;
    for (const RunRef& run : std::views::reverse(older_runs)) {
      layers.push_back(co_await ReadOlderLayer(run, block, page->interval));
    }
    // A peer that has merged its runs omits removals.
    for (const LayerPage& layer : layers) {
      for (const auto& [key, sum] : layer.entries) {
        if (!page->versions.contains(key)) page->AddVersion(key, std::nullopt);
      }
    }
    AddVersions(damaged, *page, layers);
    if (page->interval.end == remaining.end) break;
    remaining.begin = std::move(*page->interval.end);
  }
  std::string rebuilt = co_await damaged.Rebuild(executor);
  co_return rebuilt.empty() ? damaged.MakeGuess() : rebuilt;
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
    return Block::Verify(slice_block(block).view(), block.seed, block.space_id);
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
    const auto is_intact = [&] { return Block::Verify(stored.view(), block.seed, block.space_id); };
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

Task<bool> VerifyWithRebuiltBlocks(Executor& executor, RepairSource& repair,
                                   std::span<const GroupIndex> indexes, FileRange chunk,
                                   std::span<const RunRef> older_runs) {
  const std::vector<StoredBlock> blocks = ListBlocks(indexes, chunk);
  if (blocks.empty()) co_return false;
  const SectionFile& file = *indexes.front().group->file;
  const SlotId slot = file.sections().FindSectionAt(chunk.begin)->slot;
  const uint64_t begin = std::min(chunk.begin, blocks.front().range.begin);
  const uint64_t end = std::max(chunk.end, blocks.back().range.end);
  const Result<Buffer> bytes = co_await file.data_file()->file().Read(begin, end - begin);
  if (!bytes) co_return false;
  std::string image(bytes->view());
  for (const StoredBlock& block : blocks) {
    std::string stored = image.substr(block.range.begin - begin, block.range.size());
    if (Block::Verify(stored, block.seed, block.space_id)) continue;
    const std::string guess = co_await GuessBlock(
        executor, repair, slot, MakePageBlock(indexes, block), std::move(stored), older_runs);
    // Without a guess the stored bytes remain, because its damage may be in another chunk.
    if (guess.empty()) {
      if (block.range.begin >= chunk.begin && block.range.end <= chunk.end) co_return false;
      continue;
    }
    image.replace(block.range.begin - begin, guess.size(), guess);
  }
  co_return file.CountIntactBytes(chunk.begin,
                                  std::string_view(image).substr(chunk.begin - begin)) > 0;
}

}  // namespace pinkv::range

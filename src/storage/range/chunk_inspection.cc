#include "storage/range/chunk_inspection.h"

#include <algorithm>
#include <ranges>

#include "storage/files/chunk_restoration.h"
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

Task<bool> HasDamagedBlock(std::span<const GroupIndex> indexes, FileRange chunk) {
  const std::vector<StoredBlock> blocks = ListBlocks(indexes, chunk);
  if (blocks.empty()) co_return false;
  const SectionFile& file = *indexes.front().group->file;
  const uint64_t begin = std::min(chunk.begin, blocks.front().range.begin);
  const uint64_t end = std::max(chunk.end, blocks.back().range.end);
  const Result<Buffer> bytes = co_await file.data_file()->file().Read(begin, end - begin);
  // If the chunk is intact now, the earlier read was wrong.
  if (!bytes || file.CountIntactBytes(chunk.begin, bytes->view().substr(chunk.begin - begin)) > 0)
    co_return true;
  co_return std::ranges::any_of(blocks, [&](const StoredBlock& block) {
    return !Block::Verify(bytes->view().substr(block.range.begin - begin, block.range.size()),
                          block.seed, block.space_id);
  });
}

Task<bool> VerifyWithCorrectedBlocks(Executor& executor, std::span<const GroupIndex> indexes,
                                     FileRange chunk) {
  std::vector<ChunkPart> parts;
  for (const StoredBlock& block : ListBlocks(indexes, chunk)) {
    parts.push_back({block.range, [block](std::string_view bytes) {
                       return Block::Verify(bytes, block.seed, block.space_id);
                     }});
  }
  co_return co_await CanRestoreChunk(executor, *indexes.front().group->file, chunk, parts);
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

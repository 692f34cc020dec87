#include "storage/range/block_rebuilder.h"

#include <ranges>
#include <set>

#include "base/checksum.h"
#include "base/logging.h"
#include "storage/range/damaged_block.h"

namespace pinkv::range {
namespace {

constexpr Duration kPeerPollInterval = 20ms;
// The repair is then deferred, while the other copy's rebuild continues.
constexpr Duration kPeerRebuildTimeout = 10s;
constexpr size_t kMaxRecentGuessCount = 64;

// Returns zeros in place of each sector that cannot be read.
Task<Result<std::string>> ReadStoredBytes(SectionFileRef file, FileRange range) {
  std::string bytes;
  for (uint64_t offset = range.begin, step_bytes = kChunkBytes; offset < range.end;) {
    const uint64_t size = std::min(range.end, AlignDown(offset, step_bytes) + step_bytes) - offset;
    const Result<Buffer> step = co_await file->data_file()->file().Read(offset, size);
    if (step) {
      bytes.append(step->view());
    } else if (!IsMediaError(step.error())) {
      co_return std::unexpected(step.error());
    } else if (std::exchange(step_bytes, kBlockSize) != kBlockSize) {
      continue;
    }
    offset += size;
    bytes.resize(offset - range.begin);
  }
  co_return bytes;
}

// Oldest first, because the weights of a block follow from the older layers.
std::vector<PageBlock> ListSkippedBlocks(std::span<const LayerPage> layers) {
  std::vector<PageBlock> blocks;
  for (const LayerPage& layer : std::views::reverse(layers)) {
    blocks.insert(blocks.end(), layer.skipped_blocks.begin(), layer.skipped_blocks.end());
  }
  return blocks;
}

// Whole chunks of one section.
struct ChunkImage {
  // Copies the part of `source`, which is at `offset` in the file, that lies within `range`.
  void Overwrite(uint64_t offset, std::string_view source) {
    const uint64_t begin = std::max(offset, range.begin);
    const uint64_t end = std::min(offset + source.size(), range.end);
    if (begin < end) source.copy(&bytes[begin - range.begin], end - begin, begin - offset);
  }

  Task<bool> IsIntact(Executor& executor) const {
    for (size_t index = 0; index * kChunkBytes < bytes.size(); ++index) {
      co_await executor.Yield();
      const auto chunk = std::string_view(bytes).substr(index * kChunkBytes, kChunkBytes);
      if (ComputeChecksum(chunk) != checksums[index]) co_return false;
    }
    co_return true;
  }

  FileRange range;
  std::string bytes;
  std::span<const uint64_t> checksums;
};

}  // namespace

Task<Result<MemberInterval>> BlockRebuilder::RebuildOnAllCopies(MemberInterval interval) {
  PageReader reader(context_, BlockCheck::kPartial);
  if (const auto layers = co_await ReadLayers(reader, interval);
      !ListUntriedBlocks(layers).empty()) {
    CO_RETURN_IF_ERROR(co_await RebuildBlocks(ListSkippedBlocks(layers)));
  }
  std::vector<PageBlock> failed = ListSkippedBlocks(co_await ReadLayers(reader, interval));
  if (failed.empty()) co_return interval;

  const MonotonicTime deadline = context_.runtime.Now() + kPeerRebuildTimeout;
  while (context_.runtime.Now() < deadline) {
    CO_ASSIGN_OR_RETURN(MemberCandidates page, co_await context_.repair->FetchCandidates(interval));
    if (!page.is_rebuilding) {
      // The other copies may have more versions now. Each attempt reads the block's whole key
      // interval, so a block is retried only at its two ends.
      std::erase_if(failed, [&](const PageBlock& block) {
        return block.group->GetSeparator(block.block_index) < page.interval.begin &&
               page.interval.end && (!block.end || *block.end > *page.interval.end);
      });
      CO_RETURN_IF_ERROR(co_await RebuildBlocks(std::move(failed)));
      co_return std::move(page.interval);
    }
    co_await context_.runtime.Sleep(kPeerPollInterval);
  }
  co_return MakeError(ErrorCode::kUnavailable, "another copy is rebuilding blocks of slot {}",
                      interval.slot);
}

Task<MemberCandidates> BlockRebuilder::ReadCandidates(MemberInterval interval) {
  PageReader reader(context_, BlockCheck::kPartial);
  std::vector<LayerPage> layers = co_await ReadLayers(reader, interval);
  std::vector<PageBlock> blocks = ListSkippedBlocks(layers);
  MemberCandidates page{.interval = std::move(interval),
                        .is_rebuilding = !ListUntriedBlocks(layers).empty()};
  for (LayerPage& layer : layers) {
    for (auto& [key, sum] : layer.entries) {
      page.AddVersion(key, sum.is_removal ? std::nullopt : std::optional(std::move(sum.value)));
    }
    for (const PageBlock& block : layer.skipped_blocks) {
      if (page.interval.is_by_score) break;
      const auto stored = co_await ReadStoredBytes(block.group->file, block.GetFileRange());
      if (!stored) continue;
      for (const Entry& entry : ListSurvivingEntries(*stored)) {
        page.AddVersion(std::string(entry.key), GetVersion(entry));
      }
    }
  }
  const auto rebuild_blocks = [](BlockRebuilder& self, std::vector<PageBlock> skipped) -> Task<> {
    // After an error the blocks stay untried, so the next request starts another attempt.
    std::ignore = co_await self.RebuildBlocks(std::move(skipped));
  };
  if (page.is_rebuilding && task_.empty()) task_.Spawn(rebuild_blocks(*this, std::move(blocks)));
  co_return page;
}

Task<std::vector<LayerPage>> BlockRebuilder::ReadLayers(PageReader& reader,
                                                        MemberInterval& interval) {
  std::vector<Task<LayerPage>> reads;
  visit_memtables_(GetKeySpace(interval),
                   [&](Slices& memtables) { reads.push_back(reader.Read(memtables, interval)); });
  Slices slices;
  runs_.AppendSlices(GetKeySpace(interval), slices);
  for (const RunSlice& slice : slices.runs) {
    reads.push_back(reader.Read(Slices{.runs = {slice}}, interval));
  }
  std::vector<LayerPage> layers;
  for (Task<LayerPage>& read : reads) {
    layers.push_back(co_await read);
    LimitInterval(interval, layers.back().interval.end);
  }
  co_return layers;
}

std::vector<PageBlock> BlockRebuilder::ListUntriedBlocks(std::span<const LayerPage> layers) const {
  std::vector<PageBlock> blocks;
  for (const LayerPage& layer : layers) {
    for (const PageBlock& block : layer.skipped_blocks) {
      if (block.FindRebuiltBytes(*context_.repair) == nullptr) blocks.push_back(block);
    }
  }
  return blocks;
}

// The first pass takes the untried blocks, or all if there is none. A success repeats the others.
Task<Status> BlockRebuilder::RebuildBlocks(std::vector<PageBlock> blocks) {
  RepairSource& repair = *context_.repair;
  const auto is_untried = [&](const PageBlock& block) {
    return block.FindRebuiltBytes(repair) == nullptr;
  };
  bool retries_failures = std::ranges::none_of(blocks, is_untried);
  for (bool has_progress = true; std::exchange(has_progress, false); retries_failures = true) {
    if (retries_failures) {
      std::erase_if(recent_guesses_, [](const auto& entry) { return !entry.second.is_verified; });
    }
    for (const PageBlock& block : blocks) {
      const Semaphore::Permit permit = co_await mutex_.Acquire();
      if (!is_untried(block) && (!retries_failures || !block.FindRebuiltBytes(repair)->empty())) {
        continue;
      }
      CO_ASSIGN_OR_RETURN(BlockGuesses guesses, co_await GuessBlock(block));
      std::string bytes;
      if (guesses.is_verified) {
        bytes = std::move(guesses.blocks.front());
      } else if (!guesses.blocks.empty()) {
        CO_ASSIGN_OR_RETURN(bytes, co_await VerifyWithChunks(block, std::move(guesses)));
      }
      if (bytes.empty()) continue;
      const DataFile& file = *block.group->file->data_file();
      LogInfo("rebuilt the block at offset {} of {}", block.GetFileRange().begin, file.path());
      repair.SetRebuiltBlock(file, block.GetFileRange().begin, std::move(bytes));
      has_progress = true;
    }
  }
  // Not earlier, because other copies wait only for untried blocks. A rebuilt block stays.
  for (const PageBlock& block : blocks) {
    repair.SetRebuiltBlock(*block.group->file->data_file(), block.GetFileRange().begin, "");
  }
  co_return {};
}

Task<Result<BlockGuesses>> BlockRebuilder::GuessBlock(PageBlock block) {
  const SectionFileRef& file = block.group->file;
  const FileRange range = block.GetFileRange();
  const std::pair id(file->data_file()->id(), range.begin);
  if (const auto recent = recent_guesses_.find(id); recent != recent_guesses_.end()) {
    co_return recent->second;
  }
  const auto has_block = [&](const LayerPage& layer) {
    return std::ranges::any_of(layer.skipped_blocks, [&](const PageBlock& skipped) {
      return skipped.group == block.group && skipped.block_index == block.block_index;
    });
  };
  const SlotId slot = file->sections().FindSectionAt(range.begin)->slot;
  MemberInterval remaining =
      MakeWholeInterval({{slot, block.extent.collection}, block.extent.ordering});
  remaining.begin = block.group->GetSeparator(block.block_index);
  remaining.end = block.end;
  CO_ASSIGN_OR_RETURN(std::string stored, co_await ReadStoredBytes(file, range));
  BlockCandidates candidates(block);
  // The repair derives an ordering by score from the one by field.
  std::optional<DamagedBlock> damaged;
  if (!remaining.is_by_score) damaged.emplace(block, file->salt(), stored);
  PageReader reader(context_, BlockCheck::kPartial);
  while (true) {
    CO_ASSIGN_OR_RETURN(MemberCandidates page,
                        co_await context_.repair->FetchCandidates(remaining));
    const std::vector<LayerPage> layers = co_await ReadLayers(reader, page.interval);
    const auto layer = std::ranges::find_if(layers, has_block);
    if (layer == layers.end()) co_return BlockGuesses{};  // It is readable, or has been replaced.
    candidates.AddPage(page, layers, layer - layers.begin());
    if (damaged) AddVersions(*damaged, page, {std::next(layer), layers.end()});
    if (page.interval.end == remaining.end) break;
    remaining.begin = std::move(*page.interval.end);
  }
  BlockGuesses guesses = co_await candidates.MakeGuesses(context_.runtime, std::move(stored));
  if (damaged && !guesses.is_verified) {
    if (std::string rebuilt = co_await damaged->Rebuild(context_.runtime); !rebuilt.empty()) {
      // Without a salt, only the chunk's checksum shows that the block is current.
      guesses.is_verified = file->salt() != 0;
      if (guesses.is_verified) guesses.blocks.clear();
      guesses.blocks.insert(guesses.blocks.begin(), std::move(rebuilt));
    } else if (std::string guess = damaged->MakeGuess();
               !guess.empty() && std::ranges::count(guesses.blocks, guess) == 0) {
      guesses.blocks.push_back(std::move(guess));
    }
  }
  if (recent_guesses_.size() == kMaxRecentGuessCount) recent_guesses_.clear();
  if (range.size() <= kChunkBytes) recent_guesses_[id] = guesses;
  co_return guesses;
}

// A bad sector takes the checksum of one block, and the start of the next block or index.
Task<Result<std::string>> BlockRebuilder::VerifyWithChunks(PageBlock block, BlockGuesses guesses) {
  const SectionFileRef& file = block.group->file;
  const FileRange range = block.GetFileRange();
  const Section section = *file->sections().FindSectionAt(range.begin);
  const Result<SectionDirectory> directory = co_await file->ReadDirectory();
  if (!directory && IsMediaError(directory.error())) co_return std::string();
  CO_RETURN_IF_ERROR(directory);
  const SectionDirectory selected = directory->DropSlots(~SlotSet(section.slot));
  ChunkImage image{
      .range = {file->FindChunk(range.begin).begin, file->FindChunk(range.end - 1).end}};
  image.checksums = std::span(selected.chunk_checksums)
                        .subspan((image.range.begin - section.offset) / kChunkBytes);
  CO_ASSIGN_OR_RETURN(image.bytes, co_await ReadStoredBytes(file, image.range));

  std::map<uint64_t, BlockGuesses> guesses_by_offset;
  std::set<const BlockGroup*> groups;
  size_t variant_count = 1;
  PageReader reader(context_, BlockCheck::kBlockOnly);
  for (const PageBlock& other : ListBlocks(*file, section.slot, image.range)) {
    const BlockGroup& group = *other.group;
    if (groups.insert(&group).second && file->index_copy_offset()) {
      const uint64_t offset = group.file_offset + group.GetDataSize();
      const auto index = co_await file->ReadCopiedIndex({offset, offset + group.index_size});
      if (index) image.Overwrite(offset, index->view().substr(0, group.index_size));
    }
    const auto [offset, end] = other.GetFileRange();
    if (offset == range.begin || end <= image.range.begin) continue;
    if (const Result<std::string> bytes = co_await reader.ReadBlock(other)) {
      image.Overwrite(offset, *bytes);
      continue;
    }
    CO_ASSIGN_OR_RETURN(BlockGuesses other_guesses, co_await GuessBlock(other));
    // Without a guess the stored bytes remain, because its damage may be in another chunk.
    if (other_guesses.blocks.empty()) continue;
    variant_count = std::max(variant_count, other_guesses.blocks.size());
    guesses_by_offset.emplace(offset, std::move(other_guesses));
  }
  for (size_t variant = 0; variant < variant_count; ++variant) {
    for (const auto& [offset, other] : guesses_by_offset) {
      image.Overwrite(offset, other.blocks[variant % other.blocks.size()]);
    }
    for (std::string& guess : guesses.blocks) {
      image.Overwrite(range.begin, guess);
      if (co_await image.IsIntact(context_.runtime)) co_return std::move(guess);
    }
  }
  co_return std::string();
}

// The last block of a group also stands for the group's index.
std::vector<PageBlock> BlockRebuilder::ListBlocks(const SectionFile& file, SlotId slot,
                                                  FileRange range) const {
  std::vector<PageBlock> blocks;
  for (const RunRef& run : runs_.GetRuns()) {
    const auto part = std::ranges::lower_bound(run->parts(), slot, {}, &SlotRun::slot);
    if (part == run->parts().end() || (*part)->slot != slot) continue;
    for (const Extent& extent : (*part)->extents) {
      const BlockGroup& group = *extent.group;
      if (group.file.get() != &file) continue;
      for (size_t index = extent.first_block; index <= extent.last_block; ++index) {
        const uint64_t offset = group.file_offset + group.blocks[index].offset;
        const uint64_t index_size = index + 1 == group.blocks.size() ? group.index_size : 0;
        if (offset >= range.end || offset + group.blocks[index].size + index_size <= range.begin) {
          continue;
        }
        PageBlock& block = blocks.emplace_back(group.shared_from_this(), extent, index);
        const RunSlice slice{run->FindExtents({{slot, extent.collection}, extent.ordering})};
        if (BlockPosition next{&extent, index}; slice.Advance(next, Direction::kAscending)) {
          block.end = next.group().GetSeparator(next.block_index);
        }
      }
    }
  }
  return blocks;
}

}  // namespace pinkv::range

#include "storage/range/lost_range_loader.h"

#include <algorithm>

#include "base/serialization.h"
#include "storage/range/bit_correction.h"
#include "storage/range/page_reader.h"

namespace pinkv::range {
namespace {

// Builds `block` from the markers that other copies have in its key interval. Returns an empty
// string if those do not fit into one block.
Task<std::string> BuildFromOtherCopies(RepairSource& repair, SlotId slot, const PageBlock& block,
                                       uint64_t seed) {
  MemberInterval remaining = MakeWholeInterval({{slot, kLostRangeCollection}});
  remaining.begin = block.group->GetSeparator(block.block_index);
  remaining.end = block.end;
  BlockBuilder builder;
  while (true) {
    Result<MemberCandidates> page = co_await repair.FetchCandidates(remaining);
    if (!page) co_return "";
    for (const auto& [field, versions] : page->versions) {
      const Entry entry{field, "", 1};
      if (!builder.empty() && !builder.HasCapacityFor(entry)) co_return "";
      builder.Add(entry);
    }
    if (page->interval.end == remaining.end) break;
    remaining.begin = std::move(*page->interval.end);
  }
  co_return builder.empty() ? std::string() : std::string(builder.Finish(seed));
}

// Returns the original bytes of the damaged `block`, as its own checksum or those of its chunks
// confirm, or an empty string.
Task<Result<std::string>> RebuildMarkerBlock(StorageContext& context, SlotId slot,
                                             const PageBlock& block) {
  const SectionFile& file = *block.group->file;
  const FileRange range = block.GetFileRange();
  const FileRange chunks{file.FindChunk(range.begin).begin, file.FindChunk(range.end - 1).end};
  CO_ASSIGN_OR_RETURN(const Buffer stored_chunks,
                      co_await file.data_file()->file().Read(chunks.begin, chunks.size()));
  std::string image(stored_chunks.view());
  std::string stored = image.substr(range.begin - chunks.begin, range.size());
  const uint64_t seed =
      ComputeBlockSeed(file.salt(), kLostRangeCollection,
                       block.group->offset_in_section + block.position().info().offset);
  const auto is_intact = [&] { return Block::Verify(stored, seed, Ordering::kByField); };
  // PageReader rejects a block with a valid checksum if it may be outdated.
  const bool is_outdated = is_intact();
  if (!is_outdated && stored.size() <= kMaxCorrectedBlockBytes &&
      co_await CorrectWrongByte(context.runtime, std::span(stored), is_intact)) {
    co_return stored;
  }
  do {
    std::string guess = co_await BuildFromOtherCopies(*context.repair, slot, block, seed);
    if (guess.size() != stored.size()) continue;
    if (!is_outdated && guess.ends_with(stored.substr(stored.size() - sizeof(uint64_t)))) {
      co_return guess;
    }
    image.replace(range.begin - chunks.begin, guess.size(), guess);
    if (file.CountIntactBytes(chunks.begin, image) == image.size()) co_return guess;
  } while (context.repair->RequireMoreCandidates());
  co_return std::string();
}

Task<Result<std::string>> ReadMarkerBlock(StorageContext& context, SlotId slot,
                                          const PageBlock& block) {
  PageReader reader(context, BlockCheck::kBlockOnly);
  Result<std::string> bytes = co_await reader.ReadBlock(block);
  if (bytes || bytes.error().code != ErrorCode::kCorruption) co_return bytes;
  const FileRef& file = block.group->file->data_file();
  context.repair->ReportDamage(file, bytes.error());
  CO_ASSIGN_OR_RETURN(std::string rebuilt, co_await RebuildMarkerBlock(context, slot, block));
  if (rebuilt.empty()) co_return bytes;
  context.repair->SetRebuiltBlock(*file, block.GetFileRange().begin, rebuilt);
  co_return rebuilt;
}

// Adds the weight of each marker in `slice` to `weights`, by its encoded interval.
Task<Status> AddMarkerWeights(StorageContext& context, SlotId slot, RunSlice slice,
                              std::map<std::string, int>& weights) {
  BlockPosition position = slice.GetFirstBlock(Direction::kAscending);
  for (bool has_next = true; has_next;) {
    PageBlock block{position.group().shared_from_this(), *position.extent, position.block_index,
                    std::nullopt};
    has_next = slice.Advance(position, Direction::kAscending);
    if (has_next) block.end = position.group().GetSeparator(position.block_index);
    CO_ASSIGN_OR_RETURN(const std::string bytes, co_await ReadMarkerBlock(context, slot, block));
    const Block view(bytes);
    for (size_t index = 0; index < view.count(); ++index) {
      const Entry entry = view.GetEntry(index);
      weights[std::string(entry.key)] += entry.weight;
    }
  }
  co_return {};
}

}  // namespace

Task<Result<LostRanges>> LoadLostRanges(StorageContext& context, std::span<const RunRef> runs) {
  Result<LostRanges> verified = co_await LostRanges::Load(context, runs);
  if (verified || context.repair == nullptr || !IsMediaError(verified.error())) co_return verified;

  std::map<std::string, int> weights;
  for (const RunRef& run : runs) {
    for (const SlotRunRef& part : run->parts()) {
      const RunSlice slice{run->FindExtents({{part->slot, kLostRangeCollection}})};
      if (slice.extents.empty()) continue;
      CO_RETURN_IF_ERROR(co_await AddMarkerWeights(context, part->slot, slice, weights));
    }
  }
  std::vector<MemberInterval> intervals;
  for (const auto& [field, weight] : weights) {
    if (weight <= 0) continue;
    CO_ASSIGN_OR_RETURN(MemberInterval interval, Decode<MemberInterval>(field));
    intervals.push_back(std::move(interval));
  }
  std::ranges::sort(intervals, {}, &MemberInterval::begin);
  LostRanges lost;
  for (MemberInterval& interval : intervals) lost.Add(std::move(interval));
  co_return lost;
}

}  // namespace pinkv::range

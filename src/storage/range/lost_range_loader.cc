#include "storage/range/lost_range_loader.h"

#include <algorithm>

#include "storage/range/bit_correction.h"
#include "storage/range/page_reader.h"

namespace pinkv::range {
namespace {

// Builds `block` from the markers that other copies have in its key interval. Returns an empty
// string if those do not fit into one block.
Task<std::string> BuildFromOtherCopies(RepairSource& repair, SlotId slot, const PageBlock& block,
                                       uint64_t seed) {
  MemberInterval remaining = block.GetInterval(slot);
  BlockBuilder builder(block.group->version);
  while (true) {
    Result<MemberCandidates> page = co_await repair.FetchCandidates(remaining);
    if (!page) co_return "";
    for (const auto& [field, versions] : page->versions) {
      if (versions.empty() || !versions.front()) continue;
      const Entry entry{field, *versions.front(), 1};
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
  const uint64_t seed = block.position().GetChecksumSeed();
  const auto is_intact = [&] { return Block::Verify(stored, seed, KeySpaceId::kByField); };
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
  PageReader reader(context, BlockCheck::kChecksumOnly);
  Result<std::string> bytes = co_await reader.ReadBlock(block);
  if (bytes || bytes.error().code != ErrorCode::kCorruption) co_return bytes;
  const FileRef& file = block.group->file->data_file();
  context.repair->ReportDamage(file, bytes.error());
  CO_ASSIGN_OR_RETURN(std::string rebuilt, co_await RebuildMarkerBlock(context, slot, block));
  if (rebuilt.empty()) co_return bytes;
  context.repair->SetRebuiltBlock(*file, block.GetFileRange().begin, rebuilt);
  co_return rebuilt;
}

Task<Status> AddMarkers(StorageContext& context, SlotId slot, RunSlice slice,
                        std::map<std::string, std::string>& markers) {
  BlockPosition position = slice.GetFirstBlock(Direction::kAscending);
  do {
    const PageBlock block = PageBlock::Create(slice, position);
    CO_ASSIGN_OR_RETURN(const std::string bytes, co_await ReadMarkerBlock(context, slot, block));
    const Block view(bytes);
    for (size_t index = 0; index < view.count(); ++index) {
      markers.emplace(view.GetKey(index), view.GetEntry(index).value);
    }
  } while (slice.Advance(position, Direction::kAscending));
  co_return {};
}

}  // namespace

Task<Result<LostRanges>> LoadLostRanges(StorageContext& context, std::span<const RunRef> runs,
                                        const std::optional<RangeMetadata>& metadata) {
  Result<LostRanges> verified = co_await LostRanges::Load(context, runs);
  if (verified || context.repair == nullptr || !IsMediaError(verified.error())) co_return verified;
  if (metadata) co_return LostRanges::Decode(metadata->loss_markers);

  std::map<std::string, std::string> markers;
  for (const RunRef& run : runs) {
    for (const SlotRunRef& part : run->parts()) {
      const RunSlice slice{run->FindExtents({{part->slot, kLostRangeCollection}})};
      if (slice.extents.empty()) continue;
      CO_RETURN_IF_ERROR(co_await AddMarkers(context, part->slot, slice, markers));
    }
  }
  co_return LostRanges::Decode(markers);
}

}  // namespace pinkv::range

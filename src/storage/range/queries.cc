#include "storage/range/queries.h"

#include "storage/range/bloom_filter.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

// The rank of one key: first bounded from memtables and block indexes, then exact on demand.
class RankEstimate {
 public:
  RankEstimate(const Slices& slices, std::string_view key) : key_(key) {
    // The memtable searches overlap the prefetches that FindBlock starts.
    for (const RunSlice& slice : slices.runs) positions_.push_back(slice.FindBlock(key));
    for (const MemtableSlice& slice : slices.memtables) {
      known_weight_ += slice.tree->SumWeightsBelow(slice.space, key);
    }
    for (const BlockPosition& position : positions_) {
      known_weight_ += position.GetWeightBefore();
      min_block_weight_ += position.info().weights.minimum;
      max_block_weight_ += position.info().weights.maximum;
    }
  }

  // A block has no key below its separator, so it needs no read if that is the key.
  RankEstimate& OmitBlocksStartingAtKey() {
    const auto omitted = std::ranges::partition(positions_, [&](const BlockPosition& position) {
      return position.group().GetSeparator(position.block_index) != key_;
    });
    for (const BlockPosition& position : omitted) {
      min_block_weight_ -= position.info().weights.minimum;
      max_block_weight_ -= position.info().weights.maximum;
    }
    positions_.erase(omitted.begin(), omitted.end());
    return *this;
  }

  int64_t ComputeRank(BlockLoader& blocks) const {
    absl::InlinedVector<EntryRange, 8> likely_entries;
    for (const BlockPosition& position : positions_)
      likely_entries.push_back(position.PrefetchLikelyEntries(key_));
    int64_t rank = known_weight_;
    for (size_t index = 0; index < positions_.size(); ++index) {
      if (const std::optional<Block> block = blocks.FetchForSearch(positions_[index])) {
        rank += block->SumWeightsBefore(block->FindLowerBound(key_, likely_entries[index]));
      }
    }
    return rank;
  }

  bool IsAtMost(int64_t rank, BlockLoader& blocks) const {
    if (known_weight_ + max_block_weight_ <= rank) return true;
    return known_weight_ + min_block_weight_ <= rank && ComputeRank(blocks) <= rank;
  }

 private:
  std::string_view key_;
  absl::InlinedVector<BlockPosition, 8> positions_;
  int64_t known_weight_ = 0;
  int64_t min_block_weight_ = 0;
  int64_t max_block_weight_ = 0;
};

// Like CountedTree::Bisect, over the block separators of `slice`.
void BisectSeparators(const RunSlice& slice, absl::FunctionRef<bool(std::string_view)> is_low) {
  const Extent& extent = *--std::partition_point(
      slice.extents.begin() + 1, slice.extents.end(),
      [&](const Extent& next) { return is_low(next.group->GetSeparator(next.first_block)); });
  const BlockInfo* blocks = extent.group->blocks.data();
  std::ignore = std::partition_point(
      blocks + extent.first_block + 1, blocks + extent.last_block + 1,
      [&](const BlockInfo& block) { return is_low(extent.group->GetSeparator(&block - blocks)); });
}

}  // namespace

std::optional<Entry> FindInMemtables(const Slices& slices, std::string_view key) {
  for (const MemtableSlice& slice : slices.memtables) {
    if (const auto entry = slice.tree->Find(slice.space, key)) return entry;
  }
  return std::nullopt;
}

std::optional<Entry> FindInRuns(const Slices& slices, BlockLoader& blocks, CollectionId collection,
                                std::string_view key) {
  if (slices.runs.empty()) return std::nullopt;
  const uint64_t hash =
      ComputeFilterHash(collection, key, slices.runs.front().extents.front().space_id);
  absl::InlinedVector<const Extent*, 8> extents;
  for (const RunSlice& slice : slices.runs) {
    PrefetchFilterLine(extents.emplace_back(&slice.FindExtent(key))->group->filter, hash);
  }
  for (const Extent* extent : extents) {
    if (!MayContain(extent->group->filter, hash)) continue;
    const BlockPosition position = RunSlice::FindBlock(*extent, key);
    const std::optional<Block> block = blocks.FetchForSearch(position);
    if (!block) break;
    const size_t index = block->FindLowerBound(key, position.PrefetchLikelyEntries(key));
    if (index == block->count()) continue;
    if (const Entry entry = block->GetEntry(index); entry.key == key) return entry;
  }
  return std::nullopt;
}

int64_t CountKeysBelow(const Slices& slices, BlockLoader& blocks, std::string_view key) {
  return RankEstimate(slices, key).ComputeRank(blocks);
}

void FetchRankBlocks(const Slices& slices, BlockLoader& blocks, std::string_view key) {
  absl::InlinedVector<BlockPosition, 8> positions;
  for (const RunSlice& slice : slices.runs) positions.push_back(slice.FindBlock(key));
  for (const BlockPosition& position : positions) position.PrefetchLikelyEntries(key);
  for (const BlockPosition& position : positions) blocks.RequestBlock(position);
}

std::optional<RankedKey> InterpolateFieldKey(const Slices& slices, BlockLoader& blocks,
                                             int64_t rank) {
  // Each step reduces the distance to about its square root.
  constexpr int kMaxStepCount = 6;
  constexpr int64_t kMaxDistance = 32;
  const double hashes_per_key = 0x1p32 / static_cast<double>(slices.GetTotalWeight());
  double hash = 0;
  int64_t key_rank = 0;
  for (int step = 0; step < kMaxStepCount; ++step) {
    const int64_t distance = rank - kMaxDistance / 2 - key_rank;
    hash = std::clamp<double>(hash + hashes_per_key * static_cast<double>(distance), 0, UINT32_MAX);
    const FieldKey key(static_cast<uint32_t>(hash));
    key_rank = CountKeysBelow(slices, blocks, key.view());
    if (blocks.has_missing_blocks()) break;
    if (key_rank <= rank && rank - key_rank <= kMaxDistance)
      return RankedKey{std::string(key.view()), static_cast<uint64_t>(key_rank)};
  }
  return std::nullopt;
}

std::optional<std::string_view> FindKeyAtRank(const Slices& slices, BlockLoader& blocks,
                                              int64_t rank) {
  // The key is in [low, high). Each layer narrows the interval to one block or one entry.
  std::string_view low;
  std::optional<std::string_view> high;
  const auto narrow = [&](std::string_view key) {
    if (key <= low || blocks.has_missing_blocks()) return true;
    if (high && key >= *high) return false;
    const bool is_low = RankEstimate(slices, key).OmitBlocksStartingAtKey().IsAtMost(rank, blocks);
    (is_low ? low : high.emplace()) = key;
    return is_low;
  };
  // The oldest run is the largest, and leaves the least to do for the other layers.
  for (auto slice = slices.runs.rbegin(); slice != slices.runs.rend(); ++slice) {
    BisectSeparators(*slice, narrow);
  }
  for (const MemtableSlice& slice : slices.memtables) slice.tree->Bisect(slice.space, narrow);
  if (blocks.has_missing_blocks()) return std::nullopt;

  int64_t live_count = CountKeysBelow(slices, blocks, low);
  if (blocks.has_missing_blocks()) return std::nullopt;
  for (MergingCursor cursor(slices, blocks, Direction::kAscending, low); cursor.HasNext();) {
    const MergedEntry entry = cursor.TakeNext();
    live_count += entry.weight;
    if (live_count > rank) return entry.key;
  }
  return std::nullopt;
}

}  // namespace pinkv::range

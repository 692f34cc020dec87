// Navigation over the blocks that one run has for one key space. Reads no disk.
#pragma once

#include <optional>
#include <span>

#include "storage/range/block_group.h"

namespace pinkv::range {

// The blocks of one key space within one group.
struct Extent {
  CollectionId collection;
  const BlockGroup* group = nullptr;
  uint64_t separator_word = 0;  // Of the first block.
  // Added to BlockInfo::weight_before, gives the key space's weight before a block in this run.
  int64_t weight_base : 42 = 0;
  uint64_t first_block : 9 = 0;
  uint64_t last_block : 9 = 0;
  KeySpaceId space_id : 4 = KeySpaceId::kByField;
};
static_assert(sizeof(Extent) == 32 && kMaxBlocksPerGroup <= 1 << 9 && kKeySpaceCount <= 1 << 4);

struct BlockPosition {
  const Extent* extent = nullptr;
  size_t block_index = 0;  // In the extent's group.

  const BlockGroup& group() const { return *extent->group; }
  const BlockInfo& info() const { return group().blocks[block_index]; }
  int64_t GetWeightBefore() const { return extent->weight_base + info().weight_before; }
  uint64_t GetChecksumSeed() const {
    return ComputeBlockSeed(group().file->salt(), extent->collection,
                            group().offset_in_section + info().offset);
  }
  // Interpolates where a cached block has `key`, and prefetches those entries.
  EntryRange PrefetchLikelyEntries(std::string_view key) const;
};

// A nonempty key space of a run. The run outlives it.
struct RunSlice {
  std::span<const Extent> extents;
  size_t run_index = 0;  // Identifies the run to a BlockSource.

  int64_t GetTotalWeight() const;
  // The only extent, and the only block, that can contain `key`.
  const Extent& FindExtent(std::string_view key) const;
  static BlockPosition FindBlock(const Extent& extent, std::string_view key);
  BlockPosition FindBlock(std::string_view key) const { return FindBlock(FindExtent(key), key); }
  BlockPosition GetFirstBlock(Direction direction) const;
  // Returns false at the end of the slice.
  bool Advance(BlockPosition& position, Direction direction) const;
};

// Supplies blocks to synchronous code.
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // Returns nullopt, and remembers the request, if the block is not in memory.
  virtual std::optional<Block> Fetch(const RunSlice& slice, BlockPosition position) = 0;
};

// Fails with kCorruption, naming the file and offset, unless `bytes` are the block at `position`.
Status VerifyBlock(BlockPosition position, std::string_view bytes);

}  // namespace pinkv::range

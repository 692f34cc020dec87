// A block group: consecutive blocks of one section, with one index and one Bloom filter. Groups
// bound the memory and time of building or loading an index. See docs/formats/range-run.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/files/section_file.h"
#include "storage/log/change_position.h"
#include "storage/range/block.h"
#include "storage/range/block_cache.h"
#include "storage/range/tombstones.h"

namespace pinkv::range {

struct BlockInfo {
  // `bytes` are verified.
  void AddToCache(BlockCache& cache, std::string_view bytes) const {
    stored_count = Block(bytes).GetStoredCount();
    cache.Insert(cached, bytes);
  }
  // Requires cached.is_cached().
  Block GetCachedBlock() const { return {{cached.GetBytes(), size}, stored_count}; }

  uint32_t separator_end = 0;  // In BlockGroup::separators.
  uint32_t offset = 0;         // From the start of the group.
  uint32_t size = 0;
  int32_t weight_before = 0;  // Of the group's earlier blocks.
  BlockWeights weights;
  mutable uint16_t stored_count = 0;  // Known once the block is cached.
  mutable BlockCache::Handle cached;
};

struct BlockGroup : std::enable_shared_from_this<BlockGroup> {
  // A block's separator is above every earlier key of its key space, and not above its own keys.
  std::string_view GetSeparator(size_t block_index) const {
    const size_t begin = block_index == 0 ? 0 : blocks[block_index - 1].separator_end;
    return {separators.data() + begin, blocks[block_index].separator_end - begin};
  }
  // The total size of the blocks.
  uint32_t GetDataSize() const {
    return blocks.empty() ? 0 : blocks.back().offset + blocks.back().size;
  }
  size_t GetMemoryBytes() const;
  void AddBlock(std::string_view separator, size_t size, BlockWeights weights);
  // Applies to the blocks from `first_block` on, which is above that of earlier calls.
  void SetLastChange(size_t first_block, ChangePosition position);
  // As the file stores it. See ChangeTracker.
  ChangePosition GetLastChange(size_t block_index) const;
  // Version 2 only. In key order, and they begin above the entries of the earlier groups. The last
  // group of a slot may have only these, and no block.
  const std::vector<RangeTombstone>& tombstones() const;
  void AddTombstone(RangeTombstone tombstone);
  // Sets index_size and index_checksum.
  void DescribeEncodedIndex(std::string_view bytes);

  SectionFileRef file;
  // A file is little larger than a segment, which has at most 1 GiB. The two counts say what the
  // entries make obsolete. They are not stored, so they are 0 in a loaded group.
  uint64_t file_offset : 34 = 0;
  uint64_t obsolete_bytes : 30 = 0;  // An overwritten value counts with the size of the new one.
  uint64_t offset_in_section : 34 = 0;
  uint64_t removal_count : 22 = 0;  // Of members with values, whose sizes are unknown.
  RunVersion version : 8 = RunVersion::kVersion1;
  uint32_t index_size = 0;
  uint32_t index_checksum = 0;  // The last four bytes of the encoded index.
  std::vector<BlockInfo> blocks;
  std::vector<uint64_t> separator_words;  // LoadKeyWord of each separator, for binary search.
  std::string separators;
  std::string filter;
  // By first block. Adjacent extents with one position share an element.
  std::vector<std::pair<size_t, ChangePosition>> last_changes;
  std::unique_ptr<std::vector<RangeTombstone>> stored_tombstones;  // Null in most groups.
};

// The blocks of one key space within a group, as the index stores them.
struct StoredExtent {
  CollectionId collection;
  KeySpaceId space_id = KeySpaceId::kByField;
  uint16_t block_count = 0;
};

// The content of a group's index, which follows its blocks on disk.
struct GroupIndex {
  std::shared_ptr<BlockGroup> group = std::make_shared<BlockGroup>();
  std::vector<StoredExtent> extents;
  uint32_t previous_index_size = 0;  // 0 in the first group of a section.
};

inline constexpr size_t kMaxBlocksPerGroup = 512;

std::string EncodeGroupIndex(const GroupIndex& index, uint64_t checksum_seed = 0);
// Leaves the group's file and offsets unset. Fails with kCorruption or kUnsupportedVersion.
Result<GroupIndex> DecodeGroupIndex(std::string_view bytes, uint64_t checksum_seed = 0);

// Binds a block to its file, collection and position, so that a lost or misdirected write is
// detected.
inline uint64_t ComputeBlockSeed(uint32_t salt, CollectionId collection,
                                 uint64_t offset_in_section) {
  return (uint64_t{salt} << 32) + collection.value + offset_in_section;
}

// The same for a group index. Only a salted file binds it.
inline uint64_t ComputeIndexSeed(uint32_t salt, SlotId slot, uint64_t offset_in_section) {
  return salt == 0 ? 0 : ((uint64_t{salt} + slot.value) << 32) + offset_in_section;
}

}  // namespace pinkv::range

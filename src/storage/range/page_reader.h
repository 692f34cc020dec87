// Reads a bounded prefix of a key interval from given layers, and stops exactly where a damaged
// block begins. Repairs use it instead of a MergingCursor, which fetches blocks ahead of its keys.
#pragma once

#include <map>

#include "storage/log/repair_source.h"
#include "storage/range/merging_cursor.h"

namespace pinkv::range {

inline KeySpace GetKeySpace(const MemberInterval& interval) {
  return {{interval.slot, interval.collection},
          interval.is_by_score ? Ordering::kByScore : Ordering::kByField};
}

inline MemberInterval MakeWholeInterval(const KeySpace& space) {
  return {.slot = space.collection.slot,
          .collection = space.collection.id,
          .is_by_score = space.ordering == Ordering::kByScore};
}

// Lowers the end of `interval` to at most `end`.
void LimitInterval(MemberInterval& interval, std::optional<std::string_view> end);

// The entries of several layers for one key.
struct LayerSum {
  std::string value;  // Of the newest entry.
  int weight = 0;
  bool is_removal = false;  // The newest entry has weight -1.
};

struct PageBlock {
  bool MayContain(std::string_view key) const;
  BlockPosition position() const { return {&extent, block_index}; }
  FileRange GetFileRange() const;
  // See RepairSource::FindRebuiltBlock.
  const std::string* FindRebuiltBytes(const RepairSource& repair) const;

  std::shared_ptr<const BlockGroup> group;
  Extent extent;
  size_t block_index = 0;
  std::optional<std::string> end;  // The separator of the next block.
  bool is_first = false;           // Of its run within the page.
};

struct LayerPage {
  MemberInterval interval;
  std::map<std::string, LayerSum> entries;
  int64_t weight_before = 0;  // Of the runs' keys below the interval.
  // If set, the other results are empty and a block that covers `interval` cannot be read.
  std::optional<Error> damage;
  // For BlockCheck::kPartial: the weight of all keys, unless a skipped block exceeds the interval.
  std::optional<int64_t> total_weight;
  std::vector<PageBlock> skipped_blocks;
};

enum class BlockCheck {
  kChunk,
  // Also accepts a block with a valid checksum, or with one flipped bit, from a chunk with visible
  // damage, and a rebuilt block. It may be outdated, so this is the last resort.
  kBlockOnly,
  // Like kBlockOnly, but skips a damaged block, and each older entry that it may override. Only
  // the newest entry of a key is then meaningful, not its weight.
  kPartial,
  // Like kPartial, but also skips each block of an unsalted file's damaged chunk, so that no entry
  // is outdated.
  kVerifiedPartial,
};

class PageReader {
 public:
  // Reports the damage that it finds. Requires StorageContext::repair.
  explicit PageReader(StorageContext& context, BlockCheck check = BlockCheck::kChunk)
      : context_(context), check_(check) {}

  // Uses `slices` only during the call, so the page shows their state at that moment.
  Task<LayerPage> Read(const Slices& slices, MemberInterval interval);
  Task<Result<std::string>> ReadBlock(const PageBlock& block);

 private:
  struct ReadAhead {
    uint64_t offset = 0;
    Buffer bytes;
    uint64_t failed_end = 0;       // A larger read up to this offset has failed.
    uint64_t uncorrected_end = 0;  // No flipped bit is searched before this offset.
    std::optional<uint64_t> inspected_chunk_offset;  // That chunk has visible damage.
  };

  // `blocks` are ordered from the newest run to the oldest. `page` has the memtables' entries.
  Task<LayerPage> ReadBlocks(LayerPage page, std::vector<PageBlock> blocks);
  Task<LayerPage> ReadIntactBlocks(LayerPage page, std::vector<PageBlock> blocks);
  // Reads the bytes of a block whose chunk has a wrong checksum or is unreadable.
  Task<Result<std::string>> ReadFromDamagedChunk(const PageBlock& block, ReadAhead& buffer);

  StorageContext& context_;
  BlockCheck check_;
  std::map<FileId, ReadAhead> buffers_;
};

}  // namespace pinkv::range

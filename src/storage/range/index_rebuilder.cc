#include "storage/range/index_rebuilder.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/serialization.h"
#include "storage/range/bloom_filter.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

// Holds a group and the index before it, unless its last block is very large.
constexpr uint64_t kMaxWindowBytes = 2 * kMaxBlocksPerGroup * kTargetBlockBytes;
// The extents are at the start of an index.
constexpr size_t kMaxExtentListBytes = 16 * kMaxBlocksPerGroup;
constexpr size_t kOffsetsPerStep = 4096;
// See docs/formats/range-run.md.
constexpr std::array<size_t, 2> kFilterBitCounts = {10, 24};

using CollectionIds = std::set<CollectionId, std::greater<>>;

struct FoundBlock {
  std::string_view bytes;
  CollectionId collection;
  KeySpaceId space_id = KeySpaceId::kByField;
};

// Any offset of the damaged `index` may be the start of one.
CollectionIds ListPossibleCollections(std::string_view index) {
  CollectionIds ids;
  for (size_t offset = 0; offset < std::min(index.size(), kMaxExtentListBytes); ++offset) {
    ids.insert(CollectionId{ByteReader(index.substr(offset)).ReadVarint()});
  }
  return ids;
}

// Returns nullopt unless the first and last entries have the structure of some ordering.
std::optional<KeySpaceId> GuessOrdering(const Block& block) {
  const size_t last = block.count() - 1;
  if (!block.IsWellFormed(0) || !block.IsWellFormed(last)) return std::nullopt;
  if (IsFieldKey(block.GetKey(0)) && IsFieldKey(block.GetKey(last))) return KeySpaceId::kByField;
  if (block.GetEntry(0).value.empty() && block.GetEntry(last).value.empty()) {
    return KeySpaceId::kByScore;
  }
  return std::nullopt;
}

// The block with which `data` ends. `data` starts at `offset` of its section.
Task<std::optional<FoundBlock>> FindLastBlock(Executor& executor, std::string_view data,
                                              uint64_t offset, const CollectionIds& ids) {
  if (data.size() < Block::kTrailerBytes) co_return std::nullopt;
  const size_t count = Block(data).count();
  const size_t max_size = count == 1 ? data.size() : std::min(data.size(), kTargetBlockBytes);
  for (size_t size = Block::kTrailerBytes + count * Block::GetEncodedSize({});
       count > 0 && size <= max_size; ++size) {
    if (size % kOffsetsPerStep == 0) co_await executor.Yield();
    const size_t start = data.size() - size;
    const std::string_view bytes = data.substr(start);
    const std::optional<KeySpaceId> space_id = GuessOrdering(Block(bytes));
    if (!space_id) continue;
    for (const CollectionId id : ids) {
      co_await executor.Yield();
      if (Block::Verify(bytes, ComputeBlockSeed(/*salt=*/0, id, offset + start), *space_id)) {
        co_return FoundBlock{bytes, id, *space_id};
      }
    }
  }
  co_return std::nullopt;
}

// The size of the index with which `data` ends, or 0.
Task<uint32_t> MeasureLastIndex(Executor& executor, std::string_view data) {
  for (size_t size = 1; size <= data.size(); ++size) {
    if (size % kOffsetsPerStep == 0) co_await executor.Yield();
    // The checksum is computed only after a version and a list of extents.
    const std::string_view bytes = data.substr(data.size() - size);
    if (bytes.front() != 1) continue;
    ByteReader reader(bytes.substr(1));
    reader.ReadVarint();
    if (reader.ReadVarint() > kMaxBlocksPerGroup) continue;
    StoredExtent extent;
    DecodeValue(reader, extent);
    if (!reader.ok()) continue;
    co_await executor.Yield();
    if (DecodeGroupIndex(bytes)) co_return size;
  }
  co_return 0;
}

void AddBlocks(GroupIndex& index, std::span<const FoundBlock> blocks,
               std::string_view first_separator) {
  std::string_view previous_key;
  for (const auto& [bytes, collection, space_id] : blocks) {
    const Block block(bytes);
    const std::string_view key = block.GetKey(0);
    std::string_view separator =
        key.substr(0, std::ranges::mismatch(previous_key, key).in2 - key.begin() + 1);
    if (index.extents.empty() || index.extents.back().collection != collection ||
        index.extents.back().space_id != space_id) {
      separator = index.extents.empty() ? first_separator : "";
      index.extents.push_back({.collection = collection, .space_id = space_id});
    }
    ++index.extents.back().block_count;
    BlockWeights weights;
    for (size_t count = 1; count <= block.count(); ++count) {
      weights.total = static_cast<int16_t>(block.SumWeightsBefore(count));
      weights.minimum = std::min(weights.minimum, weights.total);
      weights.maximum = std::max(weights.maximum, weights.total);
    }
    index.group->AddBlock(separator, bytes.size(), weights);
    previous_key = block.GetKey(block.count() - 1);
  }
}

// A prefix of the group's first key, or the key of a merge step's cut, which only `index` has.
std::set<std::string_view> ListFirstSeparators(std::string_view first_key, std::string_view index,
                                               const GroupIndex& rebuilt) {
  std::string header(1, '\0');  // The version.
  EncodeValue(header, rebuilt.previous_index_size);
  EncodeValue(header, rebuilt.extents);
  std::set<std::string_view> separators = {
      ByteReader(index.substr(std::min(header.size(), index.size()))).ReadLengthPrefixed()};
  for (size_t size = 0; size <= UINT8_MAX; ++size) separators.insert(first_key.substr(0, size));
  return separators;
}

}  // namespace

Task<std::string> RebuildGroupIndex(Executor& executor, SectionFileRef file, Section section,
                                    uint64_t begin, uint64_t end) {
  const uint64_t offset = AlignDown(begin - std::min(begin, kMaxWindowBytes), kChunkBytes);
  const uint64_t window_end = std::min<uint64_t>(AlignUp(end, kChunkBytes), section.size);
  const Result<Buffer> window =
      co_await file->data_file()->file().Read(section.offset + offset, window_end - offset);
  if (!window) co_return "";
  const std::string_view stored = window->view().substr(begin - offset, end - begin);

  std::string_view data = window->view().substr(0, begin - offset);
  CollectionIds ids = ListPossibleCollections(stored);
  std::vector<FoundBlock> blocks;
  std::vector<uint64_t> field_hashes;
  while (const auto found = co_await FindLastBlock(executor, data, offset, ids)) {
    blocks.push_back(*found);
    data.remove_suffix(found->bytes.size());
    ids.erase(ids.begin(), ids.find(found->collection));
    const Block block(found->bytes);
    for (size_t index = 0; found->space_id == KeySpaceId::kByField && index < block.count();
         ++index) {
      field_hashes.push_back(ComputeFilterHash(found->collection, block.GetKey(index)));
    }
  }
  if (blocks.empty()) co_return "";
  std::ranges::reverse(blocks);
  GroupIndex outline{.previous_index_size = co_await MeasureLastIndex(executor, data)};
  AddBlocks(outline, blocks, "");

  const uint64_t chunk_offset = AlignDown(begin, kChunkBytes);
  std::string chunks(window->view().substr(chunk_offset - offset));
  const std::string_view first_key = Block(blocks.front().bytes).GetKey(0);
  for (const size_t bit_count : kFilterBitCounts) {
    const std::string filter = BuildBloomFilter(field_hashes, bit_count);
    for (const std::string_view separator : ListFirstSeparators(first_key, stored, outline)) {
      co_await executor.Yield();
      GroupIndex index{.previous_index_size = outline.previous_index_size};
      AddBlocks(index, blocks, separator);
      index.group->filter = filter;
      std::string encoded = EncodeGroupIndex(index);
      if (encoded.size() != stored.size()) continue;
      chunks.replace(begin - chunk_offset, encoded.size(), encoded);
      if (file->CountIntactBytes(section.offset + chunk_offset, chunks) == chunks.size()) {
        co_return encoded;
      }
    }
  }
  co_return "";
}

}  // namespace pinkv::range

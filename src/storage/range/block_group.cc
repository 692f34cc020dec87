#include "storage/range/block_group.h"

#include "base/checksum.h"
#include "base/serialization.h"

namespace pinkv::range {
namespace {

constexpr uint64_t kFormatVersion = 1;

void DecodeBlocks(ByteReader& reader, size_t block_count, BlockGroup& group) {
  if (block_count == 0 || block_count > kMaxBlocksPerGroup) return reader.MarkInvalid();
  group.blocks.reserve(block_count);
  group.separator_words.reserve(block_count);
  while (group.blocks.size() < block_count) {
    const std::string_view separator = reader.ReadLengthPrefixed();
    const uint64_t size = reader.ReadVarint();
    if (size == 0 || size > kGiB - group.GetDataSize()) return reader.MarkInvalid();
    group.AddBlock(separator, size, reader.ReadFixed<BlockWeights>());
  }
  group.separators.shrink_to_fit();
}

}  // namespace

size_t BlockGroup::GetMemoryBytes() const {
  return sizeof(BlockGroup) + blocks.capacity() * (sizeof(BlockInfo) + sizeof(uint64_t)) +
         separators.capacity() + filter.capacity();
}

void BlockGroup::AddBlock(std::string_view separator, size_t size, BlockWeights weights) {
  separators.append(separator);
  separator_words.push_back(LoadKeyWord(separator, 0));
  const int32_t weight_before =
      blocks.empty() ? 0 : blocks.back().weight_before + blocks.back().weights.total;
  blocks.push_back({.separator_end = static_cast<uint32_t>(separators.size()),
                    .offset = GetDataSize(),
                    .size = static_cast<uint32_t>(size),
                    .weight_before = weight_before,
                    .weights = weights});
}

void BlockGroup::DescribeEncodedIndex(std::string_view bytes) {
  index_size = static_cast<uint32_t>(bytes.size());
  index_checksum = LoadFixed<uint32_t>(bytes.end() - sizeof(uint32_t));
}

std::string EncodeGroupIndex(const GroupIndex& index, uint64_t checksum_seed) {
  const BlockGroup& group = *index.group;
  std::string bytes;
  AppendVarint(bytes, kFormatVersion);
  EncodeValue(bytes, index.previous_index_size);
  EncodeValue(bytes, index.extents);
  for (size_t block_index = 0; block_index < group.blocks.size(); ++block_index) {
    AppendLengthPrefixed(bytes, group.GetSeparator(block_index));
    AppendVarint(bytes, group.blocks[block_index].size);
    AppendFixed(bytes, group.blocks[block_index].weights);
  }
  AppendLengthPrefixed(bytes, group.filter);
  AppendFixed(bytes, ComputeChecksum(bytes, checksum_seed));
  return bytes;
}

Result<GroupIndex> DecodeGroupIndex(std::string_view bytes, uint64_t checksum_seed) {
  const std::string_view content = bytes.substr(0, bytes.size() - sizeof(uint64_t));
  if (bytes.size() < sizeof(uint64_t) ||
      ComputeChecksum(content, checksum_seed) != LoadFixed<uint64_t>(content.end())) {
    return MakeError(ErrorCode::kCorruption, "block index has a wrong checksum");
  }
  ByteReader reader(content);
  if (const uint64_t version = reader.ReadVarint(); version != kFormatVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion, "block index has version {}, expected {}",
                     version, kFormatVersion);
  }
  GroupIndex index;
  DecodeValue(reader, index.previous_index_size);
  DecodeValue(reader, index.extents);
  size_t block_count = 0;
  for (const StoredExtent& extent : index.extents) {
    if (extent.block_count == 0 || extent.ordering > Ordering::kByScore) reader.MarkInvalid();
    block_count += extent.block_count;
  }
  DecodeBlocks(reader, block_count, *index.group);
  index.group->filter = reader.ReadLengthPrefixed();
  index.group->DescribeEncodedIndex(bytes);
  if (!reader.ok() || !reader.empty()) {
    return MakeError(ErrorCode::kCorruption, "block index is malformed");
  }
  return index;
}

}  // namespace pinkv::range

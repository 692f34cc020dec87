#include "storage/range/block.h"

#include <cstdlib>

#include "base/checksum.h"
#include "base/memory_block.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

// Inverted for the last entry, so that a damaged block's intact end is known without its directory.
uint32_t ComputeEntryChecksum(std::string_view encoded, uint64_t block_seed, size_t offset,
                              bool is_last) {
  const auto checksum = static_cast<uint32_t>(ComputeChecksum(encoded, block_seed + offset));
  return is_last ? ~checksum : checksum;
}

}  // namespace

bool Block::Verify(std::string_view bytes, uint64_t checksum_seed, KeySpaceId space_id) {
  if (bytes.size() < kTrailerBytes) return false;
  const std::string_view content = bytes.substr(0, bytes.size() - sizeof(uint64_t));
  if (ComputeChecksum(content, checksum_seed) != LoadFixed<uint64_t>(content.end())) return false;
  const Block block(bytes);
  if (block.count_ == 0 || !block.HasDirectoryWithin(bytes.size())) return false;
  const size_t min_key_size = GetMinKeySize(space_id);
  for (size_t index = 0; index < block.count_; ++index) {
    if (!block.IsWellFormed(index) || block.GetKey(index).size() < min_key_size) return false;
  }
  return true;
}

bool Block::IsWellFormed(size_t index) const {
  const auto [offset, weight_sum] = GetDirectoryEntry(index);
  const size_t end_offset = GetEndOffset(index);
  if (offset >= end_offset || end_offset > data_size_) return false;
  // The directory follows the data, so a long key's size is within the block.
  const std::string_view key = GetKey(index);
  const int weight = weight_sum - SumWeightsBefore(index);
  const size_t key_end = (key.data() - data_) + key.size();
  if (key_end > end_offset || std::abs(weight) > 1) return false;
  if (version_ == RunVersion::kVersion1) return true;
  // Most values are short.
  if (const auto header = static_cast<uint8_t>(data_[key_end]); header < 0x80) {
    return key_end + 1 + header / kKindCount + sizeof(uint32_t) == end_offset;
  }
  ByteReader reader({data_ + offset, end_offset - offset});
  ParseEntry(reader);
  return reader.ok() && reader.remaining().size() == sizeof(uint32_t);
}

Entry Block::ParseEntry(ByteReader& reader) {
  const auto key_size = reader.ReadFixed<uint8_t>();
  const std::string_view key =
      reader.ReadBytes(key_size == kLongKeyMarker ? reader.ReadFixed<uint32_t>() : key_size);
  const uint64_t header = reader.ReadVarint();
  const auto kind = static_cast<int>(header % kKindCount);
  return {key, reader.ReadBytes(header / kKindCount), kind == kAbsenceKind ? 0 : kind - 1,
          kind == kAbsenceKind};
}

std::optional<Block::IntactEntry> Block::ReadIntactEntry(std::string_view bytes, size_t offset,
                                                         uint64_t checksum_seed) {
  ByteReader reader(bytes.substr(offset));
  const Entry entry = ParseEntry(reader);
  const size_t checksum_offset = bytes.size() - reader.remaining().size();
  const auto stored = reader.ReadFixed<uint32_t>();
  if (!reader.ok() || entry.key.empty()) return std::nullopt;
  const uint32_t expected = ComputeEntryChecksum(bytes.substr(offset, checksum_offset - offset),
                                                 checksum_seed, offset, /*is_last=*/false);
  if (stored != expected && stored != ~expected) return std::nullopt;
  return IntactEntry{entry, checksum_offset + sizeof(uint32_t), stored != expected};
}

size_t Block::FindLowerBound(std::string_view key, EntryRange likely) const {
  const size_t index = Bisect(key, likely);
  if (index == likely.begin) return Bisect(key, {0, index});
  return index == likely.end ? Bisect(key, {index, count_}) : index;
}

void Block::Prefetch(EntryRange range) const {
  const auto prefetch_elements = [&](const char* array, size_t element_size) {
    PrefetchMemory(
        array + range.begin * element_size, 0,
        static_cast<ptrdiff_t>((range.end - range.begin) * element_size) + kCacheLineBytes);
  };
  prefetch_elements(data_ + data_size_, sizeof(DirectoryEntry));
  prefetch_elements(data_, std::min(data_size_, kTargetBlockBytes) / count_);
}

size_t Block::Bisect(std::string_view key, EntryRange range) const {
  if (range.begin == range.end) return range.begin;
  const uint64_t word = LoadKeyWord(key, 0);
  const auto is_below = [&](size_t index) {
    const std::string_view candidate = GetKey(index);
    const uint64_t candidate_word = LoadKeyWord(candidate, 0);
    if (candidate_word != word) [[likely]]
      return candidate_word < word;
    return candidate < key;
  };
  size_t low = range.begin;
  for (size_t count = range.end - range.begin; count > 1; count -= count / 2) {
    low += static_cast<size_t>(is_below(low + count / 2 - 1)) * (count / 2);
  }
  return low + static_cast<size_t>(is_below(low));
}

void BlockBuilder::Add(const Entry& entry) {
  if (const size_t size = GetSizeWith(entry); size > buffer_.size()) [[unlikely]] {
    buffer_.resize(std::max(size, kTargetBlockBytes));
  }
  weight_sum_ += entry.weight;
  directory_.push_back({static_cast<uint16_t>(data_size_), static_cast<int16_t>(weight_sum_)});

  char* output = &buffer_[data_size_];
  *output++ = static_cast<char>(std::min<size_t>(entry.key.size(), Block::kLongKeyMarker));
  if (entry.key.size() >= Block::kLongKeyMarker) {
    StoreFixed(output, static_cast<uint32_t>(entry.key.size()));
    output += sizeof(uint32_t);
  }
  output = std::copy(entry.key.begin(), entry.key.end(), output);
  if (version_ == RunVersion::kVersion2) {
    const bool marks_absence = entry.marks_absence && entry.weight == 0;
    size_t header = entry.value.size() * Block::kKindCount +
                    (marks_absence ? Block::kAbsenceKind : entry.weight + 1);
    for (; header >= 0x80; header >>= 7) *output++ = static_cast<char>(header | 0x80);
    *output++ = static_cast<char>(header);
  }
  output = std::copy(entry.value.begin(), entry.value.end(), output);
  // Finish stores the checksum.
  data_size_ = output - buffer_.data() + (version_ == RunVersion::kVersion2 ? sizeof(uint32_t) : 0);
}

size_t BlockBuilder::AddEntries(const Block& block, EntryRange range) {
  if (block.version() != version_) return 0;
  const auto get_size = [&] {
    return data_size_ + block.GetByteCount(range) + Block::kTrailerBytes +
           (directory_.size() + range.end - range.begin) * sizeof(Block::DirectoryEntry);
  };
  while (range.begin < range.end && get_size() > kTargetBlockBytes) --range.end;
  if (range.begin == range.end) return 0;
  const size_t first_offset = block.GetDirectoryEntry(range.begin).offset;
  const int weight_base = weight_sum_ - block.SumWeightsBefore(range.begin);
  for (size_t index = range.begin; index < range.end; ++index) {
    const Block::DirectoryEntry entry = block.GetDirectoryEntry(index);
    directory_.push_back({static_cast<uint16_t>(data_size_ + entry.offset - first_offset),
                          static_cast<int16_t>(weight_base + entry.weight_sum)});
  }
  weight_sum_ = weight_base + block.SumWeightsBefore(range.end);
  std::memcpy(&buffer_[data_size_], block.data_ + first_offset, block.GetByteCount(range));
  data_size_ += block.GetByteCount(range);
  return range.end - range.begin;
}

BlockWeights BlockBuilder::ComputeWeights() const {
  BlockWeights weights{.total = static_cast<int16_t>(weight_sum_)};
  for (const Block::DirectoryEntry& entry : directory_) {
    weights.minimum = std::min(weights.minimum, entry.weight_sum);
    weights.maximum = std::max(weights.maximum, entry.weight_sum);
  }
  return weights;
}

void BlockBuilder::StoreEntryChecksums(uint64_t checksum_seed) {
  for (size_t index = 0; index < directory_.size(); ++index) {
    const bool is_last = index + 1 == directory_.size();
    const size_t offset = directory_[index].offset;
    const size_t end = (is_last ? data_size_ : directory_[index + 1].offset) - sizeof(uint32_t);
    StoreFixed(&buffer_[end], ComputeEntryChecksum({&buffer_[offset], end - offset}, checksum_seed,
                                                   offset, is_last));
  }
}

std::string_view BlockBuilder::Finish(uint64_t checksum_seed) {
  if (version_ == RunVersion::kVersion2) StoreEntryChecksums(checksum_seed);
  const size_t directory_size = directory_.size() * sizeof(Block::DirectoryEntry);
  std::memcpy(&buffer_[data_size_], directory_.data(), directory_size);
  StoreFixed(&buffer_[data_size_ + directory_size],
             Block::EncodeCount(directory_.size(), version_));
  const std::string_view content(buffer_.data(), data_size_ + directory_size + sizeof(uint16_t));
  StoreFixed(&buffer_[content.size()], ComputeChecksum(content, checksum_seed));
  data_size_ = 0;
  directory_.clear();
  weight_sum_ = 0;
  return {buffer_.data(), content.size() + sizeof(uint64_t)};
}

}  // namespace pinkv::range

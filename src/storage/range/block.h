// A block: sorted entries of one key space, with prefix sums. See docs/formats/range-run.md.
#pragma once

#include <string>
#include <vector>

#include "storage/range/entry.h"

namespace pinkv::range {

// Only a block with a single entry is larger.
inline constexpr size_t kTargetBlockBytes = 4096;

// Over a block's prefix sums, the empty prefix included.
struct BlockWeights {
  int16_t total = 0;
  int16_t minimum = 0;
  int16_t maximum = 0;
};

// The entries [begin, end) of a block.
struct EntryRange {
  size_t begin = 0;
  size_t end = 0;
};

// A view of an encoded block.
class Block {
 public:
  static constexpr size_t kTrailerBytes = sizeof(uint16_t) + sizeof(uint64_t);

  Block() = default;
  // Requires bytes that BlockBuilder produced or Verify accepted.
  explicit Block(std::string_view bytes)
      : Block(bytes, LoadFixed<uint16_t>(bytes.end() - kTrailerBytes)) {}
  // Reads no memory.
  Block(std::string_view bytes, size_t count)
      : data_(bytes.data()),
        count_(count),
        data_size_(bytes.size() - kTrailerBytes - count_ * sizeof(DirectoryEntry)) {}

  // Checks the checksum and the structure.
  static bool Verify(std::string_view bytes, uint64_t checksum_seed, Ordering ordering);

  // Whether GetEntry may be called in an unverified block whose directory lies within its bytes.
  bool IsWellFormed(size_t index) const;
  // A block's size is kTrailerBytes plus this for each entry.
  static size_t GetEncodedSize(const Entry& entry);

  size_t count() const { return count_; }

  int SumWeightsBefore(size_t index) const {
    return index == 0 ? 0 : GetDirectoryEntry(index - 1).weight_sum;
  }

  Entry GetEntry(size_t index) const {
    const std::string_view key = GetKey(index);
    return {key, std::string_view(key.end(), data_ + GetEndOffset(index)),
            GetDirectoryEntry(index).weight_sum - SumWeightsBefore(index)};
  }

  std::string_view GetKey(size_t index) const {
    const char* start = data_ + GetDirectoryEntry(index).offset;
    const auto size = static_cast<uint8_t>(*start);
    if (size != kLongKeyMarker) return {start + 1, size};
    return {start + 1 + sizeof(uint32_t), LoadFixed<uint32_t>(start + 1)};
  }
  // The encoded size of the entries of `range`, which is not empty.
  size_t GetByteCount(EntryRange range) const {
    return GetEndOffset(range.end - 1) - GetDirectoryEntry(range.begin).offset;
  }

  // The index of the first key that is not below `key`.
  size_t FindLowerBound(std::string_view key) const { return Bisect(key, {0, count_}); }
  // The same. It reads only the entries of `likely` if the result lies inside that range.
  size_t FindLowerBound(std::string_view key, EntryRange likely) const;
  void Prefetch(EntryRange range) const;

 private:
  friend class BlockBuilder;

  struct DirectoryEntry {
    uint16_t offset;
    int16_t weight_sum;  // Includes this entry.
  };

  // A key size byte with this value is followed by the size in 4 bytes.
  static constexpr uint8_t kLongKeyMarker = 255;

  size_t Bisect(std::string_view key, EntryRange range) const;
  DirectoryEntry GetDirectoryEntry(size_t index) const {
    return LoadFixed<DirectoryEntry>(data_ + data_size_ + index * sizeof(DirectoryEntry));
  }
  size_t GetEndOffset(size_t index) const {
    return index + 1 < count_ ? GetDirectoryEntry(index + 1).offset : data_size_;
  }

  const char* data_ = nullptr;
  size_t count_ = 0;
  size_t data_size_ = 0;
};

class BlockBuilder {
 public:
  bool empty() const { return directory_.empty(); }
  // False if adding `entry` could exceed kTargetBlockBytes.
  bool HasCapacityFor(const Entry& entry) const { return GetSizeWith(entry) <= kTargetBlockBytes; }
  // Keys strictly increase. Requires empty(), or that the block stays within kTargetBlockBytes.
  void Add(const Entry& entry);
  // Copies as many entries of `range` as fit into the started block, and returns their count.
  size_t AddEntries(const Block& block, EntryRange range);
  BlockWeights ComputeWeights() const;
  // Returns the encoded block, which is valid until the next Add, and starts a new one.
  std::string_view Finish(uint64_t checksum_seed);

 private:
  size_t GetSizeWith(const Entry& entry) const {
    return data_size_ + 1 + sizeof(uint32_t) + entry.key.size() + entry.value.size() +
           (directory_.size() + 1) * sizeof(Block::DirectoryEntry) + Block::kTrailerBytes;
  }

  std::string buffer_;
  size_t data_size_ = 0;
  std::vector<Block::DirectoryEntry> directory_;
  int weight_sum_ = 0;
};

}  // namespace pinkv::range

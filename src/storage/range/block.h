// A block: sorted entries of one key space, with prefix sums. See docs/formats/range-run.md.
#pragma once

#include <bit>
#include <optional>
#include <string>
#include <vector>

#include "storage/range/entry.h"

namespace pinkv::range {

// Version 2 requires format level 5. It adds a checksum to each entry.
enum class RunVersion : uint8_t { kVersion1 = 1, kVersion2 = 2 };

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
  // `stored_count` is that of the trailer. Reads no memory.
  Block(std::string_view bytes, uint16_t stored_count)
      : data_(bytes.data()),
        data_size_(bytes.size() - kTrailerBytes -
                   (stored_count % kVersion2Flag) * sizeof(DirectoryEntry)),
        count_(stored_count % kVersion2Flag),
        version_(stored_count >= kVersion2Flag ? RunVersion::kVersion2 : RunVersion::kVersion1) {}

  // Checks the block's checksum and its structure. The entries' checksums are not needed for that.
  static bool Verify(std::string_view bytes, uint64_t checksum_seed, KeySpaceId space_id);

  // False if the count of an unverified block of `size` bytes is too high.
  bool HasDirectoryWithin(size_t size) const { return data_size_ <= size; }
  // Whether GetEntry may be called in an unverified block whose directory lies within its bytes.
  bool IsWellFormed(size_t index) const;
  // A block's size is kTrailerBytes plus this for each entry.
  static size_t GetEncodedSize(const Entry& entry, RunVersion version = RunVersion::kVersion1) {
    const size_t size = 1 + (entry.key.size() >= kLongKeyMarker ? sizeof(uint32_t) : 0) +
                        entry.key.size() + entry.value.size() + sizeof(DirectoryEntry);
    if (version == RunVersion::kVersion1) return size;
    const size_t varint_size = (std::bit_width(entry.value.size() * kKindCount | 1) + 6) / 7;
    return size + varint_size + sizeof(uint32_t);
  }

  struct IntactEntry {
    Entry entry;
    size_t end_offset = 0;
    bool is_last = false;  // Of the block.
  };
  // The entry at `offset` of a damaged block of version 2, if one with a valid checksum starts
  // there. Needs no other byte of the block.
  static std::optional<IntactEntry> ReadIntactEntry(std::string_view bytes, size_t offset,
                                                    uint64_t checksum_seed);

  size_t count() const { return count_; }
  RunVersion version() const { return version_; }
  uint16_t GetStoredCount() const { return EncodeCount(count_, version_); }
  size_t GetOffset(size_t index) const { return GetDirectoryEntry(index).offset; }
  size_t GetEndOffset(size_t index) const {
    return index + 1 < count_ ? GetOffset(index + 1) : data_size_;
  }

  int SumWeightsBefore(size_t index) const {
    return index == 0 ? 0 : GetDirectoryEntry(index - 1).weight_sum;
  }

  Entry GetEntry(size_t index) const {
    const std::string_view key = GetKey(index);
    const char* end = data_ + GetEndOffset(index);
    const int weight = GetDirectoryEntry(index).weight_sum - SumWeightsBefore(index);
    if (version_ == RunVersion::kVersion1) return {key, {key.end(), end}, weight};
    const char* value = key.end();
    const bool marks_absence = static_cast<uint8_t>(*value) % kKindCount == kAbsenceKind;
    while ((*value++ & 0x80) != 0) {
    }
    return {key, {value, end - sizeof(uint32_t)}, weight, marks_absence};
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
  static constexpr uint16_t kVersion2Flag = 0x8000;
  // In version 2, a varint after the key has the value's size times kKindCount, plus the entry's
  // kind: this one, or its weight plus 1.
  static constexpr int kAbsenceKind = 3;
  static constexpr size_t kKindCount = 4;

  static uint16_t EncodeCount(size_t count, RunVersion version) {
    return static_cast<uint16_t>(count + (version == RunVersion::kVersion2 ? kVersion2Flag : 0));
  }
  // Reads an entry of version 2 up to its checksum.
  static Entry ParseEntry(ByteReader& reader);
  size_t Bisect(std::string_view key, EntryRange range) const;
  DirectoryEntry GetDirectoryEntry(size_t index) const {
    return LoadFixed<DirectoryEntry>(data_ + data_size_ + index * sizeof(DirectoryEntry));
  }

  const char* data_ = nullptr;
  size_t data_size_ = 0;
  uint32_t count_ = 0;
  RunVersion version_ = RunVersion::kVersion1;
};

class BlockBuilder {
 public:
  explicit BlockBuilder(RunVersion version = RunVersion::kVersion1) : version_(version) {}

  bool empty() const { return directory_.empty(); }
  // False if adding `entry` would exceed kTargetBlockBytes.
  bool HasCapacityFor(const Entry& entry) const { return GetSizeWith(entry) <= kTargetBlockBytes; }
  // Keys strictly increase. Requires empty(), or that the block stays within kTargetBlockBytes.
  void Add(const Entry& entry);
  // Copies as many entries of `range` as fit into the started block, and returns their count.
  // Copies none from a block of another version.
  size_t AddEntries(const Block& block, EntryRange range);
  BlockWeights ComputeWeights() const;
  // Returns the encoded block, which is valid until the next Add, and starts a new one.
  std::string_view Finish(uint64_t checksum_seed);

 private:
  size_t GetSizeWith(const Entry& entry) const {
    return data_size_ + Block::GetEncodedSize(entry, version_) +
           directory_.size() * sizeof(Block::DirectoryEntry) + Block::kTrailerBytes;
  }
  void StoreEntryChecksums(uint64_t checksum_seed);

  RunVersion version_;
  std::string buffer_;
  size_t data_size_ = 0;
  std::vector<Block::DirectoryEntry> directory_;
  int weight_sum_ = 0;
};

}  // namespace pinkv::range

// The crash model of the simulated disk.
//
// A file or directory has a current state, a durable state and the unsynced changes between them.
// A sync applies changes to the durable state; a power loss applies an arbitrary part of them.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "runtime/async/buffer.h"
#include "simulation/environment/seeded_random.h"

namespace pinkv {

// Sparse file data. Blocks are immutable, so copies share them.
class FileContent {
 public:
  // Null means a block of zeros.
  using Block = std::shared_ptr<const std::array<char, kBlockSize>>;

  // Copies kBlockSize bytes.
  static Block MakeBlock(const char* source);

  uint64_t size() const { return size_; }
  // The range must be within the file.
  void Read(uint64_t offset, size_t size, char* destination) const;
  // Extends the file to the end of the block if necessary.
  void SetBlock(size_t index, Block block);
  void Resize(uint64_t size);
  // Does nothing if `offset` is past the end.
  void FlipBit(uint64_t offset, int bit_index);
  // True if the sizes are equal and the same write produced each block.
  bool SharesAllBlocks(const FileContent& other) const;

 private:
  std::vector<Block> blocks_;
  uint64_t size_ = 0;
};

class Inode {
 public:
  using Entries = std::map<std::string, std::shared_ptr<Inode>, std::less<>>;

  explicit Inode(bool is_directory) : is_directory_(is_directory) {}

  bool is_directory() const { return is_directory_; }
  const FileContent& content() const { return current_.content; }
  const Entries& entries() const { return current_.entries; }
  const FileContent& durable_content() const { return durable_.content; }
  const Entries& durable_entries() const { return durable_.entries; }
  // The number of changes so far. A sync covers those that were made before it started.
  uint64_t change_count() const { return synced_change_count_ + unsynced_.size(); }

  // `offset` and the size of `bytes` are multiples of kBlockSize.
  void Write(uint64_t offset, std::string_view bytes, bool is_durable);
  void Resize(uint64_t size);
  // Moves `inode` between two names of this directory. An empty `from` creates the entry; an empty
  // `to` removes it.
  void Relink(std::string from, std::string to, std::shared_ptr<Inode> inode);
  void FlipBit(uint64_t offset, int bit_index);
  // The bytes [begin, end) stay unreadable, even if they are written again. Clone omits this.
  void AddUnreadableRange(uint64_t begin, uint64_t end) {
    unreadable_ranges_.emplace_back(begin, end);
  }
  bool IsReadable(uint64_t begin, uint64_t end) const {
    return std::ranges::none_of(unreadable_ranges_, [&](const auto& range) {
      return begin < range.second && range.first < end;
    });
  }

  // Makes the first `change_count` changes durable.
  void Sync(uint64_t change_count);
  // Makes an arbitrary part of the unsynced changes durable. No later sync covers the rest.
  void FailSync(SeededRandom& random);
  // Recursive.
  void LosePower(SeededRandom& random);
  // A recursive copy in which the current state is durable.
  std::shared_ptr<Inode> Clone() const;
  // The sum of the sizes of this file, or of all files below this directory.
  uint64_t ComputeUsedBytes() const;

 private:
  struct State {
    FileContent content;
    Entries entries;
  };

  struct BlockChange {
    size_t index;
    FileContent::Block block;
    bool is_durable;
  };
  struct SizeChange {
    uint64_t size;
  };
  struct EntryChange {
    std::string from;
    std::string to;
    std::shared_ptr<Inode> inode;
    std::shared_ptr<Inode> replaced_inode;
  };
  using Change = std::variant<BlockChange, SizeChange, EntryChange>;

  static void ApplyChange(State& state, const Change& change);
  void AddChange(Change change);

  bool is_directory_;
  State current_;
  State durable_;
  std::vector<Change> unsynced_;
  uint64_t synced_change_count_ = 0;
  std::vector<std::pair<uint64_t, uint64_t>> unreadable_ranges_;
};

// Null if `entries` has no such name.
std::shared_ptr<Inode> FindEntry(const Inode::Entries& entries, std::string_view name);

}  // namespace pinkv

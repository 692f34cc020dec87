#include "simulation/environment/inode.h"

#include <algorithm>
#include <cstring>

#include "base/encoding.h"

namespace pinkv {
namespace {

using BlockBytes = std::array<char, kBlockSize>;
constexpr BlockBytes kZeroBlock{};
constexpr size_t kSectorSize = 512;

// Keeps some leading sectors of `block`, so that a header can be valid while its payload is not.
FileContent::Block TearBlock(const FileContent::Block& block, SeededRandom& random) {
  BlockBytes bytes = block ? *block : kZeroBlock;
  const size_t intact_size = random.DrawBelow(kBlockSize / kSectorSize) * kSectorSize;
  for (size_t offset = intact_size; offset < kBlockSize; offset += sizeof(uint64_t)) {
    StoreFixed(&bytes[offset], random.DrawBits());
  }
  return FileContent::MakeBlock(bytes.data());
}

}  // namespace

FileContent::Block FileContent::MakeBlock(const char* source) {
  if (std::memcmp(source, kZeroBlock.data(), kBlockSize) == 0) return nullptr;
  auto block = std::make_shared_for_overwrite<BlockBytes>();
  std::memcpy(block->data(), source, kBlockSize);
  return block;
}

void FileContent::Read(uint64_t offset, size_t size, char* destination) const {
  for (const uint64_t end = offset + size; offset < end;) {
    const size_t index = offset / kBlockSize;
    const size_t count = std::min(end, (index + 1) * kBlockSize) - offset;
    const BlockBytes& bytes =
        index < blocks_.size() && blocks_[index] ? *blocks_[index] : kZeroBlock;
    destination = std::copy_n(&bytes[offset % kBlockSize], count, destination);
    offset += count;
  }
}

void FileContent::SetBlock(size_t index, Block block) {
  size_ = std::max(size_, (index + 1) * kBlockSize);
  if (index >= blocks_.size()) {
    if (!block) return;
    blocks_.resize(index + 1);
  }
  blocks_[index] = std::move(block);
}

void FileContent::Resize(uint64_t size) {
  if (size < size_) {
    const size_t last_index = size / kBlockSize;
    BlockBytes last_block{};
    Read(last_index * kBlockSize, size % kBlockSize, last_block.data());
    blocks_.resize(std::min(blocks_.size(), last_index));
    SetBlock(last_index, MakeBlock(last_block.data()));
  }
  size_ = size;
}

void FileContent::FlipBit(uint64_t offset, int bit_index) {
  const uint64_t size = size_;
  if (offset >= size) return;
  BlockBytes bytes{};
  const uint64_t start = AlignDown(offset, kBlockSize);
  Read(start, std::min(kBlockSize, size - start), bytes.data());
  bytes[offset - start] = static_cast<char>(bytes[offset - start] ^ (1 << bit_index));
  SetBlock(offset / kBlockSize, MakeBlock(bytes.data()));
  size_ = size;
}

bool FileContent::SharesAllBlocks(const FileContent& other) const {
  const auto [rest, other_rest] = std::ranges::mismatch(blocks_, other.blocks_);
  return size_ == other.size_ && std::all_of(rest, blocks_.end(), std::logical_not()) &&
         std::all_of(other_rest, other.blocks_.end(), std::logical_not());
}

std::shared_ptr<Inode> FindEntry(const Inode::Entries& entries, std::string_view name) {
  const auto entry = entries.find(name);
  return entry == entries.end() ? nullptr : entry->second;
}

void Inode::Write(uint64_t offset, std::string_view bytes, bool is_durable) {
  // A durable write stays in `unsynced_` if it follows unsynced changes, to keep their order.
  const bool was_synced = unsynced_.empty();
  for (size_t position = 0; position < bytes.size(); position += kBlockSize) {
    AddChange(BlockChange{(offset + position) / kBlockSize,
                          FileContent::MakeBlock(&bytes[position]), is_durable});
  }
  if (is_durable && was_synced) Sync(change_count());
}

void Inode::Resize(uint64_t size) { AddChange(SizeChange{size}); }

void Inode::Relink(std::string from, std::string to, std::shared_ptr<Inode> inode) {
  std::shared_ptr<Inode> replaced = FindEntry(entries(), to);
  AddChange(EntryChange{std::move(from), std::move(to), std::move(inode), std::move(replaced)});
}

void Inode::FlipBit(uint64_t offset, int bit_index) {
  Sync(change_count());
  current_.content.FlipBit(offset, bit_index);
  durable_ = current_;
}

void Inode::AddChange(Change change) {
  ApplyChange(current_, change);
  unsynced_.push_back(std::move(change));
}

void Inode::ApplyChange(State& state, const Change& change) {
  if (const auto* write = std::get_if<BlockChange>(&change)) {
    return state.content.SetBlock(write->index, write->block);
  }
  if (const auto* resize = std::get_if<SizeChange>(&change)) {
    return state.content.Resize(resize->size);
  }
  // A change that depends on an undone change is undone too, so a renamed file has exactly one
  // name.
  const auto& [from, to, inode, replaced_inode] = std::get<EntryChange>(change);
  if (!from.empty() && FindEntry(state.entries, from) != inode) return;
  if (const auto target = FindEntry(state.entries, to); target && target != replaced_inode) return;
  state.entries.erase(from);
  if (!to.empty()) state.entries[to] = inode;
}

void Inode::Sync(uint64_t change_count) {
  auto change = unsynced_.begin();
  for (; synced_change_count_ < change_count; ++synced_change_count_) {
    ApplyChange(durable_, *change++);
  }
  unsynced_.erase(unsynced_.begin(), change);
}

void Inode::FailSync(SeededRandom& random) {
  // With a fixed probability, losing all or only one of many changes would almost never occur.
  static constexpr std::array kLossProbabilities = {0.05, 0.5, 0.5, 1.0};
  const double loss_probability = kLossProbabilities[random.DrawBelow(kLossProbabilities.size())];
  for (Change& change : unsynced_) {
    auto* write = std::get_if<BlockChange>(&change);
    if (!(write && write->is_durable) && random.DrawBool(loss_probability)) {
      if (!write || random.DrawBool(0.6)) continue;
      write->block = TearBlock(write->block, random);
    }
    ApplyChange(durable_, change);
  }
  synced_change_count_ = change_count();
  unsynced_.clear();
}

void Inode::LosePower(SeededRandom& random) {
  FailSync(random);
  current_ = durable_;
  for (const auto& [name, child] : entries()) child->LosePower(random);
}

std::shared_ptr<Inode> Inode::Clone() const {
  auto clone = std::make_shared<Inode>(is_directory_);
  clone->current_ = current_;
  for (auto& [name, child] : clone->current_.entries) child = child->Clone();
  clone->durable_ = clone->current_;
  return clone;
}

uint64_t Inode::ComputeUsedBytes() const {
  uint64_t used_bytes = content().size();
  for (const auto& [name, child] : entries()) used_bytes += child->ComputeUsedBytes();
  return used_bytes;
}

}  // namespace pinkv

#include "storage/range/page_reader.h"

#include "storage/range/bit_correction.h"
#include "storage/range/bloom_filter.h"
#include "storage/range/run_loader.h"

namespace pinkv::range {
namespace {

constexpr uint64_t kMaxBytesPerLayer = 128 * kKiB;
constexpr size_t kMaxBufferCount = 16;

// Layers are added from newest to oldest.
void AddEntry(LayerPage& page, const Entry& entry) {
  const auto [sum, is_new] = page.entries.try_emplace(std::string(entry.key));
  if (is_new) sum->second = {.value = std::string(entry.value), .is_removal = entry.weight < 0};
  sum->second.weight += entry.weight;
}

void AddMemtableEntries(LayerPage& page, const MemtableSlice& slice) {
  uint64_t byte_count = 0;
  for (auto cursor = slice.tree->Seek(slice.space, page.interval.begin, Direction::kAscending);
       cursor.IsValid(); cursor.Advance(Direction::kAscending)) {
    const Entry entry = cursor.GetEntry();
    if (byte_count >= kMaxBytesPerLayer) LimitInterval(page.interval, entry.key);
    if (!page.interval.Contains(entry.key)) return;
    AddEntry(page, entry);
    byte_count += entry.key.size() + entry.value.size();
  }
}

// Returns true if inverting one bit of `bytes` yields the block, as its 64-bit checksum confirms.
Task<bool> CorrectFlippedBit(Executor& executor, BlockPosition position, std::string& bytes) {
  const uint64_t seed =
      ComputeBlockSeed(position.group().file->salt(), position.extent->collection,
                       position.group().offset_in_section + position.info().offset);
  co_return co_await range::CorrectFlippedBit(executor, std::span(bytes), [&] {
    return Block::Verify(bytes, seed, position.extent->ordering);
  });
}

}  // namespace

void LimitInterval(MemberInterval& interval, std::optional<std::string_view> end) {
  if (end && (!interval.end || *end < *interval.end)) interval.end = *end;
}

Task<LayerPage> PageReader::Read(const Slices& slices, MemberInterval interval) {
  LayerPage page{.interval = std::move(interval)};
  for (const MemtableSlice& slice : slices.memtables) AddMemtableEntries(page, slice);
  std::vector<PageBlock> blocks;
  for (const RunSlice& slice : slices.runs) {
    BlockPosition position = slice.FindBlock(page.interval.begin);
    for (uint64_t byte_count = 0;;) {
      PageBlock& block = blocks.emplace_back(position.group().shared_from_this(), *position.extent,
                                             position.block_index, std::nullopt, byte_count == 0);
      byte_count += position.info().size;
      if (!slice.Advance(position, Direction::kAscending)) break;
      block.end = position.group().GetSeparator(position.block_index);
      if (byte_count >= kMaxBytesPerLayer) LimitInterval(page.interval, block.end);
      if (!page.interval.Contains(*block.end)) break;
    }
  }
  if (check_ == BlockCheck::kPartial || check_ == BlockCheck::kVerifiedPartial) {
    return ReadIntactBlocks(std::move(page), std::move(blocks));
  }
  return ReadBlocks(std::move(page), std::move(blocks));
}

Task<LayerPage> PageReader::ReadBlocks(LayerPage page, std::vector<PageBlock> blocks) {
  MemberInterval& interval = page.interval;
  for (const PageBlock& block : blocks) {
    const BlockPosition position{&block.extent, block.block_index};
    const std::string_view separator = block.group->GetSeparator(block.block_index);
    if (interval.end && separator >= *interval.end) continue;
    const Result<std::string> bytes = co_await ReadBlock(block);
    if (!bytes) {
      context_.repair->ReportDamage(block.group->file->data_file(), bytes.error());
      if (separator > interval.begin) {
        LimitInterval(interval, separator);
        continue;
      }
      LimitInterval(interval, block.end);
      co_return LayerPage{.interval = std::move(interval), .damage = bytes.error()};
    }
    const Block view(*bytes);
    size_t index = view.FindLowerBound(interval.begin);
    if (block.is_first) {
      page.weight_before += position.GetWeightBefore() + view.SumWeightsBefore(index);
    }
    for (; index < view.count(); ++index) AddEntry(page, view.GetEntry(index));
  }
  if (interval.end) page.entries.erase(page.entries.lower_bound(*interval.end), page.entries.end());
  co_return page;
}

FileRange PageBlock::GetFileRange() const {
  const BlockInfo& info = group->blocks[block_index];
  return {group->file_offset + info.offset, group->file_offset + info.offset + info.size};
}

const std::string* PageBlock::FindRebuiltBytes(const RepairSource& repair) const {
  return repair.FindRebuiltBlock(*group->file->data_file(), GetFileRange().begin);
}

bool PageBlock::MayContain(std::string_view key) const {
  if (key < group->GetSeparator(block_index) || (end && key >= *end)) return false;
  return extent.ordering == Ordering::kByScore ||
         range::MayContain(group->filter, ComputeFilterHash(extent.collection, key));
}

Task<LayerPage> PageReader::ReadIntactBlocks(LayerPage page, std::vector<PageBlock> blocks) {
  const MemberInterval& interval = page.interval;
  if (interval.end) page.entries.erase(page.entries.lower_bound(*interval.end), page.entries.end());
  int64_t weight = 0;
  for (const auto& [key, sum] : page.entries) weight += sum.weight;
  bool is_weight_exact = true;
  for (const PageBlock& block : blocks) {
    const std::string_view separator = block.group->GetSeparator(block.block_index);
    if (interval.end && separator >= *interval.end) continue;
    const Result<std::string> bytes = co_await ReadBlock(block);
    if (!bytes) {
      context_.repair->ReportDamage(block.group->file->data_file(), bytes.error());
      page.skipped_blocks.push_back(block);
      weight += block.group->blocks[block.block_index].weights.total;
      is_weight_exact &= separator >= interval.begin &&
                         (!interval.end || (block.end && *block.end <= *interval.end));
      continue;
    }
    const Block view(*bytes);
    for (size_t index = view.FindLowerBound(interval.begin); index < view.count(); ++index) {
      const Entry entry = view.GetEntry(index);
      if (!interval.Contains(entry.key)) break;
      weight += entry.weight;
      const auto may_override = [&](const PageBlock& newer) { return newer.MayContain(entry.key); };
      if (std::ranges::none_of(page.skipped_blocks, may_override)) AddEntry(page, entry);
    }
  }
  if (is_weight_exact) page.total_weight = weight;
  co_return page;
}

Task<Result<std::string>> PageReader::ReadBlock(const PageBlock& block) {
  co_await context_.runtime.Yield();
  const BlockPosition position{&block.extent, block.block_index};
  const BlockInfo& info = position.info();
  if (info.cached.is_cached()) co_return std::string(info.cached.GetBytes(), info.size);
  const SectionFile& file = *block.group->file;
  const bool requires_intact_chunk =
      check_ == BlockCheck::kChunk || (check_ == BlockCheck::kVerifiedPartial && file.salt() == 0);
  if (!requires_intact_chunk) {
    const std::string* rebuilt = block.FindRebuiltBytes(*context_.repair);
    if (rebuilt != nullptr && !rebuilt->empty()) co_return *rebuilt;
  }

  if (buffers_.size() > kMaxBufferCount) buffers_.clear();
  ReadAhead& buffer = buffers_[file.data_file()->id()];
  const uint64_t offset = block.group->file_offset + info.offset;
  while (offset < buffer.offset || offset + info.size > buffer.offset + buffer.bytes.size()) {
    const uint64_t remaining_bytes = file.sections().data_end() - offset;
    const uint64_t size =
        offset < buffer.failed_end
            ? info.size
            : std::max<uint64_t>(info.size, std::min(kMaxBytesPerLayer, remaining_bytes));
    // Requests wait for the repair, so it has the highest priority.
    co_await context_.scheduler.Acquire(context_.runtime, WorkClass::kFlush, size);
    Result<Buffer> bytes = co_await file.ReadVerified({offset, offset + info.size}, offset + size);
    if (bytes) {
      buffer.offset = offset;
      buffer.bytes = std::move(*bytes);
    } else if (size > info.size) {
      buffer.failed_end = offset + size;
    } else if (requires_intact_chunk) {
      co_return std::unexpected(bytes.error());
    } else {
      context_.repair->ReportDamage(file.data_file(), bytes.error());
      co_return co_await ReadFromDamagedChunk(block, buffer);
    }
  }
  std::string bytes(buffer.bytes.view().substr(offset - buffer.offset, info.size));
  CO_RETURN_IF_ERROR(VerifyBlock(position, bytes));
  co_return bytes;
}

Task<Result<std::string>> PageReader::ReadFromDamagedChunk(const PageBlock& block,
                                                           ReadAhead& buffer) {
  const BlockPosition position{&block.extent, block.block_index};
  const SectionFile& file = *block.group->file;
  const uint64_t offset = block.group->file_offset + position.info().offset;
  const uint64_t size = position.info().size;
  CO_ASSIGN_OR_RETURN(const Buffer stored, co_await file.data_file()->file().Read(offset, size));
  std::string bytes(stored.view());
  if (const Status status = VerifyBlock(position, bytes); !status) {
    // After one failure the following blocks are probably destroyed too.
    if (offset < buffer.uncorrected_end || size > kMaxCorrectedBlockBytes) {
      co_return std::unexpected(status.error());
    }
    if (!co_await CorrectFlippedBit(context_.runtime, position, bytes)) {
      buffer.uncorrected_end = offset + kMaxBytesPerLayer;
      co_return std::unexpected(status.error());
    }
    context_.runtime.ReachProbe("repair.bit_corrected");
    context_.repair->SetRebuiltBlock(*file.data_file(), offset, bytes);
    co_return bytes;
  }
  const Result<Buffer> intact = co_await file.ReadVerified({offset, offset + size}, 0, 1);
  if (intact ? intact->size() >= size : intact.error().code == ErrorCode::kIo) co_return bytes;
  const FileRange chunk = file.FindChunk(offset + (intact ? intact->size() : 0));
  if (buffer.inspected_chunk_offset != chunk.begin &&
      !co_await HasVisibleDamage(context_.runtime, block.group->file, chunk)) {
    co_return MakeError(ErrorCode::kCorruption, "the chunk at offset {} of {} has outdated blocks",
                        chunk.begin, file.data_file()->path());
  }
  buffer.inspected_chunk_offset = chunk.begin;
  co_return bytes;
}

}  // namespace pinkv::range

#include "storage/range/run_writer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "storage/range/bloom_filter.h"

namespace pinkv::range {
namespace {

// Most lookups pass the filter of a run that is small beside the older ones. Each false positive
// costs a read, and a larger filter costs little memory. See journal/range-merge-policy.md.
constexpr size_t kFilterBitsPerField = 10;
constexpr size_t kLargeFilterBitsPerField = 24;
// The score blocks of a run of at most this fraction of the older ones displace other blocks.
constexpr uint64_t kCachedRunDivisor = 32;
// Smaller collections already take four bytes of memory per member.
constexpr size_t kMinFieldsPerExtent = 256;

// The shortest prefix of `key` that is above `previous_key`.
std::string_view FindSeparator(std::string_view previous_key, std::string_view key) {
  return key.substr(0, std::ranges::mismatch(previous_key, key).in2 - key.begin() + 1);
}

void CountObsoleteEntries(const Block& block, KeySpaceId space_id, BlockGroup& group) {
  for (size_t index = 0; index < block.count(); ++index) {
    const int weight = block.SumWeightsBefore(index + 1) - block.SumWeightsBefore(index);
    if (weight > 0) continue;
    // A removal without a value is as large as the entry that it cancels.
    const size_t entry_count = weight < 0 && !HasValues(space_id) ? 2 : 1;
    group.obsolete_bytes +=
        entry_count * Block::GetEncodedSize(block.GetEntry(index), block.version());
    if (weight < 0 && HasValues(space_id)) ++group.removal_count;
  }
}

}  // namespace

RunWriter::RunWriter(StorageContext& context, BlockCache& cache, WorkClass work_class,
                     uint64_t older_run_bytes, uint64_t input_bytes,
                     LastChangeQuery get_last_change, RunVersion max_version)
    : context_(context),
      cache_(cache),
      work_class_(work_class),
      version_(std::min(SelectRunVersion(context), max_version)),
      get_last_change_(std::move(get_last_change)),
      is_small_run_(2 * input_bytes < older_run_bytes),
      caches_score_blocks_(input_bytes <= std::min(older_run_bytes / kCachedRunDivisor,
                                                   cache.capacity_bytes() / 2)) {}

void RunWriter::SetLowerBound(const KeySpace& space, std::string key) {
  lower_bound_space_ = space;
  lower_bound_key_ = std::move(key);
}

Task<Status> RunWriter::PrepareStep() {
  if (file_ && file_->size() >= context_.segment_size_bytes) {
    CO_RETURN_IF_ERROR(co_await FinishFile());
  }
  if (!file_) {
    CO_ASSIGN_OR_RETURN(file_, co_await SectionFileWriter::Create(
                                   context_.files, FileKind::kRangeRun, work_class_));
  }
  if (file_->NeedsFlush()) co_return co_await file_->Flush();
  co_return {};
}

void RunWriter::Add(const KeySpace& space, const Entry& entry) {
  // Version 1 would read it as a member with an empty value.
  if (entry.marks_absence && entry.weight == 0 && version_ == RunVersion::kVersion1) return;
  if (space != space_) {
    BeginKeySpace(space);
  } else if (!block_.HasCapacityFor(entry)) {
    FinishBlock();
  }
  block_.Add(entry);
  AddToFilter(space, entry.key);
}

void RunWriter::AddEntries(const KeySpace& space, const Block& block, EntryRange range) {
  while (range.begin < range.end) {
    const size_t count = space == space_ && !block_.empty() ? block_.AddEntries(block, range) : 0;
    for (const size_t end = range.begin + count; range.begin < end; ++range.begin) {
      AddToFilter(space, block.GetKey(range.begin));
    }
    if (range.begin < range.end) Add(space, block.GetEntry(range.begin++));
  }
}

inline void RunWriter::AddToFilter(const KeySpace& space, std::string_view key) {
  if (HasValues(space.space_id)) {
    field_hashes_.push_back(ComputeFilterHash(space.collection.id, key, space.space_id));
  }
}

void RunWriter::AddTombstones(std::vector<RangeTombstone> tombstones) {
  PINKV_CHECK(tombstones.empty() || version_ == RunVersion::kVersion2);
  std::ranges::move(tombstones, std::back_inserter(tombstones_));
}

Task<Result<RunRef>> RunWriter::Finish() {
  if (!tombstones_.empty()) {
    CO_RETURN_IF_ERROR(co_await PrepareStep());
    FinishSlotsBelow(kSlotCount);
  }
  CO_RETURN_IF_ERROR(co_await FinishFile());
  if (!parts_.empty()) parts_.back()->extents.shrink_to_fit();
  co_return std::make_shared<Run>(std::vector<SlotRunRef>(parts_.begin(), parts_.end()));
}

void RunWriter::BeginKeySpace(const KeySpace& space) {
  PINKV_CHECK(space_ < space);
  PINKV_CHECK(version_ == RunVersion::kVersion2 || space.space_id <= KeySpaceId::kByScore);
  FinishSlotsBelow(space.collection.slot.value);
  BeginSlot(space.collection.slot);
  space_ = space;
  if (version_ == RunVersion::kVersion2) last_change_ = get_last_change_(space);
  previous_block_last_key_.reset();
}

void RunWriter::BeginSlot(SlotId slot) {
  if (!parts_.empty() && parts_.back()->slot == slot) return;
  FinishSection();
  if (!parts_.empty()) parts_.back()->extents.shrink_to_fit();
  parts_.push_back(std::make_shared<SlotRun>(SlotRun{.slot = slot}));
}

void RunWriter::FinishSlotsBelow(size_t slot) {
  FinishBlock();
  while (!tombstones_.empty() && tombstones_.front().space.collection.slot.value < slot) {
    BeginSlot(tombstones_.front().space.collection.slot);
    MoveTombstoneToGroup();
  }
}

BlockGroup& RunWriter::PrepareGroup() {
  if (!std::exchange(is_section_open_, true)) file_->BeginSection(parts_.back()->slot);
  BlockGroup& group = *index_.group;
  if (group.blocks.empty()) group.offset_in_section = file_->section_size();
  return group;
}

void RunWriter::MoveTombstoneToGroup() {
  PrepareGroup().AddTombstone(std::move(tombstones_.front()));
  tombstones_.pop_front();
}

void RunWriter::FinishBlock() {
  if (block_.empty()) return;
  const CollectionId collection = space_->collection.id;
  BlockGroup& group = PrepareGroup();
  if (group.blocks.empty() || !previous_block_last_key_) {
    index_.extents.push_back({.collection = collection, .space_id = space_->space_id});
    group.SetLastChange(group.blocks.size(), last_change_);
  }
  ++index_.extents.back().block_count;

  const BlockWeights weights = block_.ComputeWeights();
  const std::string_view bytes =
      block_.Finish(ComputeBlockSeed(file_->salt(), collection, file_->section_size()));
  const Block block(bytes);
  std::string_view separator;
  if (previous_block_last_key_) {
    separator = FindSeparator(*previous_block_last_key_, block.GetEntry(0).key);
    PINKV_CHECK(*previous_block_last_key_ < separator);
  } else if (space_ == lower_bound_space_) {
    separator = lower_bound_key_;
  }
  group.AddBlock(separator, bytes.size(), weights);
  if (std::cmp_less(weights.total, block.count())) {
    CountObsoleteEntries(block, space_->space_id, group);
  }
  previous_block_last_key_ = block.GetEntry(block.count() - 1).key;
  while (!tombstones_.empty() &&
         !GetPosition(tombstones_.front()).IsAbove(*space_, *previous_block_last_key_)) {
    MoveTombstoneToGroup();
  }
  file_->Append(bytes);
  if ((caches_score_blocks_ && !HasValues(space_->space_id)) ||
      cache_.used_bytes() + 2 * bytes.size() <= cache_.capacity_bytes()) {
    group.blocks.back().AddToCache(cache_, bytes);
  }
  if (group.blocks.size() == kMaxBlocksPerGroup ||
      group.GetDataSize() >= kMaxBlocksPerGroup * kTargetBlockBytes) {
    FinishGroup();
  }
}

void RunWriter::FinishGroup() {
  BlockGroup& group = *index_.group;
  if (group.blocks.empty() && group.tombstones().empty()) return;
  const bool has_large_filter =
      is_small_run_ && field_hashes_.size() >= kMinFieldsPerExtent * index_.extents.size();
  group.filter = BuildBloomFilter(
      field_hashes_, has_large_filter ? kLargeFilterBitsPerField : kFilterBitsPerField);
  field_hashes_.clear();
  group.blocks.shrink_to_fit();
  group.separator_words.shrink_to_fit();
  group.separators.shrink_to_fit();
  group.last_changes.shrink_to_fit();
  group.version = version_;
  const std::string bytes = EncodeGroupIndex(
      index_, ComputeIndexSeed(file_->salt(), parts_.back()->slot, file_->section_size()));
  file_->AppendIndex(bytes);
  group.DescribeEncodedIndex(bytes);
  PINKV_CHECK(parts_.back()->AddGroup(index_.group, index_.extents));
  file_groups_.emplace_back(parts_.back().get(), &group);
  index_ = {.previous_index_size = group.index_size};
}

void RunWriter::FinishSection() {
  FinishBlock();
  FinishGroup();
  if (!std::exchange(is_section_open_, false)) return;
  file_->EndSection(file_->section_size() - std::exchange(index_.previous_index_size, 0));
}

Task<Status> RunWriter::FinishFile() {
  FinishSection();
  if (file_groups_.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const SectionFileRef file, co_await file_->Finish());
  file_.reset();
  for (const auto& [part, group] : std::exchange(file_groups_, {})) {
    group->file = file;
    group->file_offset =
        file->sections().FindSection(part->slot)->offset + group->offset_in_section;
    if (group->offset_in_section == 0) part->files.push_back(file);
  }
  co_return {};
}

}  // namespace pinkv::range

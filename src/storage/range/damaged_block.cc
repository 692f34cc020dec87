#include "storage/range/damaged_block.h"

#include <algorithm>
#include <numeric>

#include "storage/range/bit_correction.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

// Of an entry that was found without the block's directory. It sorts after the real weights.
constexpr int kUnknownWeight = 2;
// Bounds the memory of the versions, together with kMaxVersionFactor times the block's size.
constexpr size_t kMaxExcessBytes = 64 * kKiB;
constexpr size_t kMaxVersionFactor = 3;
// Two values that differ in more ranges than this are different versions, not damaged instances.
constexpr size_t kMaxDifferenceCount = 8;
// Differences that are closer count as one range.
constexpr size_t kMinDifferenceDistance = 4;
// The search tries this many bytes of blocks, but at least kMinAttemptCount blocks.
constexpr size_t kMaxSearchBytes = 256 * kMiB;
constexpr size_t kMinAttemptCount = 16;
constexpr size_t kSearchBytesPerStep = 128 * kKiB;
// An attempt visits each candidate key, of which a small block can have thousands.
constexpr size_t kSearchBytesPerChoice = 8;

// Finds the entries by their keys alone. The last value is known to end only in a block that
// exceeds kTargetBlockBytes, which has one entry.
std::vector<Entry> ScanEntries(std::string_view bytes) {
  const std::string_view data =
      bytes.substr(0, bytes.size() - Block::kTrailerBytes - (Block::GetEncodedSize({}) - 1));
  const bool has_one_entry = bytes.size() > kTargetBlockBytes;
  std::vector<Entry> entries;
  for (size_t offset = 0; offset < (has_one_entry ? 1 : data.size()); ++offset) {
    const std::string_view key = data.substr(offset + 1, static_cast<uint8_t>(data[offset]));
    if (!IsFieldKey(key)) continue;
    if (!entries.empty()) entries.back().value = {entries.back().key.end(), &data[offset]};
    entries.push_back({key, {key.end(), data.end()}, kUnknownWeight});
    offset += key.size();
  }
  if (!has_one_entry && !entries.empty()) entries.pop_back();
  return entries;
}

// The ranges in which two values differ. Empty if they are not two instances of one version.
std::vector<FileRange> ListDifferences(std::string_view first, std::string_view second) {
  std::vector<FileRange> ranges;
  if (first.size() != second.size()) return ranges;
  for (size_t offset = 0; offset < first.size(); ++offset) {
    if (first[offset] == second[offset]) continue;
    if (ranges.empty() || offset >= ranges.back().end + kMinDifferenceDistance) {
      if (ranges.size() == kMaxDifferenceCount) return {};
      ranges.push_back({offset, offset});
    }
    ranges.back().end = offset + 1;
  }
  return ranges;
}

// Advances to the next subset of [0, count), smaller subsets first. Returns false after the last.
bool AdvanceSubset(std::vector<size_t>& subset, size_t count) {
  for (size_t index = subset.size(); index-- > 0;) {
    if (subset[index] + subset.size() - index == count) continue;
    std::iota(subset.begin() + static_cast<ptrdiff_t>(index), subset.end(), subset[index] + 1);
    return true;
  }
  subset.emplace_back();
  std::iota(subset.begin(), subset.end(), 0);
  return subset.size() <= count;
}

}  // namespace

std::vector<Entry> ListSurvivingEntries(std::string_view bytes, RunVersion version) {
  std::vector<Entry> entries;
  const Block block(bytes);
  if (block.version() == version && block.HasDirectoryWithin(bytes.size())) {
    for (size_t index = 0; index < block.count(); ++index) {
      if (block.IsWellFormed(index) && IsFieldKey(block.GetKey(index))) {
        entries.push_back(block.GetEntry(index));
      }
    }
  }
  if (version == RunVersion::kVersion1) {
    std::ranges::copy(ScanEntries(bytes), std::back_inserter(entries));
  }
  std::ranges::sort(entries, {},
                    [](const Entry& entry) { return std::pair(entry.key, entry.weight); });
  entries.erase(std::ranges::unique(entries, {}, &Entry::key).begin(), entries.end());
  return entries;
}

DamagedBlock::DamagedBlock(PageBlock block, uint32_t salt, std::string stored)
    : block_(std::move(block)),
      stored_(std::move(stored)),
      checksum_seed_(
          ComputeBlockSeed(salt, block_.extent.collection,
                           block_.group->offset_in_section + block_.position().info().offset)) {
  const auto add_choice = [&](const Entry& entry, bool is_proven) {
    const uint64_t offset = entry.key.data() - stored_.data();
    choices_.try_emplace(
        std::string(entry.key),
        Choice{.options = {{std::string(entry.value), entry.weight, true, entry.marks_absence}},
               .stored_range = {offset, offset + (entry.value.end() - entry.key.begin())},
               .is_framed = entry.weight != kUnknownWeight,
               .is_confirmed = is_proven,
               .is_proven = is_proven});
  };
  for (const Entry& entry : block_.FindIntactEntries(stored_, salt)) add_choice(entry, true);
  if (block_.extent.space_id != KeySpaceId::kByField) return;
  for (const Entry& entry : ListSurvivingEntries(stored_, block_.group->version)) {
    add_choice(entry, false);
  }
}

void DamagedBlock::AddVersions(const std::string& key, std::span<const Version> versions,
                               const Version& older) {
  const auto make_option = [&](const Version& version) {
    return Option{version.value_or(""), int{version.has_value()} - int{older.has_value()},
                  version || older};
  };
  const auto next = choices_.lower_bound(key);
  const bool has_survived = next != choices_.end() && next->first == key;
  if (has_survived && next->second.is_proven) return;
  if (added_bytes_ > kMaxVersionFactor * stored_.size() + kMaxExcessBytes) versions = {};
  if (!has_survived) {
    if (versions.empty() || !block_.MayHide(key)) return;
    // Only the size of the next key separates the two entries.
    if (next != choices_.begin() && next != choices_.end() && std::prev(next)->second.is_framed &&
        std::prev(next)->second.stored_range.end + 1 == next->second.stored_range.begin) {
      return;
    }
  }
  Choice& choice = choices_[key];
  std::vector<Option>& options = choice.options;
  if (has_survived && !choice.is_framed) {
    const std::string& value = options.front().value;
    options.front() = make_option(value.empty() && older ? std::nullopt : Version(value));
  }
  if (!has_survived && versions.front() == older) options.push_back({.is_present = false});
  const auto add_option = [&](Option option) {
    if (std::ranges::count(options, option) > 0) return;
    added_bytes_ += Block::GetEncodedSize({key, option.value});
    options.push_back(std::move(option));
  };
  for (const Version& version : versions) {
    Option option = make_option(version);
    choice.is_confirmed |= has_survived && option.value == options.front().value;
    // An earlier version is no likely replacement, and each one enlarges the search.
    if (!has_survived || version != older) add_option(std::move(option));
  }
  if (!has_survived) add_option({.is_present = false});
}

std::vector<DamagedBlock::Edit> DamagedBlock::ListEdits() const {
  std::vector<Edit> edits;
  for (size_t index = 0; const auto& [key, choice] : choices_) {
    const auto alternatives = std::span(choice.options).subspan(1);
    for (const Option& option : alternatives) edits.push_back({index, &option});
    for (const Option& option : alternatives) {
      if (choice.is_confirmed) break;
      const auto ranges = ListDifferences(choice.options.front().value, option.value);
      if (ranges.size() == 1) continue;
      for (const FileRange range : ranges) edits.push_back({index, &option, range});
    }
    ++index;
  }
  return edits;
}

std::string DamagedBlock::BuildBlock(std::span<const Edit> edits) const {
  std::vector<Entry> entries;
  entries.reserve(choices_.size());
  std::vector<Option> patched;
  patched.reserve(edits.size());  // `option` and `entries` point into it.
  size_t size = Block::kTrailerBytes;
  int weight = 0;
  for (size_t index = 0; const auto& [key, choice] : choices_) {
    const Option* option = &choice.options.front();
    for (; !edits.empty() && edits.front().choice_index == index; edits = edits.subspan(1)) {
      const auto& [choice_index, source, range] = edits.front();
      if (range.size() == 0) {
        option = source;
        continue;
      }
      if (option->value.size() != source->value.size()) return {};
      option = &patched.emplace_back(*option);
      source->value.copy(&patched.back().value[range.begin], range.size(), range.begin);
    }
    ++index;
    if (!option->is_present) continue;
    // AddVersions has seen every key that has an older version.
    entries.push_back({key, option->value, option->weight == kUnknownWeight ? 1 : option->weight,
                       option->marks_absence});
    size += Block::GetEncodedSize(entries.back(), block_.group->version);
    weight += entries.back().weight;
  }
  if (size != stored_.size() || weight != block_.position().info().weights.total ||
      entries.empty() || (entries.size() > 1 && size > kTargetBlockBytes)) {
    return {};
  }
  BlockBuilder builder(block_.group->version);
  for (const Entry& entry : entries) builder.Add(entry);
  return std::string(builder.Finish(checksum_seed_));
}

std::string DamagedBlock::MakeGuess() const { return BuildBlock({}); }

Task<std::string> DamagedBlock::Rebuild(Executor& executor) const {
  std::string bytes = co_await SearchEdits(executor);
  if (bytes.empty()) bytes = co_await CorrectUnconfirmedByte(executor);
  co_return bytes;
}

Task<std::string> DamagedBlock::SearchEdits(Executor& executor) const {
  const std::vector<Edit> edits = ListEdits();
  const std::string checksum = stored_.substr(stored_.size() - sizeof(uint64_t));
  const size_t attempt_bytes = std::max(stored_.size(), kSearchBytesPerChoice * choices_.size());
  const size_t attempt_count = std::max(kMaxSearchBytes / attempt_bytes, kMinAttemptCount);
  const size_t attempts_per_step = kSearchBytesPerStep / attempt_bytes + 1;
  std::vector<size_t> subset;
  std::vector<Edit> selected;
  for (size_t attempt = 0; attempt < attempt_count; ++attempt) {
    if (attempt % attempts_per_step == 0) co_await executor.Yield();
    selected.clear();
    for (const size_t index : subset) selected.push_back(edits[index]);
    std::string bytes = BuildBlock(selected);
    if (bytes.ends_with(checksum) && Block::Verify(bytes, checksum_seed_, block_.extent.space_id)) {
      co_return bytes;
    }
    if (!AdvanceSubset(subset, edits.size())) break;
  }
  co_return "";
}

// No other copy may have the version in the damaged byte, if it has been overwritten or removed.
Task<std::string> DamagedBlock::CorrectUnconfirmedByte(Executor& executor) const {
  // One wrong byte leaves one gap.
  if (block_.gaps.size() != 1) co_return "";
  std::vector<FileRange> ranges = {{0, stored_.size()}};
  bool has_directory = false;
  for (const auto& [key, choice] : choices_) {
    has_directory |= choice.is_framed;
    if (!choice.is_confirmed || choice.stored_range.begin < ranges.back().begin) continue;
    ranges.back().end = choice.stored_range.begin;
    ranges.push_back({choice.stored_range.end, stored_.size()});
  }
  if (!has_directory || stored_.size() > kMaxCorrectedBlockBytes) co_return "";
  std::string bytes = stored_;
  const auto is_intact = [&] {
    return Block::Verify(bytes, checksum_seed_, block_.extent.space_id);
  };
  for (const FileRange range : ranges) {
    const std::span<char> unconfirmed = std::span(bytes).subspan(range.begin, range.size());
    if (co_await CorrectWrongByte(executor, unconfirmed, is_intact)) co_return bytes;
  }
  co_return "";
}

void AddVersions(DamagedBlock& block, const MemberCandidates& page,
                 std::span<const LayerPage> older_layers) {
  std::map<std::string_view, const LayerSum*> older_sums;
  for (const LayerPage& layer : older_layers) {
    for (const auto& [key, sum] : layer.entries) older_sums.emplace(key, &sum);
  }
  for (const auto& [key, versions] : page.versions) older_sums.emplace(key, nullptr);
  for (const auto& [key_view, sum] : older_sums) {
    const std::string key(key_view);
    if (!page.interval.Contains(key)) break;
    std::span<const DamagedBlock::Version> versions;
    if (const auto found = page.versions.find(key); found != page.versions.end()) {
      versions = found->second;
    }
    const bool existed = sum != nullptr && !sum->is_removal;
    block.AddVersions(key, versions, existed ? std::optional(sum->value) : std::nullopt);
  }
}

}  // namespace pinkv::range

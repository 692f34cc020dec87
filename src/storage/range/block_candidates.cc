#include "storage/range/block_candidates.h"

#include <algorithm>
#include <set>

namespace pinkv::range {
namespace {

// The false positives of a filter can make a sequence longer than its block.
constexpr size_t kMaxExcessBytes = 64 * kKiB;
constexpr size_t kMaxGuessCount = 8;
constexpr size_t kBuiltBytesPerStep = 128 * kKiB;

using Version = std::optional<std::string>;

struct VersionPolicy {
  bool uses_oldest_if_visible = false;
  bool uses_oldest_if_hidden = false;  // For a key that a newer layer has too.
  bool is_unknown_key_removed = false;
};

constexpr auto kPolicies = std::to_array<VersionPolicy>({{false, false, false},
                                                         {false, true, false},
                                                         {true, true, false},
                                                         {false, false, true},
                                                         {false, true, true},
                                                         {true, true, true}});

std::optional<LayerSum> SumLayers(std::span<const LayerPage> layers, const std::string& key) {
  std::optional<LayerSum> sum;
  for (const LayerPage& layer : layers) {
    const auto entry = layer.entries.find(key);
    if (entry == layer.entries.end()) continue;
    if (sum) {
      sum->weight += entry->second.weight;
    } else {
      sum = entry->second;
    }
  }
  return sum;
}

// The likely version of a key after the damaged layer. `older` is the one before that layer.
Version ChooseVersion(VersionPolicy policy, std::span<const Version> versions, const Version& older,
                      const std::optional<LayerSum>& newer) {
  if (!newer) {
    if (versions.empty()) return policy.is_unknown_key_removed ? std::nullopt : older;
    return policy.uses_oldest_if_visible ? versions.back() : versions.front();
  }
  const bool existed = int{!newer->is_removal} - newer->weight > 0;
  if (!existed) return std::nullopt;
  const Version* chosen = &older;
  for (const Version& version : versions) {
    if (!version || (!newer->is_removal && *version == newer->value)) continue;
    chosen = &version;
    if (!policy.uses_oldest_if_hidden) break;
  }
  return chosen->value_or(newer->value);
}

// The entries that the directory of a damaged block describes. A malformed one has an empty key.
std::vector<Entry> ParseDamagedBlock(std::string_view bytes) {
  const size_t count = Block(bytes).count();
  std::vector<Entry> entries;
  if (Block::kTrailerBytes + count * Block::GetEncodedSize({}) > bytes.size()) return entries;
  const Block block(bytes);
  for (size_t index = 0; index < count; ++index) {
    entries.push_back(block.IsWellFormed(index) ? block.GetEntry(index) : Entry{});
  }
  return entries;
}

std::vector<size_t> ComputePrefixSizes(std::span<const Entry> entries) {
  std::vector<size_t> sizes = {0};
  for (const Entry& entry : entries) sizes.push_back(sizes.back() + Block::GetEncodedSize(entry));
  return sizes;
}

// Replaces the `stored` entries of a damaged block by the `inserted` ones of a sequence.
struct Splice {
  EntryRange stored;
  EntryRange inserted;
};

// The splices that yield `block_size` bytes. Damage is usually contiguous, so a splice replaces no
// entry, all entries, or a range that begins and ends with one that `sequence` does not confirm.
std::vector<Splice> ListSplices(std::span<const Entry> stored, std::span<const Entry> sequence,
                                size_t block_size) {
  const std::vector<size_t> stored_sizes = ComputePrefixSizes(stored);
  const std::vector<size_t> sequence_sizes = ComputePrefixSizes(sequence);
  std::vector<Splice> splices;
  const auto add_splice = [&](EntryRange removed, EntryRange inserted) {
    if (inserted.begin > inserted.end) return;
    const size_t removed_size = stored_sizes[removed.end] - stored_sizes[removed.begin];
    const size_t inserted_size = sequence_sizes[inserted.end] - sequence_sizes[inserted.begin];
    if (Block::kTrailerBytes + stored_sizes.back() - removed_size + inserted_size == block_size) {
      splices.push_back({removed, inserted});
    }
  };
  add_splice({0, stored.size()}, {0, sequence.size()});
  add_splice({}, {});

  std::vector<EntryRange> matches;
  for (const Entry& entry : stored) {
    const auto match = std::ranges::equal_range(sequence, entry.key, {}, &Entry::key);
    const size_t begin = match.begin() - sequence.begin();
    matches.push_back({begin, begin + match.size()});
  }
  std::vector<size_t> suspect_indexes;
  for (size_t last = 0; last < stored.size(); ++last) {
    if (const auto [begin, end] = matches[last]; begin < end &&
                                                 sequence[begin].value == stored[last].value &&
                                                 sequence[begin].weight == stored[last].weight) {
      continue;
    }
    suspect_indexes.push_back(last);
    const size_t end = last + 1 < stored.size() ? matches[last + 1].begin : sequence.size();
    for (const size_t first : suspect_indexes) {
      add_splice({first, last + 1}, {first == 0 ? 0 : matches[first - 1].end, end});
    }
  }
  return splices;
}

// Returns an empty string unless the entries can be those of the block at `position`.
std::string BuildBlock(BlockPosition position, std::span<const Entry> stored,
                       std::span<const Entry> sequence, Splice splice) {
  BlockBuilder builder;
  std::string_view previous_key;
  for (const std::span<const Entry> part :
       {stored.first(splice.stored.begin),
        sequence.first(splice.inserted.end).subspan(splice.inserted.begin),
        stored.subspan(splice.stored.end)}) {
    for (const Entry& entry : part) {
      if (entry.key <= std::exchange(previous_key, entry.key)) return {};
      if (!builder.empty() && position.info().size > kTargetBlockBytes) return {};
      builder.Add(entry);
    }
  }
  if (builder.empty() || builder.ComputeWeights().total != position.info().weights.total) return {};
  const BlockGroup& group = position.group();
  return std::string(
      builder.Finish(ComputeBlockSeed(group.file->salt(), position.extent->collection,
                                      group.offset_in_section + position.info().offset)));
}

}  // namespace

void BlockCandidates::AddPage(const MemberCandidates& page, std::span<const LayerPage> layers,
                              size_t layer_index) {
  static_assert(kPolicies.size() == std::tuple_size_v<decltype(sequences_)>);
  std::set<std::string> keys;
  const auto add_keys = [&](const auto& entries) {
    for (const auto& [key, content] : entries) {
      if (page.interval.Contains(key) && block_.MayContain(key)) keys.insert(key);
    }
  };
  add_keys(page.versions);
  for (const LayerPage& layer : layers) add_keys(layer.entries);

  for (const std::string& key : keys) {
    const std::optional<LayerSum> newer = SumLayers(layers.first(layer_index), key);
    Version older;
    if (auto sum = SumLayers(layers.subspan(layer_index + 1), key); sum && !sum->is_removal) {
      older = std::move(sum->value);
    }
    std::span<const Version> versions;
    if (const auto found = page.versions.find(key); found != page.versions.end()) {
      versions = found->second;
    }
    for (size_t index = 0; index < kPolicies.size(); ++index) {
      Sequence& sequence = sequences_[index];
      if (sequence.byte_count > block_.position().info().size + kMaxExcessBytes) continue;
      const Version version = ChooseVersion(kPolicies[index], versions, older, newer);
      if (version == older) continue;
      LayerSum sum{version.value_or(""), int{version.has_value()} - int{older.has_value()}};
      sequence.byte_count += Block::GetEncodedSize({key, sum.value});
      sequence.entries.emplace(key, std::move(sum));
    }
  }
}

Task<BlockGuesses> BlockCandidates::MakeGuesses(Executor& executor, std::string stored) const {
  const std::vector<Entry> stored_entries = ParseDamagedBlock(stored);
  const std::string stored_checksum = stored.substr(stored.size() - sizeof(uint64_t));
  BlockGuesses guesses;
  size_t built_bytes = 0;
  for (const Sequence& sequence : sequences_) {
    co_await executor.Yield();
    std::vector<Entry> entries;
    entries.reserve(sequence.entries.size());
    for (const auto& [key, sum] : sequence.entries) entries.push_back({key, sum.value, sum.weight});
    for (const Splice& splice : ListSplices(stored_entries, entries, stored.size())) {
      built_bytes += stored.size();
      if (built_bytes >= kBuiltBytesPerStep) {
        built_bytes = 0;
        co_await executor.Yield();
      }
      std::string bytes = BuildBlock(block_.position(), stored_entries, entries, splice);
      if (bytes.empty() || !VerifyBlock(block_.position(), bytes)) continue;
      if (bytes.ends_with(stored_checksum)) {
        co_return BlockGuesses{.is_verified = true, .blocks = {std::move(bytes)}};
      }
      if (guesses.blocks.size() < kMaxGuessCount &&
          std::ranges::count(guesses.blocks, bytes) == 0) {
        guesses.blocks.push_back(std::move(bytes));
      }
    }
  }
  co_return guesses;
}

}  // namespace pinkv::range

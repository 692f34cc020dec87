#include "server/connection/key_samples.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <map>

namespace pinkv {
namespace {

constexpr size_t kMaxEntryCount = 1024;
constexpr Duration kMaxWindow = 3s;
constexpr Duration kMinWindow = 1ms;
// With fewer samples, the weight of one would make any key look hot.
constexpr size_t kMinSampleCount = 3;
constexpr size_t kMaxHotSpotCount = 16;

struct Tally {
  void Add(size_t index, uint64_t weight, bool is_write) {
    entry_index = index;
    ++sample_count;
    request_count += weight;
    write_count += is_write ? weight : 0;
  }

  size_t entry_index = 0;  // Of any of its samples.
  size_t sample_count = 0;
  uint64_t request_count = 0;
  uint64_t write_count = 0;
};

std::vector<Tally> SelectHighest(const auto& tallies_by_id) {
  std::vector<Tally> tallies;
  for (const auto& [id, tally] : tallies_by_id) {
    if (tally.sample_count >= kMinSampleCount) tallies.push_back(tally);
  }
  std::ranges::sort(tallies, std::greater{}, [](const Tally& tally) {
    return std::pair(tally.request_count, tally.entry_index);
  });
  tallies.resize(std::min(tallies.size(), kMaxHotSpotCount));
  return tallies;
}

}  // namespace

void KeySamples::Add(const Sample& sample, const Key& key) {
  if (next_index_ == entries_.size()) entries_.emplace_back();
  Entry& entry = entries_[next_index_];
  next_index_ = (next_index_ + 1) % kMaxEntryCount;
  entry.sample = sample;
  entry.digest = key.digest;
  entry.name_size = static_cast<uint32_t>(key.name.size());
  key.name.copy(entry.name_prefix.data(), entry.name_prefix.size());
}

HotSpots KeySamples::FindHotSpots(MonotonicTime now) const {
  Duration window = kMaxWindow;
  if (entries_.size() == kMaxEntryCount) {
    window = std::clamp(now - entries_[next_index_].sample.time, kMinWindow, kMaxWindow);
  }
  std::map<SlotId, Tally> slots;
  std::map<KeyDigest, Tally> keys;
  for (size_t index = 0; index < entries_.size(); ++index) {
    const Sample& sample = entries_[index].sample;
    if (now - sample.time > window) continue;
    slots[sample.slot].Add(index, sample.weight, sample.is_write);
    keys[entries_[index].digest].Add(index, uint64_t{sample.weight} * sample.key_count,
                                     sample.is_write);
  }
  const auto describe_tally = [&](const Tally& tally) {
    const double seconds = std::chrono::duration<double>(window).count();
    return HotSpot{.slot = entries_[tally.entry_index].sample.slot,
                   .requests_per_second = static_cast<double>(tally.request_count) / seconds,
                   .writes_per_second = static_cast<double>(tally.write_count) / seconds};
  };
  HotSpots spots;
  std::ranges::transform(SelectHighest(slots), std::back_inserter(spots.slots), describe_tally);
  for (const Tally& tally : SelectHighest(keys)) {
    const Entry& entry = entries_[tally.entry_index];
    const size_t size = std::min<size_t>(entry.name_size, entry.name_prefix.size());
    spots.keys.emplace_back(describe_tally(tally)).key =
        absl::CHexEscape({entry.name_prefix.data(), size}) + (size < entry.name_size ? "..." : "");
  }
  return spots;
}

}  // namespace pinkv

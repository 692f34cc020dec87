#include "storage/store/live_data.h"

#include <algorithm>

#include "storage/store/store_impl.h"

namespace pinkv {
namespace {

constexpr uint64_t kMaxSampledKeyCount = 1 << 20;
constexpr size_t kKeysPerStep = 1024;

// A full sample says nothing about the digests above its last one.
uint64_t GetMaxCoveredDigest(const LiveDataSize& size) {
  return size.key_sample.size() < LiveDataSize::kKeySampleSize ? UINT64_MAX
                                                               : size.key_sample.back();
}

// The keys with the lowest digests are a uniform sample, and the same one on every copy. It visits
// more than `sample_count` keys if the key sample needs that to cover `max_digest`.
Task<Result<LiveDataSize>> SampleSlot(StoreCore& core, SlotId slot, uint64_t sample_count,
                                      uint64_t max_digest) {
  LiveDataSize sample;
  uint64_t visited_count = 0;
  for (std::optional<uint32_t> cursor = 0; cursor;) {
    const bool is_covered = sample.key_sample.size() == LiveDataSize::kKeySampleSize ||
                            (!sample.key_sample.empty() && sample.key_sample.back() > max_digest);
    if (visited_count >= sample_count && is_covered) break;
    if (core.runtime.IsTimeSliceOver()) co_await core.runtime.Yield();
    CO_RETURN_IF_ERROR(core.CheckReadable());
    const KeyTable* table = core.keys->space().tables().FindTable(slot);
    if (table == nullptr) break;
    const size_t step_count = std::min<uint64_t>(kKeysPerStep, sample_count);
    cursor = table->Scan(*cursor, step_count, [&](const KeyEntry& entry) {
      const UnixMillis expiry = table->GetInfo(entry).expiry;
      if (expiry == kAnchorExpiry) return;
      ++visited_count;
      if (core.IsExpired(slot, expiry, core.logged_time)) return;
      ++sample.key_count;
      sample.byte_count += DecodeSizeClass(entry.size_class);
      if (sample.key_sample.size() < LiveDataSize::kKeySampleSize) {
        sample.key_sample.push_back(uint64_t{entry.digest.words[0]} << 32 | entry.digest.words[1]);
      }
    });
  }
  if (visited_count == 0) co_return sample;
  const uint64_t key_count = core.keys->CountKeys(slot);
  co_return LiveDataSize{sample.key_count * key_count / visited_count,
                         sample.byte_count / visited_count * key_count,
                         std::move(sample.key_sample)};
}

}  // namespace

LiveDataSize& LiveDataSize::operator+=(const LiveDataSize& other) {
  key_count += other.key_count;
  byte_count += other.byte_count;
  key_sample.insert(key_sample.end(), other.key_sample.begin(), other.key_sample.end());
  std::ranges::sort(key_sample);
  if (key_sample.size() > kKeySampleSize) key_sample.resize(kKeySampleSize);
  return *this;
}

bool LiveDataSize::HasMostKeysOf(const LiveDataSize& other) const {
  const uint64_t max_digest = GetMaxCoveredDigest(*this);
  size_t compared_count = 0;
  size_t found_count = 0;
  for (const uint64_t digest : other.key_sample) {
    if (digest > max_digest) break;
    ++compared_count;
    if (std::ranges::binary_search(key_sample, digest)) ++found_count;
  }
  // With fewer digests, the survivors of a deletion of half of the keys could pass by chance.
  constexpr size_t kMinComparedCount = 64;
  return compared_count >= std::min(kMinComparedCount, other.key_sample.size()) &&
         4 * found_count >= 3 * compared_count;
}

Task<Result<LiveDataSize>> EstimateLiveData(Store& store, SlotSet slots) {
  StoreCore& core = store.impl().core_;
  CO_RETURN_IF_ERROR(core.CheckReadable());
  const ActivityCount::Guard guard = store.impl().readers_.AddOperation();
  LiveDataSize size{.byte_count = co_await core.ranges->EstimateLiveBytes(slots)};
  const std::vector<SlotId> slot_ids = slots.ToVector();
  for (const SlotId slot : slot_ids) {
    CO_ASSIGN_OR_RETURN(const LiveDataSize slot_size,
                        co_await SampleSlot(core, slot, kMaxSampledKeyCount / slot_ids.size(),
                                            GetMaxCoveredDigest(size)));
    size += slot_size;
  }
  co_return size;
}

}  // namespace pinkv

// The methods of Store that only warm caches.
#include <algorithm>
#include <tuple>

#include "io/combinators.h"
#include "store/store.h"

namespace pinkv {

// Larger values could evict each other before they are used.
constexpr uint64_t kMaxLoadedValueBytes = 8 * kKiB;
constexpr size_t kMaxConcurrentLoads = 16;

std::vector<KeyLookup> Store::PrefetchKeys(std::span<const KeyLookup> lookups) const {
  std::vector<KeyLookup> uncached;
  if (!core_.IsReadable()) return uncached;
  core_.keys->Prefetch(lookups);
  for (const KeyLookup& lookup : lookups) {
    if (!lookup.reads_value) continue;
    const uint64_t size = core_.keys->GetUncachedSize(lookup.slot, lookup.digest);
    if (size > 0 && size <= kMaxLoadedValueBytes &&
        std::ranges::count(uncached, lookup.digest, &KeyLookup::digest) == 0) {
      uncached.push_back(lookup);
    }
  }
  return uncached;
}

bool Store::IsColdCollection(SlotId slot, const KeyDigest& digest) const {
  return core_.IsReadable() && core_.ranges->IsMostlyUncached() &&
         core_.keys->Find(slot, digest).value_or(KeyInfo{}).collection != CollectionId{};
}

Task<> Store::LoadValues(std::vector<KeyLookup> lookups) {
  const ActivityCount::Guard guard = readers_.AddOperation();
  const auto load_value = [&](size_t index) -> Task<Status> {
    CO_RETURN_IF_ERROR(core_.CheckReadable());
    const KeyLookup& lookup = lookups[index];
    if (core_.keys->GetUncachedSize(lookup.slot, lookup.digest) == 0) co_return {};
    Buffer storage;
    CO_RETURN_IF_ERROR(co_await core_.keys->Read(lookup.slot, lookup.digest, storage));
    co_return {};
  };
  // KeyIndex::Read reports a damaged value itself.
  std::ignore =
      co_await RunConcurrently(core_.runtime, lookups.size(), kMaxConcurrentLoads, load_value);
}

void Store::PrefetchMembers(SlotId slot, const KeyDigest& digest, const MemberLookups& lookups) {
  if (!core_.IsReadable()) return;
  const CollectionId collection = core_.keys->Find(slot, digest).value_or(KeyInfo{}).collection;
  if (collection != CollectionId{}) core_.ranges->PrefetchMembers({slot, collection}, lookups);
}

}  // namespace pinkv

// The methods of Store that only warm caches.
#include <tuple>

#include "storage/store/store_impl.h"

namespace pinkv {

// Larger values could evict each other before they are used.
constexpr uint64_t kMaxLoadedValueBytes = 8 * kKiB;

void StoreImpl::PrefetchKeys(std::span<const KeyLookup> lookups) const {
  if (core_.IsReadable()) core_.keys->Prefetch(lookups);
}

bool StoreImpl::IsValueLoadable(const KeyLookup& lookup) const {
  if (!core_.IsReadable()) return false;
  const uint64_t size = core_.keys->GetUncachedSize(lookup.slot, lookup.digest);
  return size > 0 && size <= kMaxLoadedValueBytes;
}

bool StoreImpl::IsColdCollection(SlotId slot, const KeyDigest& digest) const {
  return core_.IsReadable() && core_.ranges->IsMostlyUncached() &&
         core_.keys->Find(slot, digest).value_or(KeyInfo{}).collection != CollectionId{};
}

Task<> StoreImpl::LoadValue(KeyLookup lookup) {
  if (!IsValueLoadable(lookup)) co_return;
  const ActivityCount::Guard guard = readers_.AddOperation();
  Buffer storage;
  // KeyIndex::Read reports a damaged value itself.
  std::ignore = co_await core_.keys->Read(lookup.slot, lookup.digest, storage);
}

void StoreImpl::PrefetchMembers(SlotId slot, const KeyDigest& digest,
                                std::span<const MemberLookup> lookups) {
  if (!core_.IsReadable()) return;
  const CollectionId collection = core_.keys->Find(slot, digest).value_or(KeyInfo{}).collection;
  if (collection != CollectionId{}) core_.ranges->PrefetchMembers({slot, collection}, lookups);
}

}  // namespace pinkv

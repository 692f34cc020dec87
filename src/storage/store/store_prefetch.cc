// The methods of Store that only warm caches.
#include "storage/keys/value_loader.h"
#include "storage/store/store_impl.h"

namespace pinkv {

void StoreImpl::PrefetchKeys(std::span<const KeyLookup> lookups) const {
  if (!core_.IsReadable()) return;
  for (const KeyLookup& lookup : lookups) {
    core_.keys->PrefetchSlot(lookup.slot);
    writer_.overlay().Prefetch(lookup.digest);
  }
  core_.keys->Prefetch(lookups);
}

bool StoreImpl::StartValueLoad(const KeyLookup& lookup, ValueLoadListener& listener, uint64_t tag) {
  return core_.IsReadable() && core_.keys->value_loader().StartLoad(lookup, listener, tag);
}

void StoreImpl::CancelValueLoads(const ValueLoadListener& listener) {
  if (core_.keys) core_.keys->value_loader().CancelLoads(listener);
}

bool StoreImpl::IsColdValue(SlotId slot, const KeyDigest& digest) const {
  return core_.IsReadable() && core_.keys->GetUncachedSize(slot, digest) > 0;
}

bool StoreImpl::IsColdCollection(SlotId slot, const KeyDigest& digest) const {
  return core_.IsReadable() && core_.ranges->IsMostlyUncached() &&
         core_.keys->Find(slot, digest).value_or(KeyInfo{}).collection != CollectionId{};
}

void StoreImpl::PrefetchMembers(SlotId slot, const KeyDigest& digest,
                                std::span<const MemberLookup> lookups) {
  if (!core_.IsReadable()) return;
  const CollectionId collection = core_.keys->Find(slot, digest).value_or(KeyInfo{}).collection;
  if (collection != CollectionId{}) core_.ranges->PrefetchMembers({slot, collection}, lookups);
}

}  // namespace pinkv

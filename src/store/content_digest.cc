#include "store/content_digest.h"

#include <algorithm>

#include "store/key.h"
#include "store/manifest.h"

namespace pinkv {
namespace {

constexpr size_t kMaxRequestCount = 8;

uint64_t HashKeyRecord(const PutRecord& record) {
  const std::array<uint64_t, 4> fields{record.slot.value, static_cast<uint64_t>(record.type),
                                       static_cast<uint64_t>(record.expiry),
                                       record.collection.value};
  const uint64_t seed = ComputeChecksum({reinterpret_cast<const char*>(&fields), sizeof(fields)});
  return ComputeChecksum(record.value, ComputeChecksum(record.key, seed));
}

// A sum of hashes, so that it does not depend on the layout of the copy's files.
Task<Result<ContentDigest>> ComputeDigest(StorageContext& context, Checkpoint checkpoint) {
  CO_ASSIGN_OR_RETURN(CheckpointParts parts, SplitCheckpoint(checkpoint, context.hasher));
  const SlotSet& slots = parts.metadata.owned_slots;
  parts.keys.files = SelectSlots(parts.keys.files, slots);
  ContentDigest content;
  ObjectSet collections;
  CO_RETURN_IF_ERROR(co_await VisitSnapshotKeys(context, parts.keys, [&](const PutRecord& record) {
    ++content.key_count;
    content.digest += HashKeyRecord(record);
    if (record.collection != CollectionId{}) {
      collections.insert(ObjectId::ForCollection(record.slot, record.collection));
    }
  }));
  const auto is_live = [&](CollectionKey key) {
    return collections.contains(ObjectId::ForCollection(key.slot, key.id));
  };
  CO_ASSIGN_OR_RETURN(
      const uint64_t range_digest,
      co_await ComputeRangeDigest(context, SelectSlots(parts.range_files, slots), is_live));
  content.digest += range_digest;
  co_return content;
}

}  // namespace

void DigestTable::AddRequest(LogAddress address) {
  requests_.try_emplace(address);
  if (requests_.size() > kMaxRequestCount) requests_.erase(requests_.begin());
}

void DigestTable::HandleCheckpoint(const Checkpoint& checkpoint) {
  const auto entry = requests_.find(checkpoint.cut_address);
  if (entry == requests_.end() || std::exchange(entry->second.has_checkpoint, true)) return;
  entry->second.queued_checkpoint = checkpoint;
  if (scope_.empty()) scope_.Spawn(ComputeQueuedDigests());
}

Task<Result<ContentDigest>> DigestTable::WaitForDigest(LogAddress address) {
  while (true) {
    CO_RETURN_IF_ERROR(core_.CheckReadable());
    const auto entry = requests_.find(address);
    if (entry != requests_.end() && entry->second.result) co_return *entry->second.result;
    if (entry == requests_.end() && core_.applied.address >= address) {
      co_return MakeError(ErrorCode::kNotFound, "this copy has no digest at address {}", address);
    }
    co_await core_.progress.Wait();
  }
}

void DigestTable::Clear() {
  scope_.CancelAll();
  requests_.clear();
}

Task<> DigestTable::ComputeQueuedDigests() {
  while (core_.IsReadable()) {
    auto entry = std::ranges::find_if(
        requests_, [](const auto& other) { return other.second.queued_checkpoint.has_value(); });
    if (entry == requests_.end()) co_return;
    const LogAddress address = entry->first;
    Result<ContentDigest> result = co_await ComputeDigest(
        core_.context, *std::exchange(entry->second.queued_checkpoint, std::nullopt));
    if (!result) core_.ReportIfFatal(result.error());
    entry = requests_.find(address);
    if (entry != requests_.end()) entry->second.result = std::move(result);
    core_.progress.NotifyAll();
  }
}

}  // namespace pinkv

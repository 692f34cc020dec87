#include "store/overlay.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr size_t kMaxSpareBatchCount = 8;
constexpr size_t kMaxSpareBatchBytes = 256 * kKiB;

}  // namespace

std::optional<PutRecord> Overlay::FindPutRecord(const Entry& entry) const {
  const auto next =
      std::ranges::upper_bound(batches_, entry.put_address, {}, &PendingBatch::records_address);
  if (next == batches_.begin()) return std::nullopt;
  const PendingBatch& batch = *std::prev(next);
  return ReadPutRecord(batch.records, entry.put_address - batch.records_address);
}

void Overlay::OpenBatch(LogAddress records_address) {
  if (spare_batches_.empty()) {
    batches_.emplace_back();
  } else {
    batches_.push_back(std::move(spare_batches_.back()));
    spare_batches_.pop_back();
  }
  batches_.back().records_address = records_address;
}

void Overlay::AddWrites(SlotId slot, const WriteSet& writes) {
  PendingBatch& batch = batches_.back();
  const LogAddress address = batch.GetEnd();
  batch.records.append(writes.records());
  const LogAddress end = batch.GetEnd();
  for (const KeyWrite& write : writes.key_writes()) {
    batch.slots.push_back(slot);
    batch.digests.push_back(write.digest);
    Entry& entry = entries_[ObjectId::ForKey(slot, write.digest)];
    entry.info = write.info;
    entry.end = end;
    if (write.put_offset != KeyWrite::kValueUnchanged) {
      entry.put_address = address + write.put_offset;
    }
  }
}

std::span<const KeyDigest> Overlay::GetDigests(LogAddress end) const {
  if (!IsOldestBatch(end)) return {};
  return batches_.front().digests;
}

void Overlay::RemoveAppliedBatch(LogAddress end) {
  if (!IsOldestBatch(end)) return;
  PendingBatch& batch = batches_.front();
  for (size_t index = 0; index < batch.digests.size(); ++index) {
    const auto entry = entries_.find(ObjectId::ForKey(batch.slots[index], batch.digests[index]));
    if (entry != entries_.end() && entry->second.end <= end) entries_.erase(entry);
  }
  if (spare_batches_.size() < kMaxSpareBatchCount &&
      batch.records.capacity() <= kMaxSpareBatchBytes) {
    batch.records.clear();
    batch.slots.clear();
    batch.digests.clear();
    spare_batches_.push_back(std::move(batch));
  }
  batches_.pop_front();
}

void Overlay::ReleaseSpareMemory() {
  spare_batches_.clear();
  if (entries_.empty()) entries_.rehash(0);
}

void Overlay::Clear() {
  entries_.clear();
  batches_.clear();
  ReleaseSpareMemory();
}

}  // namespace pinkv

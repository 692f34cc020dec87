#include "storage/store/overlay.h"

#include <algorithm>
#include <bit>

#include "base/memory_block.h"

namespace pinkv {
namespace {

constexpr size_t kMinRingSize = 64;
constexpr size_t kBucketsPerNode = 2;
constexpr size_t kMaxSpareBufferCount = 32;
constexpr size_t kMaxSpareBufferBytes = 256 * kKiB;
constexpr ptrdiff_t kPrefetchedRecordBytes = 8 * kCacheLineBytes;

}  // namespace

std::optional<PutRecord> Overlay::FindPutRecord(const Entry& entry) const {
  const auto next =
      std::ranges::upper_bound(batches_, entry.put_address, {}, &PendingBatch::records_address);
  if (next == batches_.begin()) return std::nullopt;
  const PendingBatch& batch = *std::prev(next);
  return ReadPutRecord(batch.records, entry.put_address - batch.records_address);
}

void Overlay::OpenBatch(LogAddress records_address) {
  batches_.push_back({.records_address = records_address});
  if (spare_buffers_.empty()) return;
  batches_.back().records = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
}

void Overlay::AddWrites(SlotId slot, WriteSet& writes) {
  PendingBatch& batch = batches_.back();
  const LogAddress address = batch.GetEnd();
  if (writes.records().size() >= kMinMovedBytes && batch.records.empty()) [[unlikely]] {
    batch.records = writes.TakeRecords();
  } else {
    batch.records.append(writes.records());
  }
  // The next transaction continues here, in memory that was last used a commit ago.
  PrefetchMemory(batch.records.data() + batch.records.size(), 0, kPrefetchedRecordBytes);
  batch.key_record_count += writes.key_writes().size();
  const size_t node_count = end_sequence_ - first_sequence_ + writes.key_writes().size();
  if (node_count > ring_.size()) GrowRing(node_count);
  for (const KeyWrite& write : writes.key_writes()) {
    Node& node = ring_[GetRingIndex(end_sequence_)];
    PrefetchMemory(&node, 2 * kCacheLineBytes, 4 * kCacheLineBytes);
    node = {
        .digest = write.digest, .slot = slot, .entry = {.info = write.info, .end = batch.GetEnd()}};
    const Node* previous = LinkNode(end_sequence_++);
    if (write.put_offset != KeyWrite::kValueUnchanged) {
      node.entry.put_address = address + write.put_offset;
    } else if (previous != nullptr) {
      node.entry.put_address = previous->entry.put_address;
    }
  }
}

void Overlay::RemoveAppliedBatch(LogAddress end) {
  if (!IsOldestBatch(end)) return;
  PendingBatch& batch = batches_.front();
  first_sequence_ += batch.key_record_count;
  if (batch.records.capacity() <= kMaxSpareBufferBytes &&
      spare_buffers_.size() < kMaxSpareBufferCount) {
    batch.records.clear();
    spare_buffers_.push_back(std::move(batch.records));
  }
  batches_.pop_front();
}

void Overlay::ReleaseSpareMemory() {
  if (batches_.empty() && !ring_.empty()) Clear();
}

void Overlay::Clear() { *this = Overlay(); }

const Overlay::Node* Overlay::LinkNode(uint64_t sequence) {
  Node& node = ring_[GetRingIndex(sequence)];
  node.next_sequence = std::exchange(buckets_[GetBucketIndex(node.digest)], sequence);
  for (uint64_t* link = &node.next_sequence; *link >= first_sequence_;) {
    Node& older = ring_[GetRingIndex(*link)];
    if (older.digest == node.digest && older.slot == node.slot) {
      *link = older.next_sequence;
      return &older;
    }
    link = &older.next_sequence;
  }
  return nullptr;
}

void Overlay::GrowRing(size_t min_size) {
  const std::vector<Node> old_ring =
      std::exchange(ring_, std::vector<Node>(std::max(kMinRingSize, std::bit_ceil(min_size))));
  buckets_.assign(kBucketsPerNode * ring_.size(), 0);
  for (uint64_t sequence = first_sequence_; sequence < end_sequence_; ++sequence) {
    ring_[GetRingIndex(sequence)] = old_ring[sequence & (old_ring.size() - 1)];
    LinkNode(sequence);
  }
}

}  // namespace pinkv

#include "storage/keys/key_table.h"

#include <algorithm>
#include <bit>

#include "storage/log/stored_expiry.h"

namespace pinkv {
namespace {

constexpr uint64_t kMeanPartitionKeys = 768;

// Keeps the load factor at or below 7/8. Arrays of fewer than seven keys may be full.
uint32_t ComputeMinCapacity(uint32_t key_count) { return key_count + key_count / 7; }

}  // namespace

// ---- One partition

uint32_t KeyTable::Partition::FindLowerBound(const KeyDigest& digest) const {
  const uint32_t home_index = GetHomeIndex(digest);
  if (capacity == 0 || !entries[home_index].is_occupied()) return home_index;
  const auto is_lower = [&](const KeyEntry& entry) {
    const uint32_t word = entry.digest.words[0];
    return word != digest.words[0] ? word < digest.words[0] : entry.digest < digest;
  };
  uint32_t index = home_index;
  while (index < capacity && entries[index].is_occupied() && is_lower(entries[index])) ++index;
  if (index > home_index) return index;
  while (index > 0 && entries[index - 1].is_occupied() && !is_lower(entries[index - 1])) --index;
  return index;
}

bool KeyTable::Partition::HasDigestAt(uint32_t index, const KeyDigest& digest) const {
  return index < capacity && entries[index].digest == digest && entries[index].is_occupied();
}

KeyEntry& KeyTable::Partition::OpenCell(uint32_t lower_bound) {
  KeyEntry* const cell = entries + lower_bound;
  for (uint32_t distance = 0;; ++distance) {
    if (lower_bound + distance < capacity && !cell[distance].is_occupied()) {
      std::copy_backward(cell, cell + distance, cell + distance + 1);
      return *cell;
    }
    if (distance < lower_bound && !(cell - distance - 1)->is_occupied()) {
      return *std::copy(cell - distance, cell, cell - distance - 1);
    }
  }
}

void KeyTable::Partition::CloseCell(uint32_t index) {
  const uint32_t erased_index = index;
  for (; index + 1 < capacity && entries[index + 1].is_occupied() &&
         GetHomeIndex(entries[index + 1].digest) <= index;
       ++index) {
    entries[index] = entries[index + 1];
  }
  for (; index <= erased_index && index > 0 && entries[index - 1].is_occupied() &&
         GetHomeIndex(entries[index - 1].digest) >= index;
       --index) {
    entries[index] = entries[index - 1];
  }
  entries[index] = {};
}

std::optional<uint32_t> KeyTable::Partition::GetEndCursor(uint32_t cursor) const {
  const uint32_t last_word = cursor | UINT32_MAX >> depth;
  if (last_word == UINT32_MAX) return std::nullopt;
  return last_word + 1;
}

// ---- Lookup and update

KeyEntry* KeyTable::Find(const KeyDigest& digest) const {
  const Partition& partition = GetPartition(digest.words[0]);
  const uint32_t index = partition.FindLowerBound(digest);
  return partition.HasDigestAt(index, digest) ? &partition.entries[index] : nullptr;
}

std::pair<KeyEntry&, bool> KeyTable::FindOrInsert(const KeyDigest& digest) {
  Partition& partition = GetPartition(digest.words[0]);
  uint32_t index = partition.FindLowerBound(digest);
  if (partition.HasDigestAt(index, digest)) return {partition.entries[index], false};
  if (key_count_ > ((uint64_t{1} << depth_) + child_count_ / 2) * kMeanPartitionKeys) {
    SplitNextPartition();
    return FindOrInsert(digest);
  }

  const uint32_t new_key_count = partition.key_count + 1;
  if (partition.capacity < ComputeMinCapacity(new_key_count)) {
    FillPartition(partition, TakeEntries(partition), new_key_count);
    index = partition.FindLowerBound(digest);
  }
  partition.key_count = new_key_count;
  ++key_count_;
  KeyEntry& entry = partition.OpenCell(index);
  entry = {.digest = digest, .size_class = 1};
  return {entry, true};
}

void KeyTable::Erase(KeyEntry& entry) {
  ClearInfo(entry);
  Partition& partition = GetPartition(entry.digest.words[0]);
  partition.CloseCell(&entry - partition.entries);
  --key_count_;
  const uint32_t remaining_count = --partition.key_count;
  if (remaining_count * 3 < partition.capacity * 2) {
    FillPartition(partition, TakeEntries(partition), remaining_count);
  }
}

// ---- Resizing

uint32_t KeyTable::ComputeDepth(uint64_t key_count) {
  return std::bit_width(key_count / kMeanPartitionKeys);
}

void KeyTable::SetDepth(uint32_t depth) {
  depth_ = depth;
  if (depth_ == 0) return;
  const size_t partition_count = size_t{1} << depth_;
  partitions_ = std::make_unique<Partition[]>(partition_count);
  for (Partition& partition : std::span(partitions_.get(), partition_count))
    partition.depth = depth_;
  AccountMemory();
}

void KeyTable::InsertSorted(std::span<const KeyEntry> entries, EntryVisitor visit_replaced) {
  if (entries.empty()) return;
  Partition& partition = GetPartition(entries.front().digest.words[0]);
  uint64_t expiring_count = 0;
  UnixMillis earliest_expiry = partition.earliest_expiry;
  for (const KeyEntry& entry : entries) {
    const auto expiry = static_cast<UnixMillis>(entry.expiry_field);
    expiring_count += expiry != kNoExpiry ? 1 : 0;
    if (entry.is_uncertain()) CountUncertainKey();
    earliest_expiry = std::min(earliest_expiry, expiry != kNoExpiry ? expiry : kMaxUnixMillis);
  }
  expiring_key_count_ += expiring_count;
  partition.earliest_expiry = earliest_expiry;

  std::vector<KeyEntry> merged;
  const std::span<const KeyEntry> old_entries = TakeEntries(partition);
  if (!old_entries.empty()) {
    merged.reserve(old_entries.size() + entries.size());
    auto next = entries.begin();
    for (const KeyEntry& old_entry : old_entries) {
      while (next != entries.end() && next->digest < old_entry.digest) merged.push_back(*next++);
      if (next == entries.end() || next->digest != old_entry.digest) {
        merged.push_back(old_entry);
        continue;
      }
      visit_replaced(old_entry);
      ClearInfo(old_entry);
    }
    merged.insert(merged.end(), next, entries.end());
    entries = merged;
  }
  key_count_ += entries.size() - old_entries.size();
  FillPartition(partition, entries, entries.size());
}

std::span<const KeyEntry> KeyTable::TakeEntries(Partition& partition) {
  std::vector<KeyEntry>& scratch = pool_.scratch();
  if (scratch.size() < partition.capacity) scratch.resize(partition.capacity);
  size_t count = 0;
  for (const KeyEntry& entry : partition.span()) {
    scratch[count] = entry;
    count += entry.is_occupied() ? 1 : 0;
  }
  pool_.Free(partition);
  return {scratch.data(), count};
}

void KeyTable::FillPartition(Partition& partition, std::span<const KeyEntry> entries,
                             uint32_t key_limit) {
  partition.key_count = entries.size();
  if (key_limit == 0) return;
  pool_.Allocate(partition, ComputeMinCapacity(key_limit));
  const Partition target = partition;  // The stores below cannot alias a local copy.
  uint32_t min_index = 0;
  uint32_t max_index = target.capacity - target.key_count;
  for (const KeyEntry& entry : entries) {
    const uint32_t index = std::clamp(target.GetHomeIndex(entry.digest), min_index, max_index++);
    target.entries[index] = entry;
    min_index = index + 1;
  }
}

void KeyTable::SplitNextPartition() {
  const size_t final_child_count = size_t{2} << depth_;
  if (!children_) children_ = std::make_unique<Partition[]>(final_child_count);
  Partition& parent = depth_ == 0 ? root_ : partitions_[child_count_ / 2];
  const std::span<const KeyEntry> entries = TakeEntries(parent);
  const auto middle = std::ranges::partition_point(
      entries, [&](const KeyEntry& entry) { return (entry.digest.words[0] << depth_) >> 31 == 0; });
  for (const auto half : {std::span(entries.begin(), middle), std::span(middle, entries.end())}) {
    Partition& child = children_[child_count_++];
    child.depth = depth_ + 1;
    child.earliest_expiry = parent.earliest_expiry;
    FillPartition(child, half, half.size());
  }
  if (child_count_ == final_child_count) {
    partitions_ = std::move(children_);
    child_count_ = 0;
    ++depth_;
  }
  AccountMemory();
}

// ---- Type, expiry and collection

KeyInfo KeyTable::GetExtendedInfo(const KeyEntry& entry) const {
  return side_maps_->infos.at(entry.digest);
}

void KeyTable::SetInfo(KeyEntry& entry, const KeyInfo& info) {
  ClearInfo(entry);
  if (const UnixMillis deadline = info.GetNextDeadline(); deadline != kNoExpiry) {
    ++expiring_key_count_;
    UnixMillis& earliest_expiry = GetPartition(entry.digest.words[0]).earliest_expiry;
    earliest_expiry = std::min(earliest_expiry, deadline);
  }
  entry.type = static_cast<uint64_t>(info.type);
  if (FitsInEntry(info)) {
    entry.expiry_field = info.expiry;
    if (entry.is_uncertain()) CountUncertainKey();
    return;
  }
  entry.expiry_field = KeyEntry::kExtended;
  if (!side_maps_) side_maps_ = std::make_unique<SideMaps>();
  side_maps_->infos[entry.digest] = info;
  side_maps_->anchor_count += info.IsTemporaryKey();
  if (info.collection != CollectionId{}) ++side_maps_->reference_counts[info.collection];
  AccountMemory();
}

void KeyTable::SetExpiry(KeyEntry& entry, UnixMillis expiry) {
  KeyInfo info = GetInfo(entry);
  info.expiry = expiry;
  SetInfo(entry, info);
}

void KeyTable::ClearInfo(const KeyEntry& entry) {
  if (entry.is_uncertain()) --uncertain_key_count_;
  if (entry.expiry_field == kNoExpiry) return;
  const KeyInfo info = GetInfo(entry);
  if (info.GetNextDeadline() != kNoExpiry) --expiring_key_count_;
  if (!entry.is_extended()) return;
  side_maps_->infos.erase(entry.digest);
  side_maps_->anchor_count -= info.IsTemporaryKey();
  if (info.collection != CollectionId{} && --side_maps_->reference_counts[info.collection] == 0) {
    side_maps_->reference_counts.erase(info.collection);
  }
  // Erasures free no memory. The erasures since the peak pay for the rehash.
  if (side_maps_->infos.size() * 2 >= side_maps_->peak_size) return;
  if (side_maps_->infos.empty()) {
    side_maps_.reset();
  } else {
    side_maps_->infos.rehash(0);
    side_maps_->reference_counts.rehash(0);
    side_maps_->peak_size = side_maps_->infos.size();
  }
  AccountMemory();
}

bool KeyTable::HasCollection(CollectionId collection) const {
  return side_maps_ && side_maps_->reference_counts.contains(collection);
}

void KeyTable::AccountMemory() {
  // An estimate: after erasures, capacity() depends on the map's address and is not deterministic.
  const auto measure_map = [&](const auto& map) {
    const size_t capacity =
        map.capacity() == 0 ? 0 : std::bit_ceil(side_maps_->peak_size * 8 / 7 + 1) - 1;
    return sizeof(map) + capacity * (sizeof(*map.begin()) + 1);
  };
  const uint64_t partition_count = ((partitions_ ? 1UZ : 0) + (children_ ? 2 : 0)) << depth_;
  uint64_t size = sizeof(*this) + partition_count * sizeof(Partition);
  if (side_maps_) {
    side_maps_->peak_size = std::max(side_maps_->peak_size, side_maps_->infos.size());
    size += measure_map(side_maps_->infos) + measure_map(side_maps_->reference_counts);
  }
  pool_.AccountResize(std::exchange(accounted_bytes_, size), size);
}

// ---- Scans

std::optional<uint32_t> KeyTable::Scan(uint32_t cursor, size_t count, EntryVisitor visit) const {
  std::optional<uint32_t> next_cursor = cursor;
  size_t visited_count = 0;
  uint32_t last_word = 0;
  while (next_cursor) {
    const Partition& partition = GetPartition(*next_cursor);
    const uint32_t first_index = partition.FindLowerBound({{*next_cursor, 0, 0}});
    for (const KeyEntry& entry : partition.span().subspan(first_index)) {
      if (!entry.is_occupied()) continue;
      const uint32_t word = entry.digest.words[0];
      if (visited_count >= std::max(count, 1UZ) && word != last_word) return last_word + 1;
      visit(entry);
      ++visited_count;
      last_word = word;
    }
    next_cursor = partition.GetEndCursor(*next_cursor);
  }
  return std::nullopt;
}

KeyTable::ExpiryScan KeyTable::ScanExpired(uint32_t cursor, UnixMillis now, EntryVisitor visit) {
  Partition& partition = GetPartition(cursor);
  const bool may_have_due_key = partition.earliest_expiry <= now;
  if (may_have_due_key) {
    partition.earliest_expiry = kMaxUnixMillis;
    for (const KeyEntry& entry : partition.span()) {
      const UnixMillis expiry = GetInfo(entry).GetNextDeadline();
      if (expiry == kNoExpiry) continue;
      partition.earliest_expiry = std::min(partition.earliest_expiry, expiry);
      if (expiry <= now) visit(entry);
    }
  }
  return {partition.GetEndCursor(cursor), partition.earliest_expiry,
          may_have_due_key ? partition.capacity : 0};
}

std::optional<uint32_t> KeyTable::Drain(uint32_t cursor, EntryVisitor visit) {
  Partition& partition = GetPartition(cursor);
  for (const KeyEntry& entry : TakeEntries(partition)) visit(entry);
  return partition.GetEndCursor(cursor);
}

}  // namespace pinkv

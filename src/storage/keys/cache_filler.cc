#include "storage/keys/cache_filler.h"

#include <algorithm>

#include "runtime/async/combinators.h"
#include "storage/keys/peer_value_source.h"

namespace pinkv {
namespace {

constexpr uint64_t kMissesPerCheck = 32;
constexpr uint64_t kMissesPerHalfLife = uint64_t{1} << 16;
// Below the utilization at which reads spill to other copies, which then keep it there.
constexpr double kMinDiskUtilization = 0.75;
// A segment is scanned only after this many misses, and one for each kBytesPerMiss of its size.
constexpr uint64_t kMinMissCount = 8;
constexpr uint64_t kBytesPerMiss = kMiB;
// A node's scans then get at most 9% of its read operations, and at 3,000 IOPS about half of the
// 150 MiB/s of such a disk, however many copies it has.
constexpr uint64_t kScanBytesPerClientRead = 24 * kKiB;
// Enough for the client reads that a throttle admits at once.
constexpr uint64_t kMaxReadBudgetBytes = 4 * kMiB;
constexpr Duration kBudgetPollInterval = 10ms;
constexpr Duration kBudgetTimeout = 2s;
constexpr size_t kConcurrentReadCount = 4;
// After kMinYieldSampleBytes, a scan ends if it has read more than this per byte that it has
// cached.
constexpr uint64_t kMaxReadAmplification = 8;
constexpr uint64_t kMinYieldSampleBytes = 4 * kMiB;
// The node raises a cache's capacity in steps, as far as the cache has used it.
constexpr Duration kCapacityPollInterval = 20ms;
constexpr Duration kCapacityTimeout = 600ms;
constexpr Duration kRetryDelay = 10s;

// Each part is one section, or as many as one read covers.
std::vector<SectionRange> PartitionSections(const SectionList& sections) {
  std::vector<SectionRange> parts;
  for (SectionIterator section = sections.begin(); section != sections.end();) {
    if (parts.empty() || parts.back().CountBytes() + section->size > kBackgroundStepBytes) {
      parts.push_back({section, section});
    }
    parts.back().limit = ++section;
  }
  return parts;
}

}  // namespace

void CacheFiller::RecordMiss(const KeyEntry& entry) {
  const ValueLocation location = entry.location();
  if (location.is_in_log() || DecodeSizeClass(entry.size_class) > kMaxLoadedValueBytes) return;
  if (location.segment() >= miss_counts_.size()) miss_counts_.resize(location.segment() + 1);
  ++miss_counts_[location.segment()];
  if (++total_miss_count_ % kMissesPerCheck != 0) return;
  if (total_miss_count_ % kMissesPerHalfLife == 0) {
    for (uint32_t& count : miss_counts_) count /= 2;
  }
  if (ShouldStart()) scope_.Spawn(FillCache());
}

void CacheFiller::RecordDiskRead() {
  read_budget_bytes_ = std::min(read_budget_bytes_ + kScanBytesPerClientRead, kMaxReadBudgetBytes);
}

bool CacheFiller::ShouldStart() const {
  const StorageContext& context = space_.context();
  return scope_.empty() && context.peer_values != nullptr && cache_.IsUnderfilled() &&
         context.peer_values->meter().GetLoad(context.runtime.Now()).utilization >=
             kMinDiskUtilization;
}

std::optional<SegmentHandle> CacheFiller::SelectSegment() const {
  std::optional<SegmentHandle> best_segment;
  double best_density = 0;
  for (const SegmentHandle segment : space_.segments().listed()) {
    const SegmentUsage& usage = space_.segments()[segment].usage;
    const uint64_t miss_count = segment < miss_counts_.size() ? miss_counts_[segment] : 0;
    if (usage.live_bytes == 0 ||
        miss_count < std::max(kMinMissCount, usage.total_bytes() / kBytesPerMiss)) {
      continue;
    }
    // All bytes cost bandwidth, and the live ones also memory.
    const double density = static_cast<double>(miss_count) /
                           static_cast<double>(usage.total_bytes() + usage.live_bytes);
    if (density > best_density) std::tie(best_segment, best_density) = std::pair(segment, density);
  }
  return best_segment;
}

Task<> CacheFiller::FillCache() {
  read_budget_bytes_ = scanned_bytes_ = cached_bytes_ = 0;
  while (const std::optional<SegmentHandle> segment = SelectSegment()) {
    const Status status = co_await ScanSegment(*segment);
    miss_counts_[*segment] = 0;
    if (status && !HasLowYield()) continue;
    if (HasLowYield() || status.error().code != ErrorCode::kLimitExceeded) {
      co_await space_.context().runtime.Sleep(kRetryDelay);
    }
    break;
  }
}

Task<Status> CacheFiller::ScanSegment(SegmentHandle segment) {
  Runtime& runtime = space_.context().runtime;
  const SectionFileRef file = space_.segments()[segment].content.file;
  const std::vector<SectionRange> parts = PartitionSections(file->sections());
  runtime.ReachProbe("value_cache.segment_scanned");
  co_return co_await RunConcurrently(
      runtime, parts.size(), kConcurrentReadCount,
      [&](size_t index) { return ScanSections(segment, file, parts[index]); });
}

Task<Status> CacheFiller::ScanSections(SegmentHandle segment, SectionFileRef file,
                                       SectionRange sections) {
  if (HasLowYield())
    co_return MakeError(ErrorCode::kLimitExceeded, "the scan caches too few bytes");
  const uint64_t step_bytes = std::min(sections.CountBytes(), kBackgroundStepBytes);
  CO_RETURN_IF_ERROR(co_await AcquireReadBudget(step_bytes));
  StorageContext& context = space_.context();
  ValueSegmentReader reader(context, file, ValueSegmentReader::Access::kIndexAndRecords,
                            /*work_class=*/std::nullopt);
  reader.LimitReadAhead(step_bytes);
  std::vector<IndexEntry> records;
  std::vector<KeyLookup> lookups;
  for (const Section& section : sections) {
    // A compaction may have replaced the file, and a migration may have dropped the slot.
    const FileSetEntry& content = space_.segments()[segment].content;
    if (content.file != file) break;
    if (content.dropped_slots.Contains(section.slot)) continue;
    CO_RETURN_IF_ERROR(co_await reader.ReadIndex(section, records));
    for (std::span<const IndexEntry> remaining = records; !remaining.empty();) {
      const auto batch = remaining.first(std::min(remaining.size(), kLookupsPerBatch));
      remaining = remaining.subspan(batch.size());
      if (context.runtime.IsTimeSliceOver()) co_await context.runtime.Yield();
      CO_RETURN_IF_ERROR(co_await WaitForFreeMemory());
      lookups.clear();
      for (const IndexEntry& record : batch) lookups.push_back({record.digest, section.slot});
      space_.tables().PrefetchAll(lookups);
      for (const IndexEntry& record : batch) {
        if (FindUncachedEntry(segment, file, section.slot, record) == nullptr) continue;
        // A section that is larger than one step takes further reads.
        if (sections.CountBytes() > step_bytes &&
            !reader.FindBufferedBytes(record.file_offset, record.record_size)) {
          CO_RETURN_IF_ERROR(co_await AcquireReadBudget(step_bytes));
        }
        CO_ASSIGN_OR_RETURN(const std::string_view bytes, co_await reader.ReadStoredRecord(record));
        // The key may have changed during that read.
        KeyEntry* entry = FindUncachedEntry(segment, file, section.slot, record);
        const Result<PutRecord> put = DecodeStoredRecord(bytes, *file, record.file_offset);
        if (entry != nullptr && put && context.hasher.ComputeDigest(put->key) == record.digest) {
          cache_.Prefill(section.slot, *entry, {put->key, put->value});
          cached_bytes_ += record.record_size;
        }
      }
    }
  }
  scanned_bytes_ += sections.CountBytes();
  co_return {};
}

bool CacheFiller::HasLowYield() const {
  return scanned_bytes_ >= kMinYieldSampleBytes &&
         scanned_bytes_ > cached_bytes_ * kMaxReadAmplification;
}

Task<Status> CacheFiller::AcquireReadBudget(uint64_t byte_count) {
  Runtime& runtime = space_.context().runtime;
  const MonotonicTime deadline = runtime.Now() + kBudgetTimeout;
  while (read_budget_bytes_ < byte_count) {
    if (runtime.Now() >= deadline) {
      co_return MakeError(ErrorCode::kLimitExceeded, "the scan's read budget is exhausted");
    }
    co_await runtime.Sleep(kBudgetPollInterval);
  }
  read_budget_bytes_ -= byte_count;
  co_return {};
}

Task<Status> CacheFiller::WaitForFreeMemory() {
  Runtime& runtime = space_.context().runtime;
  const MonotonicTime deadline = runtime.Now() + kCapacityTimeout;
  while (!cache_.HasFreeMemory()) {
    if (runtime.Now() >= deadline) {
      co_return MakeError(ErrorCode::kLimitExceeded, "the value cache is full");
    }
    co_await runtime.Sleep(kCapacityPollInterval);
  }
  co_return {};
}

KeyEntry* CacheFiller::FindUncachedEntry(SegmentHandle segment, const SectionFileRef& file,
                                         SlotId slot, const IndexEntry& record) const {
  // The handle of a closed segment may have been reused.
  if (record.kind != IndexEntryKind::kPut || record.record_size > kMaxLoadedValueBytes ||
      space_.segments()[segment].content.file != file) {
    return nullptr;
  }
  KeyEntry* entry = space_.tables().FindEntryAt(slot, record.digest, {segment, record.file_offset});
  return entry != nullptr && !cache_.Find(*entry) ? entry : nullptr;
}

}  // namespace pinkv

#include "keys/value_reader.h"

#include <algorithm>

#include "log/repair_source.h"

namespace pinkv {

constexpr size_t kMaxKeysToRefresh = 1024;

ValueReader::ValueReader(KeySpace& space, RecordLog& log, const LogFlusher& flusher)
    : context_(space.context()),
      space_(space),
      log_(log),
      flusher_(flusher),
      large_read_mutex_(context_.runtime, 1),
      scope_(context_.runtime, &context_.background_group) {}

void ValueReader::HandlePut(KeyEntry& entry, const PutRecord& record) {
  entry.cache_position = cache_.Store(entry.cache_position, entry.digest, record.key, record.value);
}

void ValueReader::HandleDelete(KeyEntry& entry) { entry.cache_position = 0; }

void ValueReader::Prefetch(const KeyEntry& entry) const {
  cache_.Prefetch(entry.cache_position, DecodeSizeClass(entry.size_class));
}

std::optional<PutRecord> ValueReader::ReadCached(SlotId slot, const KeyDigest& digest) {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  if (!entry) return std::nullopt;
  const std::optional<ValueCache::Item> item = cache_.Find(entry->cache_position, digest);
  if (!item) return std::nullopt;
  cache_.CountRead();
  // Storing the item again now could evict one that the caller still uses.
  if (item->is_near_eviction && keys_to_refresh_.size() < kMaxKeysToRefresh) {
    if (keys_to_refresh_.empty()) scope_.Spawn(RefreshCachedValues());
    keys_to_refresh_.emplace_back(slot, digest);
  }
  const KeyInfo info = space_.tables().FindTable(slot)->GetInfo(*entry);
  return PutRecord{slot, item->key, info.type, info.expiry, info.collection, item->value};
}

std::optional<std::string_view> ValueReader::FindCachedName(SlotId slot,
                                                            const KeyDigest& digest) const {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  const auto item = entry ? cache_.Find(entry->cache_position, digest) : std::nullopt;
  return item ? std::optional(item->key) : std::nullopt;
}

uint64_t ValueReader::GetUncachedSize(SlotId slot, const KeyDigest& digest) const {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  if (!entry || cache_.Find(entry->cache_position, digest)) return 0;
  return DecodeSizeClass(entry->size_class);
}

Task<> ValueReader::RefreshCachedValues() {
  std::string key;
  std::string value;
  for (const auto& [slot, digest] : keys_to_refresh_) {
    KeyEntry* entry = space_.tables().FindEntry(slot, digest);
    const auto item = entry ? cache_.Find(entry->cache_position, digest) : std::nullopt;
    if (!item || !item->is_near_eviction) continue;
    entry->cache_position = cache_.Store(entry->cache_position, digest, key.assign(item->key),
                                         value.assign(item->value));
  }
  keys_to_refresh_.clear();
  co_return;
}

Task<Result<PutRecord>> ValueReader::Read(SlotId slot, KeyDigest digest, Buffer& storage,
                                          ReadScope scope, CachePolicy cache_policy) {
  KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  Semaphore::Permit large_read_permit;
  if (entry && DecodeSizeClass(entry->size_class) > kMiB) {
    large_read_permit = co_await large_read_mutex_.Acquire();
    entry = space_.tables().FindEntry(slot, digest);
  }
  if (!entry) co_return MakeError(ErrorCode::kNotFound, "the key does not exist in slot {}", slot);
  const ValueLocation location = entry->location();
  const SectionFileRef file = GetFile(location);

  Result<PutRecord> record = co_await ReadFromDisk(file, *entry, storage);
  if (record && context_.hasher.ComputeDigest(record->key) != digest) {
    record =
        std::unexpected(MakeForeignRecordError(slot, file ? file->data_file()->path() : "the log"));
  }
  if (!record) [[unlikely]] {
    const bool is_marked_lost = record.error().code == ErrorCode::kDataLoss;
    if (context_.repair == nullptr || !(is_marked_lost || IsMediaError(record.error()))) {
      if (!is_marked_lost) context_.report_failure(record.error());
      co_return record;
    }
    if (file) ReportRepairableDamage(context_, file->data_file(), record.error());
    if (scope == ReadScope::kThisCopy) co_return record;
    // The other copy may need its own permit to answer, while it waits for this one.
    large_read_permit.reset();
    CO_ASSIGN_OR_RETURN(record, co_await ReadFromOtherCopy(slot, digest, storage));
  }
  if (cache_policy == CachePolicy::kBypass) co_return record;
  // The key may have changed meanwhile, and the segment's handle may have been reused.
  entry = space_.tables().FindEntryAt(slot, digest, location);
  if (entry && GetFile(location) == file) {
    entry->cache_position = cache_.Store(entry->cache_position, digest, record->key, record->value);
  }
  co_return record;
}

Task<Result<PutRecord>> ValueReader::ReadFromOtherCopy(SlotId slot, KeyDigest digest,
                                                       Buffer& storage) {
  const Result<std::string> encoded = co_await context_.repair->FetchRecord(slot, digest);
  if (encoded) {
    context_.runtime.ReachProbe("repair.value_fetched");
    storage = Buffer::CopyPadded(*encoded);
    ByteReader reader(storage.view());
    co_return std::get<PutRecord>(ReadRecord(reader));
  }
  if (!space_.tables().FindEntry(slot, digest)) {
    co_return MakeError(ErrorCode::kNotFound, "the key does not exist in slot {}", slot);
  }
  if (encoded.error().code == ErrorCode::kDataLoss) {
    co_return MakeError(ErrorCode::kDataLoss,
                        "data loss: no copy can read the value of a key in slot {}; delete or "
                        "replace the key",
                        slot);
  }
  co_return MakeError(
      ErrorCode::kUnavailable, "this copy cannot read a value of slot {}, and {}", slot,
      encoded.error().code == ErrorCode::kIo ? "no other copy can" : encoded.error().message);
}

SectionFileRef ValueReader::GetFile(ValueLocation location) const {
  return location.is_in_log() ? nullptr : space_.segments()[location.segment()].content.file;
}

Task<Result<PutRecord>> ValueReader::ReadFromDisk(SectionFileRef file, KeyEntry entry,
                                                  Buffer& storage) {
  const uint64_t max_size = DecodeSizeClass(entry.size_class);
  if (file) {
    File& data = file->data_file()->file();
    const uint64_t offset = entry.location().offset();
    const uint64_t size = std::min(kRecordChecksumBytes + max_size, data.size() - offset);
    CO_ASSIGN_OR_RETURN(storage, co_await data.Read(offset, size));
    co_return DecodeStoredRecord(storage.view(), *file, offset);
  }
  const LogAddress address = entry.location().GetAddress(flusher_.flushed_address());
  CO_ASSIGN_OR_RETURN(storage, co_await log_.ReadBytes(address, max_size));
  ByteReader reader(storage.view());
  const Record record = ReadRecord(reader);
  if (!reader.ok() || !std::holds_alternative<PutRecord>(record)) {
    co_return MakeError(ErrorCode::kCorruption, "no put record at log address {}", address);
  }
  co_return std::get<PutRecord>(record);
}

}  // namespace pinkv

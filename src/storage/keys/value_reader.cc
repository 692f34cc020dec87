#include "storage/keys/value_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "storage/keys/peer_value_source.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

// A local read is late after this time, and again after each doubling of it.
constexpr Duration kHedgeDelay = 4ms;
constexpr Duration kMaxHedgeDelay = 1s;
// Bounds the buffers of local reads that outlive their callers.
constexpr size_t kMaxHedgedReadCount = 1024;
// A stored record's checksum, header, type, field deadlines, expiry, collection id and key size.
constexpr uint64_t kMaxBytesBeforeName = 48;

std::unexpected<Error> MakeAbsentKeyError(SlotId slot) {
  return MakeError(ErrorCode::kNotFound, "the key does not exist in slot {}", slot);
}

std::optional<PutRecord> DecodePutRecord(std::string_view bytes) {
  ByteReader reader(bytes);
  const Record record = ReadRecord(reader);
  const auto* put = std::get_if<PutRecord>(&record);
  return reader.ok() && put != nullptr ? std::optional(*put) : std::nullopt;
}

}  // namespace

struct ValueReader::HedgedRead : PeerRead {
  using PeerRead::PeerRead;

  std::optional<Result<PutRecord>> local_result;
  Buffer local_storage;
};

ValueReader::ValueReader(KeySpace& space, RecordLog& log, const LogFlusher& flusher)
    : context_(space.context()),
      space_(space),
      log_(log),
      flusher_(flusher),
      cache_(space.tables()),
      large_read_mutex_(context_.runtime, 1),
      scope_(context_.runtime) {}

// ---- Cached values

void ValueReader::HandlePut(KeyEntry& entry, const PutRecord& record) {
  cache_.Store(record.slot, entry, {record.key, record.value}, ValueCache::Access::kWrite);
}

void ValueReader::HandleDelete(KeyEntry& entry) { cache_.Erase(entry); }

void ValueReader::Prefetch(const KeyEntry& entry) const { cache_.Prefetch(entry); }

std::optional<PutRecord> ValueReader::ReadCached(SlotId slot, const KeyDigest& digest) {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  const auto item = entry ? cache_.Read(*entry) : std::nullopt;
  if (!item) return std::nullopt;
  const KeyInfo info = space_.tables().FindTable(slot)->GetInfo(*entry);
  return MakePutRecord(slot, item->key, info, item->value);
}

std::optional<std::string_view> ValueReader::FindCachedName(SlotId slot,
                                                            const KeyDigest& digest) const {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  const auto item = entry ? cache_.Find(*entry) : std::nullopt;
  return item ? std::optional(item->key) : std::nullopt;
}

uint64_t ValueReader::GetUncachedSize(SlotId slot, const KeyDigest& digest) const {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  return !entry || cache_.Find(*entry) ? 0 : DecodeSizeClass(entry->size_class);
}

// ---- Cold values

Task<Result<PutRecord>> ValueReader::Read(SlotId slot, KeyDigest digest, Buffer& storage,
                                          ReadScope scope) {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  Semaphore::Permit large_read_permit;
  if (entry && DecodeSizeClass(entry->size_class) > kMiB) {
    large_read_permit = co_await large_read_mutex_.Acquire();
    entry = space_.tables().FindEntry(slot, digest);
  }
  if (!entry) co_return MakeAbsentKeyError(slot);
  StoredRecord stored = LocateRecord(slot, *entry);
  stored.verifies_chunk = scope != ReadScope::kName;
  const bool uses_peers = scope == ReadScope::kAnyCopy || scope == ReadScope::kName;
  if (uses_peers) ++context_.cold_read_count;

  Result<PutRecord> record;
  if (uses_peers && context_.peer_values != nullptr && context_.peer_values->HasPeers() &&
      hedged_read_count_ < kMaxHedgedReadCount &&
      DecodeSizeClass(entry->size_class) <= kMaxPeerRecordBytes && NeedsDiskRead(stored)) {
    std::optional<Result<PutRecord>> result = co_await ReadFromAnyDisk(stored, storage);
    if (!result) co_return co_await Read(slot, digest, storage, scope);
    record = std::move(*result);
  } else {
    record = co_await ReadFromDisk(stored, storage);
  }
  if (!record) [[unlikely]] {
    if ((scope == ReadScope::kProven || scope == ReadScope::kUnverified) && stored.file &&
        IsMediaError(record.error())) {
      co_return co_await ReadFromDamagedChunk(stored, storage, scope);
    }
    if (!uses_peers || !IsRepairable(record.error())) co_return record;
    // The other copy may need its own permit to answer, while it waits for this one.
    large_read_permit.reset();
    CO_ASSIGN_OR_RETURN(record, co_await ReadFromOtherCopy(slot, digest, storage));
  }
  if (scope == ReadScope::kName) co_return record;
  if (KeyEntry* unchanged = FindUnchangedEntry(stored)) {
    cache_.Store(slot, *unchanged, {record->key, record->value}, ValueCache::Access::kRead);
  }
  co_return record;
}

Task<bool> ValueReader::HasStoredName(SlotId slot, KeyDigest digest, std::string_view name) {
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  if (!entry) co_return false;
  const StoredRecord stored = LocateRecord(slot, *entry);
  const uint64_t max_size = kMaxBytesBeforeName + name.size();
  Buffer storage;
  if (stored.file) {
    std::ignore = co_await ReadUnverifiedRecordAt(*stored.file, stored.entry.location().offset(),
                                                  max_size, storage);
    co_return FindKeyName(storage.view(), context_.hasher, digest) == name;
  }
  storage = (co_await log_.ReadBytes(stored.address, max_size)).value_or(Buffer());
  ByteReader reader(storage.view());
  const Record record = ReadRecord(reader);
  const auto* put = std::get_if<PutRecord>(&record);
  co_return put != nullptr && put->key == name;
}

Task<std::optional<uint64_t>> ValueReader::ReadMemberCount(SlotId slot, KeyDigest digest) {
  // The index of a section may take several MiB.
  const Semaphore::Permit permit = co_await large_read_mutex_.Acquire();
  const KeyEntry* entry = space_.tables().FindEntry(slot, digest);
  if (!entry || entry->location().is_in_log()) co_return std::nullopt;
  const StoredRecord stored = LocateRecord(slot, *entry);
  const uint64_t offset = stored.entry.location().offset();
  const MemberCounts counts = co_await ReadMemberCounts(
      context_.runtime, *stored.file, *stored.file->sections().FindSectionAt(offset));
  const auto count = counts.find(offset);
  if (count == counts.end()) co_return std::nullopt;
  co_return count->second;
}

ValueReader::StoredRecord ValueReader::LocateRecord(SlotId slot, const KeyEntry& entry) const {
  const ValueLocation location = entry.location();
  if (location.is_in_log()) {
    return {slot, entry, nullptr, location.GetAddress(flusher_.flushed_address())};
  }
  return {slot, entry, space_.segments()[location.segment()].content.file, {}};
}

KeyEntry* ValueReader::FindUnchangedEntry(const StoredRecord& stored) const {
  const ValueLocation location = stored.entry.location();
  KeyEntry* entry = space_.tables().FindEntryAt(stored.slot, stored.entry.digest, location);
  // The segment's handle may have been reused.
  if (!entry || location.is_in_log()) return entry;
  return space_.segments()[location.segment()].content.file == stored.file ? entry : nullptr;
}

bool ValueReader::NeedsDiskRead(const StoredRecord& stored) const {
  return stored.file || !log_.IsCached(stored.address);
}

Task<Result<PutRecord>> ValueReader::ReadFromDisk(const StoredRecord& stored, Buffer& storage) {
  const uint64_t max_size = DecodeSizeClass(stored.entry.size_class);
  // The latency of a large read says nothing about an IOPS cap.
  ReadLoadMeter* meter =
      context_.peer_values != nullptr && max_size <= kMaxPeerRecordBytes && NeedsDiskRead(stored)
          ? &context_.peer_values->meter()
          : nullptr;
  const MonotonicTime start_time = context_.runtime.Now();
  if (meter != nullptr) meter->BeginRead(start_time);
  const absl::Cleanup end_read = [&] {
    if (meter != nullptr) meter->EndRead(start_time, context_.runtime.Now());
  };

  const uint64_t offset = stored.entry.location().offset();
  const auto read_record = stored.verifies_chunk ? ReadStoredRecordAt : ReadUnverifiedRecordAt;
  Result<PutRecord> record = CheckDigest(
      stored, co_await (stored.file ? read_record(*stored.file, offset, max_size, storage)
                                    : ReadFromLog(stored, storage)));
  if (record) [[likely]] {
    co_return record;
  }
  if (!IsRepairable(record.error())) {
    if (record.error().code != ErrorCode::kDataLoss) context_.report_failure(record.error());
  } else if (stored.file) {
    ReportRepairableDamage(context_, stored.file->data_file(), record.error());
  }
  co_return record;
}

Task<Result<PutRecord>> ValueReader::ReadFromLog(const StoredRecord& stored, Buffer& storage) {
  CO_ASSIGN_OR_RETURN(
      storage, co_await log_.ReadBytes(stored.address, DecodeSizeClass(stored.entry.size_class)));
  if (const std::optional<PutRecord> record = DecodePutRecord(storage.view())) co_return *record;
  co_return MakeError(ErrorCode::kCorruption, "no put record at log address {}", stored.address);
}

Task<Result<PutRecord>> ValueReader::ReadFromDamagedChunk(const StoredRecord& stored,
                                                          Buffer& storage, ReadScope scope) {
  const SectionFile& file = *stored.file;
  const uint64_t offset = stored.entry.location().offset();
  const uint64_t max_size = DecodeSizeClass(stored.entry.size_class);
  CO_ASSIGN_OR_RETURN(
      const PutRecord record,
      CheckDigest(stored, co_await ReadUnverifiedRecordAt(file, offset, max_size, storage)));
  if (file.salt() != 0) co_return record;
  const uint64_t end = offset + (record.value.end() - storage.view().begin());
  for (uint64_t next_offset = offset; next_offset < end;) {
    const FileRange chunk = file.FindChunk(next_offset);
    next_offset = chunk.end;
    const Result<Buffer> intact = co_await file.ReadVerified(chunk);
    if (intact) continue;
    if (intact.error().code != ErrorCode::kCorruption) {
      if (scope == ReadScope::kUnverified) continue;
      co_return std::unexpected(intact.error());
    }
    if (!co_await IsDamagedChunkAcceptable(stored.file, chunk.begin, scope)) {
      co_return MakeError(ErrorCode::kCorruption,
                          "the chunk at offset {} of {} may have outdated records", chunk.begin,
                          file.data_file()->path());
    }
  }
  co_return record;
}

Task<bool> ValueReader::IsDamagedChunkAcceptable(SectionFileRef file, uint64_t chunk_offset,
                                                 ReadScope scope) {
  const std::pair chunk(file->data_file()->id(), chunk_offset);
  if (const auto last = inspected_chunks_.find(scope);
      last != inspected_chunks_.end() && last->second.first == chunk) {
    co_return last->second.second;
  }
  ValueSegmentReader reader(context_, std::move(file), ValueSegmentReader::Access::kUnverified,
                            std::nullopt);
  const bool is_acceptable =
      co_await (scope == ReadScope::kProven ? reader.CanRestoreChunkAt(chunk_offset)
                                            : reader.HasVisibleDamage(chunk_offset));
  inspected_chunks_[scope] = {chunk, is_acceptable};
  co_return is_acceptable;
}

Result<PutRecord> ValueReader::CheckDigest(const StoredRecord& stored,
                                           Result<PutRecord> record) const {
  if (!record || context_.hasher.ComputeDigest(record->key) == stored.entry.digest) return record;
  return std::unexpected(MakeForeignRecordError(
      stored.slot, stored.file ? stored.file->data_file()->path() : "the log"));
}

// ---- Other copies

Task<std::optional<Result<PutRecord>>> ValueReader::ReadFromAnyDisk(const StoredRecord& stored,
                                                                    Buffer& storage) {
  const KeyDigest& digest = stored.entry.digest;
  const auto read = std::make_shared<HedgedRead>(context_.runtime);
  if (const std::optional<Duration> timeout = context_.peer_values->RequestRecord(
          stored.slot, digest, PeerValueSource::Reason::kNewRead, read)) {
    co_await read->changed.WaitFor(*timeout);
    if (auto record = DecodePeerRecord(read->record, digest, storage)) co_return *record;
    // The log may have released the address meanwhile.
    if (!FindUnchangedEntry(stored)) co_return std::nullopt;
  }
  // The local read continues if another copy answers first, so that the meter sees its latency.
  ++hedged_read_count_;
  scope_.Spawn(RunLocalRead(stored, read));
  for (Duration delay = kHedgeDelay;;) {
    co_await read->changed.WaitFor(delay);
    if (auto record = DecodePeerRecord(read->record, digest, storage)) co_return *record;
    if (read->local_result) break;
    delay = std::min(2 * delay, kMaxHedgeDelay);
    if (context_.peer_values == nullptr || !FindUnchangedEntry(stored)) continue;
    const std::optional<Duration> timeout = context_.peer_values->RequestRecord(
        stored.slot, digest, PeerValueSource::Reason::kLateRead, read);
    delay = std::max(delay, timeout.value_or(delay));
  }
  storage = std::move(read->local_storage);
  co_return std::move(read->local_result);
}

Task<> ValueReader::RunLocalRead(StoredRecord stored, std::shared_ptr<HedgedRead> read) {
  read->local_result = co_await ReadFromDisk(stored, read->local_storage);
  --hedged_read_count_;
  read->changed.NotifyAll();
}

std::optional<PutRecord> ValueReader::DecodePeerRecord(std::string_view encoded,
                                                       const KeyDigest& digest,
                                                       Buffer& storage) const {
  if (encoded.empty()) return std::nullopt;
  Buffer copy = Buffer::Allocate(encoded.size());
  encoded.copy(copy.data(), encoded.size());
  const std::optional<PutRecord> record = DecodePutRecord(copy.view());
  if (!record || context_.hasher.ComputeDigest(record->key) != digest) return std::nullopt;
  context_.runtime.ReachProbe("peer_read.used");
  storage = std::move(copy);
  return record;
}

bool ValueReader::IsRepairable(const Error& error) const {
  return context_.repair != nullptr && (error.code == ErrorCode::kDataLoss || IsMediaError(error));
}

Task<Result<PutRecord>> ValueReader::ReadFromOtherCopy(SlotId slot, KeyDigest digest,
                                                       Buffer& storage) {
  const Result<std::string> encoded = co_await context_.repair->FetchRecord(slot, digest);
  if (encoded) {
    context_.runtime.ReachProbe("repair.value_fetched");
    storage = Buffer::CopyPadded(*encoded);
    co_return *DecodePutRecord(storage.view());
  }
  if (!space_.tables().FindEntry(slot, digest)) {
    co_return MakeAbsentKeyError(slot);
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

}  // namespace pinkv

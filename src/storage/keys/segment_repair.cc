#include "storage/keys/segment_repair.h"

#include <algorithm>

#include "base/logging.h"

namespace pinkv {
namespace {

// A peer misses while it is ahead of this copy by a checkpoint or by a write to the key.
constexpr int kMaxFetchAttempts = 5;
constexpr Duration kFetchRetryDelay = 20ms;

std::unexpected<Error> DeferRepair(KeySpace& space, const DataFile& file,
                                   const Error& blocking_error) {
  space.context().repair->DeferRepair(file, blocking_error);
  return MakeError(ErrorCode::kUnavailable, "cannot rewrite {}: {}", file.path(), blocking_error);
}

Task<> AppendLivePuts(KeySpace& space, SegmentHandle segment, SlotId slot,
                      std::vector<IndexEntry>& entries) {
  for (std::optional<uint32_t> cursor = 0; cursor;) {
    co_await space.context().runtime.Yield();
    const KeyTable* table = space.tables().FindTable(slot);
    if (table == nullptr) break;
    cursor = table->Scan(*cursor, kEntriesPerStep, [&](const KeyEntry& key) {
      if (key.location().is_in_log() || key.location().segment() != segment) return;
      entries.push_back({.digest = key.digest,
                         .record_size = static_cast<uint32_t>(DecodeSizeClass(key.size_class)),
                         .file_offset = static_cast<uint32_t>(key.location().offset())});
    });
  }
  std::ranges::sort(entries, {}, &IndexEntry::file_offset);
}

// The marker that the unreadable index may have held against `older`, an entry of an older segment.
std::optional<IndexEntry> FindPossibleMarker(const KeySpace& space, SlotId slot,
                                             const IndexEntry& older) {
  if (older.kind == IndexEntryKind::kTombstone) return std::nullopt;
  const KeyEntry* key = space.tables().FindEntry(slot, older.digest);
  if (key == nullptr || key->location().is_in_log()) {
    return IndexEntry{.digest = older.digest, .kind = IndexEntryKind::kTombstone};
  }
  const UnixMillis expiry = space.tables().FindTable(slot)->GetInfo(*key).expiry;
  if (expiry == older.info.expiry) return std::nullopt;
  return IndexEntry{
      .digest = older.digest, .kind = IndexEntryKind::kExpiry, .info = {.expiry = expiry}};
}

// The expiry is omitted, because the index entry overrides it and it could exceed `record_size`.
std::string EncodePaddedRecord(PutRecord record, uint32_t record_size, bool is_lost) {
  record.expiry = kNoExpiry;
  std::string encoded;
  AppendRecord(encoded, record);
  std::string stored(kRecordChecksumBytes + std::max<size_t>(record_size, encoded.size()), '\0');
  (is_lost ? EncodeLossMarker : EncodeStoredRecord)(encoded, stored.data());
  return stored;
}

// The checksum of the record that `stored` was before it was damaged or marked as lost, without
// a salt; 0 if that is unknown. A record with a valid checksum is an outdated or a foreign one.
uint32_t FindOriginalChecksum(std::string_view stored, const SectionFile& file) {
  const Result<PutRecord> record = DecodeStoredRecord(stored, file, 0);
  if (record || stored.size() < kRecordChecksumBytes) return 0;
  ByteReader reader(stored);
  const auto checksum = reader.ReadFixed<uint32_t>();
  if (record.error().code != ErrorCode::kDataLoss) return checksum ^ file.salt();
  ReadRecord(reader);
  return reader.ReadFixed<uint32_t>();
}

std::string EncodePaddedMarker(const PutRecord& remainder, uint32_t record_size,
                               uint32_t original_checksum) {
  std::string marker = EncodePaddedRecord(remainder, 0, /*is_lost=*/true);
  const size_t size = std::max(marker.size(), kRecordChecksumBytes + record_size);
  if (marker.size() + sizeof(original_checksum) <= size) AppendFixed(marker, original_checksum);
  marker.resize(size);
  return marker;
}

std::string EncodeRestoredRecord(std::string_view encoded, uint32_t record_size) {
  ByteReader reader(encoded);
  return EncodePaddedRecord(std::get<PutRecord>(ReadRecord(reader)), record_size,
                            /*is_lost=*/false);
}

// Returns true if no voter and no closed copy of this node has the record of the loss marker
// `entry`.
Task<bool> AuditLostRecord(StorageContext& context, const SectionFile& file, SlotId slot,
                           const IndexEntry& entry, LossAudit& audit) {
  Buffer stored;
  std::ignore = co_await ReadUnverifiedRecordAt(file, entry.file_offset, entry.record_size, stored);
  const LostRecord lost{slot, entry.digest, FindOriginalChecksum(stored.view(), file)};
  if (lost.checksum != 0) audit.records.insert(lost);
  if (context.repair->HasReportedDamage(*file.data_file())) co_return false;
  if (!context.repair->closed_records().contains(lost)) {
    const Result<std::string> fetched = co_await context.repair->FetchRecord(slot, entry.digest);
    if (!fetched) co_return IsUnreadableEverywhere(fetched.error());
  }
  context.repair->ReportDamage(file.data_file(), MakeRecoverableLossError(slot));
  co_return false;
}

}  // namespace

std::vector<SegmentHandle> SelectInputsAroundDamage(const KeySpace& space,
                                                    std::vector<SegmentHandle> planned) {
  const RepairSource* repair = space.context().repair;
  if (repair == nullptr || !repair->has_damage()) return planned;
  const auto get_file = [&](SegmentHandle segment) -> const DataFile& {
    return *space.segments()[segment].content.file->data_file();
  };
  std::vector<SegmentHandle> conversion;
  for (const SegmentHandle segment : space.segments().listed()) {
    if (!repair->IsRepairDue(get_file(segment))) continue;
    if (repair->HasReportedDamage(get_file(segment))) return {segment};
    if (conversion.empty()) conversion = {segment};
  }
  // The plan may rely on all of its inputs to make progress, so a remainder could repeat forever.
  const auto is_damaged = [&](SegmentHandle input) { return repair->IsDamaged(get_file(input)); };
  if (std::erase_if(planned, is_damaged) > 0) {
    std::erase_if(planned, [&](SegmentHandle input) {
      return space.segments()[input].usage.garbage_bytes() == 0;
    });
  }
  return planned.empty() ? conversion : planned;
}

Task<Result<std::vector<IndexEntry>>> RebuildIndex(KeySpace& space, SegmentHandle segment,
                                                   SlotId slot,
                                                   std::span<const SegmentHandle> inputs) {
  StorageContext& context = space.context();
  const std::span<const SegmentHandle> listed = space.segments().listed();
  std::vector<IndexEntry> entries;
  std::vector<IndexEntry> older_entries;
  std::map<KeyDigest, IndexEntry> markers;
  // Only this compaction closes segments, so the handles stay valid.
  for (const SegmentHandle older :
       std::vector(listed.begin(), std::ranges::find(listed, segment))) {
    const FileSetEntry content = space.segments()[older].content;
    const std::optional<Section> section = content.file->sections().FindSection(slot);
    if (!section || content.dropped_slots.Contains(slot) || std::ranges::count(inputs, older) > 0) {
      continue;
    }
    ValueSegmentReader reader(context, content.file, ValueSegmentReader::Access::kIndexOnly,
                              WorkClass::kCompaction);
    if (const Status status = co_await reader.ReadIndex(*section, older_entries); !status) {
      context.repair->ReportDamage(content.file->data_file(), status.error());
      co_return DeferRepair(space, *space.segments()[segment].content.file->data_file(),
                            status.error());
    }
    for (size_t index = 0; index < older_entries.size(); ++index) {
      if (index % kEntriesPerStep == 0) co_await context.runtime.Yield();
      if (const auto marker = FindPossibleMarker(space, slot, older_entries[index])) {
        markers.insert_or_assign(marker->digest, *marker);
      }
    }
  }
  const SectionFileRef file = space.segments()[segment].content.file;
  const MemberCounts counts =
      co_await ReadMemberCounts(context.runtime, *file, *file->sections().FindSection(slot));
  co_await AppendLivePuts(space, segment, slot, entries);
  for (IndexEntry& entry : entries) {
    if (const auto count = counts.find(entry.file_offset); count != counts.end()) {
      entry.member_count = count->second;
    }
  }
  for (const auto& [digest, marker] : markers) entries.push_back(marker);
  context.runtime.ReachProbe("repair.index_rebuilt");
  co_return entries;
}

Task<Result<std::string>> RecoverRecord(KeySpace& space, SegmentHandle segment, SlotId slot,
                                        IndexEntry& entry) {
  StorageContext& context = space.context();
  const SectionFileRef file = space.segments()[segment].content.file;
  const FileRef& data_file = file->data_file();
  Buffer stored;
  const Result<PutRecord> local =
      co_await ReadStoredRecordAt(*file, entry.file_offset, entry.record_size, stored);
  entry.is_lost = false;
  if (local && context.hasher.ComputeDigest(local->key) == entry.digest) {
    co_return EncodePaddedRecord(*local, entry.record_size, /*is_lost=*/false);
  }
  const Error damage = local ? MakeForeignRecordError(slot, data_file->path()) : local.error();
  const bool was_lost = damage.code == ErrorCode::kDataLoss;
  if (!was_lost) context.repair->ReportDamage(data_file, damage);

  const std::optional<std::string_view> key =
      FindKeyName(stored.view(), context.hasher, entry.digest);
  const PutRecord remainder{.slot = slot,
                            .key = key.value_or(""),
                            .type = entry.info.type,
                            .field_deadlines = entry.info.field_deadlines};
  if (key && entry.info.collection != CollectionId{}) {
    PutRecord record = remainder;
    record.collection = entry.info.collection;
    co_return EncodePaddedRecord(record, entry.record_size, /*is_lost=*/false);
  }

  LostRecord lost{slot, entry.digest, FindOriginalChecksum(stored.view(), *file)};
  // The checksum of an outdated record would select its version in a closed copy.
  const bool is_checksum_unverified = file->salt() == 0 && !was_lost;
  const auto restore_record = [&](std::string_view encoded) {
    // No transfer may take the marker from the checkpoint that still has this file.
    if (was_lost) context.repair->ReportDamage(data_file, MakeRecoverableLossError(slot));
    return EncodeRestoredRecord(encoded, entry.record_size);
  };
  const ClosedRecords& closed_records = context.repair->closed_records();
  if (const auto closed = closed_records.find(lost);
      closed != closed_records.end() && !is_checksum_unverified) {
    LogInfo("restoring a lost value of slot {} from a closed copy", slot);
    co_return restore_record(closed->second);
  }
  for (int attempt = 1;; ++attempt) {
    if (!space.tables().FindEntryAt(slot, entry.digest, {segment, entry.file_offset})) {
      co_return std::string();
    }
    const Result<std::string> fetched = co_await context.repair->FetchRecord(slot, entry.digest);
    if (fetched) {
      context.runtime.ReachProbe("repair.record_restored");
      co_return restore_record(*fetched);
    }
    Error blocking_error = fetched.error();
    if (blocking_error.code == ErrorCode::kDataLoss && damage.code == ErrorCode::kIo)
      blocking_error = damage;
    if (was_lost || context.repair->ConfirmLoss(*data_file, blocking_error)) break;
    if (blocking_error.code != ErrorCode::kNotFound || attempt == kMaxFetchAttempts) {
      co_return DeferRepair(space, *data_file, blocking_error);
    }
    co_await context.runtime.Sleep(kFetchRetryDelay);
  }
  if (!was_lost) {
    LogError("no copy can read the value of {} in slot {}: {}",
             key ? fmt::format("key {:?}", *key) : "a key", slot, damage);
    context.runtime.ReachProbe("repair.record_lost");
  }
  if (ValueSegmentReader reader(context, file, ValueSegmentReader::Access::kUnverified,
                                WorkClass::kCompaction);
      is_checksum_unverified && lost.checksum != 0 &&
      !co_await reader.CanRestoreChunkAt(entry.file_offset)) {
    lost.checksum = 0;
  }
  entry.is_lost = true;
  co_return EncodePaddedMarker(remainder, entry.record_size, lost.checksum);
}

Task<> AuditLostRecords(KeySpace& space, LossAudit& audit) {
  StorageContext& context = space.context();
  std::vector<std::pair<SegmentHandle, SectionFileRef>> files;
  for (const SegmentHandle handle : space.segments().listed()) {
    const ValueSegment& segment = space.segments()[handle];
    if (segment.usage.has_loss_markers) files.emplace_back(handle, segment.content.file);
  }
  std::vector<IndexEntry> entries;
  for (const auto& [handle, file] : files) {
    const uint64_t previous_count = audit.lost_count;
    ValueSegmentReader reader(context, file, ValueSegmentReader::Access::kIndexOnly,
                              WorkClass::kMaintenance);
    for (const Section& section : file->sections()) {
      if (const Status status = co_await reader.ReadIndex(section, entries); !status) {
        context.repair->ReportDamage(file->data_file(), status.error());
        break;
      }
      for (const IndexEntry& entry : entries) {
        if (!entry.is_lost ||
            !space.tables().FindEntryAt(section.slot, entry.digest, {handle, entry.file_offset})) {
          continue;
        }
        const bool is_confirmed =
            co_await AuditLostRecord(context, *file, section.slot, entry, audit);
        audit.AddLoss(section.slot, is_confirmed);
      }
    }
    if (audit.lost_count == previous_count && !context.repair->IsDamaged(*file->data_file()) &&
        space.segments()[handle].content.file == file) {
      space.segments()[handle].usage.has_loss_markers = false;
    }
  }
}

}  // namespace pinkv

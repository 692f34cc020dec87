#include "tools/salvage/slot_keys.h"

#include <algorithm>

#include "storage/files/file_salt.h"
#include "storage/keys/index_verification.h"

namespace pinkv::salvage {
namespace {

constexpr size_t kScanStepCount = 64 * 1024;

// Does not verify the checksum. Returns the record and its size.
std::optional<std::pair<PutRecord, uint32_t>> ParseStoredRecord(std::string_view bytes) {
  ByteReader reader(bytes);
  reader.ReadBytes(kRecordChecksumBytes);
  const Record record = ReadRecord(reader);
  if (!reader.ok() || !std::holds_alternative<PutRecord>(record)) return std::nullopt;
  return std::pair(std::get<PutRecord>(record),
                   bytes.size() - reader.remaining().size() - kRecordChecksumBytes);
}

// The salt of the record at the start of `bytes`, if the record or index block after it confirms
// that. Then it also removes the record from `bytes`.
std::optional<uint32_t> ReadConfirmedSalt(std::string_view& bytes) {
  const auto compute_salt = [](std::string_view stored, uint32_t record_size) {
    return ByteReader(stored).ReadFixed<uint32_t>() ^
           ComputeShortChecksum(stored.substr(kRecordChecksumBytes, record_size));
  };
  const auto first = ParseStoredRecord(bytes);
  if (!first) return std::nullopt;
  const uint32_t salt = compute_salt(bytes, first->second);
  const std::string_view next = bytes.substr(kRecordChecksumBytes + first->second);
  const auto second = ParseStoredRecord(next);
  if (!second || second->first.key == first->first.key ||
      compute_salt(next, second->second) != salt) {
    ByteReader index(next);
    const auto checksum = index.ReadFixed<uint32_t>();
    if (checksum != ComputeIndexBlockChecksum(index.ReadLengthPrefixed(), salt, first->first.slot))
      return std::nullopt;
  }
  bytes = next;
  return salt;
}

// Returns `local_salt` if a record in the value segment `bytes` has it. A received file has the
// salt of its source, so it otherwise returns that of most records, or 0 if there are none.
Task<uint32_t> InferSalt(Executor& executor, std::string_view bytes, uint32_t local_salt) {
  std::map<uint32_t, size_t> record_counts = {{0, 0}};
  for (size_t step_count = 1; !bytes.empty(); ++step_count) {
    if (step_count % kScanStepCount == 0) co_await executor.Yield();
    if (const std::optional<uint32_t> salt = ReadConfirmedSalt(bytes)) {
      if (*salt == local_salt) co_return local_salt;
      ++record_counts[*salt];
    } else {
      bytes.remove_prefix(1);
    }
  }
  const auto get_count = [](const auto& entry) { return entry.second; };
  co_return std::ranges::max_element(record_counts, {}, get_count)->first;
}

enum class IndexProof { kCurrent, kUnproven, kOutdated };

// For a readable index of `slot`. In a wrong chunk of an unsalted file it may be that of a lost
// write, which only the index copy or the file's tag can tell.
Task<IndexProof> ProveIndex(StorageContext& context, const FileSetEntry& entry, SlotId slot) {
  const SectionFile& file = *entry.file;
  const SectionRange sections = file.sections().SelectSlots({slot, slot});
  const Section section = *sections.first;
  if (file.salt() != 0 ||
      co_await file.ReadVerified({section.offset + section.tag, section.offset + section.size})) {
    co_return IndexProof::kCurrent;
  }
  ValueSegmentReader reader(context, entry.file, ValueSegmentReader::Access::kUnverified,
                            std::nullopt);
  if (std::vector<IndexEntry> entries; !co_await reader.ReadIndex(section, entries)) {
    co_return IndexProof::kUnproven;
  }
  if (file.index_copy_offset()) {
    const Result<std::string> copied = co_await reader.ReadIndexCopy(sections);
    const Result<std::string> stored = co_await reader.ReadSectionIndexes(sections);
    if (!copied || !stored) co_return IndexProof::kUnproven;
    co_return *copied == *stored ? IndexProof::kCurrent : IndexProof::kOutdated;
  }
  const Result<std::string> indexes =
      co_await reader.ReadSectionIndexes({file.sections().begin(), file.sections().end()});
  if (!indexes) co_return IndexProof::kUnproven;
  file.set_index_checksum(ComputeShortChecksum(*indexes));
  const uint64_t tag = MakeIndexTag(file);
  if (tag >> 32 != entry.tag >> 32) co_return IndexProof::kUnproven;
  co_return tag == entry.tag ? IndexProof::kCurrent : IndexProof::kOutdated;
}

IndexEntry DescribePut(const KeyHasher& hasher, const PutRecord& record) {
  return {.digest = hasher.ComputeDigest(record.key), .info = GetKeyInfo(record)};
}

}  // namespace

Task<> KeyReader::LoadSlot(const SlotHistory& history) {
  versions_.clear();
  collection_owners_.clear();
  last_sequence_ = final_sequence_ = 0;
  for (const SourceFile* file : history.files) {
    if (file->may_hold_keys) co_await LoadFile(*file, history.slot);
  }
  for (size_t index = 0; index <= history.records.size(); ++index) {
    if (index == history.gap_index) MarkEarlierVersionsUncertain();
    if (index < history.records.size()) ApplyRecord(history.records[index].record);
  }
}

const KeyVersion* KeyReader::Find(const KeyDigest& digest) const {
  const auto version = versions_.find(digest);
  return version == versions_.end() ? nullptr : &version->second;
}

std::vector<KeyDigest> KeyReader::ListKeys() const {
  std::vector<std::pair<uint64_t, KeyDigest>> ordered;
  ordered.reserve(versions_.size());
  for (const auto& [digest, version] : versions_) ordered.emplace_back(version.sequence, digest);
  std::ranges::sort(ordered, {}, [](const auto& entry) { return entry.first; });
  std::vector<KeyDigest> digests;
  digests.reserve(ordered.size());
  for (const auto& [sequence, digest] : ordered) digests.push_back(digest);
  return digests;
}

Task<std::optional<PutRecord>> KeyReader::ReadPut(const KeyVersion& version, ChunkPolicy policy,
                                                  std::optional<std::string>& key) {
  const IndexEntry& entry = version.entry;
  Result<PutRecord> record = version.logged != nullptr ? *version.logged : PutRecord{};
  if (version.file != nullptr) {
    const SectionFileRef& content = *version.file;
    const DataFile& file = *content->data_file();
    const FileRange range{entry.file_offset,
                          entry.file_offset + kRecordChecksumBytes + entry.record_size};
    const auto bytes = co_await buffer_.Read(file, range.begin, range.size(), file.file().size());
    record =
        bytes ? DecodeStoredRecord(*bytes, *content, range.begin) : std::unexpected(bytes.error());
    if (record) {
      const Status status = co_await VerifyChunks(content, range, policy);
      if (!status) record = std::unexpected(status.error());
    }
    if (!record) {
      if (record.error().code != ErrorCode::kUnavailable) report_.AddReadError(record.error());
      const auto parsed = ParseStoredRecord(bytes.value_or(""));
      if (parsed && context_.hasher.ComputeDigest(parsed->first.key) == entry.digest) {
        key = parsed->first.key;
      }
      co_return std::nullopt;
    }
  }
  record->expiry = entry.info.expiry;
  co_return *record;
}

// Without its index a section still yields its records, but not its deletions and expiries.
Task<> KeyReader::LoadFile(const SourceFile& file, SlotId slot) {
  const SectionFile* content = file.entry.file.get();
  std::vector<IndexEntry> entries;
  IndexProof proof = IndexProof::kUnproven;
  if (file.has_directory) {
    auto index = co_await ReadIndex(file.entry.file, slot);
    if (index) proof = co_await ProveIndex(context_, file.entry, slot);
    if (proof == IndexProof::kOutdated) index = MakeIndexError(*content, slot);
    if (index) {
      entries = std::move(*index);
    } else {
      report_.AddReadError(index.error());
      const Section section = content->sections().FindSection(slot).value();
      entries = std::move((co_await ScanRecords(*content, section.offset, section.tag))[slot]);
    }
  } else if (content != nullptr) {
    if (!scanned_files_.contains(&file)) {
      scanned_files_[&file] =
          co_await ScanRecords(*content, 0, content->data_file()->file().size());
    }
    if (auto node = scanned_files_[&file].extract(slot)) entries = std::move(node.mapped());
  }
  for (const IndexEntry& entry : entries) ApplyVersion({.entry = entry, .file = &file.entry.file});
  if (proof != IndexProof::kCurrent) MarkEarlierVersionsUncertain();
}

Task<Result<std::vector<IndexEntry>>> KeyReader::ReadIndex(const SectionFileRef& file,
                                                           SlotId slot) {
  const SectionRange sections = file->sections().SelectSlots({slot, slot});
  const Section section = *sections.first;
  const auto decode = [&](std::string_view index) -> Result<std::vector<IndexEntry>> {
    std::vector<IndexEntry> entries;
    const auto append_entry = [&](const IndexEntry& entry) { entries.push_back(entry); };
    if (IndexDecoder(section, file->salt(), index).VisitEntries(append_entry)) return entries;
    return MakeIndexError(*file, slot);
  };
  const auto read_at = [&](uint64_t offset) -> Task<Result<std::vector<IndexEntry>>> {
    CO_ASSIGN_OR_RETURN(const Buffer index,
                        co_await file->data_file()->file().Read(offset, section.GetIndexSize()));
    co_return decode(index.view());
  };
  const FileRange range{section.offset + section.tag, section.offset + section.size};
  auto entries = co_await read_at(range.begin);
  if (entries) {
    const Status status = co_await VerifyChunks(file, range, ChunkPolicy::kAcceptVisibleDamage);
    if (!status) entries = std::unexpected(status.error());
  }
  const std::optional<uint64_t> copy_offset = file->index_copy_offset();
  if (entries || !copy_offset) co_return entries;
  report_.AddReadError(entries.error());
  co_return co_await read_at(*copy_offset + sections.first.index_offset());
}

Task<Status> KeyReader::VerifyChunks(const SectionFileRef& file, FileRange range,
                                     ChunkPolicy policy) {
  const auto has_visible_damage = [&](FileRange chunk) -> Task<bool> {
    ValueSegmentReader reader(context_, file, ValueSegmentReader::Access::kUnverified,
                              std::nullopt);
    co_return co_await reader.HasVisibleDamage(chunk.begin);
  };
  co_return co_await verifier_.Verify(*file, range, policy, has_visible_damage);
}

Task<KeyReader::EntriesBySlot> KeyReader::ScanRecords(const SectionFile& file, uint64_t offset,
                                                      uint64_t size) {
  const std::string bytes = co_await ReadAvailableBytes(*file.data_file(), offset, size, report_);
  if (file.sections().size() == 0) {
    file.set_salt(co_await InferSalt(context_.runtime, bytes, ComputeFileSalt(*file.data_file())));
  }
  EntriesBySlot entries;
  for (size_t position = 0, step_count = 1; position < bytes.size(); ++step_count) {
    if (step_count % kScanStepCount == 0) co_await context_.runtime.Yield();
    const std::string_view input = std::string_view(bytes).substr(position);
    const auto parsed = ParseStoredRecord(input);
    if (!parsed || !DecodeStoredRecord(input, file, offset + position)) {
      ++position;
      continue;
    }
    IndexEntry entry = DescribePut(context_.hasher, parsed->first);
    entry.record_size = parsed->second;
    entry.file_offset = offset + position;
    entries[parsed->first.slot].push_back(entry);
    position += kRecordChecksumBytes + entry.record_size;
  }
  co_return entries;
}

void KeyReader::ApplyRecord(const Record& record) {
  if (const auto* put = std::get_if<PutRecord>(&record)) {
    ApplyVersion({.entry = DescribePut(context_.hasher, *put), .logged = put});
  } else if (const auto* deletion = std::get_if<DeleteRecord>(&record)) {
    ApplyVersion({.entry = {.digest = deletion->digest, .kind = IndexEntryKind::kTombstone}});
  } else if (const auto* expiry = std::get_if<ExpiryRecord>(&record)) {
    ApplyVersion({.entry = {.digest = expiry->digest,
                            .kind = IndexEntryKind::kExpiry,
                            .info = {.expiry = expiry->expiry}}});
  }
}

void KeyReader::SetCollectionOwner(CollectionId collection, const KeyDigest& digest) {
  KeyDigest& owner = collection_owners_.try_emplace(collection, digest).first->second;
  if (owner == digest) return;
  IndexEntry& previous = versions_.at(std::exchange(owner, digest)).entry;
  if (previous.info.collection == collection) {
    previous = {.digest = previous.digest, .kind = IndexEntryKind::kTombstone};
  }
}

void KeyReader::ApplyVersion(KeyVersion version) {
  if (const IndexEntry& entry = version.entry; entry.kind == IndexEntryKind::kPut &&
                                               entry.info.collection != CollectionId{} &&
                                               !entry.info.IsTemporaryKey()) {
    SetCollectionOwner(entry.info.collection, entry.digest);
  }
  if (version.entry.kind != IndexEntryKind::kExpiry) {
    version.sequence = ++last_sequence_;
    versions_[version.entry.digest] = version;
  } else if (const auto known = versions_.find(version.entry.digest); known != versions_.end()) {
    known->second.entry.info.expiry = version.entry.info.expiry;
  }
}

}  // namespace pinkv::salvage

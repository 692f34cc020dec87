#include "tools/salvage/closed_record_finder.h"

#include "storage/keys/value_segment.h"
#include "storage/store/copy_directory.h"
#include "tools/salvage/source_copy.h"

namespace pinkv::salvage {
namespace {

// The restoration of these changes the lost records, which starts the next search.
constexpr uint64_t kMaxFoundBytes = 16 * kMiB;

class Search {
 public:
  Search(StorageContext& context, const std::set<LostRecord>& lost)
      : context_(context), lost_(lost) {}

  // Returns false if a later search may find more.
  Task<bool> SearchCopy(std::string path) {
    auto source =
        co_await OpenSourceCopy(context_.runtime, context_.scheduler, path, context_.hasher);
    if (!source) co_return source.error().code == ErrorCode::kCorruption;
    SalvageReport report;
    co_await OpenSourceFiles(*source, report);
    for (const SourceFile& file : source->files) co_await SearchFile(file);
    for (const auto& [id, files] : source->imports) {
      for (const SourceFile& file : files) co_await SearchFile(file);
    }
    const auto search_batch = [&](const Batch& batch, std::string_view /*encoded*/) {
      for (ByteReader records(batch.records); !records.empty() && records.ok();) {
        const Record record = ReadRecord(records);
        if (const auto* put = std::get_if<PutRecord>(&record)) AddIfLost(*put);
      }
    };
    co_await VisitIntactBatches(*source, source->cut().address, search_batch, report);
    co_return true;
  }

  ClosedRecords TakeRecords() { return std::move(found_); }

 private:
  bool HasLostRecord(SlotId slot, std::optional<KeyDigest> digest) const {
    const auto lost = lost_.lower_bound({slot, digest.value_or(KeyDigest{})});
    return lost != lost_.end() && lost->slot == slot && (!digest || lost->digest == digest);
  }

  Task<> SearchFile(const SourceFile& source) {
    if (!source.has_directory || !source.may_hold_keys) co_return;
    co_await context_.runtime.Yield();
    const SectionFile& file = *source.entry.file;
    ValueSegmentReader reader(context_, source.entry.file, ValueSegmentReader::Access::kUnverified,
                              WorkClass::kMaintenance);
    std::vector<IndexEntry> entries;
    for (const Section& section : file.sections()) {
      if (!HasLostRecord(section.slot, std::nullopt)) continue;
      if (!co_await reader.ReadIndex(section, entries)) continue;
      for (const IndexEntry& entry : entries) {
        if (entry.kind != IndexEntryKind::kPut || !HasLostRecord(section.slot, entry.digest))
          continue;
        Buffer storage;
        const Result<PutRecord> record =
            co_await ReadUnverifiedRecordAt(file, entry.file_offset, entry.record_size, storage);
        if (record) AddIfLost(*record);
      }
    }
  }

  void AddIfLost(PutRecord record) {
    if (!HasLostRecord(record.slot, std::nullopt)) return;
    const KeyDigest digest = context_.hasher.ComputeDigest(record.key);
    if (!HasLostRecord(record.slot, digest)) return;
    // A record that a repair has restored has no expiry.
    for (const UnixMillis expiry : {record.expiry, kNoExpiry}) {
      record.expiry = expiry;
      std::string encoded;
      AppendRecord(encoded, record);
      const LostRecord lost{record.slot, digest, ComputeShortChecksum(encoded)};
      if (found_bytes_ >= kMaxFoundBytes || !lost_.contains(lost)) continue;
      found_bytes_ += encoded.size();
      found_.emplace(lost, std::move(encoded));
    }
  }

  StorageContext& context_;
  const std::set<LostRecord>& lost_;
  ClosedRecords found_;
  uint64_t found_bytes_ = 0;
};

}  // namespace

Task<ClosedRecords> ClosedRecordFinder::FindRecords(StorageContext& context,
                                                    std::set<LostRecord> lost) {
  std::vector<std::string> paths;
  if (!lost.empty()) {
    const auto entries = co_await context.runtime.file_system().ListDirectory(data_directory_);
    for (const DirectoryEntry& entry : entries.value_or(std::vector<DirectoryEntry>())) {
      const std::optional<CopyDirectory> copy = ParseCopyDirectory(data_directory_, entry.name);
      if (copy && copy->kind != CopyDirectoryKind::kLive) paths.push_back(copy->GetPath());
    }
  }
  if (paths == searched_paths_ && lost == searched_records_) co_return found_;
  Search search(context, lost);
  searched_paths_.clear();
  for (const std::string& path : paths) {
    if (co_await search.SearchCopy(path)) searched_paths_.push_back(path);
  }
  found_ = search.TakeRecords();
  searched_records_ = std::move(lost);
  co_return found_;
}

}  // namespace pinkv::salvage

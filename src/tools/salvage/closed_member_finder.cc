#include "tools/salvage/closed_member_finder.h"

#include <algorithm>
#include <list>

#include "base/logging.h"
#include "storage/range/key_encoding.h"
#include "storage/range/page_reader.h"
#include "storage/range/run_loader.h"
#include "tools/salvage/slot_members.h"

namespace pinkv::salvage {
namespace {

constexpr Duration kLoadTimeout = 2s;
constexpr Duration kIdleTimeout = 30s;
// A repair that was deferred during the load rewrites its slot up to the damage before it returns.
constexpr Duration kFirstUseTimeout = 10min;
// Bounds the memory and the time per page. Further members of the log yield no candidates.
constexpr size_t kMaxLoggedBytes = 16 * kMiB;
constexpr size_t kRecordOverheadBytes = 128;
constexpr uint64_t kPageBytes = 128 * kKiB;
// Each page of the ordering by score takes a read of the whole set. The repair of a larger set
// derives that ordering after it has restored the fields.
constexpr uint64_t kMaxSortedSetBytes = 512 * kKiB;

// One collection in the checkpoint, the imports and the log of one closed copy.
struct CollectionSource {
  explicit CollectionSource(Runtime& runtime) : reader(runtime, report) {}

  Task<> Load(const SourceCopy& copy, SlotId slot, CollectionId collection) {
    SlotHistory history{.slot = slot};
    const auto add_files = [&](const std::vector<SourceFile>& files) {
      for (const SourceFile& file : files) {
        if (file.has_directory && !file.entry.dropped_slots.Contains(slot) &&
            file.entry.file->sections().FindSection(slot)) {
          history.files.push_back(&file);
        }
      }
    };
    for (const auto& [id, files] : copy.imports) add_files(files);
    add_files(copy.files);
    const auto is_in_collection = [&](const auto* change) {
      return change != nullptr && change->slot == slot && change->collection == collection;
    };
    std::map<std::string, std::string> last_records;  // By member.
    size_t byte_count = 0;
    const auto add_record = [&](std::string member, const Record& record) {
      if (byte_count >= kMaxLoggedBytes && !last_records.contains(member)) return;
      std::string& encoded = last_records[std::move(member)];
      if (encoded.empty()) byte_count += kRecordOverheadBytes;
      byte_count -= std::exchange(encoded, {}).size();
      AppendRecord(encoded, record);
      byte_count += encoded.size();
    };
    const auto add_batch = [&](const Batch& batch, std::string_view /*encoded*/) {
      for (ByteReader input(batch.records); !input.empty() && input.ok();) {
        const Record record = ReadRecord(input);
        const auto* field = std::get_if<FieldRecord>(&record);
        const auto* score = std::get_if<ScoreRecord>(&record);
        if (is_in_collection(field)) add_record(std::string(field->field), record);
        if (is_in_collection(score)) add_record(std::string(score->member), record);
      }
    };
    co_await VisitIntactBatches(copy, copy.cut().address, add_batch, report);
    for (const auto& [member, encoded] : last_records) encoded_records += encoded;
    for (ByteReader input(encoded_records); !input.empty();) {
      records.push_back({.record = ReadRecord(input)});
    }
    history.records = records;
    co_await reader.LoadSlot(history);
  }

  // May shorten page.interval.
  Task<> AddVersions(MemberCandidates& page) {
    MemberInterval& interval = page.interval;
    if (interval.space_id > KeySpaceId::kByScore) co_return;
    const bool is_by_score = interval.space_id == KeySpaceId::kByScore;
    const uint64_t total_bytes =
        reader.EstimateBytes({interval.collection}) + encoded_records.size();
    if (is_by_score && total_bytes > kMaxSortedSetBytes) co_return;
    KeyInterval fields;
    if (!is_by_score) {
      // Field keys begin with a uniformly distributed hash of 32 bits.
      const uint64_t end_hash = (range::LoadKeyWord(interval.begin, 0) >> 32) + 1 +
                                (kPageBytes << 32) / std::max(total_bytes, kPageBytes);
      if (end_hash <= UINT32_MAX) {
        range::LimitInterval(interval, range::FieldKey(static_cast<uint32_t>(end_hash)).view());
      }
      fields = {interval.begin, interval.end};
    }
    MemberVersions members = co_await reader.ReadMembers({interval.collection}, fields,
                                                         ChunkPolicy::kAcceptVisibleDamage);
    for (auto& [key, version] : members.versions) {
      if (!is_by_score) {
        page.AddVersion(key, std::move(version.value));
      } else if (version.value && version.value->size() == sizeof(double)) {
        const range::ScoreKey score_key(LoadFixed<double>(version.value->data()),
                                        range::FieldKey::DecodeMember(key));
        page.AddVersion(std::string(score_key.view()), "");
      }
    }
    if (is_by_score) co_return;
    for (auto& [key, value] : members.unverified_versions) page.AddVersion(key, std::move(value));
  }

  SalvageReport report;
  std::string encoded_records;
  std::vector<LoggedRecord> records;
  MemberReader reader;
};

// The runs that the checkpoint of one closed copy has for one slot.
struct CheckpointSource {
  Task<Status> Load(StorageContext& context, SlotId slot) {
    FileSet files;
    for (const SourceFile& file : copy->files) {
      if (!file.may_hold_ranges || file.entry.dropped_slots.Contains(slot)) continue;
      if (!file.has_directory) co_return MakeError(ErrorCode::kCorruption, "a run is unreadable");
      files.push_back(file.entry);
    }
    CO_ASSIGN_OR_RETURN(
        runs, co_await range::LoadRuns(context.runtime, SelectSlots(files, SlotSet(slot))));
    CO_ASSIGN_OR_RETURN(lost, co_await range::LostRanges::Load(context, runs));
    co_return {};
  }

  // An abandoned copy has a log that `history` does not continue.
  bool IsBetween(ChangePosition last_change, const EpochHistory& history) const {
    const LogOrigin& cut = copy->manifest.metadata.cut;
    return cut.position.epoch >= last_change.epoch && cut.position.address >= last_change.address &&
           FindCommonPrefix(cut.history, history) >= cut.position.address;
  }

  const SourceCopy* copy = nullptr;
  std::vector<range::RunRef> runs{};
  std::optional<range::LostRanges> lost{};  // Set once it is loaded.
};

}  // namespace

struct ClosedMemberFinder::OpenCopies {
  std::vector<std::string> paths;
  std::list<SourceCopy> copies;  // From the newest checkpoint to the oldest.
};

struct ClosedMemberFinder::LoadedCollection {
  explicit LoadedCollection(Runtime& runtime) : mutex(runtime, 1) {}

  std::vector<std::string> paths;
  std::shared_ptr<OpenCopies> open_copies;
  std::list<CollectionSource> sources;
  std::vector<CheckpointSource> checkpoints;
  Semaphore mutex;  // A MemberReader serves one read at a time.
  bool is_loaded = false;
  bool was_used = false;
};

Task<std::optional<MemberCandidates>> ClosedMemberFinder::FindMembers(StorageContext& context,
                                                                      MemberInterval interval) {
  const auto collection =
      co_await WaitForCollection({interval.slot, interval.collection}, context.hasher);
  if (!collection) co_return std::nullopt;
  MemberCandidates page{.interval = std::move(interval)};
  if (*collection == nullptr) co_return page;
  const Semaphore::Permit permit = co_await (*collection)->mutex.Acquire();
  for (CollectionSource& source : (*collection)->sources) {
    co_await source.AddVersions(page);
    if (!std::exchange(source.report.status, {})) co_return std::nullopt;
  }
  co_return page;
}

Task<Result<MemberPage>> ClosedMemberFinder::FindOutdatedMembers(ShardId shard,
                                                                 StorageContext& context,
                                                                 MemberInterval interval,
                                                                 ChangePosition last_change,
                                                                 EpochHistory history) {
  const auto not_found = MakeError(ErrorCode::kNotFound, "no closed copy has these members");
  if (interval.slot.value >= kSlotCount) co_return not_found;
  const auto collection =
      co_await WaitForCollection({interval.slot, interval.collection}, context.hasher);
  if (!collection)
    co_return MakeError(ErrorCode::kUnavailable, "the closed copies are not open yet");
  if (*collection == nullptr) co_return not_found;
  const Semaphore::Permit permit = co_await (*collection)->mutex.Acquire();
  for (CheckpointSource& source : (*collection)->checkpoints) {
    FileRegistry& files = *source.copy->registry;
    const std::string name = files.directory().substr(files.directory().rfind('/') + 1);
    const std::optional<CopyDirectory> directory = ParseCopyDirectory(data_directory_, name);
    if (!directory || directory->shard != shard || !source.IsBetween(last_change, history))
      continue;
    // Without a RepairSource, so that the live copy does not try to rewrite these files.
    StorageContext closed{
        .runtime = runtime_, .scheduler = scheduler_, .files = files, .hasher = context.hasher};
    if (!source.lost && !co_await source.Load(closed, interval.slot)) continue;
    range::PageReader reader(closed, range::BlockCheck::kProven, &*source.lost);
    range::LayerPage page = co_await reader.Read(
        range::FindSlices(source.runs, range::GetKeySpace(interval)), interval);
    if (page.IsComplete()) co_return range::ExtractMembers(std::move(page));
  }
  co_return not_found;
}

Task<std::optional<std::shared_ptr<ClosedMemberFinder::LoadedCollection>>>
ClosedMemberFinder::WaitForCollection(CollectionName name, const KeyHasher& hasher) {
  const auto entries = co_await runtime_.file_system().ListDirectory(data_directory_);
  if (!entries) co_return std::nullopt;
  std::vector<std::string> paths;
  for (const DirectoryEntry& entry : *entries) {
    const std::optional<CopyDirectory> copy = ParseCopyDirectory(data_directory_, entry.name);
    if (copy &&
        (copy->kind == CopyDirectoryKind::kRetained || copy->kind == CopyDirectoryKind::kDamaged)) {
      paths.push_back(copy->GetPath());
    }
  }
  std::ranges::sort(paths);
  if (paths.empty()) co_return std::shared_ptr<LoadedCollection>();

  std::shared_ptr<LoadedCollection> collection = collections_[name];
  if (!collection || collection->paths != paths) {
    collection = collections_[name] = std::make_shared<LoadedCollection>(runtime_);
    collection->paths = std::move(paths);
    scope_.Spawn(KeepCollectionLoaded(name, hasher, collection));
  }
  const MonotonicTime deadline = runtime_.Now() + kLoadTimeout;
  while (!collection->is_loaded) {
    if (runtime_.Now() >= deadline) co_return std::nullopt;
    co_await loaded_.Wait(deadline);
  }
  collection->was_used = true;
  co_return collection;
}

Task<> ClosedMemberFinder::KeepCollectionLoaded(CollectionName name, KeyHasher hasher,
                                                std::shared_ptr<LoadedCollection> collection) {
  if (const Status status = co_await LoadCollection(name, hasher, *collection)) {
    collection->is_loaded = true;
    loaded_.NotifyAll();
    const MonotonicTime deadline = runtime_.Now() + kFirstUseTimeout;
    while (!collection->was_used && runtime_.Now() < deadline)
      co_await runtime_.Sleep(kLoadTimeout);
    do {
      co_await runtime_.Sleep(kIdleTimeout);
    } while (std::exchange(collection->was_used, false));
  } else {
    LogWarning("cannot search the closed copies in {}: {}", data_directory_, status.error());
  }
  std::erase_if(collections_, [&](const auto& entry) { return entry.second == collection; });
}

Task<Status> ClosedMemberFinder::LoadCollection(CollectionName name, KeyHasher hasher,
                                                LoadedCollection& collection) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  std::shared_ptr<OpenCopies> open = open_copies_.lock();
  if (!open || open->paths != collection.paths) {
    open = std::make_shared<OpenCopies>(OpenCopies{.paths = collection.paths});
    for (const std::string& path : open->paths) {
      Result<SourceCopy> copy = co_await OpenSourceCopy(runtime_, scheduler_, path, hasher);
      if (!copy && copy.error().code == ErrorCode::kResourceExhausted)
        co_return std::unexpected(copy.error());
      if (!copy) continue;
      SalvageReport report;
      co_await OpenSourceFiles(open->copies.emplace_back(std::move(*copy)), report);
      CO_RETURN_IF_ERROR(report.status);
    }
    open->copies.sort([](const SourceCopy& first, const SourceCopy& second) {
      return first.cut().address > second.cut().address;
    });
    open_copies_ = open;
  }
  collection.open_copies = open;
  for (const SourceCopy& copy : open->copies) {
    co_await collection.sources.emplace_back(runtime_).Load(copy, name.first, name.second);
    CO_RETURN_IF_ERROR(collection.sources.back().report.status);
    if (copy.has_checkpoint() && copy.manifest.metadata.owned_slots.Contains(name.first)) {
      collection.checkpoints.push_back({&copy});
    }
  }
  co_return {};
}

}  // namespace pinkv::salvage

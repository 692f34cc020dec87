// Large hashes, sets and sorted sets: a memtable plus counted, immutable runs.
//
// Queries see committed and staged records. The caller keeps a collection's content unchanged while
// a query on it is suspended; commits of staged records, flushes and merges may happen meanwhile.
// Files contain committed records only. A query that needs members which no copy could read fails
// with kDataLoss.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storage/log/record.h"
#include "storage/log/storage_context.h"
#include "storage/range/active_memtable.h"
#include "storage/range/edge_cache.h"
#include "storage/range/flush_queue.h"
#include "storage/range/key_encoding.h"
#include "storage/range/range_metadata.h"
#include "storage/range/run_repair.h"
#include "storage/range/score_cache.h"
#include "storage/retention/checkpoint.h"

namespace pinkv {

namespace range {
class BlockLoader;
}  // namespace range

// Another shard's files with their block indexes and filters in memory. Cheap to copy.
struct RangeImport {
  std::vector<range::RunRef> runs;
  range::LostRanges lost;
};

// `files` are the kRangeRun files of an export. `metadata` is that of a checkpoint of exactly
// these files.
Task<Result<RangeImport>> PrepareRangeImport(StorageContext& context, FileSet files,
                                             std::optional<RangeMetadata> metadata = {});

struct RangeStatistics {
  size_t run_count = 0;
  uint64_t disk_bytes = 0;     // Of the live sections.
  uint64_t written_bytes = 0;  // By flushes and merges since Open.
  uint64_t memtable_bytes = 0;
  uint64_t cache_bytes = 0;
  bool has_background_work = false;
};

// A member that is about to be looked up.
struct MemberLookup {
  std::string_view member;
  bool reads_rank = false;
};
using MemberLookups = range::BatchVector<MemberLookup>;
using MemberLookupSet = std::bitset<range::kMaxBatchKeyCount>;

class RangeIndex {
 public:
  // Whether a committed key refers to the collection. Merges discard the other collections.
  using LivenessCheck = std::function<bool(CollectionKey)>;
  // Views are valid during the call. Returning false ends the scan. A visitor may stage records of
  // other collections.
  using FieldVisitor = absl::FunctionRef<bool(std::string_view field, std::string_view value)>;
  using StoredFieldVisitor =
      absl::FunctionRef<bool(std::string_view field, std::optional<std::string_view> value)>;
  using ScoreVisitor = absl::FunctionRef<bool(std::string_view member, double score)>;
  // Results of rank queries on the present content. One that precedes a scan's start saves a seek.
  using ScanHints = std::span<const range::RankedKey>;

  // `files` are the kRangeRun files of a checkpoint.
  static Task<Result<std::unique_ptr<RangeIndex>>> Open(StorageContext& context, FileSet files,
                                                        LivenessCheck is_live);
  // The second step of Open; `loaded` is the result of PrepareRangeImport for `files`. Merges start
  // at once, so `is_live` must already be exact: a dead collection's runs may be inconsistent.
  static std::unique_ptr<RangeIndex> Create(StorageContext& context, FileSet files,
                                            RangeImport loaded, LivenessCheck is_live,
                                            const std::optional<RangeMetadata>& metadata = {});

  // Overlaps the CPU cache misses of the queries that follow. Reads no disk. Returns the indexes of
  // lookups that need no query, because their member is absent and no earlier lookup names it.
  MemberLookupSet PrefetchMembers(CollectionKey collection, std::span<const MemberLookup> lookups);

  // False if the queries for `lookup` would read the disk now.
  bool IsMemberCached(CollectionKey collection, ValueType type, MemberLookup lookup);
  // Reads what those queries lack, and leaves errors to them. The collection may change meanwhile.
  Task<> LoadMember(CollectionKey collection, ValueType type, MemberLookup lookup);

  uint64_t CountMembers(CollectionKey collection) const;

  // Any key space, by its opaque keys.
  uint64_t CountKeys(const range::KeySpace& space) const;
  // Requires a space with values.
  Task<Result<std::optional<std::string>>> GetValue(range::KeySpace space, std::string_view key);
  Task<Result<uint64_t>> CountKeysBelow(range::KeySpace space, std::string_view key);
  // The first key in `direction` of an opaque key space, if that needs no scan. Valid until the
  // next call of the index.
  std::optional<std::string_view> FindCachedEndKey(const range::KeySpace& space,
                                                   Direction direction);
  // Fails with kDataLoss if `key` is in a lost interval. Reads no disk.
  Status CheckOutsideLosses(const range::KeySpace& space, std::string_view key) const {
    return lost_.CheckKey(space, key);
  }
  // Visits keys and values in key order, starting at ascending rank `rank`.
  Task<Status> ScanKeys(range::KeySpace space, uint64_t rank, Direction direction,
                        FieldVisitor visit, ScanHints hints = {});

  // Hashes and sets. On a sorted set the value is the score, as 8 bytes for LoadFixed<double>.
  Task<Result<std::optional<std::string>>> GetField(CollectionKey collection,
                                                    std::string_view field);
  // The number of fields whose HashField is below `hash`.
  Task<Result<uint64_t>> CountFieldsBelow(CollectionKey collection, uint32_t hash);
  // Visits fields in (HashField, field) order, starting at ascending rank `rank`.
  Task<Status> ScanFields(CollectionKey collection, uint64_t rank, Direction direction,
                          FieldVisitor visit, ScanHints hints = {});

  // False while a tombstone has removed members of a sorted set that are still in its field order.
  // CountFieldsBelow and ScanFields then fail. The same holds for the other source of an index.
  bool HasFieldRanks(CollectionKey collection) const;
  // Visits the fields from `hash` on without their ranks. Its cost includes the removed fields that
  // are still stored, for which `value` is nullopt. The visitor must not write.
  Task<Status> ScanStoredFields(CollectionKey collection, uint32_t hash, StoredFieldVisitor visit);

  // Sorted sets.
  Task<Result<std::optional<double>>> GetScore(CollectionKey collection, std::string_view member);
  // The same without a coroutine; nullopt if GetScore would read the disk or fail.
  std::optional<std::optional<double>> FindCachedScore(CollectionKey collection,
                                                       std::string_view member);
  // The number of members that sort before (score, member).
  Task<Result<uint64_t>> CountScoresBelow(CollectionKey collection, double score,
                                          std::string_view member);
  // Visits members in (score, member) order, starting at ascending rank `rank`.
  Task<Status> ScanScores(CollectionKey collection, uint64_t rank, Direction direction,
                          ScoreVisitor visit, ScanHints hints = {});

  // Uncommitted records, on the primary. A collection's records commit in staging order.
  void Stage(const FieldRecord& record);
  void Stage(const ScoreRecord& record);
  // Requires a key space above 1, because the other records maintain the caches of those two.
  void Stage(const MemberRecord& record);
  // Requires range::AcceptsTombstones, and the exact count.
  void Stage(const RangeTombstoneRecord& record);
  // Whether `key_count` adjacent keys should go by a tombstone instead of one record each.
  bool PrefersTombstone(const range::KeySpace& space, uint64_t key_count) const;
  bool HasStagedRecords(CollectionKey collection) const;
  size_t CountStagedRecords() const { return active_.staged_count(); }
  // Rolls back the collection's newest `record_count` staged records.
  void Unstage(CollectionKey collection, size_t record_count);
  void DiscardStagedRecords();

  // Shortens a later Stage for `member`, or an Apply whose record is not staged.
  void PrefetchWrite(CollectionKey collection, std::string_view member) const;
  // Precedes the records of the batch that ends at `position`, and follows Create.
  void SetPosition(ChangePosition position) { changes_.set_position(position); }
  // Committed records, in log order. If the collection has staged records, this is the oldest.
  void Apply(const FieldRecord& record);
  void Apply(const ScoreRecord& record);
  void Apply(const MemberRecord& record);
  void Apply(const RangeTombstoneRecord& record);
  void DropSlots(const SlotSet& slots);
  // Adds another shard's data for `slots`, which are empty here. Reads no disk.
  void ImportSlots(const SlotSet& slots, const RangeImport& import);
  // ImportSlots for this shard's own files, from a checkpoint at the present position that has
  // `metadata`. Their last changes stay valid.
  void InstallSlots(const SlotSet& slots, const RangeImport& import,
                    const std::optional<RangeMetadata>& metadata);
  // For a salvage. Marks intervals of slots that have none yet, in key order, as lost.
  Task<Status> AddLosses(std::vector<range::LostInterval> losses);

  // Begins a checkpoint at the applied address. Takes time linear in CountStagedRecords().
  // Returns what the checkpoint stores beside the files, if anything.
  std::optional<RangeMetadata> Freeze();
  // Returns the exact state at the freeze. May be repeated after kNoSpace.
  Task<Result<FileSet>> Flush();
  // Disk bytes of replaced files that the next checkpoint would release.
  uint64_t GetObsoleteBytes() const;

  // The caches also use what the memtables leave. A full memtable is written out by itself.
  void SetMemoryBudget(uint64_t memtable_bytes, uint64_t cache_bytes);
  void SetMemoryBudget(uint64_t budget_bytes) {
    SetMemoryBudget(budget_bytes / 2, budget_bytes / 2);
  }
  // The number of lookups, ranks and scans since Open.
  uint64_t read_count() const { return read_count_; }
  // True if the runs are much larger than the caches.
  bool IsMostlyUncached() const { return is_mostly_uncached_; }
  // True while flushes or merges are too far behind to accept more records.
  bool IsOverloaded() const;
  // The same with lower thresholds, at which bulk writes pause so that others never have to.
  bool IsNearlyOverloaded() const;
  // True while committed records fill the memtable, and staged ones prevent its rotation. It ends
  // when they commit, or when their number is steady and a second copy of them fits in memory.
  bool IsRotationBlocked() const;
  bool CanMoveStagedRecords() const;
  // Whoever waits for that end calls this, because Stage and queries can block a rotation too.
  void StartRotationIfBlocked();
  // See ComputeWritePressure. It approaches 1 before IsOverloaded becomes true.
  double GetWritePressure() const;
  // Filters and block indexes, which the budget does not cover.
  uint64_t GetIndexMemoryBytes() const;
  RangeStatistics GetStatistics() const;
  Task<uint64_t> EstimateLiveBytes(const SlotSet& slots) { return runs_.EstimateLiveBytes(slots); }

  // The files of runs whose version is no longer written.
  std::set<const SectionFile*> ListOlderVersionFiles() const;

  // Requires StorageContext::repair.
  range::RunRepair& repair() { return repair_; }

 private:
  RangeIndex(StorageContext& context, LivenessCheck is_live);

  // Enough for lookups and total weights. An ordered query may miss the latest writes.
  range::Slices ListSlices(const range::KeySpace& space) const;
  range::Slices ListMemtableSlices(const range::KeySpace& space) const;
  // ListSlices with every write.
  range::Slices GetSlices(const range::KeySpace& space);
  // Returns true if every write to `space` is sorted. Sorts about `max_count` entries per memtable.
  bool SortWrites(const range::KeySpace& space, size_t max_count = range::kSortedEntriesPerStep);
  // Repeats attempt(blocks) until it misses no block. `sorted_space` is that of an ordered query.
  template <typename T, typename Attempt>
  Task<Result<T>> RunQuery(std::optional<range::KeySpace> sorted_space, Attempt attempt);
  // The attempts of GetValue, GetField, GetScore and LoadMember.
  Result<std::optional<range::Entry>> FindEntry(range::BlockLoader& blocks,
                                                const range::KeySpace& space, std::string_view key);
  Result<std::optional<range::Entry>> FindField(range::BlockLoader& blocks,
                                                CollectionKey collection, std::string_view field);
  Result<std::optional<double>> FindScore(range::BlockLoader& blocks, CollectionKey collection,
                                          std::string_view member, bool counts_use);
  // Returns true if it has requested the blocks of a rank, after which nothing else is missing.
  bool FetchMember(range::BlockLoader& blocks, CollectionKey collection, ValueType type,
                   MemberLookup lookup);
  template <typename Visitor>
  Task<Status> Scan(range::KeySpace space, uint64_t rank, Direction direction, ScanHints hints,
                    Visitor visit);
  // Fails unless `slices`, which are those of `space`, give ranks.
  Status CheckRanks(const range::KeySpace& space, const range::Slices& slices) const;
  Result<uint64_t> CountReadableKeysBelow(const range::KeySpace& space, range::BlockLoader& blocks,
                                          std::string_view key);
  // Scan for a key space with lost intervals. Fails with kDataLoss when it reaches one.
  Task<Status> ScanAroundLosses(range::KeySpace space, uint64_t rank, Direction direction,
                                std::function<bool(const range::Entry&)> visit);
  range::RunRepair::Hooks CreateRepairHooks(LivenessCheck is_live);
  // Drops `slots`, and returns the runs of `import` for them, which the caller adds.
  std::vector<range::RunRef> PrepareSlotReplacement(const SlotSet& slots,
                                                    const RangeImport& import);
  void AcceptMemberRecord(const MemberRecord& record);
  void AcceptTombstone(const RangeTombstoneRecord& record);
  bool HasReportedDamage(SlotId slot) const;
  // A run of version 2 proves that format level 5 is enabled, before the copy learns that from
  // etcd.
  void AdoptRunVersion(std::span<const range::RunRef> runs);
  // Returns false, after stopping the copy, if `memtable` has contradictory records.
  bool CheckConsistency(const range::Memtable* memtable);
  void RotateMemtable();
  void RotateMemtableIfFull();
  Task<> RunIncrementalRotation();
  void RunRotationStep();
  // Of the memtables that take no new writes, and that background work alone turns into runs.
  uint64_t GetUnflushedBytes() const;
  // The memory of all memtables that counts against new writes, or 0 if none is unflushed.
  uint64_t GetBacklogBytes() const;
  // Takes memory from the caches if the memtables have outgrown their share.
  void UpdateMemtableShare();
  void DivideCacheBudget();
  // Moves the cache capacity toward its target, by a bounded number of evictions.
  void ResizeCacheStep();
  Task<> ResizeCaches();
  // Requests a full merge once scans have spent as much on cancelled entries as it would cost.
  void RecordWastedWork(uint64_t entry_count);

  StorageContext& context_;
  uint64_t memtable_limit_bytes_ = 0;
  MonotonicTime move_start_time_;  // Of the next incremental rotation. RotateMemtable cancels it.
  // If the last rotation was incremental: the memory of its staged records in the two memtables.
  uint64_t old_staged_bytes_ = 0;
  uint64_t restaged_bytes_ = 0;
  uint64_t budget_bytes_ = 0;  // For memtables, the block cache and the score cache.
  // The most memory that the memtables had since the last Flush, and since the one before it.
  uint64_t memtable_peak_bytes_ = 0;
  uint64_t memtable_share_bytes_ = 0;
  bool is_mostly_uncached_ = false;
  uint64_t target_cache_bytes_ = 0;
  uint64_t stage_count_ = 0;  // Tells a scan that its visitor wrote.
  uint64_t wasted_work_ = 0;
  uint64_t trimmed_count_ = 0;  // By the large tombstones since the last rotation.
  uint64_t read_count_ = 0;
  FileSet checkpoint_files_;  // From Open or the last Flush, until the next Freeze.
  range::BlockCache cache_;
  range::BlockCache lookup_cache_;  // The last blocks that were read for the score cache.
  range::EdgeCache edges_;
  range::ScoreCache scores_;
  range::ActiveMemtable active_;
  range::LostRanges lost_;
  range::ChangeTracker changes_;
  range::RunSet runs_;
  range::FlushQueue flush_queue_;
  range::RunRepair repair_;
  TaskScope resize_task_;
  TaskScope rotation_task_;
};

// Reads `files` from disk and returns a digest of their live collections that does not depend on
// the layout of runs. Fails with kInternal if a sorted set's two orderings disagree. Collections
// with lost members go to `visit_lost` instead.
Task<Result<uint64_t>> ComputeRangeDigest(StorageContext& context, FileSet files,
                                          RangeIndex::LivenessCheck is_live,
                                          std::function<void(CollectionKey)> visit_lost = {});

}  // namespace pinkv

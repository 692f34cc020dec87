// The query methods of RangeIndex. A query that hits the cache creates one coroutine frame.
#include "base/check.h"
#include "storage/range/range_index.h"
#include "storage/range/scanner.h"
#include "storage/range/search_prefetch.h"
#include "storage/range/secondary_index.h"

namespace pinkv {

using range::BlockLoader;
using range::Entry;
using range::FieldKey;
using range::KeySpace;
using range::Scanner;
using range::ScoreKey;
using range::Slices;

namespace {

// A smaller collection has too few cache misses to pay for searching it twice.
constexpr int64_t kMinPrefetchedMemberCount = 32 * 1024;
// No command has checked the names yet, and each is copied.
constexpr size_t kMaxPrefetchedMemberBytes = kKiB;
constexpr size_t kMaxLoadedMemberBytes = 64 * kKiB;
// In a block, with a short name.
constexpr int64_t kMinBytesPerScoreField = 24;

Result<std::optional<double>> DecodeScore(CollectionKey collection,
                                          const std::optional<Entry>& entry) {
  if (!entry || entry->IsRemoval()) return std::nullopt;
  if (entry->value.size() == sizeof(double)) return LoadFixed<double>(entry->value.begin());
  return MakeError(ErrorCode::kInternal, "collection {} in slot {} has a score of {} bytes",
                   collection.id, collection.slot, entry->value.size());
}

Result<std::optional<std::string>> CopyValue(const Result<std::optional<Entry>>& entry) {
  RETURN_IF_ERROR(entry);
  if (!*entry || (*entry)->IsRemoval()) return std::nullopt;
  return std::string((*entry)->value);
}

// `subset` has views of the field `keys`, in their order, and with a key also its repetitions.
MemberLookupSet SelectFirstOccurrences(std::span<const std::string_view> keys,
                                       std::span<const std::string_view> subset) {
  MemberLookupSet selected;
  range::BatchVector<uint32_t> hashes;
  for (size_t index = 0; const std::string_view key : subset) {
    while (keys[index].data() != key.data()) ++index;
    const auto hash = LoadFixed<uint32_t>(key.begin());
    selected[index] = std::ranges::count(hashes, hash) == 0;
    hashes.push_back(hash);
  }
  return selected;
}

uint64_t IncreaseReadAhead(uint64_t read_ahead_bytes) {
  return std::clamp(2 * read_ahead_bytes, 16 * kKiB, kBackgroundStepBytes);
}

std::unexpected<Error> MakeRepairError() {
  return MakeError(ErrorCode::kUnavailable, "the key is being repaired");
}

}  // namespace

Slices RangeIndex::ListMemtableSlices(const KeySpace& space) const {
  Slices slices;
  for (const range::Memtable* memtable : {active_.memtable(), active_.previous_memtable()}) {
    if (memtable != nullptr) memtable->AppendSlices(space, slices);
  }
  flush_queue_.AppendSlices(space, slices);
  return slices;
}

Slices RangeIndex::ListSlices(const KeySpace& space) const {
  Slices slices = ListMemtableSlices(space);
  runs_.AppendSlices(space, slices);
  return slices;
}

Slices RangeIndex::GetSlices(const KeySpace& space) {
  SortWrites(space, SIZE_MAX);
  return ListSlices(space);
}

bool RangeIndex::SortWrites(const KeySpace& space, size_t max_count) {
  active_.RecordOrderedQuery(space.space_id);
  bool is_sorted = true;
  const range::Memtable* inconsistent = nullptr;
  const auto sort_writes = [&](range::Memtable& memtable) {
    if (!memtable.HasUnsortedWrites(space)) return;
    is_sorted &= memtable.SortWrites(space.space_id, max_count);
    if (!memtable.CheckConsistency()) inconsistent = &memtable;
  };
  if (range::Memtable* memtable = active_.memtable()) sort_writes(*memtable);
  if (range::Memtable* memtable = active_.previous_memtable()) sort_writes(*memtable);
  flush_queue_.VisitMemtables(sort_writes);
  CheckConsistency(inconsistent);
  return is_sorted;
}

MemberLookupSet RangeIndex::PrefetchMembers(CollectionKey collection,
                                            std::span<const MemberLookup> lookups) {
  const Slices field_slices = ListSlices({collection, KeySpaceId::kByField});
  if (field_slices.GetTotalWeight() < kMinPrefetchedMemberCount) return {};
  range::BatchVector<FieldKey> field_keys;
  range::BatchVector<std::string_view> keys;
  for (const MemberLookup& lookup : lookups) {
    if (lookup.member.size() > kMaxPrefetchedMemberBytes) return {};
    keys.push_back(field_keys.emplace_back(lookup.member).view());
  }
  const MemberLookupSet absent =
      SelectFirstOccurrences(keys, PrefetchValues(field_slices, scores_, collection, keys));

  BlockLoader blocks(context_, cache_);
  const auto find_score = [&](std::string_view key) {
    std::optional<Entry> entry = FindInMemtables(field_slices, key);
    if (!entry && !scores_.empty()) {
      const KeyDigest digest = scores_.ComputeDigest(collection, FieldKey::DecodeMember(key));
      return scores_.FindScore(digest, /*counts_use=*/false);
    }
    if (!entry) entry = FindInRuns(field_slices, blocks, collection.id, key);
    return DecodeScore(collection, entry).value_or(std::nullopt);
  };
  range::BatchVector<ScoreKey> score_keys;
  keys.clear();
  for (size_t index = 0; index < lookups.size(); ++index) {
    if (!lookups[index].reads_rank) continue;
    if (const auto score = find_score(field_keys[index].view())) {
      keys.push_back(score_keys.emplace_back(*score, lookups[index].member).view());
    }
  }
  if (!keys.empty()) PrefetchRanks(ListSlices({collection, KeySpaceId::kByScore}), keys);
  // In a lost interval, a member can have no entry.
  return lost_.HasCollection(collection) ? MemberLookupSet() : absent;
}

bool RangeIndex::IsMemberCached(CollectionKey collection, ValueType type, MemberLookup lookup) {
  BlockLoader blocks(context_, cache_);
  FetchMember(blocks, collection, type, lookup);
  return !blocks.has_missing_blocks();
}

Task<> RangeIndex::LoadMember(CollectionKey collection, ValueType type, MemberLookup lookup) {
  // One round for the member and one for its rank, and a few for filter errors and merges.
  constexpr int kMaxRoundCount = 4;
  BlockLoader blocks(context_, cache_);
  for (int round = 0; round < kMaxRoundCount; ++round) {
    const bool is_last = FetchMember(blocks, collection, type, lookup);
    if (!blocks.has_missing_blocks() || !co_await blocks.LoadMissingBlocks() || is_last) break;
  }
}

bool RangeIndex::FetchMember(BlockLoader& blocks, CollectionKey collection, ValueType type,
                             MemberLookup lookup) {
  if (lookup.member.size() > kMaxLoadedMemberBytes) return false;
  if (type != ValueType::kSortedSet) {
    std::ignore = FindField(blocks, collection, lookup.member);
    return false;
  }
  const auto score =
      FindScore(blocks, collection, lookup.member, /*counts_use=*/false).value_or(std::nullopt);
  if (!score || !lookup.reads_rank) return false;
  const KeySpace space{collection, KeySpaceId::kByScore};
  const ScoreKey key(*score, lookup.member);
  if (!lost_.CheckKey(space, key.view())) return false;
  blocks.set_cache(cache_);
  FetchRankBlocks(ListSlices(space), blocks, key.view());
  return true;
}

Result<std::optional<Entry>> RangeIndex::FindField(BlockLoader& blocks, CollectionKey collection,
                                                   std::string_view field) {
  return FindEntry(blocks, {collection, KeySpaceId::kByField}, FieldKey(field).view());
}

Result<std::optional<Entry>> RangeIndex::FindEntry(BlockLoader& blocks, const KeySpace& space,
                                                   std::string_view key) {
  Slices slices = ListMemtableSlices(space);
  if (const auto entry = FindInMemtables(slices, key)) return entry;
  runs_.AppendSlices(space, slices);
  if (const auto entry = FindInRuns(slices, blocks, space.collection.id, key)) return entry;
  // In a lost interval each entry is current, but a key without one may be a member too.
  RETURN_IF_ERROR(lost_.CheckKey(space, key));
  return std::nullopt;
}

Result<std::optional<double>> RangeIndex::FindScore(BlockLoader& blocks, CollectionKey collection,
                                                    std::string_view member, bool counts_use) {
  const KeySpace space{collection, KeySpaceId::kByField};
  if (scores_.capacity_bytes() == 0 || !lost_.Find(space).empty()) {
    ASSIGN_OR_RETURN(const std::optional<Entry> entry, FindField(blocks, collection, member));
    return DecodeScore(collection, entry);
  }
  const KeyDigest digest = scores_.ComputeDigest(collection, member);
  scores_.Prefetch(digest);
  const FieldKey key(member);
  Slices slices = ListMemtableSlices(space);
  if (const auto entry = FindInMemtables(slices, key.view())) return DecodeScore(collection, entry);
  const std::optional<double> cached = scores_.FindScore(digest, counts_use);
  if (cached && slices.tombstones.empty() && !runs_.HasTombstones()) return cached;

  runs_.AppendSlices(space, slices);
  const auto is_filtered = [&](double score) {
    const Entry entry{key.view(), range::ViewScoreBytes(score)};
    return slices.tombstones.Removes(range::TombstoneStack::kBelowAllLayers, entry);
  };
  if (cached && !is_filtered(*cached)) return cached;
  ASSIGN_OR_RETURN(const std::optional<double> score,
                   DecodeScore(collection, FindInRuns(slices, blocks, collection.id, key.view())));
  if (score) {
    if (cached || is_filtered(*score)) return score;
    scores_.InsertScore(digest, *score);
    if (scores_.NeedsGrowth()) DivideCacheBudget();
  } else if (blocks.has_missing_blocks() &&
             std::cmp_greater(slices.runs.back().GetTotalWeight() * kMinBytesPerScoreField,
                              cache_.capacity_bytes())) {
    // The block's other members are unlikely to be needed before it would be evicted.
    blocks.set_cache(lookup_cache_);
  }
  return score;
}

template <typename T, typename Attempt>
Task<Result<T>> RangeIndex::RunQuery(std::optional<KeySpace> sorted_space, Attempt attempt) {
  while (sorted_space && !SortWrites(*sorted_space)) co_await context_.runtime.Yield();
  ++read_count_;
  BlockLoader blocks(context_, cache_);
  while (true) {
    Result<T> result = attempt(blocks);
    if (!blocks.has_missing_blocks()) co_return result;
    CO_RETURN_IF_ERROR(co_await blocks.LoadMissingBlocks());
  }
}

template <typename Visitor>
Task<Status> RangeIndex::Scan(KeySpace space, uint64_t rank, Direction direction, ScanHints hints,
                              Visitor visit) {
  ++read_count_;
  int64_t key_count = 0;
  {
    const Slices slices = ListSlices(space);
    CO_RETURN_IF_ERROR(CheckRanks(space, slices));
    key_count = slices.GetTotalWeight();
  }
  if (std::cmp_greater_equal(rank, key_count)) co_return {};
  const uint64_t loss_version = lost_.version();
  const bool has_losses = !lost_.Find(space).empty();
  range::EndCache& ends = edges_.ends();
  const uint64_t ends_version = ends.version();
  const bool uses_ends = space.space_id >= kFirstOpaqueKeySpace && !has_losses;
  bool is_at_end =
      uses_ends && std::cmp_equal(rank, direction == Direction::kAscending ? 0 : key_count - 1);
  const auto visit_entry = [&](const Entry& entry) {
    if (std::exchange(is_at_end, false) && ends.version() == ends_version) {
      ends.Add(space, direction, entry.key);
    }
    const uint64_t stage_count = stage_count_;
    if (!visit(entry)) return Scanner::VisitResult::kStop;
    return stage_count == stage_count_ ? Scanner::VisitResult::kContinue
                                       : Scanner::VisitResult::kSeekAgain;
  };
  Scanner scanner(key_count, static_cast<int64_t>(rank), direction);
  const bool is_by_score = space.space_id == KeySpaceId::kByScore;
  if (const auto* bound = uses_ends ? ends.Find(space, direction) : nullptr) {
    scanner.SetEndBound(bound->key);
  }
  const auto find_edge = [&] {
    return is_by_score && !has_losses ? edges_.Find(space.collection, direction) : nullptr;
  };
  if (const auto* edge = find_edge(); edge && scanner.VisitEdge(*edge, visit_entry)) co_return {};

  while (!SortWrites(space)) co_await context_.runtime.Yield();
  for (const range::RankedKey& hint : hints) scanner.ApplyHint(hint);
  if (space.space_id == KeySpaceId::kByField && !has_losses && direction == Direction::kAscending &&
      scanner.NeedsSeek()) {
    BlockLoader cached_blocks(context_, cache_);
    const auto hint =
        InterpolateFieldKey(GetSlices(space), cached_blocks, static_cast<int64_t>(rank));
    if (hint) scanner.ApplyHint(*hint);
  }

  BlockLoader blocks(context_, cache_);
  uint64_t read_ahead_bytes = 0;
  while (true) {
    if (lost_.version() != loss_version) [[unlikely]] {
      co_return MakeError(ErrorCode::kUnavailable, "a repair has interrupted the scan");
    }
    const uint64_t entry_count = scanner.entry_count();
    const Scanner::Outcome outcome =
        scanner.RunAttempt(GetSlices(space), blocks, find_edge(), visit_entry);
    if (outcome == Scanner::Outcome::kFinished) break;
    if (outcome == Scanner::Outcome::kInconsistent) {
      co_return MakeError(ErrorCode::kAborted,
                          "collection {} in slot {} has fewer than the expected {} members",
                          space.collection.id, space.collection.slot, key_count);
    }
    if (scanner.entry_count() > entry_count) {
      blocks.UnpinBlocks();
      read_ahead_bytes = IncreaseReadAhead(read_ahead_bytes);
    }
    // A seek reads scattered blocks, and ends the sequential reading.
    if (scanner.NeedsSeek()) read_ahead_bytes = 0;
    if (blocks.has_missing_blocks()) {
      CO_RETURN_IF_ERROR(co_await blocks.LoadMissingBlocks(read_ahead_bytes, direction));
    }
    if (scanner.TakeYieldRequest()) co_await context_.runtime.Yield();
  }
  if (is_by_score && scanner.NeedsEdge()) edges_.Add(space.collection, direction);
  RecordWastedWork(scanner.wasted_work());
  co_return {};
}

Status RangeIndex::CheckRanks(const KeySpace& space, const Slices& slices) const {
  if (slices.tombstones.empty()) return {};
  // A tombstone may end inside a lost interval, where no rank is known.
  if (lost_.HasCollection(space.collection)) return MakeRepairError();
  if (!slices.tombstones.has_filters()) return {};
  return MakeError(ErrorCode::kInternal, "key space {} of collection {} has a filter, and no ranks",
                   std::to_underlying(space.space_id), space.collection.id);
}

Result<uint64_t> RangeIndex::CountReadableKeysBelow(const KeySpace& space, BlockLoader& blocks,
                                                    std::string_view key) {
  RETURN_IF_ERROR(lost_.CheckKey(space, key));
  const Slices slices = GetSlices(space);
  RETURN_IF_ERROR(CheckRanks(space, slices));
  return range::CountKeysBelow(slices, blocks, key);
}

// A removal inside a lost interval has no insertion to cancel, so counting entries across the
// interval would be wrong. The scan therefore starts at the key that an offset query finds.
Task<Status> RangeIndex::ScanAroundLosses(KeySpace space, uint64_t rank, Direction direction,
                                          std::function<bool(const Entry&)> visit) {
  CO_RETURN_IF_ERROR(CheckRanks(space, ListSlices(space)));
  if (std::cmp_greater_equal(rank, CountKeys(space))) co_return {};
  const auto find_start = [&](BlockLoader& blocks) -> Result<range::RankedKey> {
    const auto key = FindKeyAtRank(GetSlices(space), blocks, static_cast<int64_t>(rank));
    if (!key) return MakeError(ErrorCode::kAborted, "the collection has no rank {}", rank);
    if (direction == Direction::kAscending) return range::RankedKey{std::string(*key), rank};
    return range::RankedKey{std::string(*key) + '\0', rank + 1};
  };
  CO_ASSIGN_OR_RETURN(const auto start, co_await RunQuery<range::RankedKey>(space, find_start));
  Status status;
  CO_RETURN_IF_ERROR(co_await Scan(space, rank, direction, {&start, 1}, [&](const Entry& entry) {
    status = lost_.CheckKey(space, entry.key);
    return status && visit(entry);
  }));
  co_return status;
}

uint64_t RangeIndex::CountMembers(CollectionKey collection) const {
  return CountKeys({collection, KeySpaceId::kByField});
}

uint64_t RangeIndex::CountKeys(const KeySpace& space) const {
  const Slices slices = ListSlices(space);
  if (!slices.tombstones.has_filters()) return slices.GetTotalWeight();
  return CountKeys({space.collection, *range::FindSecondaryIndex(space.space_id)});
}

bool RangeIndex::HasFieldRanks(CollectionKey collection) const {
  return ListSlices({collection, KeySpaceId::kByField}).tombstones.empty();
}

Task<Status> RangeIndex::ScanStoredFields(CollectionKey collection, uint32_t hash,
                                          StoredFieldVisitor visit) {
  const KeySpace space{collection, KeySpaceId::kByField};
  ++read_count_;
  while (!SortWrites(space)) co_await context_.runtime.Yield();
  BlockLoader blocks(context_, cache_);
  std::string boundary(FieldKey(hash).view());
  for (uint64_t read_ahead_bytes = 0;;) {
    if (lost_.HasCollection(collection)) co_return MakeRepairError();
    std::optional<std::string_view> last_key;
    const Slices slices = GetSlices(space);
    range::MergingCursor cursor(slices, blocks, Direction::kAscending, boundary);
    while (cursor.HasNext()) {
      const range::MergedEntry entry = cursor.TakeNext();
      const auto value = entry.is_removal ? std::nullopt : std::optional(entry.value);
      if (!visit(FieldKey::DecodeMember(entry.key), value)) co_return {};
      last_key = entry.key;
    }
    if (!cursor.is_blocked()) co_return {};
    if (last_key) {
      boundary = std::string(*last_key) + '\0';
      blocks.UnpinBlocks();
      read_ahead_bytes = IncreaseReadAhead(read_ahead_bytes);
    }
    CO_RETURN_IF_ERROR(co_await blocks.LoadMissingBlocks(read_ahead_bytes));
  }
}

Task<Result<std::optional<std::string>>> RangeIndex::GetValue(KeySpace space,
                                                              std::string_view key) {
  PINKV_CHECK(HasValues(space.space_id), "space={}", std::to_underlying(space.space_id));
  return RunQuery<std::optional<std::string>>(std::nullopt, [=, this](BlockLoader& blocks) {
    return CopyValue(FindEntry(blocks, space, key));
  });
}

Task<Result<uint64_t>> RangeIndex::CountKeysBelow(KeySpace space, std::string_view key) {
  return RunQuery<uint64_t>(
      space, [=, this](BlockLoader& blocks) { return CountReadableKeysBelow(space, blocks, key); });
}

std::optional<std::string_view> RangeIndex::FindCachedEndKey(const KeySpace& space,
                                                             Direction direction) {
  const range::EndCache::Bound* bound = edges_.ends().Find(space, direction);
  if (bound == nullptr || !bound->is_live || !lost_.Find(space).empty()) return std::nullopt;
  return bound->key;
}

Task<Status> RangeIndex::ScanKeys(KeySpace space, uint64_t rank, Direction direction,
                                  FieldVisitor visit, ScanHints hints) {
  const auto visit_entry = [visit](const Entry& entry) { return visit(entry.key, entry.value); };
  return lost_.Find(space).empty() ? Scan(space, rank, direction, hints, visit_entry)
                                   : ScanAroundLosses(space, rank, direction, visit_entry);
}

Task<Result<std::optional<std::string>>> RangeIndex::GetField(CollectionKey collection,
                                                              std::string_view field) {
  return RunQuery<std::optional<std::string>>(std::nullopt, [=, this](BlockLoader& blocks) {
    return CopyValue(FindField(blocks, collection, field));
  });
}

Task<Result<uint64_t>> RangeIndex::CountFieldsBelow(CollectionKey collection, uint32_t hash) {
  const KeySpace space{collection, KeySpaceId::kByField};
  return RunQuery<uint64_t>(space, [=, this](BlockLoader& blocks) {
    return CountReadableKeysBelow(space, blocks, FieldKey(hash).view());
  });
}

Task<Status> RangeIndex::ScanFields(CollectionKey collection, uint64_t rank, Direction direction,
                                    FieldVisitor visit, ScanHints hints) {
  const KeySpace space{collection, KeySpaceId::kByField};
  const auto visit_entry = [visit](const Entry& entry) {
    return visit(FieldKey::DecodeMember(entry.key), entry.value);
  };
  return lost_.Find(space).empty() ? Scan(space, rank, direction, hints, visit_entry)
                                   : ScanAroundLosses(space, rank, direction, visit_entry);
}

Task<Result<std::optional<double>>> RangeIndex::GetScore(CollectionKey collection,
                                                         std::string_view member) {
  return RunQuery<std::optional<double>>(std::nullopt, [=, this](BlockLoader& blocks) {
    return FindScore(blocks, collection, member, /*counts_use=*/true);
  });
}

std::optional<std::optional<double>> RangeIndex::FindCachedScore(CollectionKey collection,
                                                                 std::string_view member) {
  BlockLoader blocks(context_, cache_);
  const auto score = FindScore(blocks, collection, member, /*counts_use=*/true);
  if (!score || blocks.has_missing_blocks()) return std::nullopt;
  ++read_count_;
  return std::make_optional(*score);
}

Task<Result<uint64_t>> RangeIndex::CountScoresBelow(CollectionKey collection, double score,
                                                    std::string_view member) {
  const KeySpace space{collection, KeySpaceId::kByScore};
  return RunQuery<uint64_t>(space, [=, this](BlockLoader& blocks) {
    return CountReadableKeysBelow(space, blocks, ScoreKey(score, member).view());
  });
}

Task<Status> RangeIndex::ScanScores(CollectionKey collection, uint64_t rank, Direction direction,
                                    ScoreVisitor visit, ScanHints hints) {
  const KeySpace space{collection, KeySpaceId::kByScore};
  const auto visit_entry = [visit](const Entry& entry) {
    return visit(ScoreKey::DecodeMember(entry.key), ScoreKey::DecodeScore(entry.key));
  };
  return lost_.Find(space).empty() ? Scan(space, rank, direction, hints, visit_entry)
                                   : ScanAroundLosses(space, rank, direction, visit_entry);
}

}  // namespace pinkv

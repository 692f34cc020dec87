// The query methods of RangeIndex. A query that hits the cache creates one coroutine frame.
#include "range/range_index.h"
#include "range/scanner.h"

namespace pinkv {

using range::BlockLoader;
using range::Entry;
using range::FieldKey;
using range::KeySpace;
using range::Ordering;
using range::Scanner;
using range::ScoreKey;
using range::Slices;

namespace {

Result<std::optional<double>> DecodeScore(CollectionKey collection,
                                          const std::optional<Entry>& entry) {
  if (!entry || entry->weight < 0) return std::nullopt;
  if (entry->value.size() == sizeof(double)) return LoadFixed<double>(entry->value.begin());
  return MakeError(ErrorCode::kCorruption, "collection {} in slot {} has a score of {} bytes",
                   collection.id, collection.slot, entry->value.size());
}

}  // namespace

Slices RangeIndex::GetSlices(const KeySpace& space) const {
  Slices slices;
  if (const range::Memtable* memtable = active_.memtable()) {
    if (const auto slice = memtable->FindSlice(space)) slices.memtables.push_back(*slice);
  }
  flush_queue_.AppendSlices(space, slices);
  runs_.AppendSlices(space, slices);
  return slices;
}

template <typename T, typename Attempt>
Task<Result<T>> RangeIndex::RunQuery(KeySpace space, Attempt attempt) {
  BlockLoader blocks(context_, cache_);
  while (true) {
    Result<T> result = attempt(GetSlices(space), blocks);
    if (!blocks.has_missing_blocks()) co_return result;
    CO_RETURN_IF_ERROR(co_await blocks.LoadMissingBlocks());
  }
}

template <typename Visitor>
Task<Status> RangeIndex::Scan(KeySpace space, uint64_t rank, Direction direction, Visitor visit) {
  const int64_t key_count = GetSlices(space).GetTotalWeight();
  if (std::cmp_greater_equal(rank, key_count)) co_return {};
  const auto visit_entry = [&](const Entry& entry) {
    const uint64_t stage_count = stage_count_;
    if (!visit(entry)) return Scanner::VisitResult::kStop;
    return stage_count == stage_count_ ? Scanner::VisitResult::kContinue
                                       : Scanner::VisitResult::kSeekAgain;
  };
  Scanner scanner(key_count, static_cast<int64_t>(rank), direction);
  const bool is_by_score = space.ordering == Ordering::kByScore;
  const auto find_edge = [&] {
    return is_by_score ? edges_.Find(space.collection, direction) : nullptr;
  };
  if (const auto* edge = find_edge(); edge && scanner.VisitEdge(*edge, visit_entry)) co_return {};

  BlockLoader blocks(context_, cache_);
  uint64_t read_ahead_bytes = 0;
  while (true) {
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
      read_ahead_bytes = std::clamp(2 * read_ahead_bytes, 16 * kKiB, kBackgroundStepBytes);
    }
    if (blocks.has_missing_blocks()) {
      CO_RETURN_IF_ERROR(co_await blocks.LoadMissingBlocks(read_ahead_bytes, direction));
    }
    if (scanner.TakeYieldRequest()) co_await context_.runtime.Yield();
  }
  if (is_by_score && scanner.NeedsEdge()) edges_.Add(space.collection, direction);
  RecordWastedWork(scanner.wasted_work());
  co_return {};
}

Task<Result<uint64_t>> RangeIndex::CountMembers(CollectionKey collection) {
  co_return GetSlices({collection, Ordering::kByField}).GetTotalWeight();
}

Task<Result<std::optional<std::string>>> RangeIndex::GetField(CollectionKey collection,
                                                              std::string_view field) {
  return RunQuery<std::optional<std::string>>(
      {collection, Ordering::kByField},
      [=](const Slices& slices, BlockLoader& blocks) -> std::optional<std::string> {
        const FieldKey key(field);
        std::optional<Entry> entry = FindInMemtables(slices, key.view());
        if (!entry) entry = FindInRuns(slices, blocks, collection.id, key.view());
        if (!entry || entry->weight < 0) return std::nullopt;
        return std::string(entry->value);
      });
}

Task<Result<uint64_t>> RangeIndex::CountFieldsBelow(CollectionKey collection, uint32_t hash) {
  return RunQuery<uint64_t>({collection, Ordering::kByField},
                            [=](const Slices& slices, BlockLoader& blocks) {
                              return CountKeysBelow(slices, blocks, FieldKey(hash).view());
                            });
}

Task<Status> RangeIndex::ScanFields(CollectionKey collection, uint64_t rank, Direction direction,
                                    FieldVisitor visit) {
  return Scan({collection, Ordering::kByField}, rank, direction, [visit](const Entry& entry) {
    return visit(FieldKey::DecodeMember(entry.key), entry.value);
  });
}

Task<Result<std::optional<double>>> RangeIndex::GetScore(CollectionKey collection,
                                                         std::string_view member) {
  return RunQuery<std::optional<double>>(
      {collection, Ordering::kByField},
      [=, this](const Slices& slices, BlockLoader& blocks) -> Result<std::optional<double>> {
        const FieldKey key(member);
        if (const auto entry = FindInMemtables(slices, key.view())) {
          return DecodeScore(collection, entry);
        }
        if (const auto score = scores_.FindScore(collection, member)) return score;
        ASSIGN_OR_RETURN(
            const std::optional<double> score,
            DecodeScore(collection, FindInRuns(slices, blocks, collection.id, key.view())));
        if (score) scores_.InsertScore(collection, member, *score);
        return score;
      });
}

Task<Result<uint64_t>> RangeIndex::CountScoresBelow(CollectionKey collection, double score,
                                                    std::string_view member) {
  return RunQuery<uint64_t>({collection, Ordering::kByScore},
                            [=](const Slices& slices, BlockLoader& blocks) {
                              return CountKeysBelow(slices, blocks, ScoreKey(score, member).view());
                            });
}

Task<Status> RangeIndex::ScanScores(CollectionKey collection, uint64_t rank, Direction direction,
                                    ScoreVisitor visit) {
  return Scan({collection, Ordering::kByScore}, rank, direction, [visit](const Entry& entry) {
    return visit(ScoreKey::DecodeMember(entry.key), ScoreKey::DecodeScore(entry.key));
  });
}

}  // namespace pinkv

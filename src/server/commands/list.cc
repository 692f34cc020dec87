#include "server/commands/list.h"

#include <boost/container/static_vector.hpp>

#include <bit>
#include <utility>
#include <vector>

#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"

namespace pinkv {
namespace {

using enum Direction;

// Up to this many elements go by one record each. A push then never writes into a tombstone.
constexpr uint64_t kMaxUntrimmedCount = 16;
// A scan passes so many entries in the time of a rank query.
constexpr uint64_t kMaxSkippedCount = 64;
// A command that would change more entries, or move more bytes, rewrites the list instead. That
// leaves room for the other commands of a transaction.
constexpr uint64_t kMaxChangedEntryCount = kMaxTransactionMemberCount / 2;
constexpr uint64_t kMaxMovedBytes = 16 * kMiB;

// A larger window of neighbors needs wider gaps, so that it is rarely spread again.
ListPosition GetMinGap(uint64_t element_count) {
  return ListPosition{1} << (8 + 3 * std::bit_width(element_count));
}

AnnotationKind GetPopKind(Direction end) {
  return end == kAscending ? AnnotationKind::kPopHead : AnnotationKind::kPopTail;
}

}  // namespace

ReadyOrTask<Status> List::Open() {
  is_key_modified_ = false;
  Transaction& transaction = context_.transaction;
  ASSIGN_OR_RETURN(const auto info, FindKey(transaction, key_, ValueType::kList));
  if (!info) return Status();
  info_ = *info;
  if (info_.collection != CollectionId{}) {
    indexed_.emplace(transaction, transaction.OpenCollection(info_.collection),
                     kFirstOpaqueKeySpace);
    indexed_count_ = indexed_->CountKeys();
    return Status();
  }
  if (const auto value = transaction.ReadCachedValue(key_)) return inline_.Load(*value);
  return ReadInlineElements();
}

Task<Status> List::ReadInlineElements() {
  CO_ASSIGN_OR_RETURN(const std::string_view value, co_await context_.transaction.ReadValue(key_));
  co_return inline_.Load(value);
}

void List::MoveToRangeIndex() {
  Transaction& transaction = context_.transaction;
  is_key_modified_ = true;
  info_.collection = transaction.CreateCollection();
  const RankRange all = ranks();
  indexed_.emplace(transaction, transaction.OpenCollection(info_.collection), kFirstOpaqueKeySpace);
  ListPosition position = kInitialPosition;
  inline_.Scan(all, kAscending, [&](std::string_view element) {
    InsertEntry(position += kPositionStep, element);
    return true;
  });
  // Without elements, these are the positions beside the first push.
  end_positions_ = {kInitialPosition + kPositionStep, position};
}

void List::Clear() {
  is_key_modified_ = true;
  info_.collection = {};
  indexed_.reset();
  indexed_count_ = 0;
  inline_.Clear();
}

void List::InsertEntry(ListPosition position, std::string_view element) {
  indexed_->Insert(PositionKey(position).view(), element);
  ++indexed_count_;
  end_positions_ = {};
}

void List::RemoveEntry(ListPosition position) {
  indexed_->Remove(PositionKey(position).view());
  --indexed_count_;
  end_positions_ = {};
}

ReadyOrTask<Status> List::Scan(RankRange range, Direction direction, ElementVisitor visit) const {
  if (indexed_) return ScanIndexed(range, direction, visit);
  inline_.Scan(range, direction, visit);
  return Status();
}

ReadyOrTask<Status> List::ScanEntries(RankRange range, Direction direction,
                                      KeySpaceView::Visitor visit) const {
  const uint64_t skipped_count = direction == kAscending ? range.begin : size() - range.end;
  if (skipped_count <= kMaxSkippedCount) return indexed_->ScanRanks(range, direction, visit);
  return ScanFromEstimate(range, direction, visit);
}

// Without LINSERT and LREM the estimate is exact, and its rank costs far less than a search by
// rank.
Task<Status> List::ScanFromEstimate(RankRange range, Direction direction,
                                    KeySpaceView::Visitor visit) const {
  Result<range::RankedKey> start =
      co_await EstimateKey(direction == kAscending ? range.begin : range.end);
  if (start) co_return co_await indexed_->ScanRanks(range, direction, visit, *std::move(start));
  // The scan may not need the elements that are lost.
  if (start.error().code != ErrorCode::kDataLoss) co_return std::unexpected(start.error());
  co_return co_await indexed_->ScanRanks(range, direction, visit);
}

Task<Result<range::RankedKey>> List::EstimateKey(uint64_t rank) const {
  CO_ASSIGN_OR_RETURN(const ListPosition head, co_await FindEndPosition(kAscending));
  CO_ASSIGN_OR_RETURN(const ListPosition tail, co_await FindEndPosition(kDescending));
  const PositionKey key(head + (tail - head) / (size() - 1) * rank);
  CO_ASSIGN_OR_RETURN(const uint64_t exact_rank, co_await indexed_->CountBelow(key.view()));
  co_return range::RankedKey{std::string(key.view()), exact_rank};
}

ReadyOrTask<Result<ListPosition>> List::FindEndPosition(Direction end) const {
  if (const auto key = indexed_->FindCachedEndKey(end)) return PositionKey::Decode(*key);
  return ReadPosition(end == kAscending ? 0 : size() - 1);
}

Task<Status> List::ScanIndexed(RankRange range, Direction direction, ElementVisitor visit) const {
  const auto visit_entry = [&](std::string_view, std::string_view element) {
    return visit(element);
  };
  co_return co_await ScanEntries(range, direction, visit_entry);
}

Task<Result<ListPosition>> List::ReadPosition(uint64_t rank) const {
  ListPosition position = 0;
  const auto decode_key = [&](std::string_view key, std::string_view) {
    position = PositionKey::Decode(key);
    return true;
  };
  CO_RETURN_IF_ERROR(co_await ScanEntries({rank, rank + 1}, GetNearerEnd(rank), decode_key));
  co_return position;
}

ReadyOrTask<Status> List::Push(Direction end, std::string_view element) {
  if (!indexed_) {
    is_key_modified_ = true;
    if (inline_.Insert(end == kAscending ? 0 : size(), element)) return Status();
    MoveToRangeIndex();
  }
  std::optional<ListPosition>& end_position = end_positions_[std::to_underlying(end)];
  if (!end_position) {
    const std::optional<std::string_view> key = indexed_->FindCachedEndKey(end);
    if (!key) return PushAfterScan(end, element);
    end_position = PositionKey::Decode(*key);
  }
  const ListPosition position = GetPushPosition(*end_position, end);
  if (end == kAscending) context_.transaction.DescribeNextWrite(AnnotationKind::kPushHead);
  InsertEntry(position, element);
  end_position = position;
  return Status();
}

Task<Status> List::PushAfterScan(Direction end, std::string_view element) {
  CO_ASSIGN_OR_RETURN(end_positions_[std::to_underlying(end)], co_await FindEndPosition(end));
  co_return co_await Push(end, element);
}

ReadyOrTask<Status> List::Pop(Direction end, uint64_t count, ElementVisitor visit) {
  if (indexed_) return PopIndexed(end, count, visit);
  inline_.Scan(ranks().Slice(end, 0, count), end, visit);
  return Trim(end, count);
}

Task<Status> List::PopIndexed(Direction end, uint64_t count, ElementVisitor visit) {
  const RankRange range = ranks().Slice(end, 0, count);
  if (count > kMaxUntrimmedCount || count == size()) {
    CO_RETURN_IF_ERROR(co_await ScanIndexed(range, end, visit));
    CO_RETURN_IF_ERROR(context_.reply.CheckSize());
    co_return co_await Trim(end, count);
  }
  boost::container::static_vector<ListPosition, kMaxUntrimmedCount> positions;
  const auto visit_entry = [&](std::string_view key, std::string_view element) {
    positions.push_back(PositionKey::Decode(key));
    return visit(element);
  };
  CO_RETURN_IF_ERROR(co_await ScanEntries(range, end, visit_entry));
  if (!positions.empty()) context_.transaction.DescribeNextWrite(GetPopKind(end), positions.size());
  for (const ListPosition position : positions) RemoveEntry(position);
  co_return {};
}

ReadyOrTask<Status> List::Trim(Direction end, uint64_t count) {
  if (count == 0) return Status();
  if (count == size()) {
    Clear();
  } else if (indexed_) {
    return TrimIndexed(end, count);
  } else {
    is_key_modified_ = true;
    inline_.Remove(ranks().Slice(end, 0, count));
  }
  return Status();
}

Task<Status> List::TrimIndexed(Direction end, uint64_t count) {
  if (count <= kMaxUntrimmedCount) {
    co_return co_await PopIndexed(end, count, [](std::string_view) { return true; });
  }
  context_.transaction.DescribeNextWrite(GetPopKind(end), count);
  CO_RETURN_IF_ERROR(co_await indexed_->RemoveRanks(context_, ranks().Slice(end, 0, count)));
  indexed_count_ -= count;
  end_positions_ = {};
  co_return {};
}

ReadyOrTask<Status> List::Insert(uint64_t rank, std::string_view element, ListPivot pivot) {
  if (rank == 0 || rank == size()) return Push(rank == 0 ? kAscending : kDescending, element);
  if (!indexed_) {
    is_key_modified_ = true;
    if (inline_.Insert(rank, element)) return Status();
    MoveToRangeIndex();
  }
  return InsertBetween(rank, element, pivot);
}

Task<Status> List::InsertBetween(uint64_t rank, std::string_view element, ListPivot pivot) {
  ListPosition lower = 0;
  ListPosition upper = 0;
  const auto shift_positions = [&](std::string_view key, std::string_view) {
    lower = std::exchange(upper, PositionKey::Decode(key));
    return true;
  };
  CO_RETURN_IF_ERROR(co_await ScanEntries({rank - 1, rank + 1}, kAscending, shift_positions));
  // The reads of an aborted transaction are meaningless.
  CO_RETURN_IF_ERROR(context_.transaction.CheckCanCommit());
  if (upper - lower > 1) {
    context_.transaction.DescribeNextWrite(
        pivot.precedes_insertion ? AnnotationKind::kInsertAfter : AnnotationKind::kInsertBefore,
        rank, pivot.element);
    InsertEntry(lower + (upper - lower) / 2, element);
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const bool has_spread, co_await SpreadNeighbors(rank));
  if (!has_spread) {
    CO_RETURN_IF_ERROR(co_await Rewrite([](uint64_t, std::string_view) { return true; }));
  }
  co_return co_await Insert(rank, element, pivot);
}

Task<Result<bool>> List::SpreadNeighbors(uint64_t rank) {
  // Each moved element takes two records.
  for (uint64_t radius = 1; 4 * radius <= kMaxChangedEntryCount; radius *= 2) {
    const RankRange window{rank - std::min(rank, radius), std::min(size(), rank + radius)};
    // Beyond an end of the list, any number of positions is free.
    const ListPosition free_span = (window.size() + 1) * kPositionStep;
    const bool has_head = window.begin == 0;
    const bool has_tail = window.end == size();
    CO_ASSIGN_OR_RETURN(ListPosition lower, co_await ReadPosition(has_head ? 0 : window.begin - 1));
    CO_ASSIGN_OR_RETURN(ListPosition upper, co_await ReadPosition(window.end - has_tail));
    if (has_head) lower -= free_span;
    if (has_tail) upper += free_span;
    const ListPosition gap = (upper - lower) / (window.size() + 1);
    if (gap < GetMinGap(window.size())) continue;

    MemberList entries(context_.reply.quota());
    const auto add_entry = [&](std::string_view key, std::string_view element) {
      return entries.size_bytes() + element.size() <= kMaxMovedBytes &&
             entries.Add({.name = key, .value = element});
    };
    CO_RETURN_IF_ERROR(co_await ScanEntries(window, kAscending, add_entry));
    CO_RETURN_IF_ERROR(entries.CheckSize());
    if (entries.members().size() < window.size()) co_return false;
    context_.transaction.runtime().ReachProbe("list.neighbors_spread");
    for (const CollectionMember& entry : entries.members()) {
      RemoveEntry(PositionKey::Decode(entry.name));
      CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
    }
    for (const CollectionMember& entry : entries.members()) {
      context_.transaction.DescribeNextWrite(AnnotationKind::kInternal);
      InsertEntry(lower += gap, entry.value);
      CO_RETURN_IF_ERROR(co_await PaceLoop(context_, CountIterations(entry.value)));
    }
    co_return true;
  }
  co_return false;
}

ReadyOrTask<Status> List::Replace(uint64_t rank, std::string_view element) {
  if (indexed_) return ReplaceIndexed(rank, element);
  is_key_modified_ = true;
  inline_.Remove({rank, rank + 1});
  if (inline_.Insert(rank, element)) return Status();
  PINKV_CHECK(inline_.Insert(rank, ""), "an empty element takes no more room than the old one");
  MoveToRangeIndex();
  return ReplaceIndexed(rank, element);
}

Task<Status> List::ReplaceIndexed(uint64_t rank, std::string_view element) {
  CO_ASSIGN_OR_RETURN(const ListPosition position, co_await ReadPosition(rank));
  context_.transaction.DescribeNextWrite(AnnotationKind::kSetElement, rank);
  indexed_->Update(PositionKey(position).view(), element);
  co_return {};
}

uint64_t List::RemoveInlineOccurrences(std::string_view element, Direction direction,
                                       uint64_t max_count) {
  boost::container::static_vector<uint64_t, kMaxInlineMembers> offsets;
  uint64_t offset = 0;
  inline_.Scan(ranks(), direction, [&](std::string_view other) {
    // Only the elements that stay count, so each offset is valid after the earlier removals.
    other == element ? offsets.push_back(offset) : void(++offset);
    return offsets.size() < max_count;
  });
  for (const uint64_t match : offsets) inline_.Remove(ranks().Slice(direction, match, 1));
  is_key_modified_ |= !offsets.empty();
  return offsets.size();
}

ReadyOrTask<Result<uint64_t>> List::RemoveOccurrences(std::string_view element, Direction direction,
                                                      uint64_t max_count) {
  if (indexed_) return RemoveIndexedOccurrences(element, direction, max_count);
  return RemoveInlineOccurrences(element, direction, max_count);
}

Task<Result<uint64_t>> List::RemoveIndexedOccurrences(std::string_view element, Direction direction,
                                                      uint64_t max_count) {
  std::vector<ListPosition> positions;
  uint64_t match_count = 0;
  uint64_t scanned_count = 0;
  const auto visit_entry = [&](std::string_view key, std::string_view other) {
    ++scanned_count;
    if (other != element) return true;
    if (++match_count <= kMaxChangedEntryCount) positions.push_back(PositionKey::Decode(key));
    return match_count < max_count;
  };
  CO_RETURN_IF_ERROR(co_await ScanEntries(ranks(), direction, visit_entry));
  if (match_count == scanned_count) {
    CO_RETURN_IF_ERROR(co_await Trim(direction, match_count));
  } else if (match_count == positions.size()) {
    if (match_count > 0) {
      context_.transaction.DescribeNextWrite(direction == kAscending
                                                 ? AnnotationKind::kRemoveFromHead
                                                 : AnnotationKind::kRemoveFromTail,
                                             match_count, element);
    }
    for (const ListPosition position : positions) {
      RemoveEntry(position);
      CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
    }
  } else {
    const RankRange scanned = ranks().Slice(direction, 0, scanned_count);
    const auto keeps = [&](uint64_t rank, std::string_view other) {
      return rank < scanned.begin || rank >= scanned.end || other != element;
    };
    CO_RETURN_IF_ERROR(co_await Rewrite(keeps));
  }
  co_return match_count;
}

Task<Status> List::Rewrite(absl::FunctionRef<bool(uint64_t, std::string_view)> keeps) {
  context_.transaction.runtime().ReachProbe("list.rewritten");
  const KeySpaceView source = *indexed_;
  RankRange unread = ranks();
  Clear();
  for (uint64_t rank = 0; unread.size() > 0;) {
    MemberList batch(context_.reply.quota());
    CO_RETURN_IF_ERROR(co_await source.ReadBatch(unread, batch));
    for (const CollectionMember& entry : batch.members()) {
      if (keeps(rank++, entry.value)) CO_RETURN_IF_ERROR(co_await AppendAndSpill(entry.value));
      CO_RETURN_IF_ERROR(co_await PaceLoop(context_, CountIterations(entry.value)));
    }
  }
  co_return co_await EndAppends();
}

Task<Status> List::AppendAndSpill(std::string_view element) {
  CO_RETURN_IF_ERROR(co_await Push(kDescending, element));
  if (!indexed_) co_return {};
  co_return co_await SpillEntries(context_.transaction, info_.collection);
}

ReadyOrTask<Status> List::EndAppends() {
  if (!indexed_) return Status();
  return SpillEntries(context_.transaction, info_.collection, /*is_last=*/true);
}

void List::Save() {
  if (!is_key_modified_) return;
  if (empty()) {
    DeleteIfPresent(context_.transaction, key_);
  } else {
    context_.transaction.Put(key_, info_, indexed_ ? std::string_view() : inline_.encoded());
  }
}

}  // namespace pinkv

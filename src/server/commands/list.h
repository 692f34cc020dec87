// A list within one command. It hides whether the elements are an inline value or in the range
// index. See journal/lists.md.
//
// Invariants:
//   - A stored list has at least one element.
//   - In the range index, the elements' order is that of their ListPosition.
//
// A Direction also names the end at which it starts, so kAscending is the head, or left end.
#pragma once

#include <optional>

#include "server/commands/inline_list.h"
#include "server/commands/key_space.h"
#include "server/commands/list_position.h"

namespace pinkv {

// An ElementVisitor that writes bulk strings. It ends the scan once the reply is too large.
struct ElementWriter {
  bool operator()(std::string_view element) const {
    reply.WriteBulkString(element);
    return reply.CheckSize().has_value();
  }

  ReplyWriter& reply;
};

// The first element of a list that has this value.
struct ListPivot {
  std::string_view element;
  bool precedes_insertion = false;
};

class List {
 public:
  // Without Open it is a new, empty list, with which Save replaces the key and its expiry.
  List(CommandContext& context, const Key& key) : context_(context), key_(key) {}
  List(const List&) = delete;
  List& operator=(const List&) = delete;

  // An absent key is an empty list. Fails with WRONGTYPE for a key of another type.
  ReadyOrTask<Status> Open();

  uint64_t size() const { return indexed_ ? indexed_count_ : inline_.element_count(); }
  bool empty() const { return size() == 0; }
  RankRange ranks() const { return {0, size()}; }
  // The direction in which a scan reaches `rank` sooner.
  Direction GetNearerEnd(uint64_t rank) const {
    return 2 * rank < size() ? Direction::kAscending : Direction::kDescending;
  }

  // All ranks are within the list. A long operation yields to the event loop.
  ReadyOrTask<Status> Scan(RankRange range, Direction direction, ElementVisitor visit) const;
  ReadyOrTask<Status> Push(Direction end, std::string_view element);
  // Visits and removes `count` elements, from `end` on. `visit` returns false only if the command
  // is going to fail.
  ReadyOrTask<Status> Pop(Direction end, uint64_t count, ElementVisitor visit);
  // Removes `count` elements at `end`.
  ReadyOrTask<Status> Trim(Direction end, uint64_t count);
  // `element` gets `rank`, which may be size(), and is beside `pivot`.
  ReadyOrTask<Status> Insert(uint64_t rank, std::string_view element, ListPivot pivot);
  ReadyOrTask<Status> Replace(uint64_t rank, std::string_view element);
  // Removes the first `max_count` occurrences in `direction`, and returns how many there were.
  ReadyOrTask<Result<uint64_t>> RemoveOccurrences(std::string_view element, Direction direction,
                                                  uint64_t max_count);
  // For a new list, while the transaction writes nothing else: a push at the tail, which bounds the
  // memory that the elements take, however many they are. The last call is followed by EndAppends.
  Task<Status> AppendAndSpill(std::string_view element);
  ReadyOrTask<Status> EndAppends();
  // Call it once, after the last edit. Deletes the key if no element is left.
  void Save();

 private:
  Task<Status> ReadInlineElements();
  void MoveToRangeIndex();
  // Takes constant time.
  void Clear();
  void InsertEntry(ListPosition position, std::string_view element);
  void RemoveEntry(ListPosition position);

  ReadyOrTask<Status> ScanEntries(RankRange range, Direction direction,
                                  KeySpaceView::Visitor visit) const;
  Task<Status> ScanFromEstimate(RankRange range, Direction direction,
                                KeySpaceView::Visitor visit) const;
  // A key near `rank`, by interpolation between the ends, and its exact rank.
  Task<Result<range::RankedKey>> EstimateKey(uint64_t rank) const;
  ReadyOrTask<Result<ListPosition>> FindEndPosition(Direction end) const;
  Task<Status> ScanIndexed(RankRange range, Direction direction, ElementVisitor visit) const;
  Task<Result<ListPosition>> ReadPosition(uint64_t rank) const;
  Task<Status> PushAfterScan(Direction end, std::string_view element);
  Task<Status> PopIndexed(Direction end, uint64_t count, ElementVisitor visit);
  Task<Status> TrimIndexed(Direction end, uint64_t count);
  Task<Status> ReplaceIndexed(uint64_t rank, std::string_view element);
  uint64_t RemoveInlineOccurrences(std::string_view element, Direction direction,
                                   uint64_t max_count);
  Task<Result<uint64_t>> RemoveIndexedOccurrences(std::string_view element, Direction direction,
                                                  uint64_t max_count);
  // These two require an element on each side of `rank`.
  Task<Status> InsertBetween(uint64_t rank, std::string_view element, ListPivot pivot);
  // Moves the neighbors of `rank` apart. Returns false, without an effect, if they are too many.
  Task<Result<bool>> SpreadNeighbors(uint64_t rank);
  // Replaces the collection with one that has the elements for which `keeps(rank, element)` holds.
  Task<Status> Rewrite(absl::FunctionRef<bool(uint64_t, std::string_view)> keeps);

  CommandContext& context_;
  const Key& key_;
  KeyInfo info_{.type = ValueType::kList};
  bool is_key_modified_ = true;
  std::optional<KeySpaceView> indexed_;  // Set while the elements are in the range index.
  uint64_t indexed_count_ = 0;
  // The positions at both ends by Direction, if they are known.
  std::array<std::optional<ListPosition>, 2> end_positions_;
  InlineList inline_;
};

}  // namespace pinkv

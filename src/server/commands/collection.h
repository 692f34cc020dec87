// A hash, set or sorted set within one command. It hides whether the members are an inline value
// or in the range index.
//
// Invariants:
//   - A stored collection has at least one member.
//   - A stored score is neither NaN nor -0.
//   - A collection that has moved to the range index stays there until it is deleted or replaced.
//   - After Open no field is past its deadline, so nothing else tests for that.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <string>

#include "server/commands/inline_collection.h"
#include "server/commands/rank_range.h"
#include "server/commands/ready_or_task.h"
#include "storage/range/entry.h"
#include "storage/store/transaction.h"

namespace pinkv {

class Collection {
 public:
  // The member is valid during the call, which must not write. Returning false ends the scan.
  using Visitor = absl::FunctionRef<bool(const CollectionMember&)>;

  // Without Open it is a new, empty collection, with which Save replaces the key and its expiry.
  Collection(Transaction& transaction, const Key& key, ValueType type)
      : transaction_(transaction), key_(key), info_{.type = type}, inline_members_(type) {}
  Collection(const Collection&) = delete;
  Collection& operator=(const Collection&) = delete;

  // Of a new collection.
  void set_expiry(UnixMillis expiry) { info_.expiry = expiry; }
  UnixMillis expiry() const { return info_.expiry; }
  const Key& key() const { return key_; }

  // An absent key is an empty collection. Fails with WRONGTYPE for a key of another type.
  // It removes the expired fields of a hash, and fails with kUnavailable while they are many.
  ReadyOrTask<Status> Open();
  // These two replace Open and Save. The first returns whether expired fields are left.
  Task<Result<bool>> RemoveSomeDueFields();
  Task<Status> SetKeyDeadline(UnixMillis deadline);

  ValueType type() const { return info_.type; }
  // Whether the members are in the range index.
  bool is_indexed() const { return info_.collection.value != 0; }
  // After Open and before any edit: whether the key exists.
  bool exists() const { return is_indexed() || inline_members_.member_count() > 0; }
  bool has_deadlines() const { return has_deadlines_; }

  ReadyOrTask<Result<uint64_t>> CountMembers();
  // The result's name is `name`. Its value is valid until the next Find or edit.
  ReadyOrTask<Result<std::optional<CollectionMember>>> Find(std::string_view name);
  // For iteration `index` of a loop that finds names[0], names[stride] and so on. Overlaps their
  // cache misses. The loop writes a name only after it has found it, and writes no other one.
  void PrefetchNames(std::span<const std::string_view> names, size_t index, size_t stride = 1);
  // Sorted sets: the number of members that precede `bound`.
  ReadyOrTask<Result<uint64_t>> CountBelow(const CollectionMember& bound);
  // Lets the next ScanRanks, which precedes any edit, start at `bound`. `rank` is its CountBelow.
  void AddScanHint(const CollectionMember& bound, uint64_t rank);
  // Makes ScanRanks use an unspecified order for a sorted set too, in which a seek is cheaper.
  // Call it after Open.
  void UseFieldOrder();
  // Requires range.end <= CountMembers(). A long scan yields to the event loop.
  ReadyOrTask<Status> ScanRanks(RankRange range, Direction direction, Visitor visit);
  // A scan may omit the deadlines of fields. This adds them.
  Task<Status> LoadDeadlines(std::deque<CollectionMember>& fields);
  // Visits about `count` members from `cursor`, and returns the next cursor, or 0 at the end. A
  // cursor holds no server state; see journal/collection-scan-cursors.md.
  Task<Result<uint64_t>> ScanFromCursor(uint64_t cursor, uint64_t count, Visitor visit);

  // `current` is the member's present state, from Find or a copy from a scan. Fails with
  // kLimitExceeded if the name exceeds kMaxMemberNameBytes.
  Status Write(const std::optional<CollectionMember>& current, CollectionMember updated);
  // `current` is a result of Find. `deadline` is in the future, or kNoExpiry.
  Status SetFieldDeadline(const CollectionMember& current, UnixMillis deadline);
  // For iteration `index` of a loop that writes the members of `batch`.
  void PrefetchWrites(const std::deque<CollectionMember>& batch, size_t index);
  void Remove(const CollectionMember& current);
  // Whether TrimRanks should remove that many adjacent members, instead of one Remove each.
  bool PrefersTrim(uint64_t member_count) const;
  // Takes constant time and log space. Requires PrefersTrim.
  Task<Status> TrimRanks(RankRange range);
  // For a new collection, while the transaction writes nothing else. Awaiting it after each Write
  // bounds the memory that the members take, however many they are.
  ReadyOrTask<Status> SpillMembers();
  // Takes constant time.
  void Clear();
  // Call it once, after the last edit. Deletes the key if no member is left.
  ReadyOrTask<Status> Save();

 private:
  bool is_sorted() const { return info_.type == ValueType::kSortedSet; }

  CollectionMember DecodeField(std::string_view name, std::string_view value) const;
  ReadyOrTask<Status> OpenMembers();
  Task<Status> ReadInlineMembers();
  void ScanInlineRanks(RankRange range, Direction direction, Visitor visit) const;
  void MoveToRangeIndex();

  Task<Result<std::optional<CollectionMember>>> FindIndexed(std::string_view name);
  Task<Status> ScanIndexedRanks(RankRange range, Direction direction, Visitor visit);
  void WriteIndexed(const std::optional<CollectionMember>& current,
                    const CollectionMember& updated);
  Task<Status> SpillAndSave();
  Task<Status> DeleteIfEmpty();

  Task<Status> OpenWithDeadlines(bool may_leave_due_fields);
  Task<Status> RemoveDueFields(bool may_leave_due_fields);
  Task<Result<UnixMillis>> FindIndexedDeadline(std::string_view name);
  // Fails with kDataLoss if no scan of the indexed deadlines could find the new one.
  Status CheckNewDeadline(std::string_view name, UnixMillis old_deadline, UnixMillis new_deadline);
  void WriteIndexedDeadline(std::string_view name, UnixMillis old_deadline,
                            UnixMillis new_deadline);
  Task<Result<DeadlineBounds>> ComputeDeadlineBounds();
  Task<Status> SaveWithDeadlines();

  Transaction& transaction_;
  const Key& key_;
  KeyInfo info_;         // With the key's own deadline, and no field deadlines.
  KeyInfo stored_info_;  // Set if the stored key has field deadlines.
  CollectionKey index_key_;
  // Of the deadlines that the range index has gained and lost since the last Save.
  DeadlineBounds added_deadlines_;
  DeadlineBounds removed_deadlines_;
  bool is_key_modified_ = true;
  bool has_indexed_removals_ = false;
  bool has_indexed_writes_ = false;
  bool has_deadlines_ = false;
  bool is_spillable_ = false;
  bool uses_field_order_ = false;
  std::string found_value_;
  // What PrefetchNames has proved absent and Find has not reached yet. The next one is last.
  std::vector<std::string_view> absent_names_;
  std::vector<range::RankedKey> scan_hints_;
  InlineCollection inline_members_;
};

}  // namespace pinkv

#include "server/commands/key_space.h"

#include <utility>
#include <vector>

#include "server/commands/handler_support.h"
#include "server/commands/member_list.h"
#include "server/commands/rank_scan.h"
#include "storage/store/rank_removal.h"

namespace pinkv {
namespace {

std::vector<KeySpaceId> ListKeySpaces(ValueType type) {
  std::vector<KeySpaceId> spaces;
  for (uint8_t number = 0; number < kKeySpaceCount; ++number) {
    const KeySpaceId space{number};
    if (GetTypeDescriptor(type).UsesKeySpace(space)) spaces.push_back(space);
  }
  return spaces;
}

}  // namespace

uint64_t KeySpaceView::CountKeys() const { return transaction_.range_index().CountKeys(space_); }

std::optional<std::string_view> KeySpaceView::FindCachedEndKey(Direction direction) const {
  return transaction_.range_index().FindCachedEndKey(space_, direction);
}

Task<Result<std::optional<std::string>>> KeySpaceView::Find(std::string_view key) const {
  return transaction_.range_index().GetValue(space_, key);
}

Task<Result<uint64_t>> KeySpaceView::CountBelow(std::string_view key) const {
  return transaction_.range_index().CountKeysBelow(space_, key);
}

ReadyOrTask<Status> KeySpaceView::ScanRanks(RankRange range, Direction direction, Visitor visit,
                                            std::optional<range::RankedKey> start) const {
  if (range.size() == 0) return Status();
  std::vector<range::RankedKey> hints;
  if (start) hints.push_back(*std::move(start));
  return ScanRanksInSteps(transaction_, space_, range, direction, std::move(hints), visit);
}

Task<Result<KeySelection>> KeySpaceView::Select(range::KeyInterval keys) const {
  KeySelection selection;
  if (keys.empty()) co_return selection;
  if (!keys.begin.empty()) {
    CO_ASSIGN_OR_RETURN(selection.ranks.begin, co_await CountBelow(keys.begin));
    selection.begin_key = std::move(keys.begin);
  }
  CO_ASSIGN_OR_RETURN(selection.ranks.end, keys.end ? co_await CountBelow(*keys.end) : CountKeys());
  selection.end_key = std::move(keys.end);
  // The ranks of an aborted transaction need not be in order.
  CO_RETURN_IF_ERROR(transaction_.CheckCanCommit());
  co_return selection;
}

ReadyOrTask<Status> KeySpaceView::ScanSelection(KeySelection selection, Direction direction,
                                                uint64_t max_count, Visitor visit) const {
  const bool is_ascending = direction == Direction::kAscending;
  std::optional<range::RankedKey> start;
  if (std::optional<std::string>& key = is_ascending ? selection.begin_key : selection.end_key) {
    start = {*std::move(key), is_ascending ? selection.ranks.begin : selection.ranks.end};
  }
  return ScanRanks(selection.ranks.Slice(direction, 0, max_count), direction, visit,
                   std::move(start));
}

Task<Status> KeySpaceView::ReadBatch(RankRange& range, MemberList& batch) const {
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    return batch.Add({.name = key, .value = value}) && batch.size_bytes() < kMemberBatchBytes;
  };
  CO_RETURN_IF_ERROR(co_await ScanRanks(range, Direction::kAscending, add_entry));
  range.begin += batch.members().size();
  co_return batch.CheckSize();
}

Status KeySpaceView::CheckInsertion(std::string_view key) const {
  return transaction_.range_index().CheckOutsideLosses(space_, key);
}

void KeySpaceView::Insert(std::string_view key, std::string_view value) {
  Write(key, /*exists=*/false, value);
}

void KeySpaceView::Update(std::string_view key, std::string_view value) {
  Write(key, /*exists=*/true, value);
}

void KeySpaceView::Write(std::string_view key, bool exists, std::string_view value) {
  transaction_.WriteEntry(space_.collection.id, space_.space_id, key, exists, value);
}

void KeySpaceView::Remove(std::string_view key) {
  transaction_.WriteEntry(space_.collection.id, space_.space_id, key, /*existed=*/true,
                          std::nullopt);
}

Task<Status> KeySpaceView::RemoveRanks(CommandContext& context, RankRange range) {
  if (range.size() == 0) co_return {};
  if (transaction_.range_index().PrefersTombstone(space_, range.size())) {
    co_return co_await RemoveRanksByTombstone(transaction_, space_, range.begin, range.end);
  }
  while (range.size() > 0) {
    MemberList batch(context.reply.quota());
    RankRange unread = range;
    CO_RETURN_IF_ERROR(co_await ReadBatch(unread, batch));
    for (const CollectionMember& entry : batch.members()) {
      Remove(entry.name);
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
    // The following keys take the ranks of the removed ones.
    range.end = range.begin + unread.size();
  }
  co_return {};
}

ReadyOrTask<Status> SpillEntries(Transaction& transaction, CollectionId collection, bool is_last) {
  if (transaction.IsSpillDue(collection) || (is_last && transaction.IsFinalSpillDue(collection))) {
    return transaction.SpillNewCollection(collection);
  }
  return Status();
}

Task<Status> CopyKeySpaces(CommandContext& context, KeyInfo info, const Key& destination) {
  Transaction& transaction = context.transaction;
  const CollectionKey source_key = transaction.OpenCollection(info.collection);
  info.collection = transaction.CreateCollection();
  const CollectionKey copy_key = transaction.OpenCollection(info.collection);
  for (const KeySpaceId space : ListKeySpaces(info.type)) {
    const KeySpaceView source(transaction, source_key, space);
    KeySpaceView copy(transaction, copy_key, space);
    for (RankRange range{0, source.CountKeys()}; range.size() > 0;) {
      MemberList batch(context.reply.quota());
      CO_RETURN_IF_ERROR(co_await source.ReadBatch(range, batch));
      for (const CollectionMember& entry : batch.members()) {
        copy.Insert(entry.name, entry.value);
        CO_RETURN_IF_ERROR(co_await SpillEntries(transaction, info.collection));
        CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(entry.value)));
      }
    }
  }
  CO_RETURN_IF_ERROR(co_await SpillEntries(transaction, info.collection, /*is_last=*/true));
  transaction.Put(destination, info, {});
  co_return {};
}

Task<Result<uint64_t>> EstimateKeySpaceBytes(Transaction& transaction, KeyInfo info,
                                             uint64_t sample_count) {
  const CollectionKey collection = transaction.OpenCollection(info.collection);
  uint64_t total_bytes = 0;
  for (const KeySpaceId space : ListKeySpaces(info.type)) {
    const KeySpaceView view(transaction, collection, space);
    const uint64_t key_count = view.CountKeys();
    if (key_count == 0) continue;
    const RankRange sample{0, sample_count == 0 ? key_count : std::min(sample_count, key_count)};
    unsigned __int128 sampled_bytes = 0;
    const auto add_entry = [&](std::string_view key, std::string_view value) {
      sampled_bytes += key.size() + value.size();
      return true;
    };
    CO_RETURN_IF_ERROR(co_await view.ScanRanks(sample, Direction::kAscending, add_entry));
    total_bytes += static_cast<uint64_t>(sampled_bytes * key_count / sample.size());
  }
  co_return total_bytes;
}

}  // namespace pinkv

#include "server/commands/member_list.h"

#include <absl/cleanup/cleanup.h>

#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

// Of the tree in which the caller deduplicates or sorts the members.
constexpr uint64_t kTreeEntryBytes = 56;
// Leaves room for the other commands of a transaction.
constexpr uint64_t kMaxInPlaceRemovalCount = kMaxTransactionMemberCount / 8 * 7;
// The log record of a new member of a sorted set, without its name.
constexpr uint64_t kScoreRecordBytes = 24;

// `destination` is new, and has none of the members.
Task<Status> AppendRanks(CommandContext& context, Collection& source, RankRange range,
                         Collection& destination) {
  while (range.size() > 0) {
    MemberList batch(context.reply.quota());
    CO_RETURN_IF_ERROR(co_await ReadBatch(source, range, batch));
    for (size_t index = 0; const CollectionMember& member : batch.members()) {
      destination.PrefetchWrites(batch.members(), index++);
      CO_RETURN_IF_ERROR(destination.Write(std::nullopt, member));
      CO_RETURN_IF_ERROR(co_await destination.SpillMembers());
      CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(member.value)));
    }
  }
  co_return {};
}

// Full disks accept a limited amount of log, and a copy that fails halfway would use all of it.
Task<Status> CheckDiskSpaceForCopy(CommandContext& context, Collection& source, RankRange excluded,
                                   uint64_t member_count) {
  const Transaction& transaction = context.transaction;
  CO_RETURN_IF_ERROR(transaction.CheckCanCommit());
  const Status growth = transaction.CheckWrite(WriteKind::kGrowth);
  if (growth || growth.error().code == ErrorCode::kLimitExceeded) co_return {};
  uint64_t log_bytes = (member_count - excluded.size()) * kScoreRecordBytes;
  for (RankRange range : {RankRange{0, excluded.begin}, {excluded.end, member_count}}) {
    while (range.size() > 0) {
      MemberList batch(context.reply.quota());
      CO_RETURN_IF_ERROR(co_await ReadBatch(source, range, batch));
      for (const CollectionMember& member : batch.members()) log_bytes += member.name.size();
      CO_RETURN_IF_ERROR(transaction.CheckCanCommit());
      CO_RETURN_IF_ERROR(transaction.CheckWrite(WriteKind::kUpdate, log_bytes));
      CO_RETURN_IF_ERROR(co_await PaceLoop(context, batch.members().size()));
    }
  }
  co_return {};
}

Task<Status> CopyAllExcept(CommandContext& context, Collection& source, RankRange excluded,
                           uint64_t member_count) {
  CO_RETURN_IF_ERROR(co_await CheckDiskSpaceForCopy(context, source, excluded, member_count));
  context.transaction.BeginRemovalByCopy(member_count - excluded.size());
  const absl::Cleanup end_removal = [&] { context.transaction.EndRemovalByCopy(); };
  Collection remainder(context.transaction, source.key(), source.type());
  remainder.set_expiry(source.expiry());
  for (const RankRange range : {RankRange{0, excluded.begin}, {excluded.end, member_count}}) {
    CO_RETURN_IF_ERROR(co_await AppendRanks(context, source, range, remainder));
  }
  co_return co_await remainder.Save();
}

}  // namespace

bool MemberList::Add(const CollectionMember& member) {
  const size_t size = member.name.size() + member.value.size();
  char* name = static_cast<char*>(arena_.allocate(size, 1));
  char* value = name + member.name.copy(name, member.name.size());
  char* end = value + member.value.copy(value, member.value.size());
  members_.push_back({{name, value}, {value, end}, member.score, member.expiry});
  size_bytes_ += sizeof(CollectionMember) + size;
  if (size_bytes_ > kMaxIntermediateBytes) {
    size_status_ =
        MakeError(ErrorCode::kLimitExceeded, "intermediate result exceeds the limit of {} bytes",
                  kMaxIntermediateBytes);
  } else if (reservation_ &&
             !reservation_->TryResize(size_bytes_ + members_.size() * kTreeEntryBytes)) {
    size_status_ = reservation_->MakeRetryableError("intermediate result");
  }
  return size_status_.has_value();
}

Task<Status> ReadBatch(Collection& collection, RankRange& range, MemberList& batch) {
  const auto add = [&](const CollectionMember& member) {
    return batch.Add(member) && batch.size_bytes() < kMemberBatchBytes;
  };
  CO_RETURN_IF_ERROR(co_await collection.ScanRanks(range, Direction::kAscending, add));
  CO_RETURN_IF_ERROR(batch.CheckSize());
  if (batch.members().empty()) {
    co_return MakeError(ErrorCode::kInternal, "collection has no member at rank {}", range.begin);
  }
  range.begin += batch.members().size();
  if (!collection.has_deadlines()) co_return {};
  co_return co_await collection.LoadDeadlines(batch.members());
}

Task<Status> RemoveMembers(CommandContext& context, Collection& collection,
                           const MemberList& list) {
  for (const CollectionMember& member : list.members()) {
    collection.Remove(member);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

Task<Status> RemoveRanks(CommandContext& context, Collection& collection, RankRange range) {
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
  if (range.size() == member_count) {
    collection.Clear();
    co_return co_await collection.Save();
  }
  if (collection.PrefersTrim(range.size())) {
    CO_RETURN_IF_ERROR(co_await collection.TrimRanks(range));
    co_return co_await collection.Save();
  }
  // Below format level 5, and if members are lost.
  if (range.size() > kMaxInPlaceRemovalCount) {
    co_return co_await CopyAllExcept(context, collection, range, member_count);
  }
  while (range.size() > 0) {
    MemberList batch(context.reply.quota());
    RankRange unread = range;
    CO_RETURN_IF_ERROR(co_await ReadBatch(collection, unread, batch));
    CO_RETURN_IF_ERROR(co_await RemoveMembers(context, collection, batch));
    // The following members take the ranks of the removed ones.
    range.end = range.begin + unread.size();
  }
  co_return co_await collection.Save();
}

Task<Status> CopyRanks(CommandContext& context, Collection& source, RankRange range,
                       const Key& destination_key) {
  Collection destination(context.transaction, destination_key, source.type());
  CO_RETURN_IF_ERROR(co_await AppendRanks(context, source, range, destination));
  co_return co_await destination.Save();
}

}  // namespace pinkv

#include "commands/member_list.h"

#include "commands/handler_support.h"

namespace pinkv {
namespace {

constexpr uint64_t kBatchBytes = 48 * kKiB;

}  // namespace

bool MemberList::Add(const CollectionMember& member) {
  const size_t size = member.name.size() + member.value.size();
  char* name = static_cast<char*>(arena_.allocate(size, 1));
  char* value = name + member.name.copy(name, member.name.size());
  char* end = value + member.value.copy(value, member.value.size());
  members_.push_back({{name, value}, {value, end}, member.score});
  size_bytes_ += sizeof(CollectionMember) + size;
  return size_bytes_ <= kMaxIntermediateBytes;
}

Status MemberList::CheckSize() const {
  if (size_bytes_ <= kMaxIntermediateBytes) return {};
  return MakeError(ErrorCode::kLimitExceeded, "intermediate result exceeds the limit of {} bytes",
                   kMaxIntermediateBytes);
}

Task<Status> ReadBatch(Collection& collection, RankRange& range, MemberList& batch) {
  const auto add = [&](const CollectionMember& member) {
    return batch.Add(member) && batch.size_bytes() < kBatchBytes;
  };
  CO_RETURN_IF_ERROR(co_await collection.ScanRanks(range, Direction::kAscending, add));
  if (batch.members().empty()) {
    co_return MakeError(ErrorCode::kCorruption, "collection has no member at rank {}", range.begin);
  }
  range.begin += batch.members().size();
  co_return {};
}

Task<Status> InsertMembers(CommandContext& context, Collection& collection,
                           const MemberList& list) {
  for (const CollectionMember& member : list.members()) {
    CO_RETURN_IF_ERROR(collection.Write(std::nullopt, member));
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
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
    co_return {};
  }
  while (range.size() > 0) {
    MemberList batch;
    RankRange unread = range;
    CO_RETURN_IF_ERROR(co_await ReadBatch(collection, unread, batch));
    CO_RETURN_IF_ERROR(co_await RemoveMembers(context, collection, batch));
    // The following members take the ranks of the removed ones.
    range.end = range.begin + unread.size();
  }
  co_return {};
}

Task<Status> CopyRanks(CommandContext& context, Collection& source, RankRange range,
                       const Key& destination_key) {
  Collection destination(context.transaction, destination_key, source.type());
  while (range.size() > 0) {
    MemberList batch;
    CO_RETURN_IF_ERROR(co_await ReadBatch(source, range, batch));
    CO_RETURN_IF_ERROR(co_await InsertMembers(context, destination, batch));
  }
  co_return co_await destination.Save();
}

}  // namespace pinkv

// Members that a command holds in memory between reading and writing them.
#pragma once

#include <deque>
#include <memory_resource>

#include "base/result.h"
#include "server/commands/collection.h"
#include "server/commands/command.h"

namespace pinkv {

inline constexpr uint64_t kMaxIntermediateBytes = 256 * kMiB;
// A batch ends with the member that reaches this size.
inline constexpr uint64_t kMemberBatchBytes = 48 * kKiB;

// Owns the members' bytes. Growth never moves a member.
class MemberList {
 public:
  // The list is charged to `quota`, unless that is null.
  explicit MemberList(MemoryQuota* quota = nullptr) {
    if (quota != nullptr) reservation_.emplace(*quota);
  }

  // Copies the member. Returns false once the list exceeds kMaxIntermediateBytes or the quota.
  bool Add(const CollectionMember& member);
  // Fails with kLimitExceeded if Add has returned false.
  Status CheckSize() const { return size_status_; }

  std::deque<CollectionMember>& members() { return members_; }
  const std::deque<CollectionMember>& members() const { return members_; }
  uint64_t size_bytes() const { return size_bytes_; }

 private:
  std::pmr::monotonic_buffer_resource arena_;
  std::deque<CollectionMember> members_;
  uint64_t size_bytes_ = 0;
  std::optional<MemoryReservation> reservation_;
  Status size_status_;
};

// Adds a bounded number of the lowest members of a nonempty `range` to the empty `batch`, and drops
// their ranks from `range`.
Task<Status> ReadBatch(Collection& collection, RankRange& range, MemberList& batch);

// The caller saves the collection afterwards.
Task<Status> RemoveMembers(CommandContext& context, Collection& collection, const MemberList& list);
// Saves the collection, which has no other edit. A large range is removed by copying the rest.
Task<Status> RemoveRanks(CommandContext& context, Collection& collection, RankRange range);

// Replaces `destination_key`, which may be the source's key, with the members of `range`.
Task<Status> CopyRanks(CommandContext& context, Collection& source, RankRange range,
                       const Key& destination_key);

}  // namespace pinkv

// Keeps the directories of closed copies, and decides when each may be deleted. No other code
// deletes a copy or discards its checkpoint. See journal/copy-deletion.md.
//
// Invariant: a directory with data is deleted only after three other voters of its shard, and of
// each shard that owns one of its slots now, have read all of their files back since it was closed.
// Two voters suffice while its space is needed. A copy that is older than a recovery with data loss
// is never deleted.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "node/loops/node_loop.h"
#include "storage/store/copy_directory.h"

namespace pinkv {

// Whether the node may rejoin the shard with a retained copy.
enum class ReusePolicy {
  kAllowed,
  kForbidden,  // The shard's log no longer continues the copy's.
  // It was closed to free its space for a full sync. Becomes kAllowed if its deletion is blocked.
  kIfDeletionIsBlocked,
};

// Runs on the control loop.
class RetainedCopies {
 public:
  RetainedCopies(NodeLoop& loop, std::string_view hash_seed);

  // `directory` is durably retained or damaged.
  void Add(CopyDirectory directory, ReusePolicy reuse_policy = ReusePolicy::kAllowed);
  // Deletes a directory whose name ends in ".removed".
  void FinishDeletion(std::string path);

  // Null unless the copy is kept here.
  const CopyDirectory* Find(CopyId id) const;
  // A copy with which the node could rejoin `shard` without a full sync.
  std::optional<CopyId> FindReusable(ShardId shard) const;
  // True while a copy of `shard` has kIfDeletionIsBlocked. No new copy may start meanwhile.
  bool IsReplacementPending(ShardId shard) const;
  // Ends the responsibility for a copy that Find returns. Its directory stays.
  CopyDirectory Take(CopyId id);

 private:
  struct Entry {
    CopyDirectory directory;
    ReusePolicy reuse_policy = ReusePolicy::kAllowed;
    uint64_t request_id = 0;
    std::optional<CopyManifest> manifest;
  };

  Task<> DeleteWhenRedundant(std::shared_ptr<Entry> entry);
  // These return false while voters are being verified, and fail if anything else is in the way.
  Task<Result<bool>> IsRedundant(Entry& entry);
  Task<Result<bool>> HasVerifiedVoters(const Entry& entry, ShardId shard, bool needs_space);
  Task<bool> IsSpaceNeeded();
  Task<> DeleteDirectory(std::string path);

  NodeLoop& loop_;
  KeyHasher hasher_;
  std::map<CopyId, std::shared_ptr<Entry>> entries_;
  TaskScope scope_;
};

}  // namespace pinkv

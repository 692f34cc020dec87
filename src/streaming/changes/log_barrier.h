// Proves, without a clock, that a point of an archived log follows a moment of the caller.
//
// Creating a barrier lists each shard's newest log object. A primary logs its archive cursor twice
// a second, with the address up to which it knows the log to be archived. A cursor beyond the
// listed object was therefore logged after the listing, however far the uploads are behind. The
// slots that the shard owns from there on have every write that was acknowledged before.
#pragma once

#include <map>
#include <optional>

#include "streaming/changes/cursor.h"

namespace pinkv::changes {

// One method runs at a time.
class LogBarrier {
 public:
  static Task<Result<LogBarrier>> Create(archive::Archive& archive);

  // True if every slot of `cursor` has the writes that were acknowledged before Create.
  Task<Result<bool>> IsPassedBy(Cursor cursor);
  // The same for slots that are at or after `positions` in the logs of their owners.
  Task<Result<bool>> IsPassedBy(std::map<ShardId, LogPosition> positions);
  // The same for a restore of `plan`.
  Task<Result<bool>> IsPassedBy(archive::RestorePlan plan);

 private:
  struct ShardBarrier {
    uint64_t listed_sequence = 0;  // No later object existed before Create.
    uint64_t read_sequence = 0;    // The newest object that was searched.
    std::optional<archive::LogPoint> point{};
  };

  explicit LogBarrier(archive::Archive& archive) : archive_(&archive) {}

  // A point that `shard` has logged after Create. Unless it knows one, it searches the object with
  // `sequence`, which must exist.
  Task<Result<std::optional<archive::LogPoint>>> FindPoint(ShardId shard, uint64_t sequence);

  archive::Archive* archive_;
  std::map<ShardId, ShardBarrier> shards_;
};

// Fails with kUnavailable unless the archive's root object exists now. A listing of an absent mount
// succeeds and is empty, so a caller that relies on the absence of objects calls this afterwards.
Task<Status> CheckArchiveIsPresent(archive::Archive& archive);

}  // namespace pinkv::changes

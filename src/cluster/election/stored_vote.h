// The highest epoch that a candidate has asked this copy to remember on its disk.
//
// An epoch record is at first on one disk, which may be rolled back and later return. So the voters
// store the epoch before, and no restart lets an earlier epoch commit what that record would
// truncate. See journal/bug-369-lost-winner-returns-with-a-later-epoch.md.
#pragma once

#include <array>
#include <optional>

#include "cluster/membership/copy_context.h"

namespace pinkv {

// It overwrites two files in turn. So a vote takes one write, and no free space.
class StoredVote {
 public:
  explicit StoredVote(CopyContext& context);

  // Call it once, before anything else. A damaged file counts as a rolled-back one.
  Task<Status> Load();
  Epoch epoch() const;
  // Returns once `vote_epoch` or a later one is durable. Cancelling the caller cancels no write.
  Task<Status> Store(Epoch vote_epoch);

 private:
  Task<> WriteRequestedEpochs();
  Task<Status> WriteFile(size_t index, Epoch epoch);

  CopyContext& context_;
  std::array<std::optional<Epoch>, 2> file_epochs_;  // Unset for a missing or damaged file.
  Epoch requested_epoch_;
  Status write_status_;
  Notifier write_finished_;
  TaskScope writer_;
};

}  // namespace pinkv

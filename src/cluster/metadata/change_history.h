// The most recent changes of one etcd watch, from which other nodes update their views.
#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "cluster/metadata/metadata_store.h"
#include "runtime/async/synchronization.h"

namespace pinkv {

class ChangeHistory {
 public:
  static constexpr size_t kMaxSizeBytes = 2 * kMiB;

  explicit ChangeHistory(Executor& executor) : changed_(executor) {}

  // Discards the changes. Those after `revision` follow; with nullopt, Append has no effect.
  void Reset(std::optional<Revision> revision);
  // `entries` are whole transactions, in order and without a gap.
  void Append(std::span<const MetadataEntry> entries);

  // The known changes after `revision`. If there is none, it waits once for up to `timeout`. Fails
  // if the history lacks some of them.
  Task<Result<std::vector<MetadataEntry>>> WaitForChanges(Revision revision, Duration timeout);

 private:
  // `entries_` has every change after it.
  std::optional<Revision> start_revision_;
  std::deque<MetadataEntry> entries_;
  size_t size_bytes_ = 0;
  Notifier changed_;
};

}  // namespace pinkv

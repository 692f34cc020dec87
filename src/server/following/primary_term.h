// The time during which a copy's uncommitted writes are not discarded.
#pragma once

#include "server/execution/served_copy.h"

namespace pinkv::following {

class PrimaryTerm {
 public:
  explicit PrimaryTerm(ServedCopy& copy) : copy_(copy), generation_(copy.replicator.generation()) {}

  bool is_current() const {
    return copy_.store.is_writing() && copy_.replicator.generation() == generation_;
  }
  // Fails with kUnavailable unless the copy serves as primary in this term.
  Status Check() const {
    if (is_current() && copy_.replicator.role() == ServingRole::kPrimary) return {};
    return MakeEndError();
  }
  // Waits until everything that is written so far is applied, and a voter has confirmed the epoch.
  Task<Status> WaitForCommit() const {
    if (!is_current()) co_return MakeEndError();
    const ReplyBarrier barrier =
        copy_.replicator.CreateBarrier(copy_.store.GetPendingEnd(), /*has_writes=*/false);
    if (co_await copy_.replicator.WaitForBarrier(barrier) == BarrierState::kPassed) co_return {};
    co_return MakeEndError();
  }

 private:
  std::unexpected<Error> MakeEndError() const {
    return MakeError(ErrorCode::kUnavailable, "this copy of shard {} cannot commit as its primary",
                     copy_.shard);
  }

  ServedCopy& copy_;
  WriterGeneration generation_;
};

}  // namespace pinkv::following

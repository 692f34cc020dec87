#include "storage/retention/lease.h"

#include "base/check.h"
#include "storage/retention/lease_set.h"

namespace pinkv {

CheckpointLease::CheckpointLease(std::shared_ptr<CheckpointLeaseState> state)
    : state_(std::move(state)), generation_(++state_->generation) {
  state_->invalidated.NotifyAll();
}

Status CheckpointLease::CheckValid() const {
  if (state_->owner == nullptr) return MakeError(ErrorCode::kAborted, "{}", state_->end_message);
  if (state_->generation == generation_) return {};
  return MakeError(ErrorCode::kAborted, "lease {:016x} was resumed by a newer attempt",
                   state_->stored.id);
}

Task<Status> CheckpointLease::WaitUntilInvalid() const {
  while (CheckValid()) co_await state_->invalidated.Wait();
  co_return CheckValid();
}

const Checkpoint& CheckpointLease::checkpoint() const {
  PINKV_CHECK(CheckValid());
  return state_->checkpoint;
}

const StoredCheckpoint& CheckpointLease::description() const {
  PINKV_CHECK(CheckValid());
  return state_->stored.checkpoint;
}

uint64_t CheckpointLease::published_checkpoint_count() const {
  return state_->published_checkpoint_count;
}

Status CheckpointLease::RecordProgress() {
  RETURN_IF_ERROR(CheckValid());
  state_->owner->RecordProgress(*state_);
  return {};
}

Status CheckpointLease::ReleaseFile(size_t file_index) {
  RETURN_IF_ERROR(CheckValid());
  return state_->owner->ReleaseFile(*state_, file_index);
}

Status CheckpointLease::AdvanceLog(LogAddress address) {
  RETURN_IF_ERROR(CheckValid());
  return state_->owner->AdvanceLog(state_->stored.id, address);
}

void CheckpointLease::RecordSentBytes(uint64_t byte_count) {
  if (byte_count > 0 && CheckValid()) state_->owner->RecordSentBytes(state_->stored.id, byte_count);
}

void CheckpointLease::Release() {
  if (CheckValid()) state_->owner->Release(state_->stored.id);
}

}  // namespace pinkv

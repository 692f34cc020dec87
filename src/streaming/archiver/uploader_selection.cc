#include "streaming/archiver/uploader_selection.h"

#include <algorithm>

namespace pinkv::archive {

void UploaderSelection::Update(MonotonicTime now, std::span<const CopyId> candidates,
                               const UploaderStatus* status) {
  const auto is_candidate = [&](CopyId copy) { return std::ranges::count(candidates, copy) > 0; };
  if (!is_candidate(uploader_)) return Select(now, candidates.front());
  if (status != nullptr) {
    reply_time_ = now;
    has_reported_log_ = status->archived_end.has_value();
  }
  if (has_reported_log_) {
    tried_copies_.erase(uploader_);
    abandoned_end_.reset();
  }

  if (status != nullptr && status->archived_end && status->archived_end->position > archived_end_) {
    archived_end_ = status->archived_end->position;
    advance_time_ = now;
    stall_timeout_ = kMinStallTimeout;
    tried_copies_.clear();
    // Each copy has other files, so a snapshot from another one is a full upload.
    if (is_candidate(status->snapshot_source) && !status->is_uploading_snapshot &&
        now >= return_time_) {
      Select(now, status->snapshot_source);
    }
  } else if (status != nullptr && status->missing_end && status->missing_end != abandoned_end_) {
    tried_copies_.insert(uploader_);
    if (std::ranges::all_of(candidates,
                            [&](CopyId copy) { return tried_copies_.contains(copy); })) {
      abandoned_end_ = status->missing_end;
      advance_time_ = now;
    } else {
      SelectNext(now, candidates);
    }
  } else if (now - reply_time_ >= kSilenceTimeout) {
    has_reported_log_ = false;
    SelectNext(now, candidates);
  } else if (now - advance_time_ >= stall_timeout_) {
    stall_timeout_ = std::min(2 * stall_timeout_, kMaxStallTimeout);
    SelectNext(now, candidates);
  }
}

void UploaderSelection::SelectNext(MonotonicTime now, std::span<const CopyId> candidates) {
  if (!tried_copies_.empty() && !has_reported_log_) tried_copies_.insert(uploader_);
  return_time_ = now + kReturnDelay;
  const size_t index = std::ranges::find(candidates, uploader_) - candidates.begin();
  Select(now, candidates[(index + 1) % candidates.size()]);
}

void UploaderSelection::Select(MonotonicTime now, CopyId copy) {
  uploader_ = copy;
  reply_time_ = advance_time_ = now;
  has_reported_log_ = false;
}

}  // namespace pinkv::archive

// The primary's choice of the copy that archives its shard. Pure.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "streaming/archiver/messages.h"

namespace pinkv::archive {

class UploaderSelection {
 public:
  // An uploader that does not answer for this long is replaced.
  static constexpr Duration kSilenceTimeout = 1500ms;
  // So is one that archives nothing. The timeout doubles while no copy does, because an object may
  // need that long.
  static constexpr Duration kMinStallTimeout = 4s;
  static constexpr Duration kMaxStallTimeout = 64s;
  // After a replacement, the time before the source of the newest snapshot is tried again.
  static constexpr Duration kReturnDelay = 1min;

  UploaderSelection(CopyId uploader, MonotonicTime now)
      : uploader_(uploader), reply_time_(now), advance_time_(now) {}

  CopyId uploader() const { return uploader_; }
  // See CursorState.
  const std::optional<LogPosition>& abandoned_end() const { return abandoned_end_; }

  // `candidates` are the voters in order of preference, at least one. `status` is null if
  // uploader() has not answered.
  void Update(MonotonicTime now, std::span<const CopyId> candidates, const UploaderStatus* status);

 private:
  void SelectNext(MonotonicTime now, std::span<const CopyId> candidates);
  void Select(MonotonicTime now, CopyId copy);

  CopyId uploader_;
  MonotonicTime reply_time_;
  MonotonicTime advance_time_;
  MonotonicTime return_time_;
  Duration stall_timeout_ = kMinStallTimeout;
  LogPosition archived_end_;
  // The copies that have failed since one of them first lacked the log after the archive's end,
  // apart from those that have reported that they have it.
  std::set<CopyId> tried_copies_;
  std::optional<LogPosition> abandoned_end_;
  bool has_reported_log_ = false;  // The uploader's last status had an archived end.
};

}  // namespace pinkv::archive

// Messages of PeerService::kArchive, which requires format level 5. See docs/formats/archive.md.
#pragma once

#include <optional>
#include <string>
#include <variant>

#include "streaming/archive/snapshot_upload.h"
#include "streaming/archive/timeline.h"

namespace pinkv::archive {

// From the primary to the uploader, repeatedly on one connection. Answered by UploaderStatus.
struct UploaderStatusRequest {};

struct UploaderStatus {
  std::optional<LogPoint> archived_end{};  // If it is in this copy's log.
  std::optional<LogPosition>
      missing_end{};  // The archive's end, if the copy has no log from there.
  bool needs_snapshot = true;
  bool is_uploading_snapshot = false;
  CopyId snapshot_source{};  // Of the newest snapshot.
  UnixMillis gap_end_time = 0;
  UnixMillis restorable_from = 0;
  // Why each of these last failed. Empty after a success.
  std::string log_error{};
  std::string snapshot_error{};
  std::string retention_error{};
};

// From `pinkv backup` to any complete copy. Answered by a stream of SnapshotProgress.
struct SnapshotRequest {
  ObjectLocation location;
  uint64_t archive_id = 0;
  LogAddress minimum_cut;
};

struct SnapshotProgress {
  uint64_t bytes_done = 0;
  uint64_t bytes_total = 0;
  uint64_t bytes_uploaded = 0;
  std::optional<UploadedSnapshot> snapshot{};  // In the last message.
};

// From `pinkv backup` to the source of a part. Answered by LiveDataSize. Version 0.5 closes the
// connection.
struct LiveDataRequest {
  SlotSet slots;
};

using ArchiveRequest = std::variant<UploaderStatusRequest, SnapshotRequest, LiveDataRequest>;

// Encoded in PrepareRestoreRequest::archive_source.
struct RestoreSource {
  ObjectLocation location;
  uint64_t archive_id = 0;
  RestorePlan plan;
};

}  // namespace pinkv::archive

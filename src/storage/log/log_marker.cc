#include "storage/log/log_marker.h"

#include <algorithm>
#include <string>

namespace pinkv {
namespace {

// No pattern that selects log files may match it.
constexpr std::string_view kMarkerPrefix = "started-";
constexpr std::string_view kUnstartedMarkerName = "unstarted";

bool IsAnyMarker(const DirectoryEntry& entry) {
  return IsLogMarker(entry.name) || entry.name == kUnstartedMarkerName;
}

std::string MakeMarkerPath(const FileRegistry& files, uint64_t log_id) {
  return fmt::format("{}/{}{:016x}", files.directory(), kMarkerPrefix, log_id);
}

Task<Status> ReplaceMarkers(FileRegistry& files, uint64_t log_id) {
  FileSystem& file_system = files.runtime().file_system();
  const std::string path = MakeMarkerPath(files, log_id);
  const auto file = co_await file_system.OpenFile(path, OpenMode::kCreateNew);
  if (!file && file.error().code == ErrorCode::kAlreadyExists) co_return {};
  if (!file) co_return std::unexpected(file.error());
  CO_RETURN_IF_ERROR(co_await files.SyncDirectory());
  CO_ASSIGN_OR_RETURN(const auto entries, co_await file_system.ListDirectory(files.directory()));
  for (const DirectoryEntry& entry : entries) {
    const std::string other_path = fmt::format("{}/{}", files.directory(), entry.name);
    if (IsAnyMarker(entry) && other_path != path) {
      CO_RETURN_IF_ERROR(co_await file_system.Remove(other_path));
    }
  }
  co_return {};
}

}  // namespace

bool IsLogMarker(std::string_view file_name) { return file_name.starts_with(kMarkerPrefix); }

Task<> MarkLogAsStarted(StorageContext& context, uint64_t log_id) {
  Status status = co_await ReplaceMarkers(context.files, log_id);
  while (!status && status.error().code == ErrorCode::kNoSpace) {
    co_await context.runtime.Sleep(kOutOfSpaceRetryInterval);
    status = co_await ReplaceMarkers(context.files, log_id);
  }
  if (!status) context.report_failure(status.error());
}

Task<Status> CheckLogIsUnstarted(FileRegistry& files, uint64_t log_id) {
  const auto marker = co_await files.runtime().file_system().OpenFile(MakeMarkerPath(files, log_id),
                                                                      OpenMode::kReadOnly);
  if (marker) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the files *.log of {} are missing; they hold the writes since its last "
                        "checkpoint",
                        files.directory());
  }
  if (marker.error().code == ErrorCode::kNotFound) co_return {};
  co_return std::unexpected(marker.error());
}

// Without the file, as on a full disk, the copy is only checked like one of version 0.5.
Task<> MarkLogAsUnstarted(FileRegistry& files) {
  (void)co_await files.runtime().file_system().OpenFile(
      fmt::format("{}/{}", files.directory(), kUnstartedMarkerName), OpenMode::kCreateNew);
}

Task<Result<bool>> HasAnyLogMarker(FileRegistry& files) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await files.runtime().file_system().ListDirectory(files.directory()));
  co_return std::ranges::any_of(entries, IsAnyMarker);
}

}  // namespace pinkv

#include "storage/files/file_removal.h"

#include <algorithm>

namespace pinkv {
namespace {

constexpr uint64_t kTruncationStepBytes = kMiB;
// A longer step was delayed by something else, such as a throttle.
constexpr Duration kMaxPause = 2ms;

}  // namespace

Task<Status> ShrinkRemovedFile(Runtime& runtime, std::string directory, File& file) {
  if (file.size() <= kTruncationStepBytes) co_return {};
  // Otherwise a power loss could restore the name of a truncated file.
  CO_RETURN_IF_ERROR(co_await runtime.file_system().SyncDirectory(std::move(directory)));
  if (!file.IsLastReference()) co_return {};
  // A disk may serve nothing else while it discards blocks, so each step is followed by a pause.
  while (file.size() > kTruncationStepBytes) {
    const MonotonicTime start_time = runtime.Now();
    // After a failure, closing the file frees the rest.
    if (!co_await file.Truncate(AlignDown(file.size() - 1, kTruncationStepBytes))) break;
    co_await runtime.Sleep(std::min(runtime.Now() - start_time, kMaxPause));
  }
  co_return {};
}

Task<Status> RemoveCopyDirectory(Runtime& runtime, BackgroundScheduler& scheduler,
                                 std::string directory) {
  static constexpr std::string_view kSuffix = ".removed";
  FileSystem& file_system = runtime.file_system();
  co_await file_system.WaitForCancelledOperations();
  const auto listing = co_await file_system.ListDirectory(directory);
  if (!listing && listing.error().code == ErrorCode::kNotFound) {
    if (directory.ends_with(kSuffix)) co_return {};
    // An earlier attempt may have failed after the rename.
    co_return co_await RemoveCopyDirectory(runtime, scheduler, directory + std::string(kSuffix));
  }
  CO_RETURN_IF_ERROR(listing);

  if (!directory.ends_with(kSuffix)) {
    std::string renamed = directory + std::string(kSuffix);
    CO_RETURN_IF_ERROR(co_await RemoveCopyDirectory(runtime, scheduler, renamed));
    CO_RETURN_IF_ERROR(co_await file_system.Rename(directory, renamed));
    directory = std::move(renamed);
  }
  const size_t separator = directory.rfind('/');
  const std::string parent =
      separator == std::string::npos ? "." : directory.substr(0, std::max<size_t>(separator, 1));
  CO_RETURN_IF_ERROR(co_await file_system.SyncDirectory(parent));

  for (const DirectoryEntry& entry : *listing) {
    const std::string path = fmt::format("{}/{}", directory, entry.name);
    co_await scheduler.Acquire(runtime, WorkClass::kMaintenance,
                               std::min(entry.size_bytes, kBackgroundStepBytes));
    if (entry.is_directory) {
      CO_RETURN_IF_ERROR(co_await RemoveCopyDirectory(runtime, scheduler, path));
    } else {
      const auto file = co_await file_system.OpenFile(path, OpenMode::kExisting);
      CO_RETURN_IF_ERROR(co_await file_system.Remove(path));
      if (file) CO_RETURN_IF_ERROR(co_await ShrinkRemovedFile(runtime, directory, **file));
    }
  }
  CO_RETURN_IF_ERROR(co_await file_system.Remove(directory));
  co_return co_await file_system.SyncDirectory(parent);
}

}  // namespace pinkv

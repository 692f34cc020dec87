#include "storage/log/damaged_file.h"

#include <algorithm>

#include "base/logging.h"
#include "runtime/async/media_error.h"

namespace pinkv {

Task<Result<std::string>> ReadStoredBytes(FileRef file, FileRange range) {
  std::string bytes;
  for (uint64_t offset = range.begin, step_bytes = kChunkBytes; offset < range.end;) {
    const uint64_t size = std::min(range.end, AlignDown(offset, step_bytes) + step_bytes) - offset;
    const Result<Buffer> step = co_await file->file().Read(offset, size);
    if (step) {
      bytes.append(step->view());
    } else if (!IsMediaError(step.error())) {
      co_return std::unexpected(step.error());
    } else if (std::exchange(step_bytes, kBlockSize) != kBlockSize) {
      continue;
    }
    offset += size;
    bytes.resize(offset - range.begin);
  }
  co_return bytes;
}

Task<Status> KeepDamagedFile(StorageContext& context, FileRef file) {
  FileSystem& file_system = context.runtime.file_system();
  const std::string path = file->path() + std::string(kKeptFileSuffix);
  const Status status = co_await file_system.Link(file->path(), path);
  if (!status && status.error().code != ErrorCode::kAlreadyExists) co_return status;
  LogWarning("keeping {} as {}", file->path(), path);
  co_return co_await file_system.SyncDirectory(context.files.directory());
}

}  // namespace pinkv

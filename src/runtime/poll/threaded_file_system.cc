#include "runtime/poll/threaded_file_system.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

namespace pinkv {
namespace {

// `buffer` covers the range, extended to the file's read alignment.
Status ReadBlocking(uint64_t offset, size_t size, const Buffer& buffer, const OpenedFile& file) {
  const size_t padding = offset % file.read_alignment;
  for (size_t position = 0;;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        pread(file.descriptor.get(), buffer.data() + position, buffer.size() - position,
              static_cast<off_t>(offset - padding + position)));
    if (count < 0) return MakeFileError(errno, "read", file.path);
    position += count;
    if (position >= padding + size) return {};
    if (count == 0 || count % file.read_alignment != 0)
      return MakeEndOfFileError(file, offset, size);
  }
}

Status WriteBlocking(uint64_t offset, const Buffer& data, WriteMode mode, const OpenedFile& file) {
  for (size_t position = 0; position < data.size();) {
    const iovec part{data.data() + position, data.size() - position};
    const ssize_t count = TEMP_FAILURE_RETRY(pwritev2(file.descriptor.get(), &part, 1,
                                                      static_cast<off_t>(offset + position),
                                                      mode == WriteMode::kDurable ? RWF_DSYNC : 0));
    if (std::cmp_less(count, kBlockSize)) {
      return MakeFileError(count < 0 ? errno : ENOSPC, "write", file.path);
    }
    position += AlignDown(count, kBlockSize);
  }
  return {};
}

Status AllocateBlocking(uint64_t size, const OpenedFile& file) {
  const off_t end = lseek(file.descriptor.get(), 0, SEEK_END);
  if (end < 0) return MakeFileError(errno, "seek", file.path);
  return std::cmp_less(end, size) ? TruncateOpenedFile(file, size) : Status();
}

Status SyncBlocking(const OpenedFile& file) {
  if (fdatasync(file.descriptor.get()) != 0) return MakeFileError(errno, "sync", file.path);
  // A backup then reads its files back from the disk.
  posix_fadvise(file.descriptor.get(), 0, 0, POSIX_FADV_DONTNEED);
  return {};
}

class ThreadedFile final : public File {
 public:
  ThreadedFile(WorkerPool& workers, CancellationShield& shield, OpenedFile file)
      : workers_(workers), shield_(shield), file_(std::make_shared<OpenedFile>(std::move(file))) {}

  Task<Result<Buffer>> Read(uint64_t offset, size_t size) override {
    return shield_.RunToCompletion(ReadRange(workers_, file_, offset, size));
  }
  Task<Status> Write(uint64_t offset, Buffer data, WriteMode mode) override {
    CheckWriteAlignment(file_->path, offset, data);
    DiskOperationCounter::Add(WeighDiskOperation(data.size()));
    const uint64_t end = data.empty() ? 0 : offset + data.size();
    return Modify(std::bind_front(WriteBlocking, offset, std::move(data), mode), end);
  }
  Task<Status> Allocate(uint64_t size) override {
    return Modify(std::bind_front(AllocateBlocking, size), size);
  }
  Task<Status> Truncate(uint64_t size) override {
    return Modify([size](const OpenedFile& file) { return TruncateOpenedFile(file, size); }, size,
                  /*max_size=*/size);
  }
  Task<Status> Sync() override { return Modify(SyncBlocking, /*min_size=*/0); }
  uint64_t size() const override { return file_->size; }
  bool IsLastReference() override { return IsLastFileReference(*file_); }

 private:
  // It runs on a worker thread, so it must not use the file's size.
  using BlockingCall = std::function<Status(const OpenedFile&)>;

  static Task<Result<Buffer>> ReadRange(WorkerPool& workers, std::shared_ptr<OpenedFile> file,
                                        uint64_t offset, size_t size) {
    if (size == 0) co_return Buffer();
    CO_RETURN_IF_ERROR(CheckReadRange(*file, offset, size));
    DiskOperationCounter::Add(WeighDiskOperation(size));
    const size_t padding = offset % file->read_alignment;
    const Buffer buffer = Buffer::Allocate(AlignUp(padding + size, file->read_alignment));
    CO_RETURN_IF_ERROR(
        co_await workers.RunBlocking([&] { return ReadBlocking(offset, size, buffer, *file); }));
    co_return buffer.Slice(padding, size);
  }

  static Task<Status> RunAndResize(WorkerPool& workers, std::shared_ptr<OpenedFile> file,
                                   BlockingCall call, uint64_t min_size, uint64_t max_size) {
    CO_RETURN_IF_ERROR(co_await workers.RunBlocking([&] { return call(*file); }));
    file->size = std::clamp(file->size, min_size, max_size);
    co_return {};
  }

  // After `call` has succeeded, the file's size is within [min_size, max_size].
  Task<Status> Modify(BlockingCall call, uint64_t min_size, uint64_t max_size = UINT64_MAX) {
    return shield_.RunToCompletion(
        RunAndResize(workers_, file_, std::move(call), min_size, max_size));
  }

  WorkerPool& workers_;
  CancellationShield& shield_;
  std::shared_ptr<OpenedFile> file_;
};

}  // namespace

std::unique_ptr<File> ThreadedFileSystem::MakeFile(OpenedFile file) {
  return std::make_unique<ThreadedFile>(workers(), shield(), std::move(file));
}

}  // namespace pinkv

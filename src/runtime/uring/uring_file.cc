#include "runtime/uring/uring_file.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "base/memory_block.h"
#include "runtime/posix/disk_operation_counter.h"
#include "runtime/uring/uring_close.h"

namespace pinkv {
namespace {

// The length field of a submission entry has 32 bits.
constexpr size_t kMaxTransferBytes = kGiB;

// The background scheduler paces the large reads, which must not queue behind those of clients.
constexpr size_t kMinUnlimitedReadBytes = 128 * kKiB;

constexpr size_t kMaxPrefetchedBytes = 1024;

// Shared by a File and its pending operations, so the descriptor is not reused while they need it.
struct OpenFile : OpenedFile {
  OpenFile(UringFileContext& context, OpenedFile file)
      : OpenedFile(std::move(file)), context(context) {}
  ~OpenFile() {
    // On a kernel worker: the last close of a removed file frees its extents.
    io_uring_sqe* entry = context.ring.PrepareDiskOperation(nullptr);
    PrepareDescriptorClose(entry, std::move(descriptor));
    entry->flags |= IOSQE_ASYNC;
  }

  UringFileContext& context;
};

// Submits the entry that `prepare` fills, and returns its result. Must not be cancelled.
template <typename Prepare>
Task<Result<size_t>> ExecuteOperation(OpenFile& file, std::string_view name, Prepare prepare) {
  struct Operation final : CompletionHandler {
    explicit Operation(Executor& executor) : completed(executor) {}
    void HandleCompletion(const io_uring_cqe& completion) override {
      result = completion.res;
      completed.NotifyAll();
    }
    Notifier completed;
    int result = 0;
  };
  Operation operation(file.context.executor);
  do {
    prepare(file.context.ring.PrepareDiskOperation(&operation), file.descriptor.get());
    co_await operation.completed.Wait();
  } while (operation.result == -EINTR || operation.result == -EAGAIN);
  if (operation.result < 0) co_return MakeFileError(-operation.result, name, file.path);
  co_return operation.result;
}

// One read. It is the most frequent operation, so it avoids the two tasks of a CancellationShield:
// it owns what the kernel uses, and deletes itself on completion.
class ReadOperation final : public CompletionHandler, public PoolAllocated {
 public:
  static void Start(std::shared_ptr<OpenFile> file, uint64_t offset, size_t size,
                    ReadLimiter::Permit permit, ReadListener& listener) {
    DiskOperationCounter::Add(WeighDiskOperation(size));
    auto* operation = new ReadOperation(std::move(file), offset, size, std::move(permit));
    operation->listeners_.push_back(listener);
    operation->SubmitRemainder();
  }

 private:
  ReadOperation(std::shared_ptr<OpenFile> file, uint64_t offset, size_t size,
                ReadLimiter::Permit permit)
      : file_(std::move(file)), offset_(offset), size_(size), permit_(std::move(permit)) {}

  void SubmitRemainder() {
    io_uring_prep_read(file_->context.read_thread.PrepareRead(this), file_->descriptor.get(),
                       buffer_.data() + position_,
                       std::min(buffer_.size() - position_, kMaxTransferBytes),
                       offset_ - padding_ + position_);
  }

  void HandleCompletion(const io_uring_cqe& completion) override {
    const int count = completion.res;
    if (listeners_.empty()) return delete this;
    if (count == -EINTR || count == -EAGAIN) return SubmitRemainder();
    if (count < 0) return Finish(MakeFileError(-count, "read", file_->path));
    position_ += count;
    if (position_ >= padding_ + size_) {
      // The device has written these bytes, so no CPU cache has them.
      PrefetchMemory(buffer_.data() + padding_, 0,
                     static_cast<ptrdiff_t>(std::min(size_, kMaxPrefetchedBytes)));
      return Finish(buffer_.Slice(padding_, size_));
    }
    if (count == 0 || count % file_->read_alignment != 0) {
      return Finish(MakeEndOfFileError(*file_, offset_, size_));
    }
    SubmitRemainder();
  }

  void Finish(Result<Buffer> bytes) {
    ReadListener& listener = listeners_.front();
    delete this;
    listener.HandleRead(std::move(bytes));
  }

  std::shared_ptr<OpenFile> file_;
  uint64_t offset_;
  size_t size_;
  ReadLimiter::Permit permit_;
  size_t padding_ = offset_ % file_->read_alignment;
  Buffer buffer_ = Buffer::Allocate(AlignUp(padding_ + size_, file_->read_alignment));
  size_t position_ = 0;
  IntrusiveList<ReadListener> listeners_;  // Empty once the listener is destroyed.
  CancellationShield::TrackedOperation tracking_{file_->context.shield};
};

Task<Result<Buffer>> ReadFile(std::shared_ptr<OpenFile> file, uint64_t offset, size_t size) {
  if (size == 0) co_return Buffer();
  CO_RETURN_IF_ERROR(CheckReadRange(*file, offset, size));
  ReadLimiter::Permit permit;
  if (size < kMinUnlimitedReadBytes) permit = co_await file->context.reads.Acquire();

  struct Listener final : ReadListener {
    explicit Listener(Executor& executor) : completed(executor) {}
    void HandleRead(Result<Buffer> bytes) override {
      result = std::move(bytes);
      completed.NotifyAll();
    }

    Notifier completed;
    Result<Buffer> result;
  } listener(file->context.executor);
  ReadOperation::Start(std::move(file), offset, size, std::move(permit), listener);
  co_await listener.completed.Wait();
  co_return std::move(listener.result);
}

Task<Status> WriteFile(std::shared_ptr<OpenFile> file, uint64_t offset, Buffer data,
                       WriteMode mode) {
  DiskOperationCounter::Add(WeighDiskOperation(data.size()));
  for (size_t position = 0; position < data.size();) {
    const auto prepare = [&](io_uring_sqe* entry, int descriptor) {
      io_uring_prep_write(entry, descriptor, data.data() + position,
                          std::min(data.size() - position, kMaxTransferBytes), offset + position);
      if (mode == WriteMode::kDurable) entry->rw_flags = RWF_DSYNC;
    };
    CO_ASSIGN_OR_RETURN(const size_t count, co_await ExecuteOperation(*file, "write", prepare));
    if (count < kBlockSize) co_return MakeFileError(ENOSPC, "write", file->path);
    position += AlignDown(count, kBlockSize);
    file->size = std::max(file->size, offset + position);
  }
  co_return Status();
}

Task<Status> AllocateFile(std::shared_ptr<OpenFile> file, uint64_t size) {
  if (size == 0) co_return Status();
  const auto prepare = [&](io_uring_sqe* entry, int descriptor) {
    io_uring_prep_fallocate(entry, descriptor, 0, 0, static_cast<off_t>(size));
  };
  CO_RETURN_IF_ERROR(co_await ExecuteOperation(*file, "allocate", prepare));
  file->size = std::max(file->size, size);
  co_return Status();
}

Task<Status> TruncateFile(std::shared_ptr<OpenFile> file, uint64_t size) {
  CO_RETURN_IF_ERROR(
      co_await file->context.workers.RunBlocking([&] { return TruncateOpenedFile(*file, size); }));
  file->size = size;
  co_return Status();
}

Task<Status> SyncFile(std::shared_ptr<OpenFile> file) {
  const auto prepare = [](io_uring_sqe* entry, int descriptor) {
    io_uring_prep_fsync(entry, descriptor, IORING_FSYNC_DATASYNC);
  };
  CO_RETURN_IF_ERROR(co_await ExecuteOperation(*file, "sync", prepare));
  co_return Status();
}

class UringFile final : public File {
 public:
  explicit UringFile(std::shared_ptr<OpenFile> file)
      : file_(std::move(file)), shield_(file_->context.shield) {}

  Task<Result<Buffer>> Read(uint64_t offset, size_t size) override {
    return ReadFile(file_, offset, size);
  }
  bool StartRead(uint64_t offset, size_t size, ReadListener& listener) override {
    if (size == 0 || !CheckReadRange(*file_, offset, size)) return false;
    ReadLimiter::Permit permit = file_->context.reads.TryAcquire();
    if (!permit) return false;
    ReadOperation::Start(file_, offset, size, std::move(permit), listener);
    return true;
  }
  Task<Status> Write(uint64_t offset, Buffer data, WriteMode mode) override {
    CheckWriteAlignment(file_->path, offset, data);
    return shield_.RunToCompletion(WriteFile(file_, offset, std::move(data), mode));
  }
  Task<Status> Allocate(uint64_t size) override {
    return shield_.RunToCompletion(AllocateFile(file_, size));
  }
  Task<Status> Truncate(uint64_t size) override {
    return shield_.RunToCompletion(TruncateFile(file_, size));
  }
  Task<Status> Sync() override { return shield_.RunToCompletion(SyncFile(file_)); }
  uint64_t size() const override { return file_->size; }
  bool IsLastReference() override { return IsLastFileReference(*file_); }

 private:
  std::shared_ptr<OpenFile> file_;
  CancellationShield& shield_;
};

}  // namespace

std::unique_ptr<File> MakeUringFile(UringFileContext& context, OpenedFile file) {
  return std::make_unique<UringFile>(std::make_shared<OpenFile>(context, std::move(file)));
}

}  // namespace pinkv

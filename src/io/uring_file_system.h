// The production FileSystem. Operations on paths run on worker threads.
#pragma once

#include "io/disk_operation_counter.h"
#include "io/uring_file.h"

namespace pinkv {

class UringFileSystem final : public FileSystem {
 public:
  UringFileSystem(Runtime& runtime, IoRing& ring);

  Task<Result<std::unique_ptr<File>>> OpenFile(std::string path, OpenMode mode) override;
  Task<Status> Rename(std::string from, std::string to) override;
  Task<Status> Remove(std::string path) override;
  Task<Status> CreateDirectories(std::string path) override;
  Task<Status> SyncDirectory(std::string path) override;
  Task<Result<std::vector<DirectoryEntry>>> ListDirectory(std::string path) override;
  Task<Result<uint64_t>> GetFreeBytes(std::string path) override;
  Task<> WaitForCancelledOperations() override;
  uint64_t CountDiskOperations() const override { return DiskOperationCounter::Read(); }

  bool has_pending_operations() const { return !context_.shield.empty(); }

 private:
  template <typename Function, typename... Args>
  auto RunOnWorker(Function function, Args... arguments) {
    return context_.shield.RunToCompletion(
        context_.workers.RunBlocking(std::bind_front(function, std::move(arguments)...)));
  }

  UringFileContext context_;
};

}  // namespace pinkv

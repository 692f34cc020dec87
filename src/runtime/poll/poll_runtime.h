// The Runtime of every command but `pinkv node`: one event loop on poll(2) and worker threads. It
// works where io_uring is blocked. See journal/packaging.md.
#pragma once

#include <mutex>
#include <vector>

#include "runtime/async/spawned_task.h"
#include "runtime/poll/poll_network.h"
#include "runtime/poll/threaded_file_system.h"

namespace pinkv {

class PollRuntime final : public Runtime {
 public:
  static Result<std::unique_ptr<PollRuntime>> Create();
  // Waits for the file operations. Every task, file and socket must be destroyed before.
  ~PollRuntime() override;

  // Runs until `task` has finished and returns its result.
  template <typename T>
  T RunTask(Task<T> task) {
    SpawnedTask<T> spawned(*this, std::move(task));
    while (!spawned.is_finished()) PollAndRunTurn();
    return spawned.TakeResult();
  }

  MonotonicTime Now() const override { return MonotonicTime::clock::now(); }
  UnixMillis GetUnixTime() const override;
  uint64_t GetRandom() override;
  FileSystem& file_system() override { return file_system_; }
  Network& network() override { return network_; }
  void Post(std::move_only_function<void()> function) override;
  Task<> RunOnWorker(std::function<void(const std::stop_token&)> function) override {
    return compute_workers_.RunComputation(std::move(function));
  }

 private:
  explicit PollRuntime(FileDescriptor event);

  MonotonicTime ReadStopwatch() override { return Now(); }
  void PollAndRunTurn();

  // The worker pools post until they are destroyed, so these come first.
  FileDescriptor event_;  // An eventfd that is readable while `posted_` is not empty.
  std::mutex mutex_;
  std::vector<std::move_only_function<void()>> posted_;

  ThreadedFileSystem file_system_{*this};
  PollNetwork network_{*this};
  WorkerPool compute_workers_;
};

}  // namespace pinkv

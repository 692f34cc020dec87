// One machine's file system: latency, throttling, injected errors and direct inspection.
//
// An operation takes effect when it completes, whether or not its task was cancelled. Concurrent
// operations complete in any order.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "runtime/async/file_system.h"
#include "runtime/async/synchronization.h"
#include "simulation/environment/inode.h"
#include "simulation/environment/seeded_random.h"
#include "simulation/environment/simulated_clock.h"

namespace pinkv {

struct DiskOptions {
  Duration min_latency = 50us;
  Duration max_latency = 400us;
  // Operations queue behind these two limits in submission order. 0 means unlimited.
  uint64_t bytes_per_second = 0;
  uint64_t operations_per_second = 0;
  // If not 0, reads queue behind this limit instead, as under a cgroup, and delay no write.
  uint64_t reads_per_second = 0;
  // How much unused time the two limits accumulate as credit, as a cloud volume's token bucket
  // does.
  Duration burst_duration = 0s;
  // Growing the sum of the file sizes beyond it fails with kNoSpace.
  uint64_t capacity_bytes = 1024 * kGiB;
  // Creating a file fails with kNoSpace, whatever is free.
  bool is_out_of_inodes = false;
  // Probabilities of kIo. A failed write may take effect. After a failed file sync, no later sync
  // makes the earlier writes durable.
  double read_error_probability = 0;
  double write_error_probability = 0;
  double sync_error_probability = 0;
  // The read at this DiskCounters::read_count returns a wrong first byte. The file stays intact.
  std::optional<uint64_t> corrupt_read_index = std::nullopt;
};

// Successful operations since the machine was added.
struct DiskCounters {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;
  uint64_t written_bytes = 0;
  uint64_t sync_count = 0;
};

using DiskSnapshot = std::shared_ptr<const Inode>;

class SimulatedDisk final : public FileSystem {
 public:
  // Called just before `path` is renamed to `new_path`, or removed if `new_path` is empty.
  using UnlinkObserver = std::function<void(const std::string& path, const std::string& new_path)>;
  // Called when a WriteMode::kDurable write has succeeded. `path` is the name at open.
  using DurableWriteObserver =
      std::function<void(const std::string& path, uint64_t offset, std::string_view bytes)>;

  SimulatedDisk(Executor& executor, SimulatedClock& clock, SeededRandom& random);

  Task<Result<std::unique_ptr<File>>> OpenFile(std::string path, OpenMode mode) override;
  Task<Status> Rename(std::string from, std::string to) override;
  // The file then counts twice in the used bytes, and in a snapshot.
  Task<Status> Link(std::string from, std::string to) override;
  Task<Status> Remove(std::string path) override;
  Task<Status> CreateDirectories(std::string path) override;
  Task<Status> SyncDirectory(std::string path) override;
  Task<Result<std::vector<DirectoryEntry>>> ListDirectory(std::string path) override;
  Task<Result<FileSystemSpace>> MeasureSpace(std::string path) override;
  Task<> WaitForCancelledOperations() override;
  uint64_t CountDiskOperations() const override { return weighted_operation_count_; }

  // Faults. The options may be changed at any time.
  Duration MeasureOldestOperation() const override {
    return pending_.empty() ? Duration{} : clock_.now() - pending_.begin()->second.start_time;
  }

  DiskOptions& options() { return options_; }
  // Operations that are submitted during the next `duration` start only after it.
  void Stall(Duration duration);
  bool IsStalled() const { return is_hung_ || clock_.now() < stalled_until_; }
  // No operation completes between Hang and Resume, not even one that was submitted earlier.
  void Hang() { is_hung_ = true; }
  void Resume();
  // Syncs the file and durably inverts one bit. The file must contain `offset`.
  void FlipBit(std::string_view path, uint64_t offset, int bit_index = 0);
  // Every later read that overlaps the bytes [begin, end) of the file fails with kIo.
  void FailReads(std::string_view path, uint64_t begin = 0, uint64_t end = UINT64_MAX);
  // The calls of FlipBit, FailReads and RestoreSnapshot so far.
  uint64_t damage_count() const { return damage_count_; }
  // The state after all completed operations. Blocks are shared, not copied.
  DiskSnapshot TakeSnapshot() const { return root_->Clone(); }
  // For the next four, the caller first destroys the objects that use the disk.
  void RestoreSnapshot(const DiskSnapshot& snapshot);
  void Wipe() { RestoreSnapshot(std::make_shared<Inode>(/*is_directory=*/true)); }
  void CompletePendingOperations();
  void LosePower();

  // Inspection. It takes no virtual time and changes no counter.
  const DiskCounters& counters() const { return counters_; }
  bool Exists(std::string_view path) const { return FindInode(path) != nullptr; }
  // The path and size of every file below `directory`. Each path starts with `directory` + "/".
  std::map<std::string, uint64_t> ListFiles(const std::string& directory = "") const;
  // The size of a file, or the sum of the sizes below a directory; 0 if `path` does not exist.
  uint64_t GetUsedBytes(std::string_view path = "") const;
  // Returns nullopt if `path` is not a file.
  std::optional<std::string> ReadFile(std::string_view path) const;
  // Null if `path` does not exist.
  std::shared_ptr<Inode> FindInode(std::string_view path) const;
  void SetDurableWriteObserver(DurableWriteObserver observer) {
    durable_write_observer_ = std::move(observer);
  }
  void SetUnlinkObserver(UnlinkObserver observer) { unlink_observer_ = std::move(observer); }

 private:
  friend class SimulatedFile;

  struct PendingOperation {
    std::move_only_function<void()> complete;
    // Expires when the task is cancelled.
    std::weak_ptr<void> caller;
    MonotonicTime start_time;
    bool is_read = false;
  };

  // Calls `effect` after the latency of an operation on `byte_count` bytes. It owns its captures.
  template <typename Effect, typename T = std::invoke_result_t<Effect>>
  Task<T> Execute(uint64_t byte_count, Effect effect, bool is_read = false) {
    struct Caller {
      explicit Caller(Executor& executor) : completed(executor) {}
      Notifier completed;
      std::optional<T> result;
    };
    const auto caller = std::make_shared<Caller>(executor_);
    auto complete = [weak_caller = std::weak_ptr(caller), effect = std::move(effect)]() mutable {
      T result = effect();
      if (const auto live_caller = weak_caller.lock()) {
        live_caller->result.emplace(std::move(result));
        live_caller->completed.NotifyAll();
      }
    };
    Submit(byte_count, {std::move(complete), caller, clock_.now(), is_read});
    co_await caller->completed.Wait();
    co_return std::move(*caller->result);
  }

  void Submit(uint64_t byte_count, PendingOperation operation);
  void Complete(uint64_t operation_id);
  Result<std::shared_ptr<Inode>> ResolvePath(std::string_view path) const;
  Result<std::shared_ptr<Inode>> ResolveDirectory(std::string_view path) const;
  // Renames `path`, or removes it if `new_path` is empty.
  Status Unlink(const std::string& path, const std::string& new_path);
  uint64_t ComputeFreeBytes() const;

  Executor& executor_;
  SimulatedClock& clock_;
  SeededRandom& random_;
  DiskOptions options_;
  DiskCounters counters_;
  UnlinkObserver unlink_observer_;
  DurableWriteObserver durable_write_observer_;
  std::shared_ptr<Inode> root_ = std::make_shared<Inode>(/*is_directory=*/true);
  MonotonicTime reads_busy_until_;
  std::map<uint64_t, PendingOperation> pending_;
  uint64_t next_operation_id_ = 0;
  uint64_t weighted_operation_count_ = 0;
  uint64_t damage_count_ = 0;
  Notifier operation_completed_;
  MonotonicTime busy_until_;
  MonotonicTime stalled_until_;
  bool is_hung_ = false;
  std::vector<uint64_t> hung_operation_ids_;
  // While set, completing operations make nothing durable.
  bool is_losing_power_ = false;
};

}  // namespace pinkv

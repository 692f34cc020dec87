// The data files of one shard copy, and the collector. No other code deletes or recycles one.
//
// Invariants:
//   - A file is deleted or recycled only after its last FileRef is gone. Whoever names a file in a
//     durable table holds a FileRef until a table that omits it is durable.
//   - Nothing is deleted before StartCollecting or after StopCollecting.
//   - File ids increase in creation order. Their low bits are random, so an id that a stale table
//     names does not come back after a restart.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/identifiers.h"
#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "runtime/pacing/background_scheduler.h"

namespace pinkv {

// The numeric values are part of the transfer protocol.
enum class FileKind : uint8_t {
  kLogSegment,    // Part of the record log. Recycled.
  kValueSegment,  // Immutable SectionFile of keys and values.
  kRangeRun,      // Immutable SectionFile of the range index.
  kSpareSegment,  // Internal: a future log segment while it is filled with zeros or renamed.
};

class DescriptorCache;

// A data file. That of a SectionFile has a descriptor only while the budget allows.
class DataFile {
 public:
  DataFile(FileId id, FileKind kind, std::string path, std::unique_ptr<File> file)
      : id_(id), kind_(kind), path_(std::move(path)), file_(std::move(file)) {}

  FileId id() const { return id_; }
  FileKind kind() const { return kind_; }
  const std::string& path() const { return path_; }
  File& file() const { return *file_; }
  // Rewriting a leased file frees no space and adds its size to the leases' charge.
  bool is_leased() const { return is_leased_; }
  void set_leased(bool is_leased) {
    is_leased_ = is_leased;
    if (!is_leased) ReleaseDeferredBytes();
  }
  // Whether compaction should avoid rewriting it.
  bool defers_rewrite() const { return is_leased_ && !has_deferral_ended_; }
  // The garbage that stays on disk only because of that. The file's leases are charged for it.
  uint64_t deferred_bytes() const { return deferred_bytes_; }
  // FileRegistry::ChargeDeferredBytes must follow in the same turn.
  void set_deferred_bytes(uint64_t byte_count) {
    if (!defers_rewrite()) return;
    deferred_bytes_ = byte_count;
    charged_bytes_ = std::min(charged_bytes_, byte_count);
  }
  // Called once the cap has admitted deferred_bytes.
  void MarkCharged() { charged_bytes_ = std::max(charged_bytes_, deferred_bytes_); }
  // Called when the rewrite no longer waits. The admitted bytes become residual.
  void ReleaseDeferredBytes() { deferred_bytes_ = 0; }
  // Called when a lease exceeds the cap. Its retry must not keep the same garbage again.
  void EndDeferral() { has_deferral_ended_ |= std::exchange(deferred_bytes_, 0) > 0; }
  // The garbage of an earlier deferral. It counts against the cap until the file is replaced.
  uint64_t residual_bytes() const { return deferred_bytes_ == 0 ? charged_bytes_ : 0; }
  // Called if no rewrite of the file is due or possible, so that it would stay without leases too.
  void ClearResidualBytes() { charged_bytes_ -= residual_bytes(); }

 private:
  friend class FileRegistry;

  FileId id_;
  FileKind kind_;
  std::string path_;
  std::unique_ptr<File> file_;
  bool is_leased_ = false;
  bool has_deferral_ended_ = false;
  uint64_t deferred_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
};

// Keeps a file on disk. A reader holds one across each read. It may outlive the registry.
using FileRef = std::shared_ptr<DataFile>;

class FileRegistry {
 public:
  // Unreferenced log segments that are kept for reuse, unless SetRecyclingLimit allows more.
  static constexpr size_t kMaxRecycledSegments = 2;

  // Opens the data files in `directory`, which it creates if necessary. Ignores other files.
  // With kReadOnly, the directory must exist, and no file may be created or collected.
  static Task<Result<std::unique_ptr<FileRegistry>>> Open(Runtime& runtime,
                                                          BackgroundScheduler& scheduler,
                                                          std::string directory,
                                                          OpenMode mode = OpenMode::kExisting);
  ~FileRegistry();

  Runtime& runtime() const { return runtime_; }
  BackgroundScheduler& scheduler() const { return scheduler_; }
  const std::string& directory() const { return directory_; }
  // The size of all data files, including recycled ones and those that await deletion.
  uint64_t GetDiskBytes() const;

  // Fails with kCorruption if the file is missing.
  Result<FileRef> Find(FileId id) const;
  // The referenced files of `kind`, in creation order. Before StartCollecting, every file that Open
  // found is referenced.
  std::vector<FileRef> List(FileKind kind) const;

  // Whether new section files have a salt.
  bool writes_salted_files() const { return writes_salted_files_; }
  void set_writes_salted_files(bool is_enabled) { writes_salted_files_ = is_enabled; }

  // From now on Create removes each name at once, so that the file ends with its descriptor.
  void UnlinkNewFiles() { unlinks_new_files_ = true; }
  // Creates an empty file. Its name is durable after SyncDirectory.
  Task<Result<FileRef>> Create(FileKind kind);
  // Returns a log segment of `size` bytes under a new, durable name, with every block already
  // written: a recycled segment with its stale content, or else a new one filled with zeros.
  Task<Result<FileRef>> AcquireLogSegment(uint64_t size);
  // Keeps kMaxRecycledSegments plus `extra_bytes` of segments for reuse, and queues any excess for
  // deletion. Returns whether there was an excess.
  bool SetRecyclingLimit(uint64_t extra_bytes);
  Task<Status> SyncDirectory();

  // Ends recovery: from now on unreferenced files are collected in the background.
  void StartCollecting();
  // Final. Called before shutdown, and after an error that leaves a durable table uncertain.
  void StopCollecting();
  // Stops collecting, and passes `error` to the handler so that the owner stops the whole copy.
  void ReportFailure(const Error& error);
  void SetFailureHandler(std::function<void(const Error&)> handler) {
    failure_handler_ = std::move(handler);
  }
  // Charges each DataFile::deferred_bytes to its leases, and ends the deferrals that exceed the
  // cap.
  void ChargeDeferredBytes() const {
    if (deferral_handler_) deferral_handler_();
  }
  void SetDeferralHandler(std::function<void()> handler) { deferral_handler_ = std::move(handler); }
  bool is_stopped() const { return phase_ == Phase::kStopped; }
  // Suspends the pacing of deletions, and waits until the files `ids` are deleted or recycled. Does
  // not wait for a file that is still referenced at `reader_deadline`, or while not collecting.
  Task<> WaitForCollection(std::vector<FileId> ids, MonotonicTime reader_deadline);
  // The same for every file that has no reference now.
  Task<> WaitForUnreferencedFiles();

 private:
  enum class Phase { kRecovering, kCollecting, kStopped };

  struct Entry {
    std::shared_ptr<DataFile> file;
    std::weak_ptr<DataFile> reference;  // Shares its count with the FileRefs.
  };

  FileRegistry(Runtime& runtime, BackgroundScheduler& scheduler, std::string directory);

  Task<Result<FileRef>> CreateAndRegister(FileKind kind);
  Task<Result<FileRef>> RenameToLogSegment(FileRef segment);
  // A new name must be registered even if the caller is cancelled, or it is never collected.
  Task<Result<FileRef>> RunDespiteCancellation(Task<Result<FileRef>> operation);
  FileId AllocateId();
  std::string MakePath(FileId id, FileKind kind) const;
  FileRef Register(FileId id, FileKind kind, std::unique_ptr<File> file);
  void Unregister(FileId id);
  void QueueForCollection(FileId id);
  size_t GetMaxRecycledCount() const;
  FileRef TakeRecycledSegment(uint64_t size);
  Task<Result<FileRef>> CreateZeroedSegment(uint64_t size);
  Task<> RunCollector();
  Task<Status> CollectFile(FileId id);

  Runtime& runtime_;
  BackgroundScheduler& scheduler_;
  std::string directory_;
  Phase phase_ = Phase::kRecovering;
  std::function<void(const Error&)> failure_handler_;
  std::function<void()> deferral_handler_;
  FileId last_id_;
  bool writes_salted_files_ = false;
  bool unlinks_new_files_ = false;
  uint64_t segment_size_ = 0;  // Of the last AcquireLogSegment. Only this size is recycled.
  // Null after destruction. Shared with the FileRefs.
  std::shared_ptr<FileRegistry*> self_;
  std::shared_ptr<DescriptorCache> descriptors_;
  std::map<FileId, Entry> entries_;
  std::set<FileId> segment_ids_;  // Of the entries that are not SectionFiles.
  std::vector<FileRef> recovered_files_;
  std::deque<FileId> unreferenced_;  // The first one may be in CollectFile.
  std::vector<std::shared_ptr<DataFile>> recycled_;
  uint64_t extra_recycled_bytes_ = 0;
  size_t collection_waiter_count_ = 0;
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace pinkv

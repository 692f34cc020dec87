// Downloads the log objects of one shard in order, and polls for those that do not exist yet.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "streaming/archive/catalog.h"

namespace pinkv::changes {

struct LogObject {
  uint64_t sequence = 0;
  archive::LogHeader header;
  std::string batches;
  Semaphore::Permit permit;
};

// What the prefetchers of one reader share.
struct PrefetchContext {
  // Bounds their memory: an object has about 8 MiB, or one larger batch.
  static constexpr size_t kMaxObjectCount = 32;

  // Returns true if the request that has failed with `error` should be repeated.
  bool HandleFailure(const Error& error);

  archive::Archive& archive;
  bool is_endless = false;  // Otherwise a log ends where it did at its first read.
  Notifier changed{archive.runtime()};
  Semaphore object_permits{archive.runtime(), kMaxObjectCount};
  std::optional<Error> failure{};
};

class LogPrefetcher {
 public:
  LogPrefetcher(PrefetchContext& context, ShardId shard);

  // Both discard the downloaded objects. The object with `sequence` must exist.
  void Start(uint64_t sequence);
  void Stop();

  // Null if it is not downloaded yet.
  const LogObject* FindFirstObject() const { return objects_.empty() ? nullptr : &objects_[0]; }
  void DropFirstObject();
  // True if it has no object, and has found the end of the log since it last fell behind.
  bool IsAtEnd() const { return objects_.empty() && has_reached_end_; }

 private:
  Task<> Run(uint64_t first_sequence);
  // Returns the delay before the next step, or nullopt at the end of the log.
  Task<Result<std::optional<Duration>>> RunStep(bool must_exist);
  // Returns false if the object does not exist.
  Task<Result<bool>> DownloadNextObject();

  PrefetchContext& context_;
  const ShardId shard_;
  uint64_t next_sequence_ = 0;
  uint64_t known_sequence_ = 0;  // A listing has shown that this object was written.
  bool has_reached_end_ = true;
  bool has_missed_object_ = false;  // In the last request.
  MonotonicTime download_time_;
  MonotonicTime next_listing_time_;
  std::deque<LogObject> objects_;
  Notifier object_dropped_;
  TaskScope scope_;
};

}  // namespace pinkv::changes

// The readable ends of closed copies' logs. Finding one reads the whole log, which can outlast any
// request, so it runs in the background and its result is kept.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/async/task_scope.h"
#include "runtime/pacing/background_scheduler.h"
#include "tools/salvage/salvage.h"

namespace pinkv {

class LogEndCache {
 public:
  LogEndCache(Runtime& runtime, BackgroundScheduler& scheduler)
      : runtime_(runtime), scheduler_(scheduler) {}

  // Returns nullopt until the log in `path` has been read. The first call starts that.
  std::optional<Result<ReadableEnd>> PollEnd(const std::string& path, const std::string& hash_seed);
  // Discards the result, or cancels the read.
  void InvalidateEnd(const std::string& path) { entries_.erase(path); }
  // Discards the results that I/O errors may have shortened.
  void InvalidateUnreliableEnds();

 private:
  struct Entry {
    explicit Entry(Runtime& runtime) : scope(runtime) {}
    std::optional<Result<ReadableEnd>> end;
    TaskScope scope;
  };

  Task<> ReadEnd(std::string path, std::string hash_seed, Entry& entry);

  Runtime& runtime_;
  BackgroundScheduler& scheduler_;
  std::map<std::string, Entry> entries_;
};

}  // namespace pinkv

#include "runtime/objects/object_store.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <stop_token>

#include "runtime/async/combinators.h"
#include "runtime/async/job_queue.h"
#include "runtime/async/synchronization.h"
#include "runtime/objects/blocking_store.h"

namespace pinkv {
namespace {

// Above what the callers keep in flight, so that a log upload never queues behind bulk data.
constexpr size_t kMaxThreadCount = 256;
// Neither end may take a paced request for a stalled one.
constexpr Duration kMaxSendStepDelay = 2s;
constexpr size_t kMinKeyBytes = 32;
constexpr size_t kMaxKeyBytes = 4 * kKiB;

// It is never destroyed, because a call to a hung mount may never return.
JobQueue& GetJobQueue() {
  static JobQueue& queue = *new JobQueue(kMaxThreadCount);
  return queue;
}

// Unlike WorkerPool, neither a cancellation nor the end of `runtime` waits for `function`.
template <typename T>
Task<T> RunOnThread(Runtime& runtime, std::function<T(const std::stop_token&)> function) {
  struct Call {
    std::stop_source stop;
    std::mutex mutex;
    std::function<T(const std::stop_token&)> function;  // Until it starts or is cancelled.
    std::optional<T> result;
    Notifier* finished = nullptr;  // Used only on the event loop. Null after a cancellation.
  };
  Notifier finished(runtime);
  const auto call = std::make_shared<Call>();
  call->function = std::move(function);
  call->finished = &finished;
  const absl::Cleanup cancel = [&] {
    const std::lock_guard lock(call->mutex);
    call->stop.request_stop();
    call->function = nullptr;
    call->finished = nullptr;
  };
  GetJobQueue().Submit([call, &runtime] {
    std::unique_lock lock(call->mutex);
    const auto started = std::exchange(call->function, nullptr);
    if (!started) return;
    lock.unlock();
    T result = started(call->stop.get_token());
    lock.lock();
    if (call->stop.stop_requested()) return;
    call->result.emplace(std::move(result));
    runtime.Post([call] {
      if (call->finished != nullptr) call->finished->NotifyAll();
    });
  });
  co_await finished.Wait();
  co_return std::move(*call->result);
}

// The bytes that an event loop allows the thread of one request to send.
class SendCredit {
 public:
  void SetGrantedBytes(uint64_t byte_count) {
    const std::lock_guard lock(mutex_);
    granted_bytes_ = byte_count;
    changed_.notify_all();
  }
  void WaitUntilGranted(uint64_t byte_count, const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop, [&] { return granted_bytes_ >= byte_count; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any changed_;
  uint64_t granted_bytes_ = 0;
};

Task<> GrantCredit(Runtime& runtime, SendCredit& credit, uint64_t total_bytes, SendPacer pacer) {
  const auto acquire = [&](uint64_t byte_count) -> Task<Status> {
    co_await pacer(byte_count);
    co_return {};
  };
  for (uint64_t granted_bytes = 0; pacer && granted_bytes < total_bytes;) {
    const uint64_t step_bytes = std::min(kSendStepBytes, total_bytes - granted_bytes);
    std::ignore = co_await WithTimeout(runtime, kMaxSendStepDelay, acquire(step_bytes));
    credit.SetGrantedBytes(granted_bytes += step_bytes);
  }
  // A request that libcurl repeats is not paced.
  credit.SetGrantedBytes(UINT64_MAX);
}

class ThreadedStore final : public ObjectStore {
 public:
  ThreadedStore(Runtime& runtime, std::shared_ptr<const BlockingStore> store)
      : runtime_(runtime), store_(std::move(store)) {}

  Task<Status> CreateObject(std::string name, std::shared_ptr<const std::string> content,
                            SendPacer pacer) override {
    const auto credit = std::make_shared<SendCredit>();
    TaskScope scope(runtime_);
    scope.Spawn(GrantCredit(runtime_, *credit, content->size(), std::move(pacer)));
    co_return co_await RunOnThread<Status>(
        runtime_, [store = store_, name, content, credit](const auto& stop) {
          const auto wait_for_credit = [&](uint64_t sent_bytes) {
            credit->WaitUntilGranted(sent_bytes, stop);
          };
          return store->CreateObject(name, *content, wait_for_credit, stop);
        });
  }
  Task<Result<std::string>> ReadObject(std::string name, uint64_t max_bytes) override {
    return RunOnThread<Result<std::string>>(runtime_,
                                            [store = store_, name, max_bytes](const auto& stop) {
                                              return store->ReadObject(name, max_bytes, stop);
                                            });
  }
  Task<Result<std::vector<std::string>>> ListChildren(std::string directory) override {
    return RunOnThread<Result<std::vector<std::string>>>(
        runtime_, [store = store_, directory](const auto& stop) {
          return store->ListChildren(directory, stop);
        });
  }
  Task<Status> DeleteObject(std::string name) override {
    return RunOnThread<Status>(runtime_, [store = store_, name](const auto& stop) {
      return store->DeleteObject(name, stop);
    });
  }

 private:
  Runtime& runtime_;
  std::shared_ptr<const BlockingStore> store_;
};

Result<std::unique_ptr<BlockingStore>> MakeBlockingStore(const ObjectLocation& location) {
  constexpr std::string_view kS3Scheme = "s3://";
  constexpr std::string_view kFileScheme = "file://";
  // The other errors quote the URL.
  if (!location.url.starts_with("file:///") &&
      location.url.find_first_of("@?") != std::string::npos) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the URL must not have credentials or a query, expected s3://BUCKET/PREFIX or "
                     "file:///DIRECTORY; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead");
  }
  if (location.url.starts_with(kS3Scheme)) {
    return MakeS3Store(location.url.substr(kS3Scheme.size()), location.endpoint);
  }
  if (!location.url.starts_with("file:///")) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the URL is {:?}, expected s3://BUCKET/PREFIX or file:///DIRECTORY",
                     location.url);
  }
  if (!location.endpoint.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "an endpoint requires an s3:// URL, not {:?}",
                     location.url);
  }
  return MakeDirectoryStore(location.url.substr(kFileScheme.size()));
}

Result<std::string> ReadKeyFile(const std::string& path) {
  if (path.empty()) return "";
  Result<std::string> key = ReadFilePrefix(path, kMaxKeyBytes + 1);
  if (!key) return MakeError(ErrorCode::kInvalidArgument, "encryption key: {}", key.error());
  const bool is_too_long = key->size() > kMaxKeyBytes;
  absl::StripTrailingAsciiWhitespace(&*key);
  if (key->size() >= kMinKeyBytes && !is_too_long) return key;
  return MakeError(ErrorCode::kInvalidArgument,
                   "the encryption key in {} must have {} to {} bytes, such as the output of "
                   "`openssl rand -hex 32`",
                   path, kMinKeyBytes, kMaxKeyBytes);
}

}  // namespace

Task<Result<OpenedObjectStore>> OpenObjectStore(Runtime& runtime, ObjectLocation location) {
  return RunOnThread<Result<OpenedObjectStore>>(
      runtime,
      [&runtime,
       location = std::move(location)](const auto& /*stop*/) -> Result<OpenedObjectStore> {
        ASSIGN_OR_RETURN(auto store, MakeBlockingStore(location));
        ASSIGN_OR_RETURN(std::string key, ReadKeyFile(location.key_file));
        return OpenedObjectStore{std::make_unique<ThreadedStore>(runtime, std::move(store)),
                                 std::move(key)};
      });
}

}  // namespace pinkv

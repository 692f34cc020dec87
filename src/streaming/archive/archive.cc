#include "streaming/archive/archive.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "runtime/async/combinators.h"
#include "runtime/objects/blocking_store.h"
#include "storage/files/section_directory.h"

namespace pinkv::archive {
namespace {

constexpr int kMaxAttemptCount = 9;
constexpr Duration kFirstRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 2s;
// Bounds a request to a hung mount. It grows with the size of a write.
constexpr Duration kRequestTimeout = 2min;
constexpr uint64_t kMinWriteBytesPerSecond = 256 * kKiB;
// Below the time between two log objects, and long enough for the parts of a file to share a check.
static_assert(kRootName == kRootObjectName);
constexpr Duration kRootCheckInterval = 1s;
constexpr uint64_t kHeaderReadBytes = 16 * kKiB;
constexpr size_t kMaxInlineComputationBytes = 64 * kKiB;

Error MakeMissingError() { return {ErrorCode::kDataLoss, "it is missing"}; }

std::string_view GetWriterName(ArchiveKind kind) {
  return kind == ArchiveKind::kBackups ? "pinkv backup" : "pinkv archive";
}

}  // namespace

Task<Result<std::unique_ptr<Archive>>> Archive::Connect(Runtime& runtime,
                                                        const ObjectStoreFactory& factory,
                                                        ObjectLocation location) {
  while (location.url.ends_with('/')) location.url.pop_back();
  CO_ASSIGN_OR_RETURN(OpenedObjectStore opened, co_await factory(runtime, location));
  co_return std::unique_ptr<Archive>(new Archive(runtime, std::move(location), std::move(opened)));
}

Task<Result<std::unique_ptr<Archive>>> Archive::Open(Runtime& runtime, ObjectStoreFactory factory,
                                                     ObjectLocation location,
                                                     std::optional<uint64_t> expected_id) {
  CO_ASSIGN_OR_RETURN(auto archive, co_await Connect(runtime, factory, location));
  CO_ASSIGN_OR_RETURN(archive->root_, co_await archive->ReadRoot(expected_id));
  co_return archive;
}

Task<Result<std::unique_ptr<Archive>>> Archive::OpenOrCreate(Runtime& runtime,
                                                             ObjectStoreFactory factory,
                                                             ObjectLocation location,
                                                             RootHeader root) {
  CO_ASSIGN_OR_RETURN(auto archive, co_await Connect(runtime, factory, location));
  CO_ASSIGN_OR_RETURN(const auto children, co_await archive->ListChildren(""));
  if (std::ranges::count(children, kRootName) == 0) {
    for (const std::string_view directory : {kShardsDirectory, kBackupsDirectory}) {
      if (std::ranges::count(children, directory.substr(0, directory.size() - 1)) == 0) continue;
      co_return MakeError(ErrorCode::kInvalidArgument, "{} is no archive, but contains {:?}",
                          location.url, directory);
    }
    CO_RETURN_IF_ERROR(co_await archive->CheckCreateOnlyWrites());
    root.archive_id = runtime.GetRandom();
    const Status status = co_await archive->CreateObject(std::string(kRootName), Encode(root));
    if (!status && status.error().code != ErrorCode::kAlreadyExists) CO_RETURN_IF_ERROR(status);
  }
  CO_ASSIGN_OR_RETURN(archive, co_await Open(runtime, factory, location));
  if (archive->root_.cluster_id != root.cluster_id) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} holds the data of another cluster",
                        location.url);
  }
  if (archive->root_.kind != root.kind) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "{} belongs to `{}`, so `{}` needs another URL", location.url,
                        GetWriterName(archive->root_.kind), GetWriterName(root.kind));
  }
  co_return archive;
}

Task<Result<RootHeader>> Archive::ReadRoot(std::optional<uint64_t> expected_id) {
  const std::string name(kRootName);
  const MonotonicTime start_time = runtime_.Now();
  const Result<std::string> bytes = co_await RequestBytes(name, kHeaderReadBytes);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} holds no archive or backup{}",
                        location_.url,
                        expected_id ? " on this node; every node must reach the same objects" : "");
  }
  CO_RETURN_IF_ERROR(bytes);
  const Result<std::string> header = OpenHeader(GetIdentity(name), *bytes);
  if (!header) co_return DescribeFailure(name, header.error());
  CO_ASSIGN_OR_RETURN(RootHeader root, DecodeSection<RootHeader>(name, *header));
  if (root.max_part_bytes < kChunkBytes) {
    co_return DescribeFailure(name, {ErrorCode::kDataLoss, "its part size is below one chunk"});
  }
  if (expected_id && root.archive_id != *expected_id) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} holds archive {:016x}, expected {:016x}",
                        location_.url, root.archive_id, *expected_id);
  }
  next_root_check_time_ = start_time + kRootCheckInterval;
  co_return root;
}

Task<Status> Archive::CheckRoot() {
  if (runtime_.Now() >= next_root_check_time_)
    CO_RETURN_IF_ERROR(co_await ReadRoot(root_.archive_id));
  co_return {};
}

// Without them, two uploaders of one shard could overwrite each other's objects.
Task<Status> Archive::CheckCreateOnlyWrites() {
  const std::string name = fmt::format("probe-{:016x}", runtime_.GetRandom());
  CO_RETURN_IF_ERROR(co_await CreateObject(name, "first"));
  const Status status = co_await CreateObject(name, "second");
  CO_RETURN_IF_ERROR(co_await DeleteObjects({name}));
  if (!status) co_return status.error().code == ErrorCode::kAlreadyExists ? Status() : status;
  co_return MakeError(ErrorCode::kInvalidArgument,
                      "the store of {} ignores `If-None-Match: *`, which pinkv requires",
                      location_.url);
}

ObjectIdentity Archive::GetIdentity(std::string_view name) const {
  return {name == kRootName ? 0 : root_.archive_id, name, opened_.key};
}

std::unexpected<Error> Archive::DescribeFailure(std::string_view name, const Error& error) const {
  return MakeError(error.code, "object {}/{}: {}", location_.url, name, error);
}

template <typename T>
Task<Result<T>> Archive::RetryRequest(std::function<Task<Result<T>>()> request) {
  Duration delay = kFirstRetryDelay;
  for (int attempt = 1;; ++attempt) {
    Result<T> result = co_await request();
    if (result || !IsTransient(result.error())) {
      transient_failure_.reset();
      co_return result;
    }
    transient_failure_ = result.error();
    if (attempt == kMaxAttemptCount) co_return result;
    runtime_.ReachProbe("archive.request_retried");
    // The jitter keeps the shards that were throttled together from retrying together.
    co_await runtime_.Sleep(delay / 2 + delay / 128 * static_cast<int>(runtime_.GetRandom() % 128));
    delay = std::min(2 * delay, kMaxRetryDelay);
  }
}

Task<> Archive::RunComputation(size_t byte_count, std::function<void()> function) {
  if (byte_count <= kMaxInlineComputationBytes) co_return function();
  co_await runtime_.RunOnWorker([&](const std::stop_token& /*stop*/) { function(); });
}

Task<Status> Archive::WriteObject(std::string name, std::string_view header, std::string_view body,
                                  SendPacer pacer) {
  CO_RETURN_IF_ERROR(co_await CheckRoot());
  co_return co_await CreateObject(std::move(name), header, body, std::move(pacer));
}

Task<Status> Archive::CreateObject(std::string name, std::string_view header, std::string_view body,
                                   SendPacer pacer) {
  const auto bytes = std::make_shared<std::string>();
  co_await RunComputation(body.size(),
                          [&] { *bytes = SealObject(GetIdentity(name), header, body); });
  const Duration timeout = kRequestTimeout + 1s * (bytes->size() / kMinWriteBytesPerSecond);
  const Status status = co_await RetryRequest<void>([&] {
    return WithTimeout(runtime_, timeout, opened_.store->CreateObject(name, bytes, pacer));
  });
  if (status || status.error().code != ErrorCode::kAlreadyExists) co_return status;
  // An attempt whose reply was lost may have created it. libcurl repeats some requests by itself.
  CO_ASSIGN_OR_RETURN(const std::string stored, co_await ReadBytes(name, kWholeObject));
  co_return stored == *bytes ? Status() : status;
}

Task<Result<std::string>> Archive::RequestBytes(const std::string& name, uint64_t max_bytes) {
  co_return co_await RetryRequest<std::string>([&] {
    return WithTimeout(runtime_, kRequestTimeout, opened_.store->ReadObject(name, max_bytes));
  });
}

Task<Result<std::string>> Archive::ReadBytes(const std::string& name, uint64_t max_bytes) {
  Result<std::string> bytes = co_await RequestBytes(name, max_bytes);
  if (bytes || bytes.error().code != ErrorCode::kNotFound) co_return bytes;
  co_return DescribeFailure(name, MakeMissingError());
}

Task<Result<ObjectContent>> Archive::ReadObject(std::string name) {
  CO_ASSIGN_OR_RETURN(std::optional<ObjectContent> content, co_await FindObject(name));
  if (!content) co_return DescribeFailure(name, MakeMissingError());
  co_return std::move(*content);
}

Task<Result<std::optional<ObjectContent>>> Archive::FindObject(std::string name) {
  const Result<std::string> bytes = co_await RequestBytes(name, kWholeObject);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) co_return std::nullopt;
  CO_RETURN_IF_ERROR(bytes);
  Result<ObjectContent> content;
  co_await RunComputation(bytes->size(), [&] { content = OpenObject(GetIdentity(name), *bytes); });
  if (!content) co_return DescribeFailure(name, content.error());
  co_return std::move(*content);
}

Task<Result<std::string>> Archive::ReadEncodedHeader(std::string name) {
  CO_ASSIGN_OR_RETURN(std::string prefix, co_await ReadBytes(name, kHeaderReadBytes));
  if (const uint64_t end = MeasureHeaderEnd(prefix).value_or(0); end > prefix.size()) {
    CO_ASSIGN_OR_RETURN(prefix, co_await ReadBytes(name, end));
  }
  Result<std::string> header = OpenHeader(GetIdentity(name), prefix);
  if (!header) co_return DescribeFailure(name, header.error());
  co_return header;
}

Task<Result<std::vector<std::string>>> Archive::ListChildren(std::string directory) {
  co_return co_await RetryRequest<std::vector<std::string>>([&] {
    return WithTimeout(runtime_, kRequestTimeout, opened_.store->ListChildren(directory));
  });
}

Task<Result<std::vector<uint64_t>>> Archive::ListNumbers(std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto children, co_await ListChildren(std::move(directory)));
  std::vector<uint64_t> numbers;
  for (const std::string& child : children) {
    if (uint64_t number = 0; absl::SimpleAtoi(child, &number)) numbers.push_back(number);
  }
  std::ranges::sort(numbers);
  co_return numbers;
}

Task<Status> Archive::DeleteObjects(std::vector<std::string> names) {
  co_return co_await RunConcurrently(
      runtime_, names.size(), kSmallRequestConcurrency, [&](size_t index) {
        return RetryRequest<void>([&, index] {
          return WithTimeout(runtime_, kRequestTimeout, opened_.store->DeleteObject(names[index]));
        });
      });
}

}  // namespace pinkv::archive

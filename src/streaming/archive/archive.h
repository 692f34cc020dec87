// The objects at one URL: sealed, verified, and retried through the store's transient failures.
//
// Reads fail with kDataLoss if an object is missing, damaged or foreign. No error has a code that
// would stop a copy.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/serialization.h"
#include "runtime/objects/object_store.h"
#include "streaming/archive/layout.h"
#include "streaming/archive/object_envelope.h"

namespace pinkv::archive {

// For headers, listings and deletions.
inline constexpr size_t kSmallRequestConcurrency = 16;

// True if the store may answer the same request later.
inline bool IsTransient(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

class Archive {
 public:
  // Fails with kInvalidArgument unless `location` holds an archive, with `expected_id` if given.
  static Task<Result<std::unique_ptr<Archive>>> Open(Runtime& runtime, ObjectStoreFactory factory,
                                                     ObjectLocation location,
                                                     std::optional<uint64_t> expected_id = {});
  // Creates `root`, with a new id, in an empty location. An existing archive must have its cluster
  // and kind. Fails if the store ignores create-only writes.
  static Task<Result<std::unique_ptr<Archive>>> OpenOrCreate(Runtime& runtime,
                                                             ObjectStoreFactory factory,
                                                             ObjectLocation location,
                                                             RootHeader root);

  Runtime& runtime() const { return runtime_; }
  const ObjectLocation& location() const { return location_; }
  const RootHeader& root() const { return root_; }
  // The error of the last request, if that is being retried or was given up.
  const std::optional<Error>& transient_failure() const { return transient_failure_; }

  // Fails with kInvalidArgument if the location no longer holds this archive, as when a shared
  // directory is unmounted or a bucket was emptied.
  Task<Status> CheckRoot();
  // Fails with kAlreadyExists if another writer has created `name`, and like CheckRoot.
  Task<Status> WriteObject(std::string name, std::string_view header, std::string_view body = {},
                           SendPacer pacer = {});
  Task<Result<ObjectContent>> ReadObject(std::string name);
  // Nullopt if it does not exist.
  Task<Result<std::optional<ObjectContent>>> FindObject(std::string name);
  template <typename Header>
  Task<Result<Header>> ReadHeader(std::string name) {
    CO_ASSIGN_OR_RETURN(const std::string encoded, co_await ReadEncodedHeader(name));
    co_return DecodeSection<Header>(name, encoded);
  }
  template <typename T>
  Result<T> DecodeSection(std::string_view name, std::string_view encoded) const {
    Result<T> value = Decode<T>(encoded);
    if (value) return value;
    return DescribeFailure(name,
                           {ErrorCode::kUnsupportedVersion, "its content has an unknown format"});
  }

  Task<Result<std::vector<std::string>>> ListChildren(std::string directory);
  // The children that are numbers, in increasing order.
  Task<Result<std::vector<uint64_t>>> ListNumbers(std::string directory);
  Task<Status> DeleteObjects(std::vector<std::string> names);

  // Adds the object's URL to `error`.
  std::unexpected<Error> DescribeFailure(std::string_view name, const Error& error) const;

 private:
  Archive(Runtime& runtime, ObjectLocation location, OpenedObjectStore opened)
      : runtime_(runtime), location_(std::move(location)), opened_(std::move(opened)) {}

  static Task<Result<std::unique_ptr<Archive>>> Connect(Runtime& runtime,
                                                        const ObjectStoreFactory& factory,
                                                        ObjectLocation location);
  Task<Result<RootHeader>> ReadRoot(std::optional<uint64_t> expected_id);
  Task<Status> CreateObject(std::string name, std::string_view header, std::string_view body = {},
                            SendPacer pacer = {});
  Task<Status> CheckCreateOnlyWrites();

  ObjectIdentity GetIdentity(std::string_view name) const;
  template <typename T>
  Task<Result<T>> RetryRequest(std::function<Task<Result<T>>()> request);
  // Fails with kNotFound where ReadBytes fails with kDataLoss.
  Task<Result<std::string>> RequestBytes(const std::string& name, uint64_t max_bytes);
  Task<Result<std::string>> ReadBytes(const std::string& name, uint64_t max_bytes);
  Task<Result<std::string>> ReadEncodedHeader(std::string name);
  // Calls `function`, which processes `byte_count` bytes, on a worker thread unless they are few.
  Task<> RunComputation(size_t byte_count, std::function<void()> function);

  Runtime& runtime_;
  ObjectLocation location_;
  OpenedObjectStore opened_;
  RootHeader root_;
  MonotonicTime next_root_check_time_;
  std::optional<Error> transient_failure_;
};

}  // namespace pinkv::archive

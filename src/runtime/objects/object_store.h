// A store of immutable, named objects outside the cluster: an S3 bucket or a shared directory.
//
// Names consist of components of letters, digits, '-' and '.', which '/' separates. A method makes
// one attempt. It fails with kUnavailable or kTimeout if another attempt may succeed, and a write
// or deletion that has failed so, or was cancelled, may still take effect. Every operation sees the
// effects of those that have succeeded before it, on any machine.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/async/runtime.h"

namespace pinkv {

// Returns once the caller may send `byte_count` more bytes.
using SendPacer = std::function<Task<>(uint64_t byte_count)>;

class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Atomic and durable. Fails with kAlreadyExists, and changes nothing, if `name` exists.
  // `pacer` may be empty. It spreads the bytes over time if the store sends them over a socket.
  virtual Task<Status> CreateObject(std::string name, std::shared_ptr<const std::string> content,
                                    SendPacer pacer) = 0;
  // The first `max_bytes` bytes, or all of a shorter object. Fails with kNotFound if it is absent.
  virtual Task<Result<std::string>> ReadObject(std::string name, uint64_t max_bytes) = 0;
  // The sorted next components of the names that start with `directory`, which is empty or ends
  // with '/'. It may include a directory whose objects have all been deleted.
  virtual Task<Result<std::vector<std::string>>> ListChildren(std::string directory) = 0;
  // Succeeds if the object is absent.
  virtual Task<Status> DeleteObject(std::string name) = 0;
};

inline constexpr uint64_t kWholeObject = UINT64_MAX;

// Contains no secret.
struct ObjectLocation {
  std::string url;         // "s3://BUCKET/PREFIX" or "file:///DIRECTORY".
  std::string endpoint{};  // Of the S3 service, as "http[s]://HOST[:PORT]".
  std::string key_file{};  // Holds the encryption key. Empty if the objects are not encrypted.

  bool operator==(const ObjectLocation&) const = default;
};

struct OpenedObjectStore {
  std::unique_ptr<ObjectStore> store;
  std::string key;  // Empty without a key file.
};

using ObjectStoreFactory = std::function<Task<Result<OpenedObjectStore>>(Runtime&, ObjectLocation)>;

// The factory outside the simulator. It contacts no server. The store belongs to `runtime`, and
// makes its blocking calls on threads that start on demand.
Task<Result<OpenedObjectStore>> OpenObjectStore(Runtime& runtime, ObjectLocation location);

}  // namespace pinkv

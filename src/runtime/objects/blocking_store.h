// The methods of ObjectStore as blocking calls, which any threads may make concurrently.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

// The most that a store sends between two calls of a SendGate.
inline constexpr uint64_t kSendStepBytes = 256 * kKiB;

// Blocks until the caller, which has sent `sent_bytes` of its content, may continue.
using SendGate = std::function<void(uint64_t sent_bytes)>;

// After a stop request a call may return early, with any error.
class BlockingStore {
 public:
  virtual ~BlockingStore() = default;

  virtual Status CreateObject(const std::string& name, std::string_view content,
                              const SendGate& gate, const std::stop_token& stop) const = 0;
  virtual Result<std::string> ReadObject(const std::string& name, uint64_t max_bytes,
                                         const std::stop_token& stop) const = 0;
  virtual Result<std::vector<std::string>> ListChildren(const std::string& directory,
                                                        const std::stop_token& stop) const = 0;
  virtual Status DeleteObject(const std::string& name, const std::stop_token& stop) const = 0;
};

// The object that shows that a directory is the store, and not the mount point below it.
inline constexpr std::string_view kRootObjectName = "pinkv-archive";

// Each object is a file below `directory`. The file system must support hard links. Once the store
// has read kRootObjectName, the absence of that object fails calls on others with kUnavailable.
std::unique_ptr<BlockingStore> MakeDirectoryStore(std::string directory);

// `path` is "BUCKET" or "BUCKET/PREFIX". An empty `endpoint` selects AWS_ENDPOINT_URL, or else the
// AWS endpoint of the configured region.
Result<std::unique_ptr<BlockingStore>> MakeS3Store(std::string_view path, std::string endpoint);

// The first `max_bytes` bytes of a file, with the error codes of FileSystem.
Result<std::string> ReadFilePrefix(const std::string& path, uint64_t max_bytes);

}  // namespace pinkv

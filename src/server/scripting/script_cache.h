// The sources of the scripts that one port has seen.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

inline constexpr uint64_t kMaxScriptBytes = kMiB;
inline constexpr uint64_t kScriptCacheBytes = 8 * kMiB;

// SHA-1 in lower-case hexadecimal.
using ScriptDigest = std::array<char, 40>;
// Calls `report_progress` with the size of each part that it has hashed.
ScriptDigest ComputeScriptDigest(
    std::string_view source, absl::FunctionRef<void(size_t)> report_progress = [](size_t) {});

struct Script {
  std::string digest;
  std::string code;  // The source without its shebang.
  bool is_read_only = false;
};

// Fails with a user error if `source` is too large or has an invalid shebang.
Result<Script> ParseScript(std::string_view source);

// Evicts the least recently used scripts past kScriptCacheBytes.
class ScriptCache {
 public:
  // Null if the script is absent.
  std::shared_ptr<const Script> Find(std::string_view digest);
  std::shared_ptr<const Script> Add(Script script);
  void AddAll(const ScriptCache& other);

 private:
  using ScriptList = std::list<std::shared_ptr<const Script>>;

  ScriptList scripts_;  // The most recently used is last.
  std::map<std::string_view, ScriptList::iterator> index_;
  uint64_t size_bytes_ = 0;
};

}  // namespace pinkv

#include "scripting/script_cache.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/sha.h>

#include <algorithm>
#include <span>
#include <vector>

#include "commands/errors.h"

namespace pinkv {
namespace {

constexpr uint64_t kEntryOverheadBytes = 256;
constexpr std::string_view kScriptFlags[] = {"no-writes", "allow-oom", "allow-stale",
                                             "allow-cross-slot-keys"};

// Returns whether the flags include no-writes.
Result<bool> ParseShebang(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ', absl::SkipEmpty());
  if (words[0] != "#!lua") {
    return MakeUserError(
        fmt::format("ERR Could not find scripting engine '{}'", words[0].substr(2)));
  }
  bool is_read_only = false;
  for (const std::string& option : std::span(words).subspan(1)) {
    if (!option.starts_with("flags="))
      return MakeUserError("ERR Unknown lua shebang option: " + option);
    const std::vector<std::string> flags =
        absl::StrSplit(option.substr(option.find('=') + 1), ',', absl::SkipEmpty());
    for (const std::string& flag : flags) {
      if (std::ranges::count(kScriptFlags, flag) == 0) {
        return MakeUserError("ERR Unexpected flag in script shebang: " + flag);
      }
      is_read_only |= flag == "no-writes";
    }
  }
  return is_read_only;
}

}  // namespace

ScriptDigest ComputeScriptDigest(std::string_view source) {
  std::array<char, SHA_DIGEST_LENGTH> bytes;
  SHA1(reinterpret_cast<const unsigned char*>(source.data()), source.size(),
       reinterpret_cast<unsigned char*>(bytes.data()));
  ScriptDigest digest;
  absl::BytesToHexString({bytes.data(), bytes.size()}).copy(digest.data(), digest.size());
  return digest;
}

Result<Script> ParseScript(std::string_view source) {
  if (source.size() > kMaxScriptBytes) {
    return MakeUserError(fmt::format("ERR script of {} bytes exceeds the limit of {} bytes",
                                     source.size(), kMaxScriptBytes));
  }
  const ScriptDigest digest = ComputeScriptDigest(source);
  Script script{.digest = {digest.begin(), digest.end()}};
  if (source.starts_with("#!")) {
    const size_t line_size = source.find('\n');
    if (line_size == std::string_view::npos) return MakeUserError("ERR Invalid script shebang");
    ASSIGN_OR_RETURN(script.is_read_only, ParseShebang(std::string(source.substr(0, line_size))));
    source.remove_prefix(line_size);  // The newline stays, which preserves line numbers.
  }
  script.code = source;
  return script;
}

std::shared_ptr<const Script> ScriptCache::Find(std::string_view digest) {
  const auto entry = index_.find(digest);
  if (entry == index_.end()) return nullptr;
  scripts_.splice(scripts_.end(), scripts_, entry->second);
  return scripts_.back();
}

std::shared_ptr<const Script> ScriptCache::Add(Script script) {
  if (auto existing = Find(script.digest)) return existing;
  size_bytes_ += script.code.size() + kEntryOverheadBytes;
  for (; size_bytes_ > kScriptCacheBytes; scripts_.pop_front()) {
    size_bytes_ -= scripts_.front()->code.size() + kEntryOverheadBytes;
    index_.erase(scripts_.front()->digest);
  }
  scripts_.push_back(std::make_shared<const Script>(std::move(script)));
  index_.emplace(scripts_.back()->digest, std::prev(scripts_.end()));
  return scripts_.back();
}

}  // namespace pinkv

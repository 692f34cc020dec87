#include "server/scripting/script_cache.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/check.h"
#include "server/commands/errors.h"

namespace pinkv {
namespace {

constexpr uint64_t kEntryOverheadBytes = 256;
constexpr size_t kMaxShebangBytes = 4 * kKiB;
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

ScriptDigest ComputeScriptDigest(std::string_view source,
                                 absl::FunctionRef<void(size_t)> report_progress) {
  constexpr size_t kPartBytes = 64 * kKiB;
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  PINKV_CHECK(context != nullptr && EVP_DigestInit_ex(context.get(), EVP_sha1(), nullptr) == 1);
  for (size_t offset = 0; offset < source.size(); offset += kPartBytes) {
    const std::string_view part = source.substr(offset, kPartBytes);
    EVP_DigestUpdate(context.get(), part.data(), part.size());
    report_progress(part.size());
  }
  std::array<char, SHA_DIGEST_LENGTH> bytes;
  EVP_DigestFinal_ex(context.get(), reinterpret_cast<unsigned char*>(bytes.data()), nullptr);
  ScriptDigest digest;
  absl::BytesToHexString({bytes.data(), bytes.size()}).copy(digest.data(), digest.size());
  return digest;
}

Result<Script> ParseScript(std::string_view source) {
  if (source.size() > kMaxScriptBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "script of {} bytes exceeds the limit of {} bytes",
                     source.size(), kMaxScriptBytes);
  }
  const ScriptDigest digest = ComputeScriptDigest(source);
  Script script{.digest = {digest.begin(), digest.end()}};
  if (source.starts_with("#!")) {
    const size_t line_size = source.find('\n');
    if (line_size > kMaxShebangBytes) return MakeUserError("ERR Invalid script shebang");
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

void ScriptCache::AddAll(const ScriptCache& other) {
  for (const std::shared_ptr<const Script>& script : other.scripts_) Add(*script);
}

}  // namespace pinkv

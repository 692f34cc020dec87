// Passwords and keys, and the cryptographic operations on them.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/reloadable.h"
#include "base/result.h"
#include "runtime/security/setting_files.h"

namespace pinkv {

// One or more values: the first is presented to others and all are accepted, so that a secret can
// be rotated. The type has no formatter, which keeps it out of logs and error messages.
//
// Copies share their values, so ReplaceValues reaches all of them. All methods are thread-safe.
class Secret {
 public:
  static constexpr size_t kMaxValueBytes = 512;

  Secret() = default;
  // One value per line of `text`. Fails on a line that is ambiguous: see secret_text.h.
  static Result<Secret> Parse(std::string_view text, size_t min_value_bytes = 1);
  // Parses the file at `path`, or, if `path` is empty, `environment_variable`. The secret is empty
  // if that is not set either. A variable of one line is the value exactly. Blocks.
  static Result<Secret> Load(SettingFiles& files, const std::string& path,
                             const char* environment_variable, size_t min_value_bytes = 1);

  // Requires that neither secret is empty, so empty() never changes.
  void ReplaceValues(const Secret& other) { values_->Replace(other.values_->Get()); }

  bool empty() const { return values_ == nullptr; }
  // The first value. Requires !empty().
  std::string RevealValue() const { return values_->Get()->front(); }
  std::vector<std::string> RevealAllValues() const;
  // The HMAC-SHA256 of `message`. Requires !empty().
  std::string ComputeMac(std::string_view message) const;

  // These two compare in constant time. An empty secret accepts nothing.
  bool AcceptsPassword(std::string_view password) const;
  bool AcceptsMac(std::string_view message, std::string_view mac) const;

 private:
  std::shared_ptr<Reloadable<std::vector<std::string>>> values_;
};

inline constexpr size_t kNonceBytes = 32;

// Unpredictable bytes, which Runtime::GetRandom does not provide.
std::string GenerateNonce();

}  // namespace pinkv

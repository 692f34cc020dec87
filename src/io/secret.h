// Passwords and keys, and the cryptographic operations on them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace pinkv {

// One or more values: the first is presented to others and all are accepted, so that a secret can
// be rotated. The type has no formatter, which keeps it out of logs and error messages.
class Secret {
 public:
  static constexpr size_t kMaxValueBytes = 512;

  Secret() = default;
  // One value per non-empty line of `text`.
  static Result<Secret> Parse(std::string_view text, size_t min_value_bytes = 1);
  // Parses the file at `path`, or, if `path` is empty, `environment_variable`. The secret is empty
  // if that is not set either. Blocks, so call it only at startup.
  static Result<Secret> Load(const std::string& path, const char* environment_variable,
                             size_t min_value_bytes = 1);

  bool empty() const { return values_.empty(); }
  // Requires !empty().
  const std::string& RevealValue() const { return values_.front(); }
  // The HMAC-SHA256 of `message`. Requires !empty().
  std::string ComputeMac(std::string_view message) const;

  // These two compare in constant time. An empty secret accepts nothing.
  bool AcceptsPassword(std::string_view password) const;
  bool AcceptsMac(std::string_view message, std::string_view mac) const;

 private:
  std::vector<std::string> values_;
};

inline constexpr size_t kNonceBytes = 32;

// Unpredictable bytes, which Runtime::GetRandom does not provide.
std::string GenerateNonce();

}  // namespace pinkv

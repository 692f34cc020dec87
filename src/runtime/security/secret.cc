#include "runtime/security/secret.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <cstdlib>

#include "base/check.h"
#include "runtime/security/secret_text.h"

namespace pinkv {
namespace {

constexpr size_t kMaxTextBytes = 4096;

std::string ComputeHmac(std::string_view key, std::string_view message) {
  std::string mac(SHA256_DIGEST_LENGTH, '\0');
  PINKV_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                   reinterpret_cast<const uint8_t*>(message.data()), message.size(),
                   reinterpret_cast<uint8_t*>(mac.data()), nullptr) != nullptr);
  return mac;
}

// No editor has touched a variable of one line. Several lines usually come from a file.
std::string ConvertVariableToFileText(std::string_view text) {
  const std::string_view line = text.substr(0, text.find_last_not_of("\r\n") + 1);
  if (line.empty() || line.contains('\n') || line.contains('\r') ||
      line.starts_with(kLiteralPrefix)) {
    return std::string(text);
  }
  return fmt::format("{}{}", kLiteralPrefix, line);
}

}  // namespace

Result<Secret> Secret::Parse(std::string_view text, size_t min_value_bytes) {
  if (text.size() > kMaxTextBytes) {
    return MakeError(ErrorCode::kInvalidArgument, "is larger than {} bytes", kMaxTextBytes);
  }
  ASSIGN_OR_RETURN(std::vector<std::string> values, ParseSecretLines(text));
  if (values.empty()) return MakeError(ErrorCode::kInvalidArgument, "is empty");
  for (const std::string& value : values) {
    if (value.size() < min_value_bytes || value.size() > kMaxValueBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "must have {} to {} bytes on each line",
                       min_value_bytes, kMaxValueBytes);
    }
  }
  Secret secret;
  secret.values_ = std::make_shared<Reloadable<std::vector<std::string>>>(std::move(values));
  return secret;
}

Result<Secret> Secret::Load(SettingFiles& files, const std::string& path,
                            const char* environment_variable, size_t min_value_bytes) {
  const char* variable_text = std::getenv(environment_variable);
  if (path.empty() && variable_text == nullptr) return Secret();
  const Result<std::string> text =
      path.empty() ? ConvertVariableToFileText(variable_text) : files.Read(path);
  if (!text) return MakeLoadError("a secret", path, text.error().message);
  Result<Secret> secret = Parse(*text, min_value_bytes);
  if (secret) return secret;
  return MakeError(ErrorCode::kInvalidArgument, "{} {}", path.empty() ? environment_variable : path,
                   secret.error());
}

std::vector<std::string> Secret::RevealAllValues() const {
  return empty() ? std::vector<std::string>() : *values_->Get();
}

std::string Secret::ComputeMac(std::string_view message) const {
  return ComputeHmac(RevealValue(), message);
}

// Digests have one size, so the comparison does not reveal the length of a value.
bool Secret::AcceptsPassword(std::string_view password) const {
  constexpr std::string_view kDigestKey = "password";
  const std::string digest = ComputeHmac(kDigestKey, password);
  bool is_accepted = false;
  for (const std::string& value : RevealAllValues()) {
    const std::string expected = ComputeHmac(kDigestKey, value);
    is_accepted |= CRYPTO_memcmp(expected.data(), digest.data(), digest.size()) == 0;
  }
  return is_accepted;
}

bool Secret::AcceptsMac(std::string_view message, std::string_view mac) const {
  if (mac.size() != SHA256_DIGEST_LENGTH) return false;
  bool is_accepted = false;
  for (const std::string& value : RevealAllValues()) {
    is_accepted |= CRYPTO_memcmp(ComputeHmac(value, message).data(), mac.data(), mac.size()) == 0;
  }
  return is_accepted;
}

std::string GenerateNonce() {
  std::string nonce(kNonceBytes, '\0');
  PINKV_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(nonce.data()), kNonceBytes) == 1);
  return nonce;
}

}  // namespace pinkv

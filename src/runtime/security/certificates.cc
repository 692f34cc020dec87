#include "runtime/security/certificates.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509.h>

#include <array>
#include <ctime>
#include <system_error>

#include "base/check.h"
#include "runtime/security/setting_files.h"

namespace pinkv {
namespace {

// An encrypted key fails instead of prompting on the terminal.
int RefusePassphrase(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*context*/) {
  return -1;
}

// The result refers to the content in `files`.
Result<OpenSslPointer<BIO>> OpenPemFile(SettingFiles& files, const std::string& path,
                                        std::string_view description) {
  const Result<std::string>& text = files.Read(path);
  if (!text) return MakeLoadError(description, path, text.error().message);
  if (const Status status = CheckByteEncoding(*text); !status && !text->contains("-----BEGIN ")) {
    return MakeLoadError(description, path, status.error().message);
  }
  OpenSslPointer<BIO> input(BIO_new_mem_buf(text->data(), static_cast<int>(text->size())),
                            BIO_free_all);
  PINKV_CHECK(input != nullptr);
  return input;
}

// Includes those that OpenSSL skips silently, because they are indented or follow a byte order
// mark in concatenated files.
size_t CountCertificates(const std::string& text) {
  size_t count = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::string stripped(absl::StripAsciiWhitespace(line));
    count += !stripped.starts_with('#') && stripped.contains("-----BEGIN ") &&
             stripped.contains(" CERTIFICATE-----");
  }
  return count;
}

UnixMillis ConvertTime(const ASN1_TIME* time) {
  std::tm calendar_time{};
  return ASN1_TIME_to_tm(time, &calendar_time) == 1 ? timegm(&calendar_time) * 1000 : 0;
}

}  // namespace

Result<std::vector<OpenSslPointer<X509>>> LoadCertificateFile(SettingFiles& files,
                                                              const std::string& path,
                                                              std::string_view description) {
  ASSIGN_OR_RETURN(const auto input, OpenPemFile(files, path, description));
  std::vector<OpenSslPointer<X509>> certificates;
  while (X509* next = PEM_read_bio_X509_AUX(input.get(), nullptr, RefusePassphrase, nullptr)) {
    certificates.emplace_back(next, X509_free);
  }
  const bool is_at_end = ERR_GET_REASON(ERR_peek_error()) == PEM_R_NO_START_LINE;
  const std::string cause = TakeOpenSslError();
  if (!is_at_end) return MakeLoadError(description, path, cause);
  if (certificates.size() < CountCertificates(*files.Read(path))) {
    return MakeLoadError(description, path,
                         "whitespace, a byte order mark or other text is on the same line as "
                         "-----BEGIN CERTIFICATE-----");
  }
  if (certificates.empty()) {
    return MakeLoadError(description, path, "it has no line -----BEGIN CERTIFICATE-----");
  }
  return certificates;
}

Result<OpenSslPointer<EVP_PKEY>> LoadPrivateKeyFile(SettingFiles& files, const std::string& path) {
  constexpr std::string_view kDescription = "an unencrypted PEM private key";
  ASSIGN_OR_RETURN(const auto input, OpenPemFile(files, path, kDescription));
  OpenSslPointer<EVP_PKEY> key(
      PEM_read_bio_PrivateKey(input.get(), nullptr, RefusePassphrase, nullptr), EVP_PKEY_free);
  ERR_clear_error();
  if (key) return key;
  // OpenSSL's reason is "unsupported" in nearly every case.
  return MakeLoadError(kDescription, path,
                       files.Read(path)->contains("ENCRYPTED")
                           ? "the key is encrypted"
                           : "it has no complete, unindented BEGIN PRIVATE KEY block");
}

CertificateValidity GetCertificateValidity(const X509& certificate, const std::string& path) {
  std::array<char, 256> subject{};
  X509_NAME_oneline(X509_get_subject_name(&certificate), subject.data(), subject.size());
  return {fmt::format("the certificate {:?} in {}", std::string_view(subject.data()), path),
          ConvertTime(X509_get0_notBefore(&certificate)),
          ConvertTime(X509_get0_notAfter(&certificate))};
}

std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

}  // namespace pinkv

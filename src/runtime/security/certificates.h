// X.509 certificates and private keys in PEM files.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace pinkv {

class SettingFiles;

template <typename T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;

struct CertificateValidity {
  std::string description;  // The file and the subject.
  UnixMillis start_time = 0;
  UnixMillis expiry_time = 0;
};

// All certificates of the file, and at least one. An error names `description`, the file and the
// cause.
Result<std::vector<OpenSslPointer<X509>>> LoadCertificateFile(SettingFiles& files,
                                                              const std::string& path,
                                                              std::string_view description);
Result<OpenSslPointer<EVP_PKEY>> LoadPrivateKeyFile(SettingFiles& files, const std::string& path);

CertificateValidity GetCertificateValidity(const X509& certificate, const std::string& path);

// Describes the first error in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

}  // namespace pinkv

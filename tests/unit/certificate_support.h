#pragma once

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <string>

#include "base/check.h"
#include "runtime/security/certificates.h"

namespace pinkv {

struct CertificateRequest {
  std::string common_name = "test";
  const char* alternative_name = "IP:127.0.0.1";
  // Relative to the current time.
  Duration start_offset = -2h;
  Duration expiry_offset = 24h;
};

struct PemCertificate {
  std::string certificate;
  std::string key;
};

inline PemCertificate CreateSelfSignedCertificate(const CertificateRequest& request = {}) {
  const OpenSslPointer<EVP_PKEY> key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"),
                                     EVP_PKEY_free);
  const OpenSslPointer<X509> certificate(X509_new(), X509_free);
  X509_NAME* subject = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC,
                             reinterpret_cast<const uint8_t*>(request.common_name.c_str()), -1, -1,
                             0);
  X509_set_issuer_name(certificate.get(), subject);
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), request.start_offset / 1s);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), request.expiry_offset / 1s);
  X509_set_pubkey(certificate.get(), key.get());
  const OpenSslPointer<X509_EXTENSION> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, request.alternative_name),
      X509_EXTENSION_free);
  X509_add_ext(certificate.get(), extension.get(), -1);
  PINKV_CHECK(X509_sign(certificate.get(), key.get(), EVP_sha256()) > 0);

  const OpenSslPointer<BIO> output(BIO_new(BIO_s_mem()), BIO_free_all);
  const auto take_output = [&] {
    std::string text(BIO_ctrl_pending(output.get()), '\0');
    BIO_read(output.get(), text.data(), static_cast<int>(text.size()));
    return text;
  };
  PemCertificate result;
  PEM_write_bio_X509(output.get(), certificate.get());
  result.certificate = take_output();
  PEM_write_bio_PrivateKey(output.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  result.key = take_output();
  return result;
}

}  // namespace pinkv

#include "io/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <system_error>

#include "base/check.h"

namespace pinkv {
namespace {

std::unexpected<Error> MakeLoadError(std::string_view expected_content, const std::string& path) {
  return MakeError(ErrorCode::kInvalidArgument, "cannot load {} from {}: {}", expected_content,
                   path, TakeOpenSslError());
}

bool IsIpAddress(const std::string& host) {
  return OpenSslPointer<ASN1_OCTET_STRING>(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free) !=
         nullptr;
}

Status RequireHost(X509_VERIFY_PARAM* parameters, const std::string& host) {
  X509_VERIFY_PARAM_set_hostflags(
      parameters, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS | X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  const int result = IsIpAddress(host)
                         ? X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str())
                         : X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size());
  // OpenSSL accepts an empty name, and then checks none.
  if (result == 1 && !host.empty()) return {};
  return MakeError(ErrorCode::kInvalidArgument, "invalid TLS host name {:?}", host);
}

void SetProtocolParameters(SSL_CTX* context) {
  PINKV_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1);
  PINKV_CHECK(SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20") == 1);
  PINKV_CHECK(SSL_CTX_set_ciphersuites(context,
                                       "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:"
                                       "TLS_CHACHA20_POLY1305_SHA256") == 1);
  SSL_CTX_set_options(context,
                      SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // An idle connection holds no record buffers.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  // An encrypted key fails instead of prompting on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
}

Status LoadCertificate(SSL_CTX* context, const TlsOptions& options) {
  if (SSL_CTX_use_PrivateKey_file(context, options.key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return MakeLoadError("an unencrypted PEM private key", options.key_file);
  }
  if (SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()) != 1) {
    return MakeLoadError("a PEM certificate", options.certificate_file);
  }
  if (SSL_CTX_check_private_key(context) == 1) return {};
  ERR_clear_error();
  return MakeError(ErrorCode::kInvalidArgument, "the key {} does not match the certificate {}",
                   options.key_file, options.certificate_file);
}

// Verifies the certificate as the other end of a connection will. `purpose` is OpenSSL's name.
Status VerifyOwnCertificate(SSL_CTX* context, const TlsOptions& options, const char* purpose) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  const OpenSslPointer<X509_STORE_CTX> verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  PINKV_CHECK(X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                  SSL_CTX_get0_certificate(context), intermediates) == 1);
  PINKV_CHECK(X509_STORE_CTX_set_default(verifier.get(), purpose) == 1);
  RETURN_IF_ERROR(RequireHost(X509_STORE_CTX_get0_param(verifier.get()), options.own_host));
  if (X509_verify_cert(verifier.get()) == 1) return {};
  ERR_clear_error();
  return MakeError(ErrorCode::kInvalidArgument,
                   "the certificate {} is not valid as {} for host {} under the CA {}: {}",
                   options.certificate_file, purpose, options.own_host, options.ca_file,
                   X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
}

}  // namespace

Result<SharedTlsContext> TlsContext::Load(const TlsOptions& options) {
  OpenSslPointer<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  if (!context) return MakeError(ErrorCode::kIo, "cannot initialize TLS: {}", TakeOpenSslError());
  SetProtocolParameters(context.get());
  if (SSL_CTX_load_verify_file(context.get(), options.ca_file.c_str()) != 1) {
    return MakeLoadError("PEM CA certificates", options.ca_file);
  }
  if (!options.certificate_file.empty()) RETURN_IF_ERROR(LoadCertificate(context.get(), options));
  if (!options.own_host.empty()) {
    RETURN_IF_ERROR(VerifyOwnCertificate(context.get(), options, "ssl_server"));
    if (options.requires_client_certificate) {
      RETURN_IF_ERROR(VerifyOwnCertificate(context.get(), options, "ssl_client"));
    }
  }
  if (options.requires_client_certificate) {
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return std::make_shared<const TlsContext>(std::move(context));
}

OpenSslPointer<SSL> TlsContext::CreateServerSession() const {
  OpenSslPointer<SSL> session = CreateSession();
  SSL_set_accept_state(session.get());
  return session;
}

Result<OpenSslPointer<SSL>> TlsContext::CreateClientSession(const std::string& host) const {
  OpenSslPointer<SSL> session = CreateSession();
  SSL_set_connect_state(session.get());
  SSL_set_verify(session.get(), SSL_VERIFY_PEER, nullptr);
  RETURN_IF_ERROR(RequireHost(SSL_get0_param(session.get()), host));
  if (!IsIpAddress(host)) SSL_set_tlsext_host_name(session.get(), host.c_str());
  return session;
}

OpenSslPointer<SSL> TlsContext::CreateSession() const {
  OpenSslPointer<SSL> session(SSL_new(context_.get()), SSL_free);
  PINKV_CHECK(session != nullptr, "{}", TakeOpenSslError());
  return session;
}

std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

}  // namespace pinkv

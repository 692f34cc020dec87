#include "runtime/security/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/check.h"

namespace pinkv {
namespace {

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
}

// Returns the validity of the authority that expires last.
Result<CertificateValidity> LoadAuthorities(SSL_CTX* context, SettingFiles& files,
                                            const std::string& path) {
  ASSIGN_OR_RETURN(const auto authorities, LoadCertificateFile(files, path, "PEM CA certificates"));
  std::vector<CertificateValidity> validities;
  for (const OpenSslPointer<X509>& authority : authorities) {
    PINKV_CHECK(X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1);
    validities.push_back(GetCertificateValidity(*authority, path));
  }
  return std::ranges::max(validities, {}, &CertificateValidity::expiry_time);
}

Status LoadCertificate(SSL_CTX* context, SettingFiles& files, const TlsOptions& options) {
  constexpr std::string_view kDescription = "a PEM certificate";
  const std::string& path = options.certificate_file;
  ASSIGN_OR_RETURN(const auto key, LoadPrivateKeyFile(files, options.key_file));
  ASSIGN_OR_RETURN(const auto chain, LoadCertificateFile(files, path, kDescription));
  if (X509_check_private_key(chain.front().get(), key.get()) != 1) {
    ERR_clear_error();
    return MakeError(ErrorCode::kInvalidArgument, "the key {} does not match the certificate {}",
                     options.key_file, path);
  }
  bool is_accepted = SSL_CTX_use_certificate(context, chain.front().get()) == 1 &&
                     SSL_CTX_use_PrivateKey(context, key.get()) == 1;
  for (size_t index = 1; is_accepted && index < chain.size(); ++index) {
    is_accepted = SSL_CTX_add1_chain_cert(context, chain[index].get()) == 1;
  }
  if (!is_accepted) return MakeLoadError(kDescription, path, TakeOpenSslError());
  return {};
}

STACK_OF(X509) * GetIntermediates(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  return intermediates;
}

// Verifies the certificate as the other end of a connection will. `purpose` is OpenSSL's name.
// Returns the validities of the chain that proves it, which ignores unrelated authorities.
Result<std::vector<CertificateValidity>> VerifyOwnCertificate(SSL_CTX* context,
                                                              const TlsOptions& options,
                                                              const char* purpose) {
  const OpenSslPointer<X509_STORE_CTX> verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  PINKV_CHECK(X509_STORE_CTX_init(verifier.get(), SSL_CTX_get_cert_store(context),
                                  SSL_CTX_get0_certificate(context),
                                  GetIntermediates(context)) == 1);
  PINKV_CHECK(X509_STORE_CTX_set_default(verifier.get(), purpose) == 1);
  RETURN_IF_ERROR(RequireHost(X509_STORE_CTX_get0_param(verifier.get()), options.own_host));
  if (X509_verify_cert(verifier.get()) != 1) {
    ERR_clear_error();
    return MakeError(ErrorCode::kInvalidArgument,
                     "the certificate {} is not valid as {} for host {} under the CA {}: {}",
                     options.certificate_file, purpose, options.own_host, options.ca_file,
                     X509_verify_cert_error_string(X509_STORE_CTX_get_error(verifier.get())));
  }
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
  std::vector<CertificateValidity> validities;
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    const bool is_presented = index < X509_STORE_CTX_get_num_untrusted(verifier.get());
    validities.push_back(GetCertificateValidity(
        *sk_X509_value(chain, index), is_presented ? options.certificate_file : options.ca_file));
  }
  return validities;
}

std::vector<CertificateValidity> ListPresentedValidities(SSL_CTX* context,
                                                         const std::string& path) {
  std::vector validities = {GetCertificateValidity(*SSL_CTX_get0_certificate(context), path)};
  const STACK_OF(X509)* intermediates = GetIntermediates(context);
  for (int index = 0; index < sk_X509_num(intermediates); ++index) {
    validities.push_back(GetCertificateValidity(*sk_X509_value(intermediates, index), path));
  }
  return validities;
}

}  // namespace

Result<SharedTlsContext> TlsContext::Load(SettingFiles& files, const TlsOptions& options) {
  State state{.context = {SSL_CTX_new(TLS_method()), SSL_CTX_free}};
  SSL_CTX* context = state.context.get();
  if (!context) return MakeError(ErrorCode::kIo, "cannot initialize TLS: {}", TakeOpenSslError());
  SetProtocolParameters(context);
  ASSIGN_OR_RETURN(auto last_authority, LoadAuthorities(context, files, options.ca_file));
  const bool has_certificate = !options.certificate_file.empty();
  if (has_certificate) RETURN_IF_ERROR(LoadCertificate(context, files, options));
  if (!options.own_host.empty()) {
    ASSIGN_OR_RETURN(state.validities, VerifyOwnCertificate(context, options, "ssl_server"));
    if (options.requires_client_certificate) {
      RETURN_IF_ERROR(VerifyOwnCertificate(context, options, "ssl_client"));
    }
  } else {
    if (has_certificate)
      state.validities = ListPresentedValidities(context, options.certificate_file);
    state.validities.push_back(std::move(last_authority));
  }
  if (options.requires_client_certificate) {
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return std::make_shared<TlsContext>(std::move(state));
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
  OpenSslPointer<SSL> session(SSL_new(state_.Get()->context.get()), SSL_free);
  PINKV_CHECK(session != nullptr, "{}", TakeOpenSslError());
  return session;
}

}  // namespace pinkv

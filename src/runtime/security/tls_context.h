// Certificates and TLS parameters, shared by the connections of all event loops.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "base/reloadable.h"
#include "base/result.h"
#include "runtime/security/certificates.h"
#include "runtime/security/setting_files.h"

namespace pinkv {

// The files are PEM.
struct TlsOptions {
  std::string ca_file;           // The only authorities that are trusted.
  std::string certificate_file;  // With its intermediates. A client may have none.
  std::string key_file;
  // If not empty, the certificate must be valid for this host under `ca_file`.
  std::string own_host;
  bool requires_client_certificate = false;
};

class TlsContext;
// Null means that TLS is off.
using SharedTlsContext = std::shared_ptr<TlsContext>;

// Thread-safe.
class TlsContext {
 public:
  struct State {
    OpenSslPointer<SSL_CTX> context;
    // The certificates whose expiry would make handshakes fail, starting with the own one.
    std::vector<CertificateValidity> validities;
  };

  // Blocks. An error names the file and the cause.
  static Result<SharedTlsContext> Load(SettingFiles& files, const TlsOptions& options);

  explicit TlsContext(State state) : state_(std::move(state)) {}

  // Later sessions use the certificates of `other`. Existing sessions are unaffected.
  void ReplaceCertificates(const TlsContext& other) { state_.Replace(other.state_.Get()); }
  std::vector<CertificateValidity> ListValidities() const { return state_.Get()->validities; }

  // A session may outlive the context.
  OpenSslPointer<SSL> CreateServerSession() const;
  // Its handshake fails unless the server's certificate is valid for `host`.
  Result<OpenSslPointer<SSL>> CreateClientSession(const std::string& host) const;

 private:
  OpenSslPointer<SSL> CreateSession() const;

  Reloadable<State> state_;
};

}  // namespace pinkv

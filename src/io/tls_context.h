// Certificates and TLS parameters, shared by the connections of all event loops.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>

#include "base/result.h"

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
using SharedTlsContext = std::shared_ptr<const TlsContext>;

template <typename T>
using OpenSslPointer = std::unique_ptr<T, void (*)(T*)>;

class TlsContext {
 public:
  // Blocks, so call it only at startup. An error names the file and the cause.
  static Result<SharedTlsContext> Load(const TlsOptions& options);

  explicit TlsContext(OpenSslPointer<SSL_CTX> context) : context_(std::move(context)) {}

  // A session may outlive the context.
  OpenSslPointer<SSL> CreateServerSession() const;
  // Its handshake fails unless the server's certificate is valid for `host`.
  Result<OpenSslPointer<SSL>> CreateClientSession(const std::string& host) const;

 private:
  OpenSslPointer<SSL> CreateSession() const;

  OpenSslPointer<SSL_CTX> context_;
};

// Describes the first error in this thread's OpenSSL error queue, and clears the queue.
std::string TakeOpenSslError();

}  // namespace pinkv

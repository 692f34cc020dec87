// TLS as a Socket that wraps another. Neither function has a timeout of its own.
#pragma once

#include <memory>

#include "runtime/async/runtime.h"
#include "runtime/security/tls_context.h"

namespace pinkv {

// Performs the server's handshake. Returns `socket` itself if `context` is null. Fails with
// kAborted if the client disconnects without an alert.
Task<Result<std::unique_ptr<Socket>>> SecureAcceptedSocket(Executor& executor,
                                                           std::unique_ptr<Socket> socket,
                                                           SharedTlsContext context);

// Connects. Unless `context` is null, performs the client's handshake, which verifies the server's
// certificate for `endpoint.host`.
Task<Result<std::unique_ptr<Socket>>> ConnectSocket(Runtime& runtime, Endpoint endpoint,
                                                    SharedTlsContext context);

// Performs the handshake of ConnectSocket, and returns its error if the cause is the server's
// certificate. Any other failure says nothing about that certificate, and is ignored.
Task<Status> CheckServerCertificate(Runtime& runtime, Endpoint endpoint, SharedTlsContext context);

}  // namespace pinkv

// Opens an authenticated connection to a RESP server.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/async/runtime.h"
#include "runtime/security/secret.h"
#include "runtime/security/tls_context.h"

namespace pinkv {

inline constexpr const char* kPasswordVariable = "PINKV_PASSWORD";

struct ClientCredentials {
  SharedTlsContext tls;
  std::string user;
  Secret password;  // If empty, AUTH is not sent.
};

// The command-line form of ClientCredentials.
struct ClientCredentialFlags {
  std::string tls_ca_file;  // If empty, TLS is off.
  std::string user = "default";
  std::string password_file;
  const char* password_variable = kPasswordVariable;  // Used if `password_file` is empty.

  // `tls_ca_file`, or else the value of PINKV_TLS_CA_FILE.
  std::optional<std::string> FindCaFile() const;
};

Result<ClientCredentials> LoadClientCredentials(const ClientCredentialFlags& flags);

// Has no timeout of its own. Fails with kAborted if the server refuses the password.
Task<Result<std::unique_ptr<Socket>>> ConnectAndLogIn(Runtime& runtime, Endpoint endpoint,
                                                      ClientCredentials credentials);

// Sends one request and returns the text of its reply. An error reply fails with kAborted and the
// server's message.
Task<Result<std::string>> CallCommand(Socket& socket, std::vector<std::string_view> arguments);

}  // namespace pinkv

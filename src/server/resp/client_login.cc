#include "server/resp/client_login.h"

#include <algorithm>

#include <cstdlib>

#include "runtime/security/tls_socket.h"
#include "server/resp/reply_parser.h"

namespace pinkv {

std::optional<std::string> ClientCredentialFlags::FindCaFile() const {
  if (!tls_ca_file.empty()) return tls_ca_file;
  const char* path = std::getenv("PINKV_TLS_CA_FILE");
  return path != nullptr ? std::optional<std::string>(path) : std::nullopt;
}

Result<ClientCredentials> LoadClientCredentials(const ClientCredentialFlags& flags) {
  ClientCredentials credentials{.user = flags.user};
  SettingFiles files;
  ASSIGN_OR_RETURN(credentials.password,
                   Secret::Load(files, flags.password_file, flags.password_variable));
  if (const std::optional<std::string> ca_file = flags.FindCaFile()) {
    ASSIGN_OR_RETURN(credentials.tls, TlsContext::Load(files, {.ca_file = *ca_file}));
  }
  return credentials;
}

Task<Result<std::unique_ptr<Socket>>> ConnectAndLogIn(Runtime& runtime, Endpoint endpoint,
                                                      ClientCredentials credentials) {
  CO_ASSIGN_OR_RETURN(auto socket,
                      co_await ConnectSocket(runtime, std::move(endpoint), credentials.tls));
  if (!credentials.password.empty()) {
    CO_RETURN_IF_ERROR(co_await CallCommand(
        *socket, {"AUTH", credentials.user, credentials.password.RevealValue()}));
  }
  co_return socket;
}

Task<Result<std::string>> CallCommand(Socket& socket, std::vector<std::string_view> arguments) {
  std::string request;
  AppendRequest(request, arguments);
  socket.Send(request);
  ReplyParser parser;
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(socket, parser));
  std::string_view text = reply.text();
  if (reply.type() != ReplyType::kError) co_return std::string(text);
  const std::string_view code = text.substr(0, text.find(' '));
  if (code == "ERR" || code == "INPROGRESS")
    text.remove_prefix(std::min(code.size() + 1, text.size()));
  if (code == "INPROGRESS") co_return MakeError(ErrorCode::kInProgress, "{}", text);
  co_return MakeError(ErrorCode::kAborted, "{}", text);
}

}  // namespace pinkv

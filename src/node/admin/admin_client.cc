#include "node/admin/admin_client.h"

#include "runtime/async/combinators.h"
#include "server/resp/numbers.h"
#include "server/resp/reply_parser.h"

namespace pinkv {
namespace {

constexpr int64_t kMaxUnixSeconds = int64_t{1} << 40;

Task<Status> AuthenticateAsNode(Socket& socket, const Endpoint& endpoint, const Secret& secret) {
  using enum PeerChallenge::Role;
  PeerChallenge challenge{.subject = endpoint.ToString(), .client_nonce = GenerateNonce()};
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await CallCommand(socket, {"NODEAUTH", "CHALLENGE", challenge.client_nonce}));
  challenge.server_nonce = reply.substr(0, kNonceBytes);
  CO_RETURN_IF_ERROR(
      challenge.VerifyProof(secret, kServer, reply.substr(challenge.server_nonce.size())));
  const std::string proof = challenge.ComputeProof(secret, kClient);
  CO_RETURN_IF_ERROR(co_await CallCommand(socket, {"NODEAUTH", "PROOF", proof}));
  co_return {};
}

Task<Result<std::string>> ExchangeMessages(Runtime& runtime, const Endpoint& endpoint,
                                           const std::vector<std::string>& arguments,
                                           const AdminCredentials& credentials) {
  CO_ASSIGN_OR_RETURN(const auto socket,
                      co_await ConnectForAdministration(runtime, endpoint, credentials));
  std::vector<std::string_view> command = {"PINKV"};
  command.insert(command.end(), arguments.begin(), arguments.end());
  co_return co_await CallCommand(*socket, std::move(command));
}

}  // namespace

Task<Result<std::unique_ptr<Socket>>> ConnectForAdministration(Runtime& runtime, Endpoint endpoint,
                                                               AdminCredentials credentials) {
  CO_ASSIGN_OR_RETURN(auto socket, co_await ConnectAndLogIn(runtime, endpoint, credentials.client));
  if (!credentials.cluster_secret.empty()) {
    CO_RETURN_IF_ERROR(co_await AuthenticateAsNode(*socket, endpoint, credentials.cluster_secret));
  }
  co_return socket;
}

Task<Result<UnixMillis>> FetchWallTime(Runtime& runtime, Endpoint endpoint,
                                       AdminCredentials credentials) {
  CO_ASSIGN_OR_RETURN(const auto socket,
                      co_await ConnectForAdministration(runtime, endpoint, std::move(credentials)));
  std::string request;
  AppendRequest(request, {"TIME"});
  socket->Send(request);
  ReplyParser parser;
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
  std::vector<int64_t> parts;
  for (const ReplyView element : reply) {
    const std::optional<int64_t> part = ParseInteger(element.text());
    if (part && *part >= 0 && *part <= kMaxUnixSeconds) parts.push_back(*part);
  }
  if (parts.size() == 2) co_return parts[0] * 1000 + parts[1] / 1000;
  co_return MakeError(ErrorCode::kMalformed, "{} answered TIME with {}", endpoint.ToString(),
                      reply.ToString());
}

Task<Result<std::string>> CallAdminCommand(Runtime& runtime, Endpoint endpoint,
                                           std::vector<std::string> arguments, Duration timeout,
                                           AdminCredentials credentials) {
  auto reply = co_await WithTimeout(runtime, timeout,
                                    ExchangeMessages(runtime, endpoint, arguments, credentials));
  if (!reply && reply.error().code == ErrorCode::kTimeout) {
    co_return MakeError(ErrorCode::kTimeout, "{} did not answer within {} ms", endpoint.ToString(),
                        timeout / 1ms);
  }
  co_return reply;
}

}  // namespace pinkv
